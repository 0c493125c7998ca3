"""The kernel has the size that another mount set, although it discards racing attribute replies."""

import contextlib
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from mounts import (
    open_descriptor, repeat_in_background, requires_fuse, start_script, with_mount_modes,
)
from system_calls import (
    map_for_reading,
    map_privately,
    read_kernel_size,
    read_with_io_uring,
    read_with_sendfile,
)

pytestmark = [requires_fuse, with_mount_modes("default", "pid-namespace")]
ROUND_COUNT = 100
# Arguments: the path, and a statement to repeat. A page fill may give ESTALE after a truncation.
LOOP_SCRIPT = """
    import errno, fcntl, mmap, os, sys
    descriptor, reader = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[1], os.O_RDONLY)
    sink = os.open(os.devnull, os.O_WRONLY)
    statement = compile(sys.argv[2], "statement", "exec")
    print("opened")
    while True:
        try:
            exec(statement)
        except OSError as error:
            assert error.errno == errno.ESTALE and "sendfile" in sys.argv[2]
"""
STATEMENTS = {
    "write": "os.pwrite(descriptor, b'h', 0)",
    "map": "mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE)[0]",
    "sendfile": "os.sendfile(sink, reader, 0, 1 << 20)",
    "fstat": "os.fstat(descriptor)",
    "lock": "[fcntl.lockf(descriptor, mode, 1, 1) for mode in (fcntl.LOCK_SH, fcntl.LOCK_UN)]",
}


@pytest.fixture(autouse=True)
def write_header(file_paths):
    file_paths[0].write_bytes(b"header")


@contextlib.contextmanager
def repeat_statements(path, *names):
    with contextlib.ExitStack() as stack:
        processes = {}
        for index, name in enumerate(names):
            process = stack.enter_context(start_script(LOOP_SCRIPT, path, STATEMENTS[name]))
            assert process.stdout.readline() == "opened\n"
            processes[index, name] = process
        yield
        assert {key: item.poll() for key, item in processes.items()} == dict.fromkeys(processes)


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


def test_lseek_in_a_removed_file_gives_no_size_from_before_a_truncation(file_paths):
    left, right = file_paths
    with open_descriptor(left, os.O_RDWR) as local, open_descriptor(right, os.O_RDWR) as other:
        with repeat_statements(left, "write", "lock", "fstat"):
            left.unlink()
            for size in range(ROUND_COUNT, 0, -1):
                os.ftruncate(other, size)
                assert os.lseek(local, 0, os.SEEK_END) == size
                assert os.fstat(local).st_size == len(os.pread(local, 1000, 0)) == size


def test_a_mapping_has_its_own_mounts_append_beside_other_users(file_paths):
    left, right = file_paths
    statements = ["sendfile", "lock"]
    with repeat_statements(left, *statements), repeat_statements(right, *statements):
        with open_descriptor(left, os.O_RDWR) as descriptor:
            with map_for_reading(descriptor, 1 << 20, mmap.MAP_PRIVATE) as load_bytes:
                for offset in range(0, 2 * ROUND_COUNT * 300, 300):
                    os.pwrite(descriptor, b"x" * 300, offset)
                    assert load_bytes(300, offset) == b"x" * 300
                    os.fstat(descriptor)


@pytest.mark.parametrize("read", [read_with_sendfile, read_with_io_uring])
def test_an_idle_descriptor_gets_the_size_after_an_append(file_paths, read):
    left, right = file_paths
    with open_descriptor(left) as reader, open(right, "ab", buffering=0) as appender:
        appender.write(b"record")
        wait_until(lambda: read(reader, 100, 6) == b"record", "the appended bytes")


def test_a_lock_holder_sees_a_truncation_after_it_has_used_a_mapping(file_paths):
    left, right = file_paths
    os.truncate(left, 1 << 20)
    with open(left, "r+b", buffering=0) as file, map_privately(file, 6) as memory:
        os.truncate(right, 1 << 19)
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(memory[:])
        assert file.seek(0, os.SEEK_END) == 1 << 19


def test_a_lock_holder_sees_an_append_after_a_short_read_of_a_page(file_paths):
    left, right = file_paths
    os.truncate(left, 1 << 20)
    with open(left, "r+b") as file, map_for_reading(file.fileno(), 6, mmap.MAP_PRIVATE) as load:
        os.truncate(right, 6)
        assert load(6) == b"header"
        with open(right, "ab") as appender:
            appender.write(b"record")
        fcntl.flock(file, fcntl.LOCK_EX)
        assert read_with_sendfile(file.fileno()) == b"headerrecord"


def test_sendfile_ends_at_the_size_after_an_append_races_a_truncation(file_paths):
    left, right = file_paths
    with (
        open_descriptor(right, os.O_RDWR) as other,
        open_descriptor(left, os.O_WRONLY | os.O_APPEND) as appender,
        open_descriptor(left) as reader,
        repeat_statements(left, "sendfile"),
        ThreadPoolExecutor(1) as executor,
    ):
        for _ in range(30):
            os.pwrite(other, b"x" * 5000, 0)
            truncation = executor.submit(os.ftruncate, other, 1)
            os.write(appender, b"append")
            truncation.result()
            size = os.fstat(other).st_size
            assert len(read_with_sendfile(reader)) == size


def test_the_kernel_size_covers_an_append_that_raced_another(file_paths):
    with open(file_paths[0], "a+b") as left, open(file_paths[1], "a+b") as right:
        descriptors, records = [left.fileno(), right.fileno()], [b"L", b"R"]
        with ThreadPoolExecutor(2) as executor:
            for _ in range(4 * ROUND_COUNT):
                assert list(executor.map(os.write, descriptors, records)) == [1, 1]
                sizes = list(map(read_kernel_size, descriptors))
                data = os.pread(descriptors[1], 1000, 0)
                for record, size in zip(records, sizes):
                    assert data.rindex(record) < size <= len(data)


def test_fstat_returns_no_size_above_the_kernel_size(file_paths):
    """A splice below such a size would report the end of the file."""

    def compare_sizes(_):
        with open_descriptor(file_paths[0]) as reader:
            for _ in range(200):
                assert os.fstat(reader).st_size <= read_kernel_size(reader)

    with open(file_paths[1], "ab", buffering=0) as appender:
        with repeat_in_background(lambda _: appender.write(b"x")), ThreadPoolExecutor(8) as pool:
            list(pool.map(compare_sizes, range(8)))


def test_a_late_reply_to_utime_undoes_no_extension(file_paths):
    script = """
        import os, sys
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.nice(10 if sys.argv[1] else 0)
        print("started")
        while True:
            if sys.argv[1]:
                os.utime(sys.argv[1])
    """
    left, right = file_paths
    with open_descriptor(left) as local, contextlib.ExitStack() as stack:
        # The busy processes delay the one that calls utime.
        for path in ["", "", "", left]:
            assert stack.enter_context(start_script(script, path)).stdout.readline() == "started\n"
        for size in range(7, 7 + ROUND_COUNT):
            assert read_kernel_size(local) == size - 1
            os.truncate(right, size)
            assert os.fstat(local).st_size == read_kernel_size(local) == size
