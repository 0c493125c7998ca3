"""Allocate items that find too few bits, on real clusters. The bitmap is byte 0 of node 0."""

import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import minitx
from local_cluster import REPOSITORY, wait_until
from minitx import Minitransaction

TIMEOUT_SECONDS = 60
SESSION_COUNT = 24
ROUND_COUNT = 10
# Connects to both nodes, waits for a line of input, and then allocates a bit in a two-node update.
HOLDER_PROGRAM = """
import sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
for node_id in (0, 1):
    session.execute(minitx.Minitransaction().read(node_id, 0, 1), timeout=60)
input("connected\\n")
session.execute(minitx.Minitransaction().allocate(0, 0, 1).add(1, 0, 1), timeout=600)
"""


def execute_transaction(client, transaction):
    with client.create_session() as session:
        return session.execute(transaction, timeout=TIMEOUT_SECONDS)


def make_free(bit_index):
    return Minitransaction().write(0, 0, b"\0", mask=bytes([1 << bit_index]))


def read_bitmap_and_counter(client):
    reads = execute_transaction(client, Minitransaction().read(0, 0, 1).read(1, 0, 8)).reads
    return tuple(int.from_bytes(data, "little") for data in reads)


def wait_for_statistic(cluster, name):
    wait_until(lambda: cluster.get_primary(0)["statistics"].get(name), f"{name} > 0 on node_id=0")


def test_concurrent_allocates_take_each_bit_once_and_the_others_fail(cluster):
    with minitx.connect(cluster.cluster_file) as client, ThreadPoolExecutor(SESSION_COUNT) as pool:
        def execute_concurrently(transactions):
            return list(pool.map(lambda each: execute_transaction(client, each), transactions))

        for round_index in range(ROUND_COUNT):
            # Even sessions have one participant, and odd ones also increment the counter of node 1.
            results = execute_concurrently(
                Minitransaction().allocate(0, 0, 1).add(1, 0, 1) if session_index % 2
                else Minitransaction().allocate(0, 0, 1)
                for session_index in range(SESSION_COUNT)
            )
            bit_indexes = [result.allocations[0][0] for result in results if result.committed]
            assert sorted(bit_indexes) == list(range(8)), f"round_index={round_index}"
            assert all(result.committed or result.failed_allocations == [0] for result in results)
            expected_counter = sum(result.committed for result in results[1::2])
            assert read_bitmap_and_counter(client) == (0xff, expected_counter)

            execute_concurrently(
                make_free(index).add(1, 0, -1) if index < expected_counter else make_free(index)
                for index in bit_indexes
            )
            assert read_bitmap_and_counter(client) == (0, 0)


def test_single_node_free_passes_an_allocate_whose_holder_awaits_a_paused_node(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    paused_pid = cluster.get_primary(1)["pid"]
    with minitx.connect(cluster.cluster_file) as client, ThreadPoolExecutor(1) as pool:
        execute_transaction(client, Minitransaction().write(0, 0, b"\x7f"))
        with contextlib.ExitStack() as stack:
            holder = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", HOLDER_PROGRAM, cluster.cluster_file], bufsize=0,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python")},
            ))
            stack.callback(holder.kill)
            assert holder.stdout.readline() == b"connected\n"
            os.kill(paused_pid, signal.SIGSTOP)
            stack.callback(os.kill, paused_pid, signal.SIGCONT)
            holder.stdin.write(b"\n")
            wait_for_statistic(cluster, "open_vote_count")
            # A running coordinator would revoke its vote once that blocks a waiter.
            holder.kill()
            holder.wait()

            allocation = pool.submit(
                execute_transaction, client, Minitransaction().allocate(0, 0, 1, count=2)
            )
            wait_for_statistic(cluster, "waiter_count")
            assert execute_transaction(client, make_free(0)).committed
            assert not allocation.done()

        # The holder commits if node 1 reads its prepare before the query of node 0.
        expected_state = (0xff, 0) if allocation.result().committed else (0xfe, 1)
        assert read_bitmap_and_counter(client) == expected_state
