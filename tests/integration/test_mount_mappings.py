"""A writeback stores only the bytes that a mapping of its own mount has changed."""

import mmap
import os

import pytest
from mounts import mount_twice, open_descriptor, requires_fuse

pytestmark = requires_fuse
FILE_BYTES = 10000


@pytest.fixture(params=[[], ["--page-cache"]], ids=["default", "page-cache"])
def mapped_file(start_cluster, tmp_path, request):
    """Yields a mapping of a sparse file, its descriptor, and a descriptor on another mount."""
    cluster = start_cluster(node_count=1, replica_count=1)
    with mount_twice(cluster, tmp_path, *request.param) as (left, right):
        with open_descriptor(left / "file", os.O_RDWR | os.O_CREAT) as local:
            os.ftruncate(local, FILE_BYTES)
            with mmap.mmap(local, 0) as memory, open_descriptor(right / "file", os.O_RDWR) as other:
                yield memory, local, other


def test_a_writeback_keeps_the_bytes_of_another_mount(mapped_file):
    memory, _, other = mapped_file
    expected = bytearray(FILE_BYTES)
    for value in [1, 2, 0]:
        for offset in [0, 4095, FILE_BYTES - 3]:
            memory[offset] = memory[offset + 2] = value
            os.pwrite(other, bytes([value + 10]), offset + 1)
            expected[offset:offset + 3] = [value, value + 10, value]
        memory.flush()
        assert os.pread(other, 2 * FILE_BYTES, 0) == expected


@pytest.mark.parametrize("length", [1, 4096])
def test_a_mapping_can_restore_the_bytes_before_a_write(mapped_file, length):
    memory, local, other = mapped_file
    assert memory[0] == 0
    os.pwrite(local, b"w" * length, 0)
    memory[:length] = bytes(length)
    memory.flush()
    assert os.pread(other, FILE_BYTES, 0) == bytes(FILE_BYTES)


@pytest.mark.parametrize("refresh_size", [os.fstat, os.utime])
def test_a_writeback_keeps_the_append_of_another_mount(mapped_file, refresh_size):
    memory, local, other = mapped_file
    os.pwrite(other, b"first", FILE_BYTES)
    memory[-1:] = b"m"
    os.pwrite(other, b"second", FILE_BYTES + 5)
    refresh_size(local)
    memory.flush()
    assert os.pread(other, 100, FILE_BYTES - 1) == b"mfirstsecond"


def test_a_writeback_keeps_the_truncation_of_another_mount(mapped_file):
    memory, _, other = mapped_file
    memory[:] = b"m" * FILE_BYTES
    os.ftruncate(other, 3)
    memory.flush()
    assert os.pread(other, FILE_BYTES, 0) == b"mmm"
