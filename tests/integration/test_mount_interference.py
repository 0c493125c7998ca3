"""Calls that must not delay or fail because of another call of the same mount."""

import contextlib
import errno
import os
import select
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
    start_script,
    wait_until_blocked_in_mount,
    with_mount_modes,
)
from system_calls import get_error_number, read_with_sendfile

pytestmark = requires_fuse

APPEND_SCRIPT = """
    import os, sys
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
    data = memoryview(bytes(int(sys.argv[2])))
    input("opened\\n")
    try:
        while data:
            data = data[os.write(descriptor, data):]
            print("written")
        os.fsync(descriptor)
    except OSError as error:
        os._exit(error.errno)
    os._exit(0)
"""


def test_a_second_writer_takes_no_error_of_a_split_append(single_node, tmp_path):
    large_bytes, small_bytes = 32 << 20, 4096
    with mount_twice(single_node, tmp_path, "--timeout", "3s") as (left, right):
        (left / "file").touch()
        with (
            start_script(APPEND_SCRIPT, left / "file", large_bytes) as large_writer,
            start_script(APPEND_SCRIPT, left / "file", small_bytes) as small_writer,
        ):
            assert large_writer.stdout.readline() == small_writer.stdout.readline() == "opened\n"
            print(file=large_writer.stdin, flush=True)
            while large_writer.poll() is None and (right / "file").stat().st_size == 0:
                pass
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=small_writer.stdin, flush=True)
                # The short count passes the inode lock to the second writer.
                assert select.select([large_writer.stdout], [], [], 60)[0]
                wait_until_blocked_in_mount(small_writer)
            assert small_writer.wait(timeout=60) in [0, errno.EIO]
            assert large_writer.wait(timeout=60) in [0, errno.EIO]
        size = (right / "file").stat().st_size
    assert size <= large_bytes + small_bytes


def fail_split_append(cluster, descriptor, observed_path):
    """Returns whether an outage has cut an append short, and fsync has reported that."""
    os.ftruncate(descriptor, 0)
    with ThreadPoolExecutor() as executor:
        append = executor.submit(os.write, descriptor, bytes(32 << 20))
        while not append.done() and observed_path.stat().st_size == 0:
            pass
        with pause_process(cluster.get_primary(0)["pid"]):
            is_counted = append.exception() is None
    observed_path.stat()
    return get_error_number(os.fsync, descriptor) == errno.EIO and is_counted


def write_zero_byte(path):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"\0", 0)


def test_a_split_append_that_fsync_has_reported_fails_no_later_opens(single_node, tmp_path):
    with mount_twice(single_node, tmp_path, "--timeout", "3s") as (left, right):
        (left / "file").touch()
        with open_descriptor(left / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
            wait_until(
                lambda: fail_split_append(single_node, descriptor, right / "file"), "a short count"
            )
            error_numbers = [get_error_number(write_zero_byte, left / "file") for _ in range(10)]
    assert error_numbers == [0] * 10


def copy_first_page(descriptor):
    """A read beside a truncation may give ESTALE."""
    with contextlib.suppress(OSError):
        read_with_sendfile(descriptor, 4096, 0)


def stat_after_truncation(reader_path, writer_path):
    """Returns the error number of a stat beside appends and page fills."""
    writer_path.write_bytes(b"x" * (1 << 20))
    with (
        open_descriptor(reader_path) as reader,
        open_descriptor(writer_path, os.O_WRONLY | os.O_APPEND) as writer,
    ):
        os.ftruncate(writer, 100)
        with (
            repeat_in_background(lambda _: os.write(writer, b"x")),
            repeat_in_background(lambda _: copy_first_page(reader)),
        ):
            wait_until(lambda: os.fstat(writer).st_size > 120, "20 appends")
            return get_error_number(reader_path.stat)


def test_a_stat_ends_while_a_truncated_log_grows_under_a_reader(single_node, tmp_path):
    with mount_twice(single_node, tmp_path, "--timeout", "5s") as (left, right):
        has_error = any(stat_after_truncation(left / name, right / name) for name in "abcdefgh")
    assert not has_error


@with_mount_modes("pid-namespace")
def test_an_unprivileged_mount_frees_a_removed_file_that_it_has_corrected(file_paths):
    left, _ = file_paths
    free_inode_count = os.statvfs(left.parent).f_ffree
    with open_descriptor(left, os.O_RDWR | os.O_APPEND) as descriptor:
        left.unlink()
        os.write(descriptor, b"body")
        assert read_with_sendfile(descriptor, 4096, 0) == b"body"
        os.write(descriptor, b"trailer")
        os.ftruncate(descriptor, 2)
        assert read_with_sendfile(descriptor, 4096, 0) == b"bo"
    wait_until(lambda: os.statvfs(left.parent).f_ffree > free_inode_count, "a free inode")


@with_mount_modes("pid-namespace")
def test_renames_in_the_root_directory_stall_no_append_of_an_unprivileged_mount(file_paths):
    old_path = file_paths[0]
    root = old_path.parent
    stall_count = 0
    with open_descriptor(old_path, os.O_WRONLY):
        os.link(old_path, root / "0")
        old_path.unlink()
        with (
            open_descriptor(root / "0", os.O_WRONLY | os.O_APPEND) as descriptor,
            repeat_in_background(lambda index: os.rename(root / str(index), root / str(index + 1))),
        ):
            for _ in range(100):
                start_time = time.monotonic()
                os.write(descriptor, b"x")
                # The timeout of a helper is 2 s.
                stall_count += time.monotonic() - start_time >= 2
                if stall_count == 3:
                    break
    assert stall_count < 3


def test_the_wait_of_a_call_shortens_no_timeout_of_the_next(start_cluster, tmp_path):
    script = """
        import contextlib, os, sys
        input("started\\n")
        with contextlib.suppress(OSError):
            os.rename(*sys.argv[1:])
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root, "--timeout", "6s"):
        make_directory_on_node(root / "paused", 1)
        (root / "paused/file").touch()
        with start_script(script, root / "paused", root / "renamed") as process:
            assert process.stdout.readline() == "started\n"
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_mount(process)
                # Once the rename holds the directory's lock, this call waits for it.
                while process.poll() is None:
                    start_time = time.monotonic()
                    assert get_error_number(os.stat, root / "absent") == errno.ENOENT
                    if time.monotonic() - start_time > 2:
                        break
                start_time = time.monotonic()
                assert get_error_number(os.stat, root / "paused/file") == errno.EIO
                wait_seconds = time.monotonic() - start_time
    assert wait_seconds >= 6
