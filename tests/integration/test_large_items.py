"""Large items, whose buffers clients and servers reuse."""

import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import minitx
import pytest
from local_cluster import get_resident_bytes, wait_until
from minitx import Minitransaction

MIB = 1 << 20


def test_concurrent_masked_writes_of_uneven_sizes_read_back(cluster):
    """The sessions write different bits of one range, and wait for each other's read locks."""

    def write_and_read(bit_index):
        generator = random.Random(bit_index)
        session = client.create_session()
        keep_bit = bytes(value & (1 << bit_index) for value in range(256))
        for _ in range(6):
            length = int(2 ** generator.uniform(13, 19))
            data = generator.randbytes(length).translate(keep_bit)
            update, query = Minitransaction(), Minitransaction()
            node_ids = generator.choice([[0], [0, 1]])
            for node_id in node_ids:
                update.write(node_id, 0, data, mask=bytes([1 << bit_index]) * length)
                query.read(node_id, 0, length // 3).read(node_id, length // 3, length - length // 3)
            assert session.execute(update, "early", timeout=60).committed
            actual = b"".join(session.execute(query, timeout=60).reads).translate(keep_bit)
            assert actual == data * len(node_ids)

    with minitx.connect(cluster.cluster_file) as client, ThreadPoolExecutor() as executor:
        list(executor.map(write_and_read, range(4)))


@pytest.mark.parametrize("length", [32767, 32768, 5 * MIB])
def test_large_and_small_items_mix_in_a_copied_transaction(start_cluster, length):
    """From 32,768 bytes on, Python passes the address of the data instead of a copy."""
    data = random.Random(length).randbytes(length)
    transaction = pickle.loads(pickle.dumps(
        Minitransaction().read(0, 0, 2).compare(0, 0, bytes(length)).read(0, 0, length)
        .write(0, 0, bytearray(data)).allocate(0, length, 1).write(0, length + 1, b"end")
    ))
    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        session = client.create_session()
        result = session.execute(transaction)
        assert result.reads == [bytes(2), bytes(length)]
        assert len(result.allocations[0]) == 1
        assert session.execute(transaction).failed_compares == [(0, data)]
        query = Minitransaction().read(0, 0, length).read(0, length + 1, 3)
        assert session.execute(query).reads == [data, b"end"]


def test_servers_release_the_buffers_of_large_items(start_cluster, replica_count):
    cluster = start_cluster(1, replica_count)
    generator = random.Random(1)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for length in [24 * MIB, 3 * MIB, 13 * MIB, MIB, 7 * MIB, 3 * MIB]:
            data = generator.randbytes(length)
            assert session.execute(Minitransaction().write(0, 0, data), timeout=60).committed
            assert session.execute(Minitransaction().read(0, 0, length), timeout=60).reads == [data]
        pids = [replica["pid"] for replica in cluster.get_replicas(0)]
        wait_until(
            lambda: max(map(get_resident_bytes, pids)) < (24 + 40) * MIB,
            "resident memory within 40 MiB of the data",
        )
