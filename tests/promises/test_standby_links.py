"""`minitx status` while a link is broken that only the next leading manager needs."""

import subprocess
import time

import pytest

from promises.cluster import Cluster, ClusterOptions
from promises.environment import wait_until
from promises.network import can_create_namespaces

# Several times the timeout of a manager's peer.
MAX_DETECTION_SECONDS = 15


def drop_incoming_packets(source, target):
    """Affects only the port of `target`, so the replicas on these hosts keep their links."""
    rule = f"ip saddr {source.address.split(':')[0]} tcp dport {target.address.split(':')[1]} drop"
    table = f"table inet cut {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(target.host.wrap_command(["nft", "-f", "-"]), input=table, text=True, check=True)


@pytest.fixture
def cluster(tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with Cluster(tmp_path, ClusterOptions(3, manager_count=3, use_fault_disks=False)) as cluster:
        cluster.wait_until_healthy()
        yield cluster


def list_standbys(cluster):
    leader = cluster.wait_for_leading_manager()
    return [manager for manager in cluster.managers if manager is not leader]


def expect_unreachable_manager(cluster, manager):
    deadline = time.monotonic() + MAX_DETECTION_SECONDS

    def has_problem():
        result = cluster.execute_command("status", "--check")
        return result.returncode == 1 and f"does not reach {manager.address}" in result.stdout

    wait_until(lambda: has_problem() or time.monotonic() > deadline, "the deadline")
    assert has_problem()


def test_broken_link_between_standbys_is_a_problem(cluster):
    first, second = list_standbys(cluster)
    drop_incoming_packets(first, second)
    drop_incoming_packets(second, first)
    expect_unreachable_manager(cluster, second)


def test_broken_link_from_a_follower_to_a_standby_is_a_problem(cluster):
    standby = list_standbys(cluster)[0]
    manager_hosts = [manager.host for manager in cluster.managers]
    for replica in cluster.replicas:
        if replica.host not in manager_hosts:
            drop_incoming_packets(replica, standby)
    expect_unreachable_manager(cluster, standby)
