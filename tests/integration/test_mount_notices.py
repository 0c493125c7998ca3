"""An update returns only after the other mounts that have its file open have applied it."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import tempfile
import termios
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    assert_io_error, make_directory_on_node, mount_file_system, open_descriptor, pause_process,
    repeat_in_background, requires_fuse, start_script, with_mount_modes,
)
from system_calls import get_error_number, read_kernel_size

pytestmark = requires_fuse


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize("resize", [
    pytest.param(lambda descriptor, size: os.pwrite(descriptor, b"x", size - 1), id="write"),
    pytest.param(lambda descriptor, size: os.posix_fallocate(descriptor, 0, size), id="fallocate"),
    pytest.param(os.ftruncate, id="ftruncate"),
])
def test_the_kernel_of_another_mount_has_each_size_at_once(file_paths, resize):
    left, right = file_paths
    with open_descriptor(left) as reader, open_descriptor(right, os.O_WRONLY) as writer:
        for size in range(1000, 20000, 1000):
            resize(writer, size)
            assert struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4))) == (size,)
            os.ftruncate(writer, size // 2)
            assert read_kernel_size(reader) == size // 2


def test_a_mount_that_opens_and_closes_writers_misses_no_size(file_paths):
    """Each of those calls replaces the mount's hold on the file."""
    left, right = file_paths
    with (
        open_descriptor(left) as reader,
        open_descriptor(right, os.O_WRONLY | os.O_APPEND) as writer,
        repeat_in_background(lambda _: os.close(os.open(left, os.O_WRONLY))),
    ):
        for size in range(1, 100):
            os.write(writer, b"x")
            assert read_kernel_size(reader) == size


def test_a_write_waits_for_a_paused_mount(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    with (
        mount_file_system(single_node, left.parent, "--client-timeout", "1000s") as mount,
        mount_file_system(single_node, right.parent),
        contextlib.ExitStack() as stack,
    ):
        right.write_bytes(b"old")
        reader = stack.enter_context(open_descriptor(left))
        memory = stack.enter_context(mmap.mmap(reader, 0, mmap.MAP_PRIVATE))
        assert memory[:] == b"old"
        writer = stack.enter_context(open_descriptor(right, os.O_WRONLY))
        executor = stack.enter_context(ThreadPoolExecutor(1))
        with pause_process(mount.pid):
            written = executor.submit(os.pwrite, writer, b"new", 0)
            wait_until(lambda: right.read_bytes() == b"new", "the commit")
            right.with_name("other").write_bytes(b"new")
            assert not wait([written], timeout=0.5).done
        assert written.result() == 3
        assert memory[:] == b"new"


def test_a_write_that_waits_for_a_paused_mount_fails_at_the_timeout(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    with mount_file_system(single_node, left.parent, "--client-timeout", "1000s") as mount:
        left.write_bytes(b"old")
        with (
            mount_file_system(single_node, right.parent, "--timeout", "5s"),
            open_descriptor(left) as reader,
            open_descriptor(right, os.O_WRONLY | os.O_APPEND) as writer,
        ):
            with pause_process(mount.pid):
                assert_io_error(os.write, writer, b"new")
            wait_until(lambda: read_kernel_size(reader) == 6, "the new size")


def test_racing_truncating_opens_leave_no_old_size(file_paths):
    def open_and_append(path, data):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        stack.callback(os.close, descriptor)
        os.write(descriptor, data)
        return descriptor

    wrong_count = 0
    with ThreadPoolExecutor(2) as executor:
        for index in range(50):
            paths = [path.with_name(str(index)) for path in file_paths]
            with contextlib.ExitStack() as stack:
                descriptors = list(executor.map(open_and_append, paths, [b"data", b""]))
                sizes = set(map(read_kernel_size, descriptors))
                wrong_count += sizes != {os.fstat(descriptors[0]).st_size}
    assert wrong_count == 0


@pytest.mark.parametrize("extend", [
    pytest.param(lambda descriptor: os.pwrite(descriptor, b"x", 99), id="write"),
    pytest.param(lambda descriptor: os.posix_fallocate(descriptor, 0, 100), id="fallocate"),
])
@pytest.mark.parametrize("uses_link", [False, True], ids=["another-mount", "hard-link"])
def test_a_truncation_that_races_an_extension_leaves_no_old_size(file_paths, extend, uses_link):
    left, right = file_paths
    if uses_link:
        right = left.with_name("link")
        os.link(left, right)
    with (
        open_descriptor(file_paths[1]),
        open_descriptor(left, os.O_WRONLY) as writer,
        open_descriptor(right, os.O_WRONLY) as truncator,
        ThreadPoolExecutor(1) as executor,
    ):
        for _ in range(100):
            os.ftruncate(truncator, 0)
            truncation = executor.submit(os.ftruncate, truncator, 1)
            extend(writer)
            is_truncated = truncation.done()
            size = read_kernel_size(writer)
            truncation.result()
            assert (size if is_truncated else read_kernel_size(writer)) == right.stat().st_size


def test_a_truncation_corrects_a_kernel_whose_own_truncation_is_running(file_paths):
    """Of two racing truncations, one returns first, and the other kernel then has the old size."""
    def truncate_and_read_size(descriptor, other_descriptor, size):
        os.ftruncate(descriptor, size)
        return read_kernel_size(other_descriptor)

    sizes = set()
    with (
        open_descriptor(file_paths[0], os.O_WRONLY) as left,
        open_descriptor(file_paths[1], os.O_WRONLY) as right,
        ThreadPoolExecutor(2) as executor,
    ):
        for _ in range(20):
            os.ftruncate(left, 100)
            sizes.update(executor.map(truncate_and_read_size, [left, right], [right, left], [1, 2]))
    with expect_known_bug("MZ9", is_race=True):
        assert sizes <= {1, 2}


@pytest.mark.parametrize("update", [
    pytest.param(lambda descriptor: os.pwrite(descriptor, b"new", 0), id="write"),
    pytest.param(lambda descriptor: os.ftruncate(descriptor, 3), id="ftruncate"),
])
def test_an_update_that_waits_for_a_paused_mount_keeps_its_file_usable(
    single_node, tmp_path, file_paths, update
):
    left, right = file_paths
    with (
        mount_file_system(single_node, tmp_path / "third", "--client-timeout", "1000s") as mount,
        open_descriptor(tmp_path / "third/file"),
        open_descriptor(left, os.O_WRONLY) as writer,
        ThreadPoolExecutor(2) as executor,
    ):
        with pause_process(mount.pid):
            updated = executor.submit(update, writer)
            wait_until(lambda: right.stat().st_size == 3, "the commit")
            right.chmod(0o600)
            status = executor.submit(left.stat)
            # This exceeds the timeout of the helper that waits for the inode lock.
            assert not wait([updated], timeout=3).done
        updated.result()
        assert status.result().st_mode & 0o777 == 0o600
        assert os.readlink(f"/proc/self/fd/{writer}") == str(left)
        os.close(os.open(f"/proc/self/fd/{writer}", os.O_WRONLY))


def test_an_expired_mount_returns_no_old_bytes(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    with (
        mount_file_system(single_node, left.parent, "--client-timeout", "2s") as mount,
        mount_file_system(single_node, right.parent),
    ):
        right.write_bytes(b"old")
        with open_descriptor(left) as reader, mmap.mmap(reader, 0, mmap.MAP_PRIVATE) as memory:
            assert memory[:] == b"old"
            with pause_process(mount.pid):
                right.write_bytes(b"new")
                data = memory[:]
            wait_until(lambda: os.pread(reader, 3, 0) == memory[:] == b"new", "the correction")
    with expect_known_bug("MZ11"):
        assert data == b"new"


def send_bytes(descriptor, offset):
    with tempfile.TemporaryFile() as copy:
        os.sendfile(copy.fileno(), descriptor, offset, 3)
        return os.pread(copy.fileno(), 3, 0)


def test_a_lost_lock_fails_no_page_that_was_cached_before_the_pause(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(single_node, left, "--client-timeout", "4s") as mount,
        mount_file_system(single_node, right),
    ):
        (right / "file").write_bytes(b"old")
        with (
            open_descriptor(left / "file") as reader,
            open(left / "lock", "w") as holder,
            open(right / "lock") as waiter,
        ):
            assert send_bytes(reader, 0) == b"old"
            fcntl.flock(holder, fcntl.LOCK_EX)
            with pause_process(mount.pid):
                fcntl.flock(waiter, fcntl.LOCK_EX)
            wait_until(lambda: get_error_number(os.stat, left / "lock") == errno.EIO, "the loss")
            data = send_bytes(reader, 0)
            get_error_number(fcntl.flock, holder, fcntl.LOCK_UN)
    assert data == b"old"


def test_a_waiting_page_fill_hides_no_write(start_cluster, tmp_path):
    """A lock makes the fills of its mount need the node of that mount's record."""
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right, offset = tmp_path / "left", tmp_path / "right", 4 << 20
    with mount_file_system(cluster, right):
        make_directory_on_node(right / "directory", 1)
    with (
        mount_file_system(cluster, left),
        mount_file_system(cluster, right, "--client-timeout", "4s"),
        open_descriptor(right / "file", os.O_WRONLY | os.O_CREAT) as writer,
        open(left / "directory/lock", "w") as holder,
        open_descriptor(left / "file") as reader,
        ThreadPoolExecutor(2) as executor,
    ):
        os.pwrite(writer, b"old", offset)
        assert send_bytes(reader, offset) == b"old"
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pause_process(cluster.get_primary(1)["pid"]):
            wait([executor.submit(send_bytes, reader, 0)], timeout=1)
            os.pwrite(writer, b"new", offset)
            sent = executor.submit(send_bytes, reader, offset)
            wait([sent], timeout=1)
        data = sent.result()
    with expect_known_bug("FV7", is_race=True):
        assert data == b"new"


def test_an_append_corrects_a_name_through_which_another_append_is_running(file_paths):
    paths = [file_paths[0], file_paths[0].with_name("link")]
    os.link(*paths)

    def append_bytes(descriptor, other_descriptor):
        for _ in range(200):
            os.write(descriptor, b"x")
            finished_writes.append(descriptor)
            min_size = len(finished_writes)
            assert read_kernel_size(other_descriptor) >= min_size

    finished_writes = []
    with (
        open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as first,
        open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as second,
        ThreadPoolExecutor(2) as executor,
    ):
        list(executor.map(append_bytes, [first, second], [second, first]))


def test_a_holder_that_renews_its_lease_at_once_starves_no_write(single_node, tmp_path):
    script = """
        import contextlib, fcntl, os, signal, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        print("leased")
        while True:
            signal.sigwait([signal.SIGIO])
            print("broken")
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            with contextlib.suppress(BlockingIOError):
                fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    """
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    with (
        mount_file_system(single_node, left.parent, "--client-timeout", "1000s"),
        mount_file_system(single_node, right.parent, "--timeout", "30s"),
    ):
        right.touch()
        with start_script(script, left) as holder:
            assert holder.stdout.readline() == "leased\n"
            right.write_bytes(b"new")
            holder.kill()
            # A renewal can succeed once per notice, before the mount's open for writing.
            assert 1 <= len(holder.stdout.readlines()) <= 10


def test_a_lease_delays_no_stop_of_its_mount(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    with (
        mount_file_system(single_node, left.parent) as mount,
        mount_file_system(single_node, right.parent),
        ThreadPoolExecutor(1) as executor,
        contextlib.ExitStack() as stack,
    ):
        right.touch()
        reader = os.open(left, os.O_RDONLY)
        stack.callback(mount.wait, 60)
        stack.callback(get_error_number, os.close, reader)
        fcntl.fcntl(reader, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(reader, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        executor.submit(right.write_bytes, b"new")
        wait_until(lambda: fcntl.fcntl(reader, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the break")
        mount.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            # The kernel ends an ignored lease after 45 s.
            mount.wait(timeout=30)
        has_stopped = mount.returncode is not None
    assert has_stopped
