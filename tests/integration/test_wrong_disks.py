"""Replicas that return with an empty, old or foreign data directory."""

import shutil

import pytest
from local_cluster import wait_until

DISK_KINDS = ["empty", "old", "foreign"]


def prepare_wrong_disk(cluster, start_cluster, disk_kind, replica_count):
    """Returns a directory that lacks the durable update which this function commits."""
    directory = cluster.directory / "wrong-disk"
    if disk_kind == "empty":
        directory.mkdir()
    else:
        source = cluster if disk_kind == "old" else start_cluster(1, replica_count)
        source.run("write", 0, 0, "old")
        source.stop()
        shutil.copytree(source.directory / "node-0-0", directory)
        cluster.start()
    cluster.run("exec", "write 0 0 new", "write 1 0 new")
    return directory


def install_disk(cluster, directory):
    data_directory = cluster.directory / "node-0-0"
    shutil.rmtree(data_directory)
    shutil.copytree(directory, data_directory)


def read_value(cluster):
    return cluster.run("read", 0, 0, 3, "--raw").stdout


@pytest.mark.parametrize("disk_kind", DISK_KINDS)
def test_replica_catches_up_before_it_counts(start_cluster, disk_kind):
    cluster = start_cluster(node_count=2)
    directory = prepare_wrong_disk(cluster, start_cluster, disk_kind, 3)
    cluster.stop("--kill", "--node", 0, "--replica", 0)
    install_disk(cluster, directory)
    cluster.start()
    assert read_value(cluster) == "new"
    cluster.wait_until_healthy()
    # The repaired replica is now part of every majority.
    cluster.stop("--kill", "--node", 0, "--replica", 1)
    cluster.run("write", 0, 8, "later")
    assert read_value(cluster) == "new"


@pytest.mark.parametrize("disk_kind", DISK_KINDS)
def test_only_replica_is_refused(start_cluster, disk_kind):
    cluster = start_cluster(node_count=2, replica_count=1)
    directory = prepare_wrong_disk(cluster, start_cluster, disk_kind, 1)
    cluster.stop("--node", 0)
    saved_directory = shutil.copytree(cluster.directory / "node-0-0", cluster.directory / "saved")
    install_disk(cluster, directory)
    result = cluster.run("up", "--format", check=False)
    assert result.returncode == 1 and "node 0" in result.stderr
    assert not cluster.get_status()["nodes"][0]["available"]
    assert cluster.run("read", 0, 0, 3, "--timeout", "300ms", check=False).returncode != 0

    cluster.stop("--kill", "--node", 0)
    install_disk(cluster, saved_directory)
    cluster.start()
    assert read_value(cluster) == "new"


@pytest.fixture
def waiting_cluster(start_cluster):
    """After a restart of the whole node, replica 2 is missing."""
    cluster = start_cluster(node_count=1)
    cluster.run("write", 0, 0, "new")
    cluster.stop()
    cluster.start("--manager", 0)
    cluster.start("--replica", 0)
    cluster.start("--replica", 1)
    wait_until(lambda: cluster.get_status()["nodes"][0]["resume_addresses"], "the node to wait")
    return cluster


def test_resume_ends_the_wait(waiting_cluster):
    cluster = waiting_cluster
    address = cluster.get_replicas(0)[2]["address"]
    node_problem = cluster.get_status()["problems"][0]
    assert address in node_problem["cause"]
    assert "minitx resume --without" in node_problem["next_step"]
    assert cluster.run("resume", "--without", address, check=False).returncode == 2
    cluster.run("resume", "--without", address, "--disks-destroyed")
    assert read_value(cluster) == "new"


def test_missing_replica_is_replaced_after_resume(waiting_cluster):
    address = waiting_cluster.get_replicas(0)[2]["address"]
    waiting_cluster.run("resume", "--without", address, "--disks-destroyed")
    waiting_cluster.run("replace", "--node", 0, "--replica", 2, "--with", "127.0.0.2")
    assert read_value(waiting_cluster) == "new"
