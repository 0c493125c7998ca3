"""Restarts and membership changes while clients commit."""

import os
import signal

import minitx
import pytest
from counter_load import CounterLoad
from local_cluster import is_process_running, kill_process, list_replicas, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts


def test_rolling_restart_causes_no_client_error(cluster, replica_count):
    selections = [("--manager", 0)] + [
        ("--node", node_id, "--replica", index)
        for node_id in range(3)
        for index in range(replica_count)
    ]
    with CounterLoad(cluster) as load:
        for selection in selections:
            load.wait_for_commits()
            cluster.stop(*selection)
            if replica_count == 3:
                load.wait_for_commits()
            cluster.start(*selection)
            cluster.wait_until_healthy()
        load.wait_for_commits()


def test_rolling_restart_of_hosts_causes_no_client_error(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", hosts[0])
    with CounterLoad(cluster, node_count=2) as load:
        for host in hosts:
            load.wait_for_commits()
            cluster.stop("--host", host)
            load.wait_for_commits()
            # A new client finds the successors too.
            cluster.run("exec", "add 0 0 1", "add 1 0 1", "--timeout", "30s")
            cluster.start("--host", host)


def signal_hosts_and_wait(cluster, hosts):
    """Sends SIGTERM to all their servers together."""
    status = cluster.get_status()
    pids = [
        process["pid"] for process in list_replicas(status) + status["managers"]
        if process["address"].split(":")[0] in hosts
    ]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(is_process_running, pids)), f"the exit of pids={pids}")


def test_nodes_serve_after_a_signal_to_all_processes_of_a_host(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", hosts[0])
    with CounterLoad(cluster, node_count=2) as load:
        load.wait_for_commits()
        signal_hosts_and_wait(cluster, hosts[:1])
        load.wait_for_commits()


@pytest.mark.parametrize("step", [1, -1], ids=["manager-first", "manager-last"])
def test_cluster_stops_host_by_host_without_a_timeout(allocate_cluster, step):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts)
    for host in hosts[::step]:
        cluster.stop("--host", host)
    logs = [path.read_text() for path in cluster.directory.glob("data/**/*.log")]
    assert sum("stopped" in log for log in logs) >= 7
    assert not any("stop_timeout" in log for log in logs)


def test_primary_moves_back_after_a_repair(allocate_cluster):
    cluster = allocate_cluster()
    cluster.start("--nodes", 3, "--node-size", "64MiB", "--managers", 3)
    preferred = cluster.get_primary(0)
    with CounterLoad(cluster) as load:
        kill_process(preferred["pid"])
        load.wait_for_commits()
        assert cluster.get_primary(0)["address"] != preferred["address"]
        cluster.start()
        wait_until(lambda: cluster.get_primary(0)["address"] == preferred["address"], "failback")
        load.wait_for_commits()


def test_growth_reaches_a_connected_client(cluster):
    with CounterLoad(cluster) as load:
        load.wait_for_commits()
        cluster.run("add-nodes", "--nodes", 2, "--node-size", "1MiB")
        cluster.run("enlarge", "--node", 1, "--size", "128MiB")
        transaction = minitx.Minitransaction()
        transaction.write(1, 128 * 2**20 - 1, b"a")
        transaction.write(4, 0, b"b")
        assert load.client.create_session().execute(transaction).committed
        load.wait_for_commits()
    cluster.stop()
    cluster.start()
    sizes = [node["size_bytes"] // 2**20 for node in cluster.get_status()["nodes"]]
    assert sizes == [64, 128, 64, 1, 1]
    assert cluster.run("exec", f"read 1 {128 * 2**20 - 1} 1", "read 4 0 1", "--raw").stdout == "ab"


def test_a_node_cannot_shrink(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    old_text = cluster.cluster_file.read_text()
    assert cluster.run("enlarge", "--size", "1MiB", check=False).returncode == 2
    assert cluster.cluster_file.read_text() == old_text
    cluster.run("add-nodes", "--nodes", 1, "--node-size", "1GiB")
    assert cluster.run("enlarge", "--size", "128MiB", check=False).returncode == 2
    assert cluster.get_status()["nodes"][0]["size_bytes"] == 64 << 20


def test_config_update_fetches_the_membership(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-nodes", "--nodes", 1)
    new_text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(old_text)
    cluster.run("config", "--update")
    assert cluster.cluster_file.read_text() == new_text != old_text


def test_changes_keep_the_comments_permissions_and_link_of_the_file(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    target = cluster.cluster_file.rename(cluster.directory / "target.toml")
    cluster.cluster_file.symlink_to(target)
    old_text = target.read_text().replace("\n", "  # comment\n")
    target.write_text(old_text)
    target.chmod(0o640)
    cluster.run("enlarge", "--size", "1GiB")
    cluster.run("add-nodes", "--nodes", 1)
    assert target.read_text().startswith(old_text.replace("64MiB", "1GiB") + "\n[[nodes]]")
    assert target.stat().st_mode & 0o777 == 0o640


def test_cluster_directory_can_move(start_cluster, allocate_cluster):
    old_cluster, cluster = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    old_cluster.run("write", 0, 0, "original")
    old_cluster.stop()
    old_cluster.directory.rename(cluster.directory)
    cluster.start()
    cluster.run("add-nodes", "--nodes", 1)
    assert cluster.get_primary(0)["data_directory"] == str(cluster.directory / "node-0-0")
    cluster.stop()
    cluster.start()
    assert cluster.run("read", 0, 0, 8, "--raw").stdout == "original"


def test_every_replica_of_a_node_can_be_replaced(start_cluster):
    cluster = start_cluster()
    cluster.run("write", 0, 0, "original")
    with CounterLoad(cluster) as load:
        for index, replica in enumerate(cluster.get_replicas(0)):
            kill_process(replica["pid"])
            cluster.run("replace", "--node", 0, "--replica", index, "--with", "127.0.0.2@new")
            cluster.wait_until_healthy()
            load.wait_for_commits()
    assert [replica["zone"] for replica in cluster.get_replicas(0)] == ["new"] * 3
    assert cluster.run("read", 0, 0, 8, "--raw").stdout == "original"


def test_replace_keeps_the_data_of_a_node(start_cluster):
    cluster = start_cluster(node_count=1)
    old_text = cluster.cluster_file.read_text()

    def get_error(*selection):
        return cluster.run("replace", *selection, "--with", "127.0.0.2", check=False).stderr

    assert "several replicas of node 0" in get_error("--host", "127.0.0.1")
    cluster.stop("--replica", 2)
    assert "node 0 needs the data" in get_error("--node", 0, "--replica", 1)
    assert cluster.cluster_file.read_text() == old_text
    cluster.start()
    cluster.wait_until_healthy()
    assert get_error("--node", 0, "--replica", 1) == ""


def test_up_with_an_old_file_reports_a_replaced_replica(start_cluster):
    cluster = start_cluster(node_count=1)
    old_file = cluster.directory / "old.toml"
    old_file.write_text(cluster.cluster_file.read_text())
    cluster.stop("--replica", 2)
    cluster.run("replace", "--node", 0, "--replica", 2, "--with", "127.0.0.2")
    result = run_minitx("up", "--cluster", old_file, check=False)
    assert result.returncode == 1 and "member" in result.stderr


def test_only_replica_moves_with_its_files(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "original")
    replace_arguments = ["replace", "--node", 0, "--replica", 0, "--with", "127.0.0.2"]
    assert "only copy" in cluster.run(*replace_arguments, check=False).stderr
    result = cluster.run(*replace_arguments, "--data-directory", "copy", check=False)
    assert "stop it" in result.stderr
    cluster.stop("--node", 0)
    new_directory = (cluster.directory / "node-0-0").rename(cluster.directory / "moved")
    error = cluster.run(*replace_arguments, "--data-directory", new_directory, check=False).stderr
    run_minitx("release", new_directory, "--to", error.split("--to ")[1].split("`")[0],
               "--source-gone")
    cluster.run(*replace_arguments, "--data-directory", new_directory)
    assert cluster.run("read", 0, 0, 8, "--raw").stdout == "original"


def test_only_manager_moves_while_replicas_and_clients_run(cluster):
    cluster.run("enlarge", "--size", "128MiB")
    replace_arguments = ["replace", "--manager", 0, "--with", "127.0.0.2"]
    assert "is running" in cluster.run(*replace_arguments, check=False).stderr
    with CounterLoad(cluster) as load:
        old_status = cluster.get_status()
        cluster.stop("--manager", 0)
        cluster.run(*replace_arguments)
        cluster.wait_until_healthy()
        status = cluster.get_status()
        assert status["managers"][0]["address"].startswith("127.0.0.2:")
        assert status["failure_epoch"] == old_status["failure_epoch"]
        # The load's client knows only the old manager.
        cluster.stop("--node", 0, "--replica", 0)
        cluster.start()
        load.wait_for_commits()
    assert cluster.get_status()["failure_epoch"] > old_status["failure_epoch"]


def test_lost_host_with_the_only_manager_is_replaced(allocate_cluster):
    lost_host, *hosts, new_host = reserve_hosts(4)
    cluster = start_on_hosts(allocate_cluster(), [lost_host, *hosts])
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        assert session.execute(minitx.Minitransaction().write(0, 0, b"original")).committed
        cluster.stop("--host", lost_host, "--kill")
        arguments = ["replace", "--host", lost_host, "--with", new_host]
        assert "repeat this command" in cluster.run(*arguments, "--no-start", check=False).stderr
        cluster.start("--host", new_host)
        cluster.run(*arguments)
        cluster.wait_until_healthy()
        assert f'address = "{lost_host}:' not in cluster.cluster_file.read_text()
        transaction = minitx.Minitransaction().read(0, 0, 8)
        assert session.execute(transaction, timeout=60).reads == [b"original"]


def test_stop_of_a_host_waits_for_a_catch_up_beyond_the_stop_timeout(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", hosts[0])
    cluster.stop()
    cluster.add_settings('catch_up_bytes_per_second = "1MiB"')
    cluster.start()
    cluster.stop("--host", hosts[2])
    cluster.run("load", 0, "1MiB", "-", input=os.urandom(14 << 20), text=False)
    cluster.start("--host", hosts[2], "--timeout", "1s")
    signal_hosts_and_wait(cluster, hosts[:1])
    cluster.run("exec", "add 0 0 1", "add 1 0 1", "--timeout", "30s")


def test_down_fails_if_no_successor_serves(start_cluster):
    cluster = start_cluster(node_count=1)
    kill_process(cluster.get_status()["managers"][0]["pid"])
    result = cluster.run("down", "--replica", 0, check=False)
    assert result.returncode == 1 and "the other replicas do not serve" in result.stderr
    cluster.stop("--replica", 1)


def test_two_hosts_of_five_stop_together(allocate_cluster):
    hosts = reserve_hosts(5)
    options = ["--replicas", 5, "--manager-hosts", hosts[0]]
    cluster = start_on_hosts(allocate_cluster(), hosts, *options)
    with CounterLoad(cluster, node_count=2) as load:
        load.wait_for_commits()
        signal_hosts_and_wait(cluster, hosts[:2])
        load.wait_for_commits()
