"""Clients that ask for more than a connection can queue are slowed down, and never disconnected."""

import os
import random
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import minitx
import pytest
from local_cluster import REPOSITORY, run_in_background, wait_until
from minitx import Minitransaction

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster, replica_count):
    """One node whose network buffers are an eighth of the default."""
    cluster = start_cluster(1, replica_count)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "256MiB"')
    cluster.start()
    return cluster


def run_concurrently(clients, transaction, count, check_result):
    """Runs `count` transactions at once, and requires that none needs a second attempt."""
    def execute(index):
        result = clients[index % len(clients)].create_session().execute(transaction, timeout=100)
        return result.attempt_count, check_result(result)

    with ThreadPoolExecutor(count) as executor:
        assert set(executor.map(execute, range(count))) == {(1, True)}


def write_random_data(client, length):
    data = random.Random(length).randbytes(length)
    update = Minitransaction().write(0, 0, data)
    assert client.create_session().execute(update, timeout=60).committed
    return data


@pytest.mark.parametrize(
    "client_count, read_count, length", [(1, 48, 16 * MIB), (1, 600, MIB), (48, 48, 16 * MIB)]
)
def test_concurrent_large_reads(cluster, client_count, read_count, length):
    with ExitStack() as stack:
        clients = [
            stack.enter_context(minitx.connect(cluster.cluster_file)) for _ in range(client_count)
        ]
        data = write_random_data(clients[0], length)
        query = Minitransaction().read(0, 0, length)
        run_concurrently(clients, query, read_count, lambda result: result.reads == [data])


@pytest.mark.parametrize("client_count", [1, 48])
def test_concurrent_large_requests(cluster, client_count):
    with ExitStack() as stack:
        clients = [
            stack.enter_context(minitx.connect(cluster.cluster_file)) for _ in range(client_count)
        ]
        query = Minitransaction().compare(0, 0, bytes(16 * MIB))
        run_concurrently(clients, query, 48, lambda result: result.committed)


READER_SCRIPT = f"""
import sys
sys.path.insert(0, {str(REPOSITORY / "python")!r})
import minitx
session = minitx.connect(sys.argv[1]).create_session()
while True:
    session.execute(minitx.Minitransaction().read(0, 0, 32 << 20), timeout=100)
    open(sys.argv[2], "w").close()
"""


def test_stopped_readers_do_not_block_other_large_reads(cluster, tmp_path):
    with ExitStack() as stack, minitx.connect(cluster.cluster_file) as client:
        data = write_random_data(client, 32 * MIB)
        markers = [tmp_path / f"reader-{index}" for index in range(12)]
        readers = [
            stack.enter_context(run_in_background(
                sys.executable, "-c", READER_SCRIPT, cluster.cluster_file, marker
            ))
            for marker in markers
        ]
        wait_until(lambda: all(marker.exists() for marker in markers), "a read by every reader")
        for reader in readers:
            os.kill(reader.pid, signal.SIGSTOP)
        query = Minitransaction().read(0, 0, len(data))
        run_concurrently([client], query, 4, lambda result: result.reads == [data])


def test_concurrent_large_failed_compares(cluster):
    """Both the requests and the replies are large."""
    with minitx.connect(cluster.cluster_file) as client:
        data = write_random_data(client, 16 * MIB)
        query = Minitransaction().compare(0, 0, bytes(len(data)))
        run_concurrently(
            [client], query, 32, lambda result: result.failed_compares[0].actual == data
        )


@pytest.mark.parametrize("use_proxy", ["true", "false"])
def test_concurrent_large_reads_and_writes_of_two_nodes(start_cluster, use_proxy):
    cluster = start_cluster(2, 1)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "256MiB"', f"use_proxy = {use_proxy}")
    cluster.start()

    def execute(index):
        data = bytes([index]) * (4 * MIB)
        transaction = Minitransaction()
        for node_id in (0, 1):
            transaction.read(node_id, 0, 12 * MIB)
            if index % 4 == 0:
                transaction.write(node_id, 0, data)
        first, second = client.create_session().execute(transaction, timeout=100).reads
        return first == second

    with minitx.connect(cluster.cluster_file) as client, ThreadPoolExecutor(48) as executor:
        assert all(executor.map(execute, range(48)))
