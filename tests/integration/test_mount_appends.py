"""Appends across mounts, whose flags or extent the kernel does not pass on."""

import errno
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mounts import (
    mount_twice,
    observe_sizes_during_appends,
    open_descriptor,
    race_with_append,
    repeat_in_background,
    requires_fuse,
    start_script,
    write_asynchronously,
)

pytestmark = [
    requires_fuse,
    pytest.mark.skipif(os.getuid() != 0, reason="the mount needs the permission to trace"),
]
RWF_NOAPPEND = 0x20


@pytest.fixture
def file_paths(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, right):
        (left / "file").touch()
        yield left / "file", right / "file"


def test_rwf_append_overwrites_nothing(file_paths):
    with open_descriptor(file_paths[0], os.O_RDWR) as left:
        with open_descriptor(file_paths[1], os.O_RDWR) as right:
            with repeat_in_background(lambda _: os.fstat(left)):
                for _ in range(100):
                    os.pwritev(left, [b"L"], 0, os.RWF_APPEND)
                    os.pwritev(right, [b"R"], 0, os.RWF_APPEND)
            assert os.pread(left, 1000, 0) == b"LR" * 100
            # A plain write at the size that the kernel last saw is no append.
            os.pwritev(left, [b"LL"], 0, os.RWF_APPEND)
            os.pwrite(right, b"r", 200)
            assert os.pread(left, 1000, 200) == b"rL"


def test_rwf_noappend_writes_at_its_offset(file_paths):
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"0123")
        try:
            os.pwritev(descriptor, [b"XX"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert file_paths[1].read_bytes() == b"XX23"


@pytest.mark.parametrize("buffer_count", [300, 512, 1024])
def test_an_append_of_many_buffers_is_atomic(file_paths, buffer_count):
    def append_records(index):
        with open_descriptor(file_paths[index], os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(50):
                assert os.writev(descriptor, [bytes([index]) * 10] * buffer_count) == record_bytes

    record_bytes = 10 * buffer_count
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, range(2)))
    data = file_paths[0].read_bytes()
    records = [data[start:start + record_bytes] for start in range(0, len(data), record_bytes)]
    assert sorted(records) == [bytes(record_bytes)] * 50 + [b"\1" * record_bytes] * 50


def test_a_large_asynchronous_append_keeps_the_order_of_its_parts(file_paths):
    data = b"".join(bytes([index]) * (1 << 20) for index in range(6))
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND | os.O_DIRECT) as descriptor:
        write_asynchronously(descriptor, data)
    assert list(file_paths[1].read_bytes()[::1 << 20]) == list(range(6))


def test_a_buffer_that_changes_during_an_append_is_stored_once(file_paths):
    counter = memoryview(bytearray(8)).cast("Q")
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        with repeat_in_background(lambda index: counter.__setitem__(0, index)):
            byte_count = sum(os.writev(descriptor, [b"x"] * 300 + [counter]) for _ in range(20))
    assert file_paths[1].stat().st_size == byte_count


@pytest.mark.parametrize("buffer_count, buffer_bytes", [(1000, 10), (1, 8 << 20), (3, 1 << 20)])
def test_a_split_write_is_atomic(file_paths, buffer_count, buffer_bytes):
    sizes = observe_sizes_during_appends(*file_paths, buffer_count, buffer_bytes)
    assert max(sizes) == 3 * buffer_count * buffer_bytes
    assert {size % (buffer_count * buffer_bytes) for size in sizes} == {0}


@pytest.mark.parametrize("size_limit", [(3 << 20) + 5, (10 << 20) + 5])
def test_a_split_write_ends_at_the_file_size_limit(file_paths, size_limit):
    script = """
        import os, resource, sys
        resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[2]),) * 2)
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        print(os.write(descriptor, bytes(int(sys.argv[2]) - 5) + b"x" * (1 << 20)))
    """
    with start_script(script, file_paths[0], size_limit) as writer:
        assert writer.stdout.readline() == f"{size_limit}\n"
    data = file_paths[1].read_bytes()
    assert (len(data), data.count(0)) == (size_limit, size_limit - 5)


def test_a_split_write_that_does_not_fit_writes_a_part(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    data = os.urandom(4 << 20)
    with mount_twice(cluster, tmp_path) as (left, right), open(left / "file", "wb", 0) as file:
        byte_count = file.write(data)
        assert byte_count > 1 << 20
        assert (right / "file").read_bytes() == data[:byte_count]


@pytest.mark.parametrize("flags, expected", [(os.RWF_APPEND, b"firstsecond"), (0, b"second")])
@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_a_write_that_races_an_append_follows_its_flags(
    start_cluster, tmp_path, flags, expected, is_asynchronous
):
    def write(descriptor):
        if is_asynchronous:
            write_asynchronously(descriptor, b"second", flags)
        else:
            os.pwritev(descriptor, [b"second"], 0, flags)

    cluster = start_cluster(node_count=1, replica_count=1)
    assert race_with_append(cluster, tmp_path, write)[1] == expected


def test_a_core_file_gets_no_bytes_of_the_interrupted_write(file_paths):
    core_pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    if core_pattern != "core\n" or resource.getrlimit(resource.RLIMIT_CORE)[1] != -1:
        pytest.skip("needs core_pattern=core, and no hard limit of the core size")
    script = """
        import mmap, os, resource, sys
        os.chdir(sys.argv[1])
        resource.setrlimit(resource.RLIMIT_CORE, (-1, -1))
        memory = mmap.mmap(-1, 2 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
        memory[0] = 0
        for offset in range(mmap.PAGESIZE, len(memory)):
            memory[offset] = ord("S")
        os.write(1, bytes(1 << 20))
    """
    with start_script(script, file_paths[0].parent) as process:
        assert process.stdout.read(1) == "\0"
        process.send_signal(signal.SIGABRT)
        assert process.wait(timeout=300) == -signal.SIGABRT
    (core_file,) = file_paths[1].parent.glob("core*")
    assert core_file.read_bytes().count(b"S" * resource.getpagesize()) == 1


def test_a_split_write_of_another_user_is_atomic(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    with mount_twice(cluster, tmp_path, "--allow-other") as (left, right):
        (left / "file").touch()
        sizes = observe_sizes_during_appends(left / "file", right / "file", 1000, 10, user_id=1000)
    assert {size % 10000 for size in sizes} == {0}
