"""Open bugs of leases and lock waits. Each has a row under "Known issues" in README.md."""

import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    read_with_sendfile,
    repeat_in_background,
    requires_fuse,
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


def wait_until_paused(process):
    state_file = Path(f"/proc/{process.pid}/stat")
    wait_until(lambda: ") T " in state_file.read_text(), "the pause of the mount")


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
                wait_until_paused(slow_mount)
                memory[:1] = b"a"
                truncation = start_blocked_call(executor, os.ftruncate, local, 4)
                os.pwrite(other, b"b", 1)
                assert truncation.result() == 0
            error_number = get_error_number(memory.flush)
    with expect_known_bug("PAGE2", is_race=True):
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
                    wait_until_paused(mount)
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
    with expect_known_bug("PAGE5", is_race=True):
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
    with expect_known_bug("PAGE2", is_race=True):
        assert value == b"n"
