"""A manager that restarts with its changes file, and without its base file."""

import shutil

import pytest

import promises.cluster
from local_cluster import wait_until
from promises.cluster import Cluster, ClusterOptions
from promises.network import can_create_namespaces

# The copies of node 1 survive. Otherwise `resume` would refuse whatever the managers have stored.
OPTIONS = ClusterOptions(replica_count=3, manager_count=3, node_count=2, use_fault_disks=False)


def resume_deposed_primary(cluster):
    """Returns the value that the node serves afterwards, or None if `resume` refuses it."""
    primary = cluster.wait_until_healthy()[0]
    cluster.run_command("write", 0, 0, "old", "--timeout", "60s")
    followers = [each for each in cluster.replicas if each.node_id == 0 and each is not primary]
    emptied, destroyed = (each for each in cluster.managers if each.host != primary.host)
    # Node 1 must not witness the failover.
    bystanders = [each for each in cluster.replicas if each.node_id == 1]
    for replica in bystanders:
        replica.kill_process()
        replica.wait_for_exit()
    links = [(host, primary.host) for host in cluster.hosts if host != primary.host]
    with cluster.get_network().drop_packets(links + [link[::-1] for link in links]):
        cluster.run_command("write", 0, 0, "new", "--timeout", "60s")
        for server in [emptied, destroyed, *followers]:
            server.kill_process()
            server.wait_for_exit()
        assert list(emptied.data_directory.glob("manager-changes.*"))
        for path in emptied.data_directory.glob("manager-state.*"):
            path.unlink()
        for server in [destroyed, *followers]:
            shutil.rmtree(server.data_directory)
    # Managers without a state elect a leader only if all take part.
    for manager in [emptied, destroyed]:
        manager.start_process()
    cluster.wait_for_leading_manager()
    wait_until(lambda: cluster.get_replica_status(primary).get("pid"), "the deposed primary")
    addresses = ",".join(each.address for each in [destroyed, *followers])
    for replica in [*followers, *bystanders]:
        replica.start_process()
    wait_until(
        lambda: all(cluster.get_replica_status(each).get("pid") for each in followers + bystanders),
        "the restarted replicas",
    )
    result = cluster.execute_command("resume", "--without", addresses, "--disks-destroyed")
    if result.returncode != 0:
        assert "has no intact copy" in result.stdout + result.stderr
        return None
    return cluster.run_command("read", 0, 0, 3, "--raw", "--timeout", "60s")


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_resume_refuses_a_deposed_primary_beside_a_partial_manager_state(tmp_path, monkeypatch):
    monkeypatch.setattr(promises.cluster, "REPLICA_HOST_COUNT", 3)
    with Cluster(tmp_path, OPTIONS) as cluster:
        value = resume_deposed_primary(cluster)
    assert value is None
