"""The state of a replaced manager must not prove that a stale replica is a complete survivor."""

import os
import shutil
import signal
import tomllib

import pytest
from local_cluster import run_minitx, wait_until
from loopback_hosts import reserve_hosts
from salvaged_clusters import list_data_directories


@pytest.fixture
def hosts():
    return reserve_hosts(4)


def list_host_directories(cluster, host):
    config = tomllib.loads(cluster.cluster_file.read_text())
    processes = config["managers"] + [
        replica for node in config["nodes"] for replica in node["replicas"]]
    return [cluster.directory / process["data_directory"] for process in processes
            if process["address"].startswith(f"{host}:")]


def are_nodes_synced(cluster):
    keys = ("last_lsn", "synced_lsn", "persisted_lsn")
    return all(len({replica[key] for replica in node["replicas"] for key in keys}) == 1
               for node in cluster.get_status()["nodes"])


def make_cluster_stale(cluster, hosts, has_idle_node=False):
    """Leaves a stopped cluster with only the disks of hosts[0], which lack the durable value `new`.

    With `has_idle_node`, the disks of hosts[1] also remain, but are reverted to before `old`.
    """
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
               "--nodes", 1 + has_idle_node, "--hosts", ",".join(hosts[:3]),
               "--manager-hosts", hosts[0])
    # A failover before the stop would move the primary away from hosts[0].
    cluster.add_settings('primary_timeout = "3s"')
    cluster.start("--format")
    cluster.wait_until_healthy()
    snapshots = {}
    if has_idle_node:
        wait_until(lambda: are_nodes_synced(cluster), "the first syncs")
        for directory in list_host_directories(cluster, hosts[1]):
            snapshots[directory] = shutil.copytree(directory, f"{directory}.snapshot")
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    wait_until(lambda: are_nodes_synced(cluster), "the syncs of the update")
    assert cluster.get_primary(0)["address"].startswith(f"{hosts[0]}:")
    old_file_text = cluster.cluster_file.read_text()
    surviving_directories = list_host_directories(cluster, hosts[0])

    follower_pids = [replica["pid"] for node in cluster.get_status()["nodes"]
                     for replica in node["replicas"]
                     if not replica["address"].startswith(f"{hosts[0]}:")]
    for pid in follower_pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.run("down", "--host", hosts[0], check=False)
    for pid in follower_pids:
        os.kill(pid, signal.SIGCONT)
    cluster.run("replace", "--manager", 0, "--with", hosts[1])
    cluster.run("write", 0, 0, "new", "--timeout", "60s")

    cluster.stop("--kill")
    for directory in set(list_data_directories(cluster)) - set(surviving_directories):
        shutil.rmtree(directory)
    for directory, snapshot in snapshots.items():
        os.rename(snapshot, directory)
    cluster.cluster_file.write_text(old_file_text)
    return cluster


@pytest.fixture
def stale_cluster(allocate_cluster, hosts):
    return make_cluster_stale(allocate_cluster(), hosts)


def test_salvage_of_a_stale_survivor_is_not_lossless(stale_cluster, hosts):
    report = stale_cluster.run_json("salvage", "--dry-run", "--without", ",".join(hosts[1:3]))
    assert not report["is_lossless"]


def start_servers(cluster):
    cluster.run("up", "--timeout", "1s", check=False)

    def has_all_servers():
        status = cluster.get_status()
        return status["managers"][0]["role"] == "leader" and all(
            replica["role"] != "down" for node in status["nodes"] for replica in node["replicas"])

    wait_until(has_all_servers, "the start of every server")


def test_reverted_copy_of_an_idle_node_proves_no_manager_current(allocate_cluster, hosts):
    cluster = make_cluster_stale(allocate_cluster(), hosts, has_idle_node=True)
    assert not cluster.run_json("salvage", "--dry-run", "--without", hosts[2])["is_lossless"]
    start_servers(cluster)
    result = cluster.run("read", 0, 0, 3, "--raw", check=False)
    assert result.stdout != "old"
    # By now, node 1 has refilled its empty replica.
    wait_until(lambda: len(cluster.get_replicas(1, "follower")) == 2, "the restart of node 1")
    assert cluster.run("read", 0, 0, 3, "--raw", check=False).stdout != "old"
    cluster.stop("--kill")
    assert not cluster.run_json("salvage", "--dry-run")["is_lossless"]


@pytest.fixture
def refilled_cluster(allocate_cluster, hosts):
    """Node 0 waits beside the reverted hosts[1]. The idle node 1 has refilled its empty replica."""
    cluster = make_cluster_stale(allocate_cluster(), hosts, has_idle_node=True)
    start_servers(cluster)
    wait_until(lambda: len(cluster.get_replicas(1, "follower")) == 2, "the restart of node 1")
    wait_until(lambda: all(replica["persisted_lsn"] for replica in cluster.get_replicas(1)),
               "the refill of node 1")
    return cluster


def expect_refused_resume(cluster, hosts):
    result = cluster.run("resume", "--without", ",".join(hosts[1:3]), "--disks-destroyed",
                         "--timeout", "8s", check=False)
    assert cluster.run("read", 0, 0, 3, "--raw", check=False).stdout != "old"
    assert result.returncode == 1


@pytest.mark.parametrize("restarts_manager", [False, True])
def test_stop_of_a_reverted_host_proves_no_manager_current(
        refilled_cluster, hosts, restarts_manager):
    cluster = refilled_cluster
    cluster.run("down", "--host", hosts[1], "--kill")
    if restarts_manager:
        cluster.run("down", "--host", hosts[0], "--kill")
        cluster.run("up", "--host", hosts[0], "--timeout", "1s", check=False)
        wait_until(lambda: cluster.get_replicas(1, "primary"), "the second restart of node 1")
    expect_refused_resume(cluster, hosts)


def test_replacement_on_a_reverted_host_proves_no_manager_current(refilled_cluster, hosts):
    cluster = refilled_cluster
    cluster.run("replace", "--host", hosts[1], "--node", 1, "--with", hosts[3])
    wait_until(lambda: len(cluster.get_replicas(1, "follower")) == 2, "the new replica of node 1")
    expect_refused_resume(cluster, hosts)
    cluster.stop("--kill")
    assert not cluster.run_json("salvage", "--dry-run")["is_lossless"]


def test_salvage_without_the_reverted_copy_is_not_lossless(refilled_cluster, hosts):
    cluster = refilled_cluster
    cluster.stop("--kill")
    for directory in list_host_directories(cluster, hosts[1]):
        shutil.rmtree(directory)
    assert not cluster.run_json("salvage", "--dry-run")["is_lossless"]


def test_refusal_of_a_new_node_names_the_reverted_host(refilled_cluster, hosts):
    result = refilled_cluster.run("add-nodes", "--nodes", 1, "--replicas", 1, "--hosts", hosts[0],
                                  check=False)
    assert result.returncode == 1
    assert f"return the current disks: reverted_hosts={hosts[1]}" in result.stderr


def test_running_primary_is_a_complete_survivor_beside_a_reverted_follower(allocate_cluster, hosts):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
               "--nodes", 3, "--hosts", ",".join(hosts[:3]),
               "--manager-hosts", hosts[0])
    cluster.add_settings('primary_timeout = "3s"')
    cluster.start("--format")
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    wait_until(lambda: are_nodes_synced(cluster), "the syncs of the update")
    assert cluster.get_primary(0)["address"].startswith(f"{hosts[0]}:")
    replicas = tomllib.loads(cluster.cluster_file.read_text())["nodes"][0]["replicas"]
    directory = cluster.directory / replicas[1]["data_directory"]
    snapshot = shutil.copytree(directory, f"{directory}.snapshot")
    cluster.run("down", "--host", hosts[2], "--node", 0, "--kill")
    cluster.run("write", 0, 0, "new", "--timeout", "60s")
    wait_until(lambda: cluster.get_replicas(0)[2]["excluded"], "the exclusion of replica 2")
    cluster.run("down", "--host", hosts[1], "--node", 0, "--kill")
    shutil.rmtree(directory)
    os.rename(snapshot, directory)
    cluster.run("up", "--host", hosts[1], "--node", 0, "--timeout", "1s", check=False)
    wait_until(lambda: cluster.get_replicas(0)[1]["role"] != "down", "the start of replica 1")
    cluster.run("resume", "--without", ",".join(replica["address"] for replica in replicas[1:]),
                "--disks-destroyed", "--timeout", "8s", check=False)
    result = cluster.run("write", 0, 0, "end", "--timeout", "5s", check=False)
    assert result.returncode == 0


@pytest.mark.parametrize("adds_node", [False, True])
def test_resume_from_a_stale_survivor_serves_no_old_bytes(stale_cluster, hosts, adds_node):
    cluster = stale_cluster
    start_servers(cluster)
    if adds_node:
        result = cluster.run("add-nodes", "--nodes", 1, "--replicas", 1, "--hosts", hosts[0],
                             check=False)
        assert "the managers may have been replaced" in result.stderr
    cluster.run("resume", "--without", ",".join(hosts[1:3]), "--disks-destroyed",
                "--timeout", "20s", check=False)
    result = cluster.run("read", 0, 0, 3, "--raw", check=False)
    assert result.stdout != "old"
