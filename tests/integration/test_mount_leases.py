"""A change of a file returns only after the other mounts that have it open have seen it."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from local_cluster import wait_until
from mounts import (
    count_stores_lost_after_truncations,
    make_directory_on_node,
    map_without_descriptor,
    mount_file_system,
    mount_in_pid_namespace,
    mount_twice,
    open_descriptor,
    pause_process,
    read_asynchronously,
    read_with_sendfile,
    repeat_in_background,
    requires_fuse,
    start_script,
    write_asynchronously,
)

pytestmark = requires_fuse
# The periodic refresh can hide a bug in one round, but not in all.
ROUND_COUNT = 20


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


@pytest.fixture(params=[[], ["--page-cache"]], ids=["default", "page-cache"])
def descriptors(single_node, tmp_path, request):
    with mount_twice(single_node, tmp_path, *request.param) as (left, right):
        (left / "file").write_bytes(b"old")
        with open_descriptor(left / "file", os.O_RDWR) as local:
            with open_descriptor(right / "file", os.O_RDWR) as other:
                yield local, other


@pytest.fixture
def expiring_mount(single_node, tmp_path):
    """Yields a mount's Popen, a descriptor on it, and one on a mount that does not expire."""
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left, "--client-timeout", "1s") as process:
        with mount_file_system(single_node, right):
            (right / "file").write_bytes(b"old")
            with open_descriptor(right / "file", os.O_RDWR) as other:
                local = os.open(left / "file", os.O_RDWR)
                yield process, local, other
                with contextlib.suppress(OSError):
                    os.close(local)


def load_bytes(memory, offset, length):
    """Returns None where a load would give SIGBUS."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory, offset))
    with open_descriptor("/proc/self/mem") as process_memory, contextlib.suppress(OSError):
        return os.pread(process_memory, length, address)
    return None


def read_kernel_size(descriptor):
    """Returns the size at which sendfile, mappings and asynchronous reads end."""
    values, empty_path_flag, no_sync_flag = ctypes.create_string_buffer(256), 0x1000, 0x4000
    assert ctypes.CDLL(None).statx(descriptor, b"", empty_path_flag | no_sync_flag, 0, values) == 0
    return ctypes.c_uint64.from_buffer(values, 40).value


def write_bytes(descriptor):
    os.pwrite(descriptor, b"new", 0)


def store_bytes(descriptor):
    with mmap.mmap(descriptor, 0) as memory:
        memory[:] = b"new"
        memory.flush()


def truncate_and_extend(descriptor):
    os.ftruncate(descriptor, 0)
    os.ftruncate(descriptor, 3)


@pytest.mark.parametrize("change_file", [write_bytes, store_bytes, truncate_and_extend])
def test_a_store_of_the_value_in_a_stale_page_is_written_back(descriptors, change_file):
    local, other = descriptors
    with mmap.mmap(local, 0) as memory:
        for _ in range(ROUND_COUNT):
            change_file(other)
            memory[:] = b"old"
            memory.flush()
            assert os.pread(other, 3, 0) == b"old"


def test_every_kind_of_read_sees_an_append_at_once(descriptors):
    local, other = descriptors
    expected = b"old"
    for _ in range(ROUND_COUNT):
        os.pwrite(other, b"x", len(expected))
        expected += b"x"
        assert read_with_sendfile(local) == expected
        assert read_asynchronously(local, len(expected)) == expected


def test_a_mapping_sees_an_appended_page_at_once(descriptors):
    local, other = descriptors
    os.ftruncate(local, ROUND_COUNT * mmap.PAGESIZE)
    with mmap.mmap(local, 0) as memory:
        os.ftruncate(local, 0)
        for offset in range(0, len(memory), mmap.PAGESIZE):
            os.pwrite(other, b"x", offset)
            assert load_bytes(memory, offset, 1) == b"x"


def test_appends_in_turn_start_at_the_size(descriptors):
    for descriptor in descriptors * 5:
        write_asynchronously(descriptor, b"x", os.RWF_APPEND)
    for size, descriptor in enumerate(descriptors * ROUND_COUNT, 3 + 10 + 1):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"x")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == size


def test_two_mounts_with_dirty_pages_do_not_wait_for_each_other(descriptors, tmp_path):
    script = """
        import mmap, os, sys
        descriptor, offset = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
        memory = mmap.mmap(descriptor, 0)
        input("mapped\\n")
        for value in range(30):
            for update in [
                memory.flush,
                lambda: os.pwrite(descriptor, bytes([value]), 5000 + offset),
                lambda: os.ftruncate(descriptor, 10000),
            ]:
                memory[offset] += 1
                update()
        memory.flush()
    """
    os.ftruncate(descriptors[0], 10000)
    with start_script(script, tmp_path / "left/file", 3) as first:
        with start_script(script, tmp_path / "right/file", 4) as second:
            assert first.stdout.readline() == second.stdout.readline() == "mapped\n"
            for process in [first, second]:
                print(file=process.stdin, flush=True)
            assert first.wait(timeout=120) == second.wait(timeout=120) == 0
    assert os.pread(descriptors[0], 2, 3) == bytes([90, 90])
    assert os.pread(descriptors[0], 2, 5003) == bytes([29, 29])


def test_a_write_outlasts_a_killed_mount_that_had_the_file_open(expiring_mount):
    process, _, other = expiring_mount
    process.kill()
    process.wait()
    assert os.pwrite(other, b"new", 0) == 3


def test_a_store_into_a_stale_page_of_an_expired_mount_gives_an_error(expiring_mount):
    process, local, other = expiring_mount
    with mmap.mmap(local, 0) as memory:
        memory[:] = b"old"
        with pause_process(process.pid):
            os.pwrite(other, b"new", 0)
            memory[:] = b"old"
        with pytest.raises(OSError) as error:
            memory.flush()
        assert error.value.errno == errno.EIO
        wait_until(lambda: memory[:] == b"new", "the refresh of the page")


def test_a_mount_that_has_lost_its_locks_does_not_block_writes(expiring_mount):
    process, local, other = expiring_mount
    fcntl.flock(local, fcntl.LOCK_EX)
    with pause_process(process.pid):
        fcntl.flock(other, fcntl.LOCK_EX)
    for _ in range(ROUND_COUNT):
        with pytest.raises(OSError):
            os.pread(local, 3, 0)
        assert os.pwrite(other, b"new", 0) == 3


def test_a_write_needs_no_node_but_that_of_its_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    with mount_twice(cluster, tmp_path) as (left, right):
        # The first open puts the mount's client record on node 1.
        (make_directory_on_node(left / "directory", 1) / "file").write_bytes(b"0")
        (right / "file").write_bytes(b"0")
        with open(left / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            with open(right / "file", "r+b") as other, pause_process(cluster.get_primary(1)["pid"]):
                for data in [b"1", b"2", b"3"]:
                    os.pwrite(other.fileno(), data, 0)
                    assert memory[:] == data


def test_a_lock_is_free_when_its_close_returns(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left) as process, mount_file_system(single_node, right):
        (right / "file").write_bytes(b"old")
        with open_descriptor(left / "file", os.O_RDWR) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            sender, receiver = socket.socketpair()
            socket.send_fds(sender, [b"x"], [holder])
        with sender, open_descriptor(right / "file") as other, ThreadPoolExecutor(1) as executor:
            with pause_process(process.pid):
                # This last close sends no flush request, so it returns.
                receiver.close()
                start_time = time.monotonic()
                locked = executor.submit(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                wait([locked], timeout=0.2)
            # The call waits 1 s for the other mount.
            assert locked.exception() is None or time.monotonic() - start_time >= 1


def test_a_mount_that_has_lost_its_locks_drops_stale_pages(expiring_mount):
    process, local, other = expiring_mount
    fcntl.flock(local, fcntl.LOCK_EX)
    with mmap.mmap(local, 0) as memory:
        assert load_bytes(memory, 0, 3) == b"old"
        with pause_process(process.pid):
            fcntl.flock(other, fcntl.LOCK_EX)
            os.pwrite(other, b"new", 0)
        wait_until(lambda: load_bytes(memory, 0, 3) != b"old", "the drop of the page")


def test_a_reader_that_waits_for_a_fence_does_not_block_writes(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    options = ["--timeout", "1000s", "--client-timeout", "1000s"]
    with mount_twice(cluster, tmp_path, *options) as (left, right), contextlib.ExitStack() as stack:
        directory = make_directory_on_node(left / "directory", 1)
        paths = [directory / "lock", left / "file", right / "file"]
        lock, local, other = (stack.enter_context(open(path, "a+b")).fileno() for path in paths)
        executor = stack.enter_context(ThreadPoolExecutor(2))
        pid = cluster.get_primary(1)["pid"]
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pause_process(pid):
            wait([executor.submit(os.fstat, local)], timeout=0.2)
            assert executor.submit(os.write, other, b"new").result(timeout=30) == 3


def test_a_write_waits_for_a_mount_that_writes_too(descriptors):
    local, other = descriptors
    os.ftruncate(local, 10000)
    with mmap.mmap(local, 0) as memory, repeat_in_background(lambda _: os.pwrite(local, b"x", 0)):
        memory.madvise(mmap.MADV_RANDOM)
        for value in range(200):
            os.pwrite(other, bytes([value]), 9000)
            assert memory[9000] == value


def test_a_mapping_sees_the_stores_before_a_munmap(descriptors, tmp_path):
    with mmap.mmap(descriptors[0], 0) as memory:
        for value in range(ROUND_COUNT):
            start_time = time.monotonic()
            map_without_descriptor(tmp_path / "right/file", 1)(bytes([value]))
            # A writeback waits 1 s for the other mount.
            assert memory[0] == value or time.monotonic() - start_time >= 1


def test_a_lock_is_free_on_its_own_mount_when_its_close_returns(single_node, tmp_path):
    script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        print("mapped")
        while True:
            memory[0] ^= 1
            memory.flush()
    """
    with mount_twice(single_node, tmp_path) as (left, _):
        (left / "file").write_bytes(b"old")
        with start_script(script, left / "file") as writer, open_descriptor(left / "file") as other:
            assert writer.stdout.readline() == "mapped\n"
            for _ in range(200):
                with open_descriptor(left / "file") as holder:
                    fcntl.flock(holder, fcntl.LOCK_EX)
                start_time = time.monotonic()
                try:
                    fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    assert time.monotonic() - start_time >= 1
                fcntl.flock(other, fcntl.LOCK_UN)


def test_a_mount_sees_its_own_append_that_raced_another(descriptors):
    for descriptor in descriptors:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    with ThreadPoolExecutor(2) as executor:
        for size in range(5, 805, 2):
            assert list(executor.map(os.write, descriptors, [b"x", b"x"])) == [1, 1]
            assert [read_kernel_size(descriptor) for descriptor in descriptors] == [size, size]


def test_a_stat_outlasts_a_long_refresh(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    pid = single_node.get_primary(0)["pid"]
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(single_node, left, "--timeout", "4s"))
        stack.enter_context(mount_file_system(single_node, right))
        other = stack.enter_context(open(right / "file", "w+b")).fileno()
        os.ftruncate(other, 8 << 20)
        local = stack.enter_context(open_descriptor(left / "file", os.O_RDWR))
        memory = stack.enter_context(mmap.mmap(local, 0))
        memory[:] = b"m" * len(memory)
        executor = stack.enter_context(ThreadPoolExecutor(2))
        written = executor.submit(os.pwrite, other, b"x", 0)
        wait_until(lambda: os.fstat(other).st_blocks > 8, "the first writeback")
        status = executor.submit(os.fstat, local)
        for _ in range(5):
            block_count = os.fstat(other).st_blocks
            wait_until(
                lambda: os.fstat(other).st_blocks > block_count or written.done(), "a writeback"
            )
            with pause_process(pid):
                wait([written], timeout=1)
        assert (written.result(), status.result().st_size) == (1, len(memory))


def test_a_store_follows_concurrent_truncations(descriptors):
    assert count_stores_lost_after_truncations(*descriptors, 100, dirty_page_count=0) == 0


def test_an_expired_mount_renews_its_leases_while_another_node_is_down(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    options = ["--client-timeout", "2s", "--timeout", "1000s"]
    pid = cluster.get_primary(1)["pid"]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(mount_file_system(cluster, left, *options))
        stack.enter_context(mount_file_system(cluster, right))
        directory = make_directory_on_node(left / "directory", 1)
        paths = [left / "file", right / "file", *(directory / str(index) for index in range(30))]
        local, other, *_ = (stack.enter_context(open(path, "a+b")).fileno() for path in paths)
        fcntl.flock(local, fcntl.LOCK_EX)
        with pause_process(process.pid):
            fcntl.flock(other, fcntl.LOCK_EX)
            os.write(other, b"x")
            stack.enter_context(pause_process(pid))

        def sees_next_append():
            os.write(other, b"x")
            return read_kernel_size(local) == read_kernel_size(other)

        wait_until(lambda: all(sees_next_append() for _ in range(ROUND_COUNT)), "a new lease")


@pytest.mark.parametrize("may_open_file", [True, False])
def test_a_late_reply_to_utime_undoes_no_extension(single_node, tmp_path, may_open_file):
    script = """
        import os, sys
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.nice(10 if sys.argv[1] else 0)
        print("started")
        while True:
            if sys.argv[1]:
                os.utime(sys.argv[1])
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(single_node, left)
        if may_open_file
        else mount_in_pid_namespace(single_node, left, may_open_handles=False),
        mount_file_system(single_node, right),
        open_descriptor(right / "file", os.O_RDWR | os.O_CREAT) as other,
        open_descriptor(left / "file") as local,
        contextlib.ExitStack() as stack,
    ):
        # The busy processes delay the one that calls utime.
        for path in ["", "", "", left / "file"]:
            assert stack.enter_context(start_script(script, path)).stdout.readline() == "started\n"
        for size in range(1, 100):
            assert read_kernel_size(local) == size - 1
            os.ftruncate(other, size)
            assert read_kernel_size(local) == size
