"""The kernel has the size that another mount set, although it discards racing attribute replies."""

import contextlib
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from mounts import (
    list_stale_sizes_of_untraced_caller,
    mount_twice,
    open_descriptor,
    read_with_sendfile,
    requires_fuse,
    skip_without_file_handles,
    start_script,
)

pytestmark = requires_fuse
ROUND_COUNT = 100
# Arguments: the path, and a statement to repeat.
LOOP_SCRIPT = """
    import fcntl, mmap, os, sys
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    sink = os.open(os.devnull, os.O_WRONLY)
    statement = compile(sys.argv[2], "statement", "exec")
    print("opened")
    while True:
        exec(statement)
"""
STATEMENTS = {
    "write": "os.pwrite(descriptor, b'h', 0)",
    "map": "mmap.mmap(descriptor, 1)[0]",
    "sendfile": "os.sendfile(sink, descriptor, 0, 1 << 20)",
    "fstat": "os.fstat(descriptor)",
    "lock": "[fcntl.lockf(descriptor, mode, 1, 1) for mode in (fcntl.LOCK_SH, fcntl.LOCK_UN)]",
}


@pytest.fixture(params=[[], ["--page-cache"]], ids=["default", "page-cache"])
def file_paths(start_cluster, tmp_path, request):
    cluster = start_cluster(node_count=1, replica_count=1)
    with mount_twice(cluster, tmp_path, *request.param) as (left, right):
        (left / "file").write_bytes(b"header")
        yield left / "file", right / "file"


@contextlib.contextmanager
def repeat_statements(path, *names):
    with contextlib.ExitStack() as stack:
        for name in names:
            process = stack.enter_context(start_script(LOOP_SCRIPT, path, STATEMENTS[name]))
            assert process.stdout.readline() == "opened\n"
        yield


def test_an_open_sees_each_append_beside_a_local_writer(file_paths):
    left, right = file_paths
    expected = b"header"
    with repeat_statements(left, "write"), open(right, "ab", buffering=0) as appender:
        for index in range(ROUND_COUNT):
            record = bytes([index + 1]) * 1000
            appender.write(record)
            expected += record
            with open_descriptor(left) as reader:
                assert read_with_sendfile(reader) == expected
                assert os.pread(reader, 1 << 20, 0) == expected


def test_a_lock_holder_sees_each_append_beside_other_users(file_paths):
    left, right = file_paths
    with repeat_statements(left, "lock", "fstat"), open(right, "ab", buffering=0) as appender:
        with open_descriptor(left, os.O_RDWR) as descriptor:
            for _ in range(ROUND_COUNT):
                appender.write(b"record")
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
                assert len(read_with_sendfile(descriptor)) == appender.tell()
                assert os.lseek(descriptor, 0, os.SEEK_END) == appender.tell()
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)


def test_a_lock_holder_sees_each_truncation_beside_other_users(file_paths):
    left, right = file_paths
    with repeat_statements(left, "lock", "lock", "lock"):
        with open_descriptor(left, os.O_RDWR) as descriptor:
            for size in range(ROUND_COUNT, 0, -1):
                os.truncate(right, size)
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
                assert os.lseek(descriptor, 0, os.SEEK_END) == size
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)


def test_lseek_sees_each_truncation_without_a_lock(file_paths):
    left, right = file_paths
    with repeat_statements(left, "write", "map", "lock", "fstat"):
        with open_descriptor(left) as descriptor, open_descriptor(right, os.O_RDWR) as other:
            for size in range(ROUND_COUNT, 0, -1):
                os.ftruncate(other, size)
                assert os.lseek(descriptor, 0, os.SEEK_END) == size


def test_lseek_outside_the_pid_namespace_sees_each_truncation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    assert list_stale_sizes_of_untraced_caller(cluster, tmp_path, may_open_handles=True) == []


def test_an_append_starts_at_the_size_after_a_truncation(file_paths):
    left, right = file_paths
    with open_descriptor(left, os.O_WRONLY | os.O_APPEND) as descriptor:
        os.truncate(right, 2)
        # Like sendfile, this call uses the kernel's size without a request for it.
        os.write(descriptor, b"x")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 3


def test_an_append_starts_at_the_size_after_its_opener_has_exited(file_paths):
    skip_without_file_handles()
    left, right = file_paths
    with ThreadPoolExecutor(1) as executor:
        file = executor.submit(open, left, "ab", buffering=0).result()
    with file:
        os.truncate(right, 2)
        file.write(b"x")
        assert file.tell() == 3


def test_a_mapping_has_its_own_mounts_append_beside_other_users(file_paths):
    left, right = file_paths
    statements = ["sendfile", "lock"]
    with repeat_statements(left, *statements), repeat_statements(right, *statements):
        with open_descriptor(left, os.O_RDWR) as descriptor:
            os.ftruncate(descriptor, 1 << 20)
            with mmap.mmap(descriptor, 0) as memory:
                os.ftruncate(descriptor, 0)
                for offset in range(0, 2 * ROUND_COUNT * 300, 300):
                    os.pwrite(descriptor, b"x" * 300, offset)
                    assert memory[offset] == ord("x")
                    memory[offset] = 0
                    memory.flush()
                    os.fstat(descriptor)


def test_an_idle_descriptor_gets_the_size_after_an_append(file_paths):
    left, right = file_paths
    with open_descriptor(left) as reader, open(right, "ab", buffering=0) as appender:
        appender.write(b"record")
        wait_until(lambda: read_with_sendfile(reader) == b"headerrecord", "the appended bytes")


def test_a_lock_holder_sees_a_truncation_after_it_has_used_a_mapping(file_paths):
    left, right = file_paths
    os.truncate(left, 1 << 20)
    with open(left, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 6) as memory:
        os.truncate(right, 1 << 19)
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(memory[:])
        assert file.seek(0, os.SEEK_END) == 1 << 19


def test_a_lock_holder_sees_an_append_after_a_short_read_of_a_page(file_paths):
    left, right = file_paths
    os.truncate(left, 1 << 20)
    with open(left, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 6) as memory:
        os.truncate(right, 6)
        assert memory[:] == b"header"
        with open(right, "ab") as appender:
            appender.write(b"record")
        fcntl.flock(file, fcntl.LOCK_EX)
        assert read_with_sendfile(file.fileno()) == b"headerrecord"
