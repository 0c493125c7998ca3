"""Random items at the boundaries of their encoding give the results of a model of the bytes."""

import random
import types

import minitx
import pytest

from promises import layout
from promises.encoding import decode_result
from promises.history import Item

# The window straddles the first offset that needs more than 4 bytes.
WINDOW_BYTES = 1 << 17
WINDOW_OFFSET = (1 << 32) - WINDOW_BYTES // 2
# Around the default length, and around each size of a varint.
LENGTHS = (1, 7, 8, 8, 9, 127, 128, 16383, 16384)
OPERANDS = (0, 1, 127, 128, 1 << 32, (1 << 63) - 1)
NODE_COUNT = 2


def choose_ranges(generator):
    """Returns disjoint (start, length) pairs within the window, in random order."""
    ranges, start = [], 0
    while True:
        start += generator.choice([0, 1, generator.randrange(20_000)])
        length = generator.choice(LENGTHS)
        if start + length > WINDOW_BYTES:
            return generator.sample(ranges, len(ranges))
        ranges.append((start, length))
        start += length


def append_random_item(generator, transaction, node_id, offset, old):
    """Returns the bytes after the item, and whether it is a read."""
    data, mask = (generator.choice([bytes, generator.randbytes])(len(old)) for _ in range(2))
    merged = bytes(a & ~bits | b & bits for a, b, bits in zip(old, data, mask))
    value, operand = int.from_bytes(old, "little"), generator.choice(OPERANDS)
    kinds = ["read", "write", "masked_write", "compare", "masked_compare"]
    kind = generator.choice(kinds + ["add", "maximize"] * 3 * (len(old) == 8))
    new = old
    if kind == "read":
        transaction.read(node_id, offset, len(old))
    elif kind == "write":
        transaction.write(node_id, offset, new := data)
    elif kind == "masked_write":
        transaction.write(node_id, offset, data, mask=mask)
        new = merged
    elif kind == "compare":
        transaction.compare(node_id, offset, old)
    elif kind == "masked_compare":
        transaction.compare(node_id, offset, merged, mask=bytes(bits ^ 0xFF for bits in mask))
    elif kind == "add":
        operand *= generator.choice([1, -1])
        transaction.add(node_id, offset, operand)
        new = ((value + operand) % (1 << 64)).to_bytes(8, "little")
    else:
        transaction.maximize(node_id, offset, operand)
        new = max(value, operand).to_bytes(8, "little")
    return new, kind == "read"


def test_items_match_a_model_across_a_restart(start_cluster):
    cluster = start_cluster(3, node_count=NODE_COUNT, node_size=str((1 << 32) + (2 << 20)))
    generator = random.Random(1)
    windows = [bytearray(WINDOW_BYTES) for _ in range(NODE_COUNT)]
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        for _ in range(60):
            transaction, expected_reads = minitx.Minitransaction(), []
            for node_id in generator.sample(range(NODE_COUNT), generator.randint(1, NODE_COUNT)):
                for start, length in choose_ranges(generator):
                    old = bytes(windows[node_id][start:start + length])
                    windows[node_id][start:start + length], is_read = append_random_item(
                        generator, transaction, node_id, WINDOW_OFFSET + start, old
                    )
                    expected_reads += [old] * is_read
            result = session.execute(transaction, timeout=60)
            assert result.committed and list(result.reads) == expected_reads
        for server in cluster.replicas:
            server.kill_process()
        cluster.start_servers()
        for node_id, window in enumerate(windows):
            read = minitx.Minitransaction().read(node_id, WINDOW_OFFSET, WINDOW_BYTES)
            # An offset that lost its upper bits would have written to the start of the node.
            read.read(node_id, 0, WINDOW_BYTES)
            assert list(session.execute(read, timeout=60).reads) == [window, bytes(WINDOW_BYTES)]


@pytest.mark.parametrize("version, followed", [(4, layout.encode_register(0, 1, 1)), (5, b"")])
def test_indirect_read_must_match_its_pointer(version, followed):
    """The low two bits of the version are the pointer, so that of version 4 is null."""
    items = [Item("read", 0, 0), Item("follow", 0, 0)]
    reads = [layout.encode_register(0, version, 1), followed]
    with pytest.raises(ValueError, match="wrong indirect read"):
        decode_result(items, types.SimpleNamespace(committed=True, reads=reads))
