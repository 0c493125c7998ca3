"""Reads that bypass the page cache, beside a shared mapping."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from mounts import MAP_AGAIN, mount_twice, open_descriptor, read_into_dropped_mapping, requires_fuse

pytestmark = [
    requires_fuse,
    pytest.mark.skipif(os.getuid() != 0, reason="the mount needs the permission to trace"),
]
# Each starts at offset 5.
READS = {
    "read": "os.lseek(source, 5, 0); source_file.readinto(memory)",
    "preadv": "os.preadv(source, [memoryview(memory)[:7], memoryview(memory)[7:]], 5)",
}
DROPS = {"mmap": MAP_AGAIN, "unlock": "fcntl.flock(target, fcntl.LOCK_UN)"}


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("drop", DROPS)
def test_a_read_into_a_mapping_survives_an_invalidation(single_node, tmp_path, read, drop):
    # The kernel splits this read.
    data = os.urandom((1 << 20) + 10000)
    with mount_twice(single_node, tmp_path) as (left, right):
        (left / "source").write_bytes(bytes(5) + data)
        (left / "file").write_bytes(bytes(len(data)))
        read_into_dropped_mapping(single_node, left, READS[read], DROPS[drop])
        is_equal = (right / "file").read_bytes() == data
        assert is_equal


def test_a_store_follows_the_write_that_a_read_has_shown(single_node, tmp_path):
    with mount_twice(single_node, tmp_path) as (left, right), ThreadPoolExecutor(1) as executor:
        (left / "file").write_bytes(b"old")
        with open_descriptor(left / "file", os.O_RDWR) as local, mmap.mmap(local, 0) as memory:
            with open_descriptor(right / "file", os.O_RDWR) as other:
                for _ in range(20):
                    written = executor.submit(os.pwrite, other, b"new", 0)
                    while not written.done() and os.pread(local, 3, 0) != b"new":
                        pass
                    memory[:] = b"old"
                    memory.flush()
                    assert written.result() == 3
                    assert os.pread(other, 3, 0) == b"old"


def test_a_read_into_a_mapping_may_repeat_a_buffer(single_node, tmp_path):
    with mount_twice(single_node, tmp_path) as (left, _):
        (left / "source").write_bytes(b"abcd")
        (left / "file").write_bytes(b"-")
        with open(left / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            with open_descriptor(left / "source") as source:
                assert os.readv(source, [memory, bytearray(1)] * 2) == 4
            assert memory[:] == b"c"
