"""A primary whose disk accepts writes, and fails every read of the checkpoint."""

import os
import time

import pytest

import minitx
from local_cluster import wait_until
from promises.cluster import Cluster, ClusterOptions
from promises.disk import can_mount_disks

BLOCK_BYTES = 256 << 10
# One repair suffices for damage that a rewrite removes.
MAX_REPAIR_COUNT = 30
# Three times the wait for the other replicas.
MAX_STOP_SECONDS = 30.0
OPTIONS = ClusterOptions(replica_count=3, node_count=2, use_namespaces=False)

pytestmark = pytest.mark.skipif(not can_mount_disks(), reason="needs FUSE")


def get_checkpoint_count(cluster, replica):
    return cluster.get_replica_status(replica).get("statistics", {}).get("checkpoint_count", 0)


def empty_follower(cluster, read_error_command):
    """Sends the command to the primary's disk, and returns the primary and the follower."""
    cluster.wait_until_healthy()
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        for index in range(64):
            transaction = minitx.Minitransaction()
            transaction.write(0, index % 16 * BLOCK_BYTES, os.urandom(BLOCK_BYTES))
            session.execute(transaction, timeout=60)
    primary = cluster.wait_until_healthy()[0]
    follower = [each for each in cluster.get_replicas(0) if each is not primary][-1]
    primary.send_disk_command(read_error_command)
    follower.kill_process()
    follower.wait_for_exit()
    for path in follower.data_directory.iterdir():
        path.unlink()
    follower.start_process()
    return primary, follower


def wait_for_catch_up(cluster, primary, follower):
    """Returns False once the primary has rewritten its checkpoint MAX_REPAIR_COUNT times."""
    max_count = get_checkpoint_count(cluster, primary) + MAX_REPAIR_COUNT

    def is_current():
        status = cluster.get_replica_status(follower)
        return status.get("pid") == follower.get_pid() and status["role"] != "recovering"

    wait_until(
        lambda: is_current() or get_checkpoint_count(cluster, primary) >= max_count,
        "the catch-up or the repairs", timeout=120,
    )
    return is_current()


def stop_replica(replica):
    """Returns whether it exits within MAX_STOP_SECONDS of SIGTERM."""
    replica.request_stop()
    deadline = time.monotonic() + MAX_STOP_SECONDS
    wait_until(lambda: not replica.get_pid() or time.monotonic() > deadline, "the deadline")
    return not replica.get_pid()


def test_follower_gets_a_copy_beside_an_unreadable_primary(tmp_path):
    with Cluster(tmp_path, OPTIONS) as cluster:
        primary, follower = empty_follower(cluster, "load_error 1")
        has_caught_up = wait_for_catch_up(cluster, primary, follower)
    assert has_caught_up


def test_unreadable_primary_stops_while_a_follower_needs_a_copy(tmp_path):
    with Cluster(tmp_path, OPTIONS) as cluster:
        primary, follower = empty_follower(cluster, "load_error 1")
        wait_for_catch_up(cluster, primary, follower)
        has_exited = stop_replica(primary)
    assert has_exited
