"""Changes of the managers from outdated files, without a quorum, and the return of an old one."""

import shutil
import signal
import subprocess
import tomllib

import pytest
from counter_load import CounterLoad
from known_bugs import expect_known_bug
from local_cluster import MINITX, run_in_background, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from salvaged_clusters import salvage_cluster

from promises.network import can_create_namespaces


@pytest.fixture
def hosts():
    return reserve_hosts(5)


@pytest.fixture
def cluster(allocate_cluster, hosts):
    """Has one manager, on the first host."""
    return start_on_hosts(allocate_cluster(), hosts[:3])


def test_file_from_before_add_managers_changes_no_manager(cluster, hosts):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    cluster.run("add-managers")
    cluster.wait_until_healthy()

    def get_error(*arguments):
        return run_minitx(*arguments, "--no-start", "--cluster", old_file, check=False).stderr

    assert "already has several managers" in get_error("add-managers")
    cluster.stop("--host", hosts[0], "--kill")
    assert "is outdated" in get_error("replace", "--host", hosts[0], "--with", hosts[3])


def test_manager_moves_if_the_file_of_add_managers_is_lost(cluster, hosts):
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-managers", "--no-start")
    cluster.stop("--host", hosts[0], "--kill")
    cluster.cluster_file.write_text(old_text)
    arguments = ["replace", "--host", hosts[0], "--with", hosts[3]]
    assert "run `minitx up` there" in cluster.run(*arguments, check=False).stdout
    for index in [1, 2]:
        cluster.start("--manager", index)
    wait_until(lambda: all(node["available"] for node in cluster.get_status()["nodes"]), "service")
    cluster.run(*arguments)
    cluster.wait_until_healthy()


def test_excluded_replica_approves_no_move_of_the_only_manager(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts[:3])
    cluster.wait_until_healthy()
    cluster.stop("--host", hosts[2], "--kill")
    wait_until(lambda: all(any(replica["excluded"] for replica in node["replicas"])
                           for node in cluster.get_status()["nodes"]), "the exclusions")
    cluster.stop("--host", hosts[0], "--kill")
    cluster.run("up", "--host", hosts[2], "--timeout", "100ms", check=False)
    arguments = ["replace", "--manager", 0, "--with", hosts[3]]
    wait_until(lambda: "an excluded replica cannot approve" in cluster.run(
        *arguments, check=False).stderr, "the refusal")
    cluster.stop("--host", hosts[1], "--kill")
    cluster.run("up", "--host", hosts[1], "--timeout", "100ms", check=False)
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "the move")
    cluster.run("resume", "--without", hosts[0], "--disks-destroyed")


def test_move_of_the_only_manager_reaches_a_node_that_the_file_lacks(cluster, hosts):
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-nodes", "--nodes", 1)
    full_file = shutil.copy(cluster.cluster_file, cluster.directory / "full.toml")
    try:
        cluster.stop("--manager", 0, "--kill")
        cluster.cluster_file.write_text(old_text)
        cluster.run("replace", "--manager", 0, "--with", hosts[3])
        cluster.wait_until_healthy()
        assert cluster.cluster_file.read_text().count("node-2-") == 3
    finally:
        run_minitx("down", "--kill", "--node", 2, "--cluster", full_file)


def test_only_manager_does_not_move_without_a_quorum_of_each_node(cluster, hosts):
    for host in hosts[:2]:
        cluster.stop("--host", host, "--kill")
    arguments = ["replace", "--manager", 0, "--with", hosts[3]]
    assert "too few replicas answer" in cluster.run(*arguments, check=False).stderr
    result = cluster.run(*arguments, "--accept-data-loss", check=False)
    assert result.returncode == 2
    assert "`minitx resume`" in result.stderr and "`minitx salvage`" in result.stderr
    cluster.start("--host", hosts[1])
    cluster.run(*arguments)


def test_only_manager_does_not_move_with_one_of_two_replicas(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts[:2], "--replicas", 2)
    cluster.wait_until_healthy()
    cluster.stop("--host", hosts[0], "--kill")
    arguments = ["replace", "--host", hosts[0], "--with", hosts[2]]
    assert "too few replicas answer" in cluster.run(*arguments, check=False).stderr
    for node_id in range(2):
        cluster.start("--node", node_id)
    cluster.run(*arguments)
    cluster.wait_until_healthy()


def leave_move_incomplete(cluster, hosts):
    """Returns the arguments of a move that the only running replica of each node has stored."""
    start_on_hosts(cluster, hosts[:2], "--replicas", 2)
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    old_text = cluster.cluster_file.read_text()
    cluster.stop("--manager", 0)
    arguments = ["replace", "--manager", 0, "--with", hosts[2]]
    # The survivor cannot tell this from a command that has failed for the other host's disk.
    cluster.run(*arguments, "--no-start")
    cluster.cluster_file.write_text(old_text)
    cluster.stop("--host", hosts[1], "--kill")
    return arguments


def test_move_is_completed_without_the_directory_of_the_old_manager(allocate_cluster, hosts):
    cluster = allocate_cluster()
    arguments = leave_move_incomplete(cluster, hosts)
    shutil.rmtree(cluster.directory / "data" / "manager-0")
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 0 or "too few replicas answer" in result.stderr
    with expect_known_bug("GX9"):
        assert result.returncode == 0


def test_move_that_one_of_two_replicas_has_stored_is_completed(allocate_cluster, hosts):
    cluster = allocate_cluster()
    arguments = leave_move_incomplete(cluster, hosts)
    # The old manager may still lead beside the other replica.
    assert "start the old manager" in cluster.run(*arguments, check=False).stderr
    result = run_minitx("manager", "--cluster", cluster.cluster_file, check=False, timeout=60)
    assert "has been replaced" in result.stderr
    result = cluster.run("replace", "--manager", 0, "--with", hosts[3], check=False)
    assert "too few replicas answer" in result.stderr
    cluster.run(*arguments)
    cluster.run("replace", "--host", hosts[1], "--with", hosts[2])
    assert cluster.run("read", 0, 0, 3, "--raw", "--timeout", "60s").stdout == "old"


def test_replaced_only_manager_exits_when_it_restarts(cluster, hosts):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    cluster.stop("--manager", 0)
    cluster.run("replace", "--manager", 0, "--with", hosts[3])
    result = run_minitx("manager", "--cluster", old_file, check=False, timeout=60)
    assert result.returncode == 2 and "has been replaced" in result.stderr


def test_status_without_a_leader_reports_a_node_that_the_file_lacks(cluster):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    cluster.run("add-nodes", "--nodes", 1)
    cluster.wait_until_healthy()
    cluster.stop("--node", 2, "--kill")
    cluster.stop("--manager", 0, "--kill")
    assert "/3 nodes available" in run_minitx("status", "--cluster", old_file, check=False).stdout


def test_status_reports_a_node_that_a_reverted_manager_lacks(cluster):
    manager_directory = cluster.directory / "data" / "manager-0"
    cluster.stop()
    shutil.copytree(manager_directory, cluster.directory / "saved")
    cluster.start()
    cluster.run("add-nodes", "--nodes", 1)
    cluster.stop()
    shutil.rmtree(manager_directory)
    (cluster.directory / "saved").rename(manager_directory)
    cluster.start("--manager", 0)
    assert [node["available"] for node in cluster.get_status()["nodes"]] == [False] * 3


def test_two_lost_hosts_with_their_managers_need_a_salvage(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts[:3], "--manager-hosts", ",".join(hosts[:3]))
    cluster.wait_until_healthy()
    cluster.stop("--host", hosts[2], "--kill")
    cluster.run("write", 0, 0, "kept", "--timeout", "60s")
    cluster.stop("--host", hosts[1], "--kill")
    assert "replace" not in cluster.run("status").stdout
    old_text = cluster.cluster_file.read_text()
    result = cluster.run("replace", "--host", hosts[1], "--with", hosts[3], check=False)
    assert result.returncode != 0 and cluster.cluster_file.read_text() == old_text
    assert "`minitx salvage`" in result.stderr
    target = allocate_cluster()
    salvage_cluster(cluster, target, "--without", ",".join(hosts[1:3]))
    assert target.run("read", 0, 0, 4, "--raw").stdout == "kept"


@pytest.mark.parametrize("lost_count", [2, 3])
def test_lost_managers_move_under_load(allocate_cluster, hosts, lost_count):
    cluster = start_on_hosts(allocate_cluster(), hosts[:3], "--manager-hosts", ",".join(hosts[:3]))
    cluster.wait_until_healthy()
    with CounterLoad(cluster, node_count=2) as load:
        for index in range(lost_count):
            cluster.stop("--manager", index, "--kill")
        for index in range(lost_count):
            cluster.run("replace", "--manager", index, "--with", hosts[3])
        cluster.wait_until_healthy()
        cluster.stop("--host", hosts[0], "--kill")
        for _ in range(2):
            load.wait_for_commits()


def test_edited_file_starts_no_second_leader(cluster, hosts):
    address = cluster.get_status()["managers"][0]["address"]
    edited_file = cluster.directory / "edited.toml"
    text = cluster.cluster_file.read_text().replace("manager-0", "manager-edited")
    edited_file.write_text(text.replace(address, address.replace(hosts[0], hosts[3])))
    cluster.stop("--replica", 2)
    try:
        run_minitx("up", "--replica", 2, "--cluster", edited_file)
        run_minitx("up", "--manager", 0, "--timeout", "3s", "--cluster", edited_file, check=False)
        wait_until(lambda: "confirms its list" in
                   run_minitx("status", "--cluster", edited_file, check=False).stdout,
                   "the manager's wait")
    finally:
        run_minitx("down", "--manager", 0, "--kill", "--cluster", edited_file)


def test_add_managers_records_managers_that_only_the_file_lists(cluster, hosts):
    """Release 0.4.0 leaves this state after `add-managers --no-start`."""
    entries = "".join(f'{{ address = "{host}:7400", data_directory = "data/manager-{host}" }},\n'
                      for host in hosts[3:])
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace('manager-0" },\n', 'manager-0" },\n' + entries))
    cluster.run("add-managers")
    cluster.wait_until_healthy()
    assert cluster.get_status()["managers"][2]["address"] == f"{hosts[4]}:7400"


def test_interrupted_add_managers_is_repeated(cluster):
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-managers", "--no-start")
    new_text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(old_text)
    cluster.run("add-managers")
    assert cluster.cluster_file.read_text() == new_text
    cluster.wait_until_healthy()


def test_added_manager_that_the_leader_does_not_know_is_unhealthy(cluster):
    """The first manager leads alone until an added one has connected."""
    cluster.run("add-managers", "--no-start")
    assert any("does not have the file's list" in problem["cause"]
               for problem in cluster.get_status()["problems"])


def test_running_backup_follows_a_move_of_the_only_manager(cluster, hosts):
    cluster.run("write", 0, 0, "-", input="data" * (1 << 20))
    output_directory = cluster.directory / "backup"
    with run_in_background(MINITX, "backup", "--cluster", cluster.cluster_file, "--output",
                           output_directory, "--max-rate", "1MiB", "--timeout", "20s") as backup:
        wait_until(output_directory.exists, "the start of the backup")
        backup.send_signal(signal.SIGSTOP)
        cluster.stop("--manager", 0, "--kill")
        cluster.run("replace", "--manager", 0, "--with", hosts[3])
        backup.send_signal(signal.SIGCONT)
        assert backup.wait(timeout=120) == 0
    run_minitx("inspect", output_directory)


def test_move_after_a_full_stop_avoids_the_former_addresses(tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    run_minitx("init", "--dir", tmp_path, "--data-root", tmp_path, "--nodes", 1, "--replicas", 1,
               "--hosts", "192.0.2.1")
    script = """
        ip link set lo up
        ip address add 192.0.2.1/24 dev lo
        run() { "$0" "$@" --cluster cluster.toml; }
        run up --format
        for host in 192.0.2.1 192.0.2.2; do
            run down --manager 0
            run replace --manager 0 --with $host
        done
        run down
        run up --node 0
        run replace --manager 0 --with 192.0.2.1 --no-start
        run up
    """
    result = subprocess.run(
        ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec", script,
         MINITX],
        cwd=tmp_path, capture_output=True, text=True, timeout=120,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_restart_waits_for_no_added_manager_that_has_never_run(cluster):
    cluster.run("add-managers", "--no-start")
    cluster.start("--manager", 1)
    wait_until(lambda: [each["subject"][:9] for each in cluster.get_status()["problems"]]
               == ["manager 2"], "the second manager")
    cluster.stop("--node", 0, "--kill")
    cluster.start("--node", 0, "--timeout", "30s")


def test_stopped_manager_joins_the_list_of_two_later_moves(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts[:3], "--manager-hosts", ",".join(hosts[:3]))
    cluster.wait_until_healthy()
    cluster.stop()
    for node_id in range(2):
        cluster.start("--node", node_id)
    for index in [1, 2]:
        cluster.run("replace", "--manager", index, "--with", hosts[index + 2], "--no-start")
    cluster.start()
    cluster.wait_until_healthy()


def test_move_with_an_older_file_records_the_replaced_address(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts[:3], "--manager-hosts", ",".join(hosts[:3]))
    cluster.wait_until_healthy()
    old_text = cluster.cluster_file.read_text()
    cluster.stop("--manager", 2)
    entries = []
    for host in hosts[3:]:
        cluster.cluster_file.write_text(old_text)
        cluster.run("config", "--update")
        cluster.run("replace", "--manager", 2, "--with", host, "--no-start")
        entries.append(tomllib.loads(cluster.cluster_file.read_text())["managers"][2])
    assert entries[0]["address"] in entries[1]["former_addresses"]
