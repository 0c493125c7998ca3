"""Appends and other writes at the end of a file whose size another mount changes."""

import collections
import contextlib
import errno
import fcntl
import functools
import itertools
import mmap
import os
import random
import resource
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_program, wait_until
from mounts import (
    mount_file_system,
    mount_in_pid_namespace,
    mount_twice,
    open_descriptor,
    pause_process,
    repeat_after_eintr,
    repeat_in_background,
    requires_fuse,
    start_script,
    wait_until_thread_is_blocked,
    with_mount_modes,
)
from system_calls import (
    WRITE_FUNCTIONS,
    get_error_number,
    read_kernel_size,
    run_aio_request,
    write_with_aio,
    write_with_io_uring,
    write_with_pwritev,
    write_without_append,
    write_without_retry,
)

pytestmark = requires_fuse
ATOMIC_WRITE_BYTES, ATOMIC_FRAGMENT_COUNT = 1020 << 10, 256


@pytest.fixture
def descriptors(file_paths):
    with open_descriptor(file_paths[0], os.O_RDWR) as left:
        with open_descriptor(file_paths[1], os.O_RDWR) as right:
            yield left, right


def race_with_append(cluster, directory, write, mount=mount_file_system):
    """Calls write(descriptor) on an empty file. Another mount appends b"first" after the kernel has
    built the first request. Returns the result of the call, and then the bytes of the file.
    """
    left, right = directory / "left", directory / "right"
    with mount(cluster, left) as process, mount_file_system(cluster, right):
        with open(left / "file", "w+b") as local, open(right / "file", "a+b") as other:
            with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(1) as appender:
                thread_id = writer.submit(threading.get_native_id).result()
                with pause_process(process.pid):
                    written = writer.submit(write, local.fileno())
                    wait_until_thread_is_blocked(thread_id)
                    appended = appender.submit(os.write, other.fileno(), b"first")
                    wait_until(lambda: os.fstat(other.fileno()).st_size > 0, "the append")
                assert appended.result() == 5
                return written.result(), os.pread(other.fileno(), 100, 0)


def observe_sizes_during_appends(path, other_path, buffer_count, buffer_bytes, user_id=os.getuid()):
    """Returns the sizes that `other_path` shows while a process with a file size limit appends."""
    script = """
        import os, resource, sys
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        os.setuid(int(sys.argv[4]))
        buffers = [bytes(int(sys.argv[3]))] * int(sys.argv[2])
        for _ in range(3):
            os.writev(descriptor, buffers) if len(buffers) > 1 else os.write(descriptor, *buffers)
    """
    sizes = set()
    with start_script(script, path, buffer_count, buffer_bytes, user_id) as writer:
        while writer.poll() is None:
            sizes.add(other_path.stat().st_size)
        assert writer.returncode == 0
    return sizes | {other_path.stat().st_size}


@with_mount_modes("default", "pid-namespace")
def test_appends_of_two_mounts_neither_overwrite_nor_interleave(mount_points):
    # Most records cross a page boundary.
    record_bytes, record_count = 3001, 60

    def append_records(index):
        flags = os.O_CREAT | os.O_APPEND | (os.O_RDWR if index < 2 else os.O_WRONLY)
        with open_descriptor(mount_points[index % 2] / "log", flags) as descriptor:
            for _ in range(record_count):
                buffers = [bytes([index])] + [bytes([index]) * 30] * 100
                assert os.writev(descriptor, buffers) == record_bytes

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_records, range(4)))
    data = (mount_points[0] / "log").read_bytes()
    records = [data[start:start + record_bytes] for start in range(0, len(data), record_bytes)]
    assert sorted(records) == sorted(
        [bytes([index]) * record_bytes for index in range(4)] * record_count
    )


def test_o_append_from_fcntl_overwrites_nothing(mount_points):
    left, right = (mount_point / "file" for mount_point in mount_points)
    left.touch()
    with open_descriptor(left, os.O_WRONLY) as first, open_descriptor(right, os.O_WRONLY) as second:
        for descriptor, data in [(first, b"a"), (second, b"b")] * 3:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
            os.write(descriptor, data)
    assert left.read_bytes() == b"ababab"


@with_mount_modes("default", "pid-namespace", "cache-timeout")
def test_rwf_append_overwrites_nothing(descriptors):
    left, right = descriptors
    with repeat_in_background(lambda _: os.fstat(left)):
        for _ in range(100):
            os.pwritev(left, [b"L"], 0, os.RWF_APPEND)
            os.pwritev(right, [b"R"], 0, os.RWF_APPEND)
    assert os.pread(left, 1000, 0) == b"LR" * 100
    # A plain write at the size that the kernel last saw is no append.
    os.pwritev(left, [b"LL"], 0, os.RWF_APPEND)
    os.pwrite(right, b"r", 200)
    assert os.pread(left, 1000, 200) == b"rL"


@pytest.mark.parametrize("write", [write_with_pwritev, write_with_io_uring])
def test_racing_rwf_appends_through_mounts_and_hard_links_lose_no_record(file_paths, write):
    os.link(file_paths[0], file_paths[0].with_name("link"))
    paths = [*file_paths, file_paths[0], file_paths[0].with_name("link")]

    def append_records(writer_index):
        with open_descriptor(paths[writer_index], os.O_WRONLY) as descriptor:
            for index in range(150):
                record = b"%d-%d\n" % (writer_index, index)
                error_number = get_error_number(write, descriptor, record, 0, os.RWF_APPEND)
                assert error_number in [0, errno.EINTR]
                if error_number == 0:
                    yield record

    with repeat_in_background(lambda index: paths[index % 4].read_bytes()):
        with ThreadPoolExecutor(4) as executor:
            records = sum(executor.map(list, map(append_records, range(4))), [])
    assert len(records) >= 100
    assert sorted(file_paths[1].read_bytes().splitlines(keepends=True)) == sorted(records)


@pytest.mark.parametrize("size", [0, 5, mmap.PAGESIZE - 1, mmap.PAGESIZE])
@pytest.mark.parametrize("zero_count", [1, 3 * mmap.PAGESIZE])
def test_rwf_append_overwrites_no_written_zeros(descriptors, size, zero_count):
    left, right = descriptors
    os.write(left, b"x" * size)
    os.pwrite(right, bytes(zero_count), size)
    os.pwritev(left, [b"e"], 0, os.RWF_APPEND)
    assert os.pread(right, 1 << 20, size) == bytes(zero_count) + b"e"


@with_mount_modes("default", "pid-namespace")
def test_rwf_append_follows_a_truncation_by_another_mount(descriptors):
    left, right = descriptors
    os.write(left, b"header")
    os.ftruncate(right, 2)
    os.pwritev(left, [b"x"], 0, os.RWF_APPEND)
    assert os.pread(right, 100, 0) == b"hex"


def test_rwf_append_follows_an_extension_by_another_mount(descriptors):
    left, right = descriptors
    os.ftruncate(right, 2)
    os.pwritev(left, [b"x"], 0, os.RWF_APPEND)
    assert os.pread(right, 100, 0) == b"\0\0x"


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize("offset", [0, 3, 5])
def test_rwf_noappend_gives_an_error(file_paths, offset):
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"0123")
        assert get_error_number(write_without_append, descriptor, b"XX", offset) == errno.EOPNOTSUPP
    assert file_paths[1].read_bytes() == b"0123"


def test_rwf_noappend_is_no_append_after_an_append_of_another_mount(file_paths):
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        file_paths[1].write_bytes(b"0123")
        assert get_error_number(write_without_append, descriptor, b"XX", 0) == errno.EOPNOTSUPP
    assert file_paths[1].read_bytes() == b"0123"


@pytest.mark.parametrize("record_bytes", [100, 4096, 10000])
@pytest.mark.parametrize("preparation", ["none", "ftruncate", "fallocate"])
@pytest.mark.parametrize("order", ["ascending", "random"])
def test_writers_of_disjoint_ranges_get_no_error(
    single_node, file_paths, tmp_path, record_bytes, preparation, order
):
    paths = [*file_paths, tmp_path / "third/file"]
    records = [bytes([index]) * record_bytes for index in range(240)]

    def write_records(descriptor, first_index):
        indexes = list(range(first_index, len(records), len(paths)))
        if order == "random":
            random.Random(first_index).shuffle(indexes)
        for index in indexes:
            offset = index * record_bytes
            assert write_without_retry(descriptor, records[index], offset) == record_bytes

    with mount_file_system(single_node, paths[2].parent), contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open_descriptor(path, os.O_WRONLY)) for path in paths]
        if preparation == "ftruncate":
            os.ftruncate(writers[1], len(records) * record_bytes)
        if preparation == "fallocate":
            os.posix_fallocate(writers[1], 0, len(records) * record_bytes)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(write_records, writers, range(3)))
    assert paths[0].read_bytes() == b"".join(records)


@pytest.mark.parametrize("record_bytes", [1, 100, 5000])
def test_a_late_writer_fills_the_gaps_that_another_mount_has_left(descriptors, record_bytes):
    for first_index, data in [(1, b"R"), (0, b"L")]:
        for index in range(first_index, 100, 2):
            write_without_retry(descriptors[first_index], data * record_bytes, index * record_bytes)
    assert os.pread(descriptors[1], 1 << 20, 0) == (b"L" * record_bytes + b"R" * record_bytes) * 50


@pytest.mark.parametrize("refresh", ["fstat", "pread", "lock"])
def test_a_mount_overwrites_the_bytes_that_it_has_seen(descriptors, refresh):
    left, right = descriptors
    for offset in range(10):
        os.pwrite(right, b"R", offset)
        if refresh == "lock":
            fcntl.lockf(left, fcntl.LOCK_EX, 1, offset)
        else:
            assert os.fstat(left) if refresh == "fstat" else os.pread(left, 1, offset)
        write_without_retry(left, b"L", offset)
    assert os.pread(right, 100, 0) == b"L" * 10


def test_a_large_asynchronous_append_keeps_the_order_of_its_parts(file_paths):
    data = b"".join(bytes([index]) * (1 << 20) for index in range(6))
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND | os.O_DIRECT) as descriptor:
        assert write_with_aio(descriptor, data, 0) == len(data)
    assert list(file_paths[1].read_bytes()[::1 << 20]) == list(range(6))


@pytest.mark.parametrize("write", WRITE_FUNCTIONS)
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["default", "O_DIRECT"])
def test_split_appends_of_two_mounts_lose_no_byte(file_paths, write, flags):
    def append_records(index):
        with open_descriptor(file_paths[index], os.O_WRONLY | os.O_APPEND | flags) as descriptor:
            for _ in range(3):
                assert write(descriptor, bytes([index + 1]) * (3 << 20), 0) == 3 << 20

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, range(2)))
    data = file_paths[0].read_bytes()
    assert [data.count(value) for value in range(3)] == [0, 9 << 20, 9 << 20]


def test_a_buffer_that_changes_during_an_append_is_stored_once(file_paths):
    counter = memoryview(bytearray(8)).cast("Q")
    with open_descriptor(file_paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        with repeat_in_background(lambda index: counter.__setitem__(0, index)):
            byte_count = sum(os.writev(descriptor, [b"x"] * 300 + [counter]) for _ in range(20))
    assert file_paths[1].stat().st_size == byte_count


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize(
    "buffer_count, buffer_bytes", [(ATOMIC_FRAGMENT_COUNT, 1), (1, ATOMIC_WRITE_BYTES)]
)
def test_a_write_at_the_limit_is_atomic(file_paths, buffer_count, buffer_bytes):
    sizes = observe_sizes_during_appends(*file_paths, buffer_count, buffer_bytes)
    assert max(sizes) == 3 * buffer_count * buffer_bytes
    assert {size % (buffer_count * buffer_bytes) for size in sizes} == {0}


@pytest.mark.parametrize(
    "bug_id, buffer_count, buffer_bytes", [("MNT5", 1000, 10), ("W33", 1, 8 << 20)]
)
def test_a_split_write_is_atomic(file_paths, bug_id, buffer_count, buffer_bytes):
    sizes = observe_sizes_during_appends(*file_paths, buffer_count, buffer_bytes)
    assert max(sizes) == 3 * buffer_count * buffer_bytes
    with expect_known_bug(bug_id, is_race=True):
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
@pytest.mark.parametrize("write", WRITE_FUNCTIONS)
@pytest.mark.parametrize("mount", [mount_file_system, mount_in_pid_namespace])
def test_a_write_that_races_an_append_follows_its_flags(
    single_node, tmp_path, flags, expected, write, mount
):
    def write_record(descriptor):
        repeat_after_eintr(write, descriptor, b"second", 0, flags)

    with open(tmp_path / "local", "wb") as file:
        write_record(file.fileno())  # This skips the test if the kernel lacks the call.
    assert race_with_append(single_node, tmp_path, write_record, mount)[1] == expected


@pytest.mark.parametrize("mount", [mount_file_system, mount_in_pid_namespace])
def test_rwf_append_overwrites_nothing_after_an_allocation_that_races_an_append(
    single_node, tmp_path, mount
):
    def allocate_and_append(descriptor):
        os.posix_fallocate(descriptor, 0, 2)
        size = read_kernel_size(descriptor)
        os.pwritev(descriptor, [b"XX"], 0, os.RWF_APPEND)
        return size

    assert race_with_append(single_node, tmp_path, allocate_and_append, mount) == (5, b"firstXX")


def test_an_append_follows_an_allocation_within_the_bytes_of_another_mount(descriptors):
    left, right = descriptors
    os.write(right, b"first")
    os.posix_fallocate(left, 0, 2)
    os.pwritev(left, [b"XX"], 0, os.RWF_APPEND)
    assert os.pread(right, 100, 0) == b"firstXX"


def test_a_write_that_races_an_append_needs_no_repetition(single_node, tmp_path):
    def write(descriptor):
        return get_error_number(write_without_retry, descriptor, b"XX", 0)

    result = race_with_append(single_node, tmp_path, write)
    assert result in [(0, b"XXrst"), (errno.EINTR, b"first")]
    with expect_known_bug("TRUNC1"):
        assert result[0] == 0


def test_rwf_noappend_that_races_an_append_is_no_append(single_node, tmp_path):
    def write(descriptor):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        return get_error_number(write_without_append, descriptor, b"XX", 0)

    with open(os.memfd_create("probe"), "wb") as file:
        write_without_append(file.fileno(), b"XX", 0)  # This skips the test if the kernel lacks it.
    contents = race_with_append(single_node, tmp_path, write)[1]
    with expect_known_bug("KB2"):
        assert contents != b"firstXX"


def test_the_offset_after_a_racing_append_is_the_size(single_node, tmp_path):
    def append(descriptor):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"second")
        return os.lseek(descriptor, 0, os.SEEK_CUR)

    offset, contents = race_with_append(single_node, tmp_path, append)
    assert contents == b"firstsecond"
    with expect_known_bug("KB15"):
        assert offset == len(contents)


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize("has_fstat", [True, False])
def test_the_offset_after_an_append_follows_the_size_of_another_mount(file_paths, has_fstat):
    left, right = file_paths
    offsets = []
    with open(left, "ab", buffering=0) as file:
        for size in [6, 2, 5000]:
            right.write_bytes(b"-" * size)
            if has_fstat:
                os.fstat(file.fileno())
            file.write(b"x")
            offsets.append(file.tell())
            assert right.read_bytes() == b"-" * size + b"x"
    assert offsets == [7, 3, 5001]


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


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize("open_flags, write_flags, buffer_count", [
    pytest.param(os.O_APPEND, 0, 1, id="O_APPEND"),
    pytest.param(os.O_APPEND, 0, 600, id="split-O_APPEND"),
    pytest.param(0, os.RWF_APPEND, 1, id="RWF_APPEND"),
    pytest.param(0, os.RWF_APPEND, 600, id="split-RWF_APPEND"),
])
def test_appends_lose_no_byte_while_other_calls_update_the_kernel_size(
    file_paths, open_flags, write_flags, buffer_count
):
    os.link(file_paths[0], file_paths[0].with_name("link"))
    paths = [*file_paths, *(path.with_name("link") for path in file_paths)]
    byte_counts = collections.Counter()

    def append_bytes(value):
        with open_descriptor(paths[value], os.O_RDWR | open_flags) as descriptor:
            for _ in range(300):
                buffers = [bytes([value])] * buffer_count
                byte_counts[value] += os.pwritev(descriptor, buffers, 0, write_flags)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        for path, call in itertools.product(file_paths * 2, [
            lambda descriptor, _: os.lseek(descriptor, 0, os.SEEK_END),
            lambda descriptor, _: os.fstat(descriptor),
        ]):
            reader = stack.enter_context(open_descriptor(path))
            stack.enter_context(repeat_in_background(functools.partial(call, reader)))
        list(executor.map(append_bytes, range(4)))
    assert byte_counts and collections.Counter(paths[0].read_bytes()) == byte_counts


@pytest.mark.parametrize("write", [write_with_aio, write_with_io_uring])
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["default", "O_DIRECT"])
def test_a_refused_asynchronous_append_truncates_no_record(file_paths, write, flags):
    """After a failed asynchronous write, the kernel truncates to its own size."""
    byte_counts = collections.Counter()
    with (
        open_descriptor(file_paths[0], os.O_RDWR | flags) as local,
        open_descriptor(file_paths[1], os.O_WRONLY | os.O_APPEND) as other,
        repeat_in_background(lambda _: os.fstat(local)),
        repeat_in_background(lambda _: byte_counts.update(b"R" * os.write(other, b"R"))),
    ):
        for _ in range(150):
            error_number = get_error_number(write, local, b"L", 0, os.RWF_APPEND)
            assert error_number in [0, errno.EINTR]
            byte_counts.update(b"" if error_number else b"L")
    assert collections.Counter(file_paths[1].read_bytes()) == byte_counts


@with_mount_modes("default", "pid-namespace")
def test_two_mounts_rewrite_one_file_without_an_error(file_paths):
    def rewrite_file(path):
        script = 'for index in $(seq 100); do echo data | dd of="$0" status=none; done'
        run_program("sh", "-ec", script, path)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(rewrite_file, file_paths))
    assert file_paths[0].read_bytes() == b"data\n"


def test_a_new_descriptor_overwrites_the_bytes_of_another_mount(file_paths):
    left, right = file_paths
    for size in range(1, 10):
        right.write_bytes(b"R" * size)
        with open_descriptor(left, os.O_WRONLY) as descriptor:
            write_without_retry(descriptor, b"L", size - 1)
        assert right.read_bytes() == b"R" * (size - 1) + b"L"


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["default", "O_DIRECT"])
def test_an_asynchronous_write_from_a_bad_address_truncates_no_record(file_paths, flags):
    """The kernel sends only the truncation that follows the failure."""
    left, right = file_paths
    with open_descriptor(left, os.O_WRONLY | os.O_APPEND | flags) as descriptor:

        def fail_write(_):
            assert run_aio_request(descriptor, True, 0, mmap.PAGESIZE, 0, 0) == -errno.EFAULT

        right.write_bytes(b"record")
        fail_write(0)
        assert right.read_bytes() == b"record"
        with repeat_in_background(fail_write), repeat_in_background(lambda _: left.stat()):
            with open(right, "ab", buffering=0) as appender:
                for _ in range(500):
                    appender.write(b"record")
    assert right.read_bytes() == b"record" * 501
