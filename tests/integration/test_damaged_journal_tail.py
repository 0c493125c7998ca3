"""A running follower that recovers from a host journal whose last frame is damaged."""

import contextlib
import struct
import subprocess
import sys

import pytest

from local_cluster import wait_until
from promises.cluster import Cluster, ClusterOptions
from promises.environment import PYTHON_PATH
from promises.journals import get_journal_link, remove_journal_mirrors
from promises.network import can_create_namespaces

ATTEMPT_COUNT = 20
BLOCK_BYTES = 4096
# The checksum, the position, the previous position, the required position and the entry bytes.
FRAME_HEADER = struct.Struct("<5Q")
OLD_VALUE, NEW_VALUE = "old-value", "new-value"
# Writes OLD_VALUE until the proxy gives receipts, then NEW_VALUE, and stops the proxy at once.
WRITER_SOURCE = """
import os, signal, sys, time
import minitx

cluster_file, proxy_pid, old_value, new_value = sys.argv[1:]
session = minitx.connect(cluster_file).create_session()
for value in [old_value] * 10 + [new_value]:
    time.sleep(0.13)
    result = session.execute(minitx.Minitransaction().write(0, 0, value.encode()), timeout=60)
os.kill(int(proxy_pid), signal.SIGSTOP)
os._exit(not (result.committed and result.durable))
"""


def flip_bit_in_newest_frame(follower, value):
    """Flips one bit of `value` if it is in the newest frame, and returns whether it was."""
    # The follower may rename its link.
    with contextlib.suppress(FileNotFoundError), get_journal_link(follower).open("r+b") as file:
        ring = file.read()
        block_offsets = range(0, len(ring), BLOCK_BYTES)
        offset = max(block_offsets, key=lambda start: FRAME_HEADER.unpack_from(ring, start)[1])
        offset = ring.find(value.encode(), offset, offset + BLOCK_BYTES)
        if offset >= 0:
            file.seek(offset)
            file.write(bytes([ring[offset] ^ 1]))
            return True
    return False


def get_proxy(cluster, replica):
    return next(proxy for proxy in cluster.proxies if proxy.host == replica.host)


def crash_after_journaled_update(cluster):
    """Kills the primary and one follower's proxy, which alone hold NEW_VALUE.

    Returns the primary, or None if the follower may have had the update before the crash.
    """
    primary = cluster.wait_until_healthy()[0]
    follower, lagging_follower = (each for each in cluster.get_replicas(0) if each is not primary)
    wait_until(
        lambda: cluster.get_replica_status(follower)["statistics"].get("uses_host_journal"),
        "the follower's grant",
    )
    proxy = get_proxy(cluster, follower)
    command = [
        "env", f"PYTHONPATH={PYTHON_PATH}", sys.executable, "-c", WRITER_SOURCE,
        str(cluster.cluster_file), str(proxy.get_pid()), OLD_VALUE, NEW_VALUE,
    ]
    cluster.run_command("write", 0, 0, OLD_VALUE, "--timeout", "60s")
    with cluster.get_network().drop_packets([(primary.host, lagging_follower.host)]):
        subprocess.run(cluster.control_host.wrap_command(command), check=True, timeout=120)
        primary.kill_process()
        remove_journal_mirrors(follower)
        is_prepared = flip_bit_in_newest_frame(follower, NEW_VALUE)
        proxy.kill_process()
        for server in [primary, proxy]:
            server.wait_for_exit()
    proxy.start_process()
    return primary if is_prepared else None


def read_value(cluster, timeout):
    """Returns an empty string if the node does not answer."""
    arguments = ("read", 0, 0, len(NEW_VALUE), "--raw", "--timeout", timeout)
    return cluster.run_command(*arguments, check=False)


def read_values_after_crash(directory):
    """Returns the answers before and after the primary's return with its intact disk."""
    cluster_options = ClusterOptions(
        replica_count=3, node_count=2, use_fault_disks=False, use_proxies=True,
        settings={"primary_timeout": "1s", "checkpoint_log_bytes": "16MiB"},
    )
    with Cluster(directory, cluster_options) as cluster:
        primary = crash_after_journaled_update(cluster)
        if primary is None:
            return None
        first_value = read_value(cluster, "10s")
        primary.start_process()
        wait_until(
            lambda: cluster.get_replica_status(primary).get("role") in ("primary", "follower"),
            "the return of the former primary",
        )
        return first_value, read_value(cluster, "60s")


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_damaged_last_journal_frame_of_a_voter_loses_no_durable_update(tmp_path):
    attempts = (read_values_after_crash(tmp_path / str(index)) for index in range(ATTEMPT_COUNT))
    first_value, final_value = next(filter(None, attempts))
    # The node answers at first only if a heartbeat has forwarded the update to the follower.
    assert first_value in ("", NEW_VALUE)
    assert final_value == NEW_VALUE
