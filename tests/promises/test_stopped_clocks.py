"""A primary and its client are frozen together with their clocks, as in a paused VM."""

import contextlib
import os
import subprocess
import sys

import pytest

from promises.clock import FaultClock
from promises.cluster import Cluster, ClusterOptions
from promises.environment import PYTHON_PATH
from promises.faults.partitions import get_links
from promises.faults.waits import wait_for_successor
from promises.network import can_create_namespaces

# For each line of input, which is a timeout, prints what four kinds of result say of byte 0.
READER = """
import sys, minitx
from concurrent.futures import ThreadPoolExecutor
client = minitx.connect(sys.argv[1])
transactions = [
    minitx.Minitransaction().read(0, 0, 1),
    minitx.Minitransaction().compare(0, 0, b"?").write(0, 8, b"x"),
    minitx.Minitransaction().allocate(0, 0, 1, 8),
    minitx.Minitransaction().compare(0, 0, b"A"),
]
def describe_result(transaction):
    try:
        result = client.create_session().execute(transaction, timeout=timeout)
    except (minitx.AbortedError, minitx.OutcomeUnknownError):
        return "error"
    if result.failed_allocations:
        return "full"
    if result.failed_compares:
        return result.failed_compares[0].actual.hex()
    return result.reads[0].hex() if result.reads else "committed"
for timeout in map(float, sys.stdin):
    print(*ThreadPoolExecutor(4).map(describe_result, transactions), flush=True)
"""
OLD_RESULTS = ["41", "41", "full", "committed"]


def read_after_freeze(tmp_path):
    """Returns the results of the resumed client, while a new primary has cleared byte 0."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    options = ClusterOptions(3, use_fault_disks=False)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", options))
        cluster.wait_until_healthy()
        cluster.run_command("write", 0, 0, "A")
        primary = cluster.wait_until_healthy()[0]
        clock = FaultClock(tmp_path / "reader.clock")
        reader = stack.enter_context(subprocess.Popen(
            primary.host.wrap_command([sys.executable, "-c", READER, str(cluster.cluster_file)]),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
            env=os.environ | clock.environment | {"PYTHONPATH": PYTHON_PATH},
        ))
        stack.callback(reader.kill)

        def read_results(timeout):
            reader.stdin.write(f"{timeout}\n".encode())
            return reader.stdout.readline().decode().split()

        assert read_results(30) == OLD_RESULTS
        with contextlib.ExitStack() as frozen:
            frozen.enter_context(clock.freeze_process(reader))
            frozen.enter_context(primary.freeze_process())
            links = get_links(primary.host, cluster.hosts)
            stack.enter_context(cluster.get_network().drop_packets(links))
            wait_for_successor(cluster, primary)
            cluster.run_command("exec", "write 0 0 hex:00")
        return read_results(2)


def test_resumed_primary_answers_nothing(tmp_path):
    assert read_after_freeze(tmp_path) == ["error"] * len(OLD_RESULTS)
