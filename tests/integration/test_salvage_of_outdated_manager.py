"""`minitx salvage cutover` must show that the summary of a manager is current."""

import shutil

import pytest
from local_cluster import run_minitx
from loopback_hosts import reserve_hosts
from salvaged_clusters import list_data_directories


@pytest.mark.parametrize("fault", ["none", "old_summary", "unmounted_disk"])
def test_loss_that_a_manager_knows_needs_acceptance(allocate_cluster, fault):
    hosts = replica_host, manager_host = reserve_hosts(2)
    cluster = allocate_cluster()
    directory = cluster.directory
    run_minitx("init", "--dir", directory, "--data-root", directory / "data", "--nodes", 1,
               "--replicas", 1, "--hosts", replica_host, "--manager-hosts", manager_host)
    manager_directory, replica_directory = list_data_directories(cluster)

    def summarize_host(host):
        cluster.run("salvage", "summarize", "--host", host, "--output", directory / host)

    cluster.start("--format")
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    cluster.stop()
    summarize_host(manager_host)
    snapshot = shutil.copytree(replica_directory, directory / "snapshot")
    cluster.start()
    cluster.run("write", 0, 0, "new", "--timeout", "60s")
    cluster.stop()
    shutil.rmtree(replica_directory)
    snapshot.rename(replica_directory)

    summarize_host(replica_host)
    if fault == "unmounted_disk":
        unmounted = manager_directory.rename(directory / "unmounted")
        summarize_host(manager_host)
        unmounted.rename(manager_directory)
    elif fault == "none":
        summarize_host(manager_host)
    plan_path = directory / "plan"
    steps = [("plan", *(directory / host for host in hosts), "--output", plan_path)]
    steps += [("cutover", "--plan", plan_path, "--host", host) for host in hosts]
    is_refused = any(cluster.run("salvage", *step, check=False).returncode == 1 for step in steps)
    assert is_refused
