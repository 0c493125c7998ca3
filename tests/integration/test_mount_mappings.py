"""Shared mappings of a file that another mount changes."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import resource
import subprocess
import time

import pytest
from local_cluster import wait_until
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    requires_fuse,
)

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


def test_an_unavailable_node_does_not_stop_the_refresh_of_other_mappings(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    with contextlib.ExitStack() as stack:
        left, right = stack.enter_context(mount_twice(cluster, tmp_path, "--timeout", "1000s"))
        mappings = []
        for path in [left / "file", make_directory_on_node(left / "directory", 1) / "file"]:
            path.write_bytes(b"0")
            descriptor = stack.enter_context(open_descriptor(path, os.O_RDWR))
            mappings.append(stack.enter_context(mmap.mmap(descriptor, 0)))
            assert mappings[-1][:] == b"0"
        writer = stack.enter_context(open_descriptor(right / "file", os.O_WRONLY))
        with pause_process(cluster.get_primary(1)["pid"]):
            for data in [b"1", b"2", b"3"]:
                os.pwrite(writer, data, 0)
                wait_until(lambda: mappings[0][:] == data, "the new byte in the mapping")


def is_page_resident(memory, offset):
    state = ctypes.c_ubyte()
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory, offset)))
    assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(state)) == 0
    return state.value & 1 == 1


def test_the_limit_on_writable_pages_drops_only_the_oldest(start_cluster, tmp_path):
    cluster, left = start_cluster(node_count=1, replica_count=1), tmp_path / "left"
    with mount_file_system(cluster, left) as process:
        # A sixteenth of this is 256 MiB.
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (4 << 30, 4 << 30))
        with open(left / "file", "w+b") as file:
            file.truncate(260 << 20)
            with mmap.mmap(file.fileno(), 0) as memory:
                assert not any(memory[::mmap.PAGESIZE])
                wait_until(lambda: not is_page_resident(memory, 0), "the drop of the first page")
                # An invalidation of the whole file would reach the later pages meanwhile.
                time.sleep(0.5)
                assert is_page_resident(memory, 200 << 20)
    report = cluster.run_json("fs", "check")
    assert report["consistent"] and report["unlinked_inode_count"] == 0


@pytest.mark.skipif(os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE < 6 << 30, reason="needs 6 GiB")
def test_a_large_writable_mapping_stays_cached(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, _):
        with open(left / "file", "w+b") as file:
            file.truncate(320 << 20)
            with mmap.mmap(file.fileno(), 0) as memory:
                assert not any(memory[::mmap.PAGESIZE])
                # The mount applies its limit every 100 ms.
                time.sleep(0.5)
                assert is_page_resident(memory, 0)


def test_a_writeback_does_not_drop_the_pages_of_its_mount(start_cluster, tmp_path):
    """A read call whose buffer is in a dropped page would lose its bytes."""
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, _):
        (left / "file").write_bytes(b"old")
        with open(left / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory[:] = b"new"
            memory.flush()
            os.fstat(file.fileno())
            os.utime(file.fileno(), ns=(5, 5))
            assert (left / "file").read_bytes() == b"new"
            assert is_page_resident(memory, 0)


def test_a_lock_of_another_file_refreshes_a_writable_mapping(mapped_file, tmp_path):
    memory, _, other = mapped_file
    with open(tmp_path / "left/lock", "wb") as lock_file:
        for _ in range(10):
            os.pwrite(other, b"other", 0)
            start_time = time.monotonic()
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            # The mount waits 1 s for the other files.
            has_timed_out = time.monotonic() - start_time >= 1
            memory[:5] = b"local"
            memory.flush()
            assert os.pread(other, 5, 0) == b"local" or has_timed_out


def test_a_writeback_keeps_a_time_that_was_set_after_the_store(mapped_file):
    memory, local, other = mapped_file
    for value in range(1, 10):
        memory[0] = memory[-1] = value
        os.utime(local, ns=(5, 5))
        memory.flush()
        assert os.fstat(other).st_mtime_ns == 5
        assert os.pread(other, 1, FILE_BYTES - 1) == bytes([value])
        os.utime(local, ns=(5, 5))
        memory[1] = value
        memory.flush()
        assert os.fstat(other).st_mtime_ns > 5


@pytest.mark.parametrize("has_lock", [False, True])
def test_a_failed_writeback_is_reported_although_a_child_closes_the_file(
    start_cluster, tmp_path, has_lock
):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    with mount_file_system(cluster, tmp_path / "mount"):
        file = open(tmp_path / "mount/file", "w+b", buffering=0)
        file.truncate(4 << 20)
        with mmap.mmap(file.fileno(), 0) as memory:
            fcntl.flock(file, fcntl.LOCK_EX if has_lock else fcntl.LOCK_UN)
            memory[:] = b"m" * len(memory)
            subprocess.run(["true"], check=True)
            for call in [lambda: fcntl.flock(file, fcntl.LOCK_UN)] * has_lock + [file.close]:
                with pytest.raises(OSError, match="No space left"):
                    call()


def test_an_unlock_of_a_read_only_descriptor_reports_a_failed_writeback(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    path = tmp_path / "mount/file"
    with mount_file_system(cluster, path.parent), open(path, "w+b") as file:
        file.truncate(4 << 20)
        with mmap.mmap(file.fileno(), 0) as memory:
            lock = os.open(path, os.O_RDONLY)
            fcntl.flock(lock, fcntl.LOCK_EX)
            memory[:] = b"m" * len(memory)
            with pytest.raises(OSError, match="No space left"):
                fcntl.flock(lock, fcntl.LOCK_UN)
        os.close(lock)
