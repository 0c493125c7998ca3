"""Calls that wait for other mounts while the kernel holds a lock or suspends writebacks."""

import contextlib
import errno
import fcntl
import mmap
import os
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from mounts import (
    count_stores_lost_after_truncations,
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    read_with_sendfile,
    repeat_in_background,
    requires_fuse,
    start_script,
    wait_until_thread_is_blocked,
)

pytestmark = requires_fuse


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


def get_error_number(function, *arguments):
    """Returns 0 if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def start_blocked_call(executor, function, *arguments):
    """Returns the future once the call waits for the mount. `executor` has one thread."""
    thread_id = executor.submit(threading.get_native_id).result()
    future = executor.submit(get_error_number, function, *arguments)
    wait_until_thread_is_blocked(thread_id)
    return future


@contextlib.contextmanager
def pause_mount_with_mappings(cluster, directory, file_count):
    """Pauses a mount that maps the files "0", "1" and so on. Yields one Popen per file, which has
    stored b"new" on the mount "right". After a line, it calls munmap and prints a line.

    On exit, asserts that the first mount shows each store once that call has returned.
    """
    script = """
        import ctypes, mmap, os, sys
        library = ctypes.CDLL(None)
        library.mmap.restype = ctypes.POINTER(ctypes.c_char)
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        address = library.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, None)
        ctypes.memmove(address, b"new", 3)
        input("stored\\n")
        print(library.munmap(address, 3))
    """
    left, right = directory / "left", directory / "right"
    with contextlib.ExitStack() as stack:
        mount = stack.enter_context(mount_file_system(cluster, left, "--client-timeout", "1000s"))
        stack.enter_context(mount_file_system(cluster, right))
        mappings, processes = [], []
        for name in map(str, range(file_count)):
            (left / name).write_bytes(b"old")
            descriptor = stack.enter_context(open_descriptor(left / name, os.O_RDWR))
            mappings.append(stack.enter_context(mmap.mmap(descriptor, 0)))
            assert mappings[-1][:] == b"old"
            processes.append(stack.enter_context(start_script(script, right / name)))
            assert processes[-1].stdout.readline() == "stored\n"
        with pause_process(mount.pid):
            yield processes
        for process, memory in zip(processes, mappings):
            assert process.stdout.readline() == "0\n"
            assert memory[:] == b"new"


def test_writes_across_page_boundaries_do_not_wait_for_each_other(single_node, tmp_path):
    with mount_twice(single_node, tmp_path, "--page-cache", "--client-timeout", "4s") as roots:
        left, right = (root / "file" for root in roots)
        left.write_bytes(bytes(2 * mmap.PAGESIZE))
        with open_descriptor(left, os.O_RDWR) as local, open_descriptor(right, os.O_RDWR) as other:
            with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
                with pause_process(single_node.get_primary(0)["pid"]):
                    writes = [
                        start_blocked_call(first, os.pwrite, local, b"xx", mmap.PAGESIZE - 1),
                        start_blocked_call(second, os.pwrite, other, b"xx", mmap.PAGESIZE - 1),
                    ]
                    start_time = time.monotonic()
            duration = time.monotonic() - start_time
    assert [write.result() for write in writes] == [0, 0]
    assert duration < 4


def test_a_truncating_mount_keeps_its_lease(single_node, tmp_path):
    left, right, slow = (tmp_path / name / "file" for name in ["left", "right", "slow"])
    with (
        mount_file_system(single_node, left.parent, "--client-timeout", "2s"),
        mount_file_system(single_node, right.parent),
        mount_file_system(single_node, slow.parent, "--client-timeout", "5s") as slow_mount,
    ):
        left.write_bytes(b"old")
        with (
            open_descriptor(left, os.O_RDWR) as local,
            open_descriptor(right, os.O_RDWR) as other,
            open_descriptor(slow),
            mmap.mmap(local, 0) as memory,
        ):
            with pause_process(slow_mount.pid), ThreadPoolExecutor(1) as executor:
                memory[:1] = b"a"
                truncation = start_blocked_call(executor, os.ftruncate, local, 4)
                os.pwrite(other, b"b", 1)
                assert truncation.result() == 0
            error_number = get_error_number(memory.flush)
    assert error_number == 0


def test_a_racing_append_up_to_a_page_boundary_succeeds(single_node, tmp_path):
    left, right = tmp_path / "left" / "file", tmp_path / "right" / "file"
    with (
        mount_file_system(single_node, left.parent, "--page-cache", "--timeout", "4s") as mount,
        mount_file_system(single_node, right.parent),
    ):
        right.write_bytes(bytes(mmap.PAGESIZE - 1))
        with open_descriptor(left, os.O_RDWR) as local, open_descriptor(right, os.O_RDWR) as other:
            with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
                with pause_process(mount.pid):
                    append = start_blocked_call(first, os.pwritev, local, [b"b"], 0, os.RWF_APPEND)
                    second.submit(os.pwritev, other, [b"a"], 0, os.RWF_APPEND)
                    wait_until(lambda: os.fstat(other).st_size == mmap.PAGESIZE, "the append")
            assert os.pread(other, 3, mmap.PAGESIZE - 1) == b"ab"
    assert append.result() == 0


def test_sendfile_ends_at_the_size_after_an_append_races_a_truncation(single_node, tmp_path):
    excess_bytes = 0
    with mount_twice(single_node, tmp_path) as (left, right):
        with (
            open_descriptor(right / "file", os.O_RDWR | os.O_CREAT) as other,
            open_descriptor(left / "file", os.O_WRONLY | os.O_APPEND) as appender,
            open_descriptor(left / "file") as reader,
            open_descriptor(os.devnull, os.O_WRONLY) as output,
            repeat_in_background(lambda _: os.sendfile(output, reader, 0, 1)),
            ThreadPoolExecutor(1) as executor,
        ):
            for _ in range(30):
                os.pwrite(other, b"x" * 5000, 0)
                truncation = executor.submit(os.ftruncate, other, 1)
                os.write(appender, b"append")
                truncation.result()
                excess_bytes += len(read_with_sendfile(reader)) - os.fstat(other).st_size
    assert excess_bytes == 0


def test_a_mapping_sees_a_write_during_a_truncation_of_its_mount(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="256MiB")
    dirty_bytes, size = 96 << 20, 97 << 20
    with (
        mount_twice(cluster, tmp_path, "--client-timeout", "2s") as (left, right),
        open_descriptor(left / "file", os.O_RDWR | os.O_CREAT) as local,
        open_descriptor(right / "file", os.O_RDWR) as other,
    ):
        os.pwrite(local, b"o", size - 1)
        with mmap.mmap(local, 0) as memory, mmap.mmap(other, dirty_bytes) as other_memory:
            other_memory[::mmap.PAGESIZE] = b"x" * (dirty_bytes // mmap.PAGESIZE)
            assert memory[-1:] == b"o"
            memory[dirty_bytes] = 1
            with ThreadPoolExecutor(1) as executor:
                start_blocked_call(executor, os.ftruncate, local, size + 1)
                os.pwrite(other, b"n", size - 1)
                value = memory[-1:]
                other_memory.flush()
    assert value == b"n"


@pytest.mark.parametrize("has_refresh", [False, True])
def test_munmap_waits_for_a_paused_mount(single_node, tmp_path, has_refresh):
    script = """
        import os, sys, threading
        input()
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        threading.Thread(target=os.pwrite, args=(descriptor, b"x", 3)).start()
        while os.pread(descriptor, 3, 0) != b"new":
            pass
        print("written back")
    """
    with (
        mount_file_system(single_node, tmp_path / "third"),
        start_script(script, tmp_path / "third/0") as writer,
        pause_mount_with_mappings(single_node, tmp_path, 1) as (process,),
    ):
        if has_refresh:
            print(file=writer.stdin, flush=True)
            assert writer.stdout.readline() == "written back\n"
        print(file=process.stdin, flush=True)
        assert not select.select([process.stdout], [], [], 2)[0]


def test_a_store_follows_concurrent_truncations_with_dirty_pages(single_node, tmp_path):
    with (
        mount_twice(single_node, tmp_path) as (left, right),
        open_descriptor(left / "file", os.O_RDWR | os.O_CREAT) as local,
        open_descriptor(right / "file", os.O_RDWR) as other,
    ):
        assert count_stores_lost_after_truncations(local, other, 5, dirty_page_count=100) == 0


def test_each_of_many_munmap_calls_waits_for_a_paused_mount(single_node, tmp_path):
    with pause_mount_with_mappings(single_node, tmp_path, 13) as processes:
        for process in processes:
            print(file=process.stdin, flush=True)
        assert not select.select([process.stdout for process in processes], [], [], 2)[0]


def test_writebacks_to_a_stopped_node_delay_no_other_file(start_cluster, tmp_path):
    script = """
        import mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 40 * mmap.PAGESIZE)
        memory = mmap.mmap(descriptor, 0)
        memory[:: 2 * mmap.PAGESIZE] = b"x" * 20
        input("stored\\n")
        print("syncing")
        memory.flush()
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    with (
        mount_twice(cluster, tmp_path) as (left, right),
        # The first open puts the mount's client record on node 0.
        open_descriptor(right / "file", os.O_RDWR | os.O_CREAT) as other,
        open(left / "file", "r+b", buffering=0) as file,
    ):
        directory = make_directory_on_node(left / "directory", 1)
        file.write(b"old")
        fcntl.flock(file, fcntl.LOCK_EX)
        with start_script(script, directory / "file") as writer:
            assert writer.stdout.readline() == "stored\n"
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=writer.stdin, flush=True)
                assert writer.stdout.readline() == "syncing\n"
                assert not select.select([writer.stdout], [], [], 0.2)[0]
                with mmap.mmap(file.fileno(), 0) as memory:
                    memory[:1] = b"n"
                    os.pwrite(other, b"ew", 1)
                    assert memory[:] == b"new"
                file.close()
                mode = fcntl.LOCK_EX | fcntl.LOCK_NB
                wait_until(lambda: get_error_number(fcntl.flock, other, mode) == 0, "the release")
                assert writer.poll() is None
            assert writer.wait(timeout=60) == 0


def test_a_store_into_one_of_many_stale_dirty_pages_is_not_lost_silently(single_node, tmp_path):
    left, right, third = (tmp_path / name / "file" for name in ["left", "right", "third"])
    size = 500 * mmap.PAGESIZE
    with contextlib.ExitStack() as stack:
        mount, *_ = (
            stack.enter_context(mount_file_system(single_node, path.parent))
            for path in [left, right, third]
        )
        left.write_bytes(b"x" * size)
        local, other = (os.open(path, os.O_RDWR) for path in [left, right])
        for descriptor in [other, local]:
            stack.callback(get_error_number, os.close, descriptor)
            memory = stack.enter_context(mmap.mmap(descriptor, 0))
            memory[::mmap.PAGESIZE] = b"d" * 500
        with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
            with pause_process(mount.pid):
                extension = start_blocked_call(first, os.ftruncate, local, size)
                truncation = second.submit(os.ftruncate, other, 0)
                wait_until(lambda: third.stat().st_size == 0, "the truncation")
            assert (extension.result(), truncation.result()) == (0, None)
        memory[-1:] = b"x"
        if get_error_number(memory.flush) != errno.EIO:
            assert third.read_bytes()[-1:] == b"x"


def test_an_unlink_that_waits_for_another_node_blocks_no_truncation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    # With the cache, the kernel locks the file before its first request.
    options = ["--timeout", "1000s", "--client-timeout", "1000s", "--cache-timeout", "1000s"]
    with (
        mount_twice(cluster, tmp_path, *options) as (left, right),
        open(left / "file", "w+b", buffering=0) as local,
        open_descriptor(right / "file", os.O_RDWR) as other,
        ThreadPoolExecutor(1) as first,
        ThreadPoolExecutor(1) as second,
    ):
        local.write(b"old")
        link = make_directory_on_node(left / "directory", 1) / "link"
        os.link(left / "file", link)
        assert link.stat().st_nlink == 2
        with pause_process(cluster.get_primary(1)["pid"]):
            removal = start_blocked_call(first, os.unlink, link)
            second.submit(os.ftruncate, other, 1).result(timeout=60)
            assert read_with_sendfile(local.fileno()) == b"o"
            assert not removal.done()
        assert removal.result() == 0
