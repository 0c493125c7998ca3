"""The state of a replaced manager must not prove that a stale replica is a complete survivor."""

import os
import shutil
import signal

import pytest
from local_cluster import run_minitx, wait_until
from loopback_hosts import reserve_hosts
from salvaged_clusters import list_data_directories


@pytest.fixture
def hosts():
    return reserve_hosts()


@pytest.fixture
def stale_cluster(allocate_cluster, hosts):
    """A stopped cluster with only the disks of hosts[0], which lack the durable value `new`."""
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
               "--nodes", 1, "--hosts", ",".join(hosts), "--manager-hosts", hosts[0])
    # A failover before the stop would move the primary away from hosts[0].
    cluster.add_settings('primary_timeout = "3s"')
    cluster.start("--format")
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    assert cluster.get_primary(0)["address"].startswith(f"{hosts[0]}:")
    old_file_text = cluster.cluster_file.read_text()
    surviving_directories = list_data_directories(cluster)[:2]

    follower_pids = [replica["pid"] for replica in cluster.get_replicas(0, "follower")]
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
    cluster.cluster_file.write_text(old_file_text)
    return cluster


def test_salvage_of_a_stale_survivor_is_not_lossless(stale_cluster, hosts):
    report = stale_cluster.run_json("salvage", "--dry-run", "--without", ",".join(hosts[1:]))
    assert not report["is_lossless"]


def test_resume_from_a_stale_survivor_serves_no_old_bytes(stale_cluster, hosts):
    cluster = stale_cluster
    cluster.run("up", "--timeout", "1s", check=False)

    def has_all_servers():
        status = cluster.get_status()
        return status["managers"][0]["role"] == "leader" and all(
            replica["role"] != "down" for replica in status["nodes"][0]["replicas"])

    wait_until(has_all_servers, "the start of every server")
    cluster.run("resume", "--without", ",".join(hosts[1:]), "--disks-destroyed",
                "--timeout", "20s", check=False)
    result = cluster.run("read", 0, 0, 3, "--raw", check=False)
    assert result.stdout != "old"
