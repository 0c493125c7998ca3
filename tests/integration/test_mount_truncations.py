"""Races of truncations with copies and allocations, and calls that use cached state."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
import time

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_in_background
from mounts import (
    mount_file_system,
    open_descriptor,
    repeat_in_background,
    requires_fuse,
    start_script,
    try_lock,
)
from system_calls import (
    IO_DESTROY,
    IO_GETEVENTS,
    IO_SETUP,
    IO_SUBMIT,
    LIBC,
    read_with_sendfile,
)

pytestmark = requires_fuse

RACE_SECONDS = 20


def repeat_until_true(predicate):
    """Returns False if `predicate` stays false for RACE_SECONDS."""
    deadline = time.monotonic() + RACE_SECONDS
    while time.monotonic() < deadline:
        if predicate():
            return True
    return False


@contextlib.contextmanager
def create_aio_context():
    """run_aio_request spends most of its time in io_destroy, which is too slow for a race."""
    context = ctypes.c_ulong()
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    try:
        yield context
    finally:
        LIBC.syscall(IO_DESTROY, context)


def has_zero_byte(path, read_function):
    """A read beside a truncation may give ESTALE."""
    with contextlib.suppress(OSError), open_descriptor(path) as descriptor:
        return b"\0" in read_function(descriptor, 1 << 20, 0)
    return False


@pytest.mark.parametrize("read_function", [os.pread, read_with_sendfile])
def test_a_truncation_on_the_same_mount_shows_no_zeros(single_node, tmp_path, read_function):
    """With a low priority on a busy core, the truncation applies its reply late."""
    core = max(os.sched_getaffinity(0))
    script = """
        import os, sys
        os.sched_setaffinity(0, [int(sys.argv[2])])
        print()
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.truncate(sys.argv[1], 0)
    """
    root = tmp_path / "mount"
    path = root / "file"

    def race_truncation():
        path.write_bytes(b"x" * 20_000)
        with start_script(script, path, core) as process:
            process.stdout.readline()
            while process.poll() is None:
                if has_zero_byte(path, read_function):
                    return True
                # A cached descriptor that is always open would deny the truncation.
                time.sleep(0.002)
        return False

    with (
        mount_file_system(single_node, root, "--shared-mappings"),
        run_in_background("taskset", "-c", str(core), "sh", "-c", "while :; do :; done"),
    ):
        has_zeros = repeat_until_true(race_truncation)
    assert not has_zeros


def test_a_failed_asynchronous_write_undoes_no_fallocate_of_another_mount(file_paths):
    left, right = file_paths
    with (
        open_descriptor(left, os.O_WRONLY | os.O_APPEND) as writer,
        open_descriptor(right, os.O_WRONLY) as allocator,
        create_aio_context() as context,
    ):
        request = ctypes.c_char_p(struct.pack("16xHxxIQQ24x", 1, writer, 0, mmap.PAGESIZE))
        event = ctypes.create_string_buffer(32)

        def fail_write(_):
            assert LIBC.syscall(IO_SUBMIT, context, 1, ctypes.byref(request)) == 1
            assert LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1
            assert struct.unpack_from("16xq", event)[0] == -errno.EFAULT

        expected_size = 0

        def extend_file():
            nonlocal expected_size
            if os.fstat(allocator).st_size < expected_size:
                return True
            expected_size += 1
            os.posix_fallocate(allocator, 0, expected_size)
            # The next extension would hide a truncation that is in flight.
            time.sleep(0.005)
            return False

        with repeat_in_background(fail_write):
            has_shrunk = repeat_until_true(extend_file)
    assert not has_shrunk


def test_sendfile_beside_truncations_of_another_mount_returns_no_zeros(file_paths):
    left, right = file_paths
    with open_descriptor(right, os.O_WRONLY | os.O_APPEND) as writer:

        def write_log(index):
            os.write(writer, b"x" * (index * 2741 % 9000 + 1))
            if index % 3 == 0:
                os.truncate(right, 0)

        def copy_without_stall(*arguments):
            """A splice that stalls for 20 ms can return zeros beside a mere append; see PAD1."""
            start_time = time.monotonic()
            data = read_with_sendfile(*arguments)
            return data if time.monotonic() - start_time < 0.02 else b""

        wrong_count = 0

        def count_wrong_copies():
            nonlocal wrong_count
            wrong_count += has_zero_byte(left, copy_without_stall)
            return wrong_count == 4

        with repeat_in_background(write_log):
            assert not repeat_until_true(count_wrong_copies)
    with expect_known_bug("FY6", is_race=True):
        assert wrong_count == 0


def test_locks_at_the_end_of_a_file_exclude_each_other(file_paths):
    left, right = file_paths
    with open_descriptor(left, os.O_RDWR) as local, open_descriptor(right, os.O_RDWR) as other:
        os.write(other, b"x" * 100)
        are_granted = [
            try_lock(descriptor, "lockf", fcntl.LOCK_EX, 10, 0, os.SEEK_END)
            for descriptor in [local, other]
        ]
    assert are_granted == [True, False]


def test_a_continued_listing_has_no_removed_name(mount_points):
    root = mount_points[0]
    paths = [root / f"frame{index}" for index in range(20)]
    for path in paths:
        path.touch()
    buffer = ctypes.create_string_buffer(4096)
    with open_descriptor(root) as descriptor:
        assert LIBC.getdents64(descriptor, buffer, 128) > 0
        for path in paths:
            path.unlink()
        length = LIBC.getdents64(descriptor, buffer, len(buffer))
    assert length == 0
