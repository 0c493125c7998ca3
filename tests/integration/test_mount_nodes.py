"""The kernel's inodes after an eviction, under several names, and without a reachable name."""

import errno
import fcntl
import os
import select
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from local_cluster import run_program, wait_until
from mounts import (
    mount_file_system, open_descriptor, pause_process, requires_fuse, with_mount_modes,
)
from system_calls import LIBC, get_error_number, write_without_retry

pytestmark = requires_fuse
IN_CREATE = 0x100


def test_an_inotify_watch_outlasts_the_eviction_of_its_parent(mount_points):
    root = mount_points[0]
    directory = root / "parent/watched"
    directory.mkdir(parents=True)
    with open(LIBC.inotify_init(), "rb", 0) as events:
        assert LIBC.inotify_add_watch(events.fileno(), bytes(directory), IN_CREATE) > 0
        # Like the mount's limit of known names, a remount drops the unused dentries.
        if subprocess.run(["mount", "-i", "-o", "remount", root]).returncode != 0:
            pytest.skip("cannot remount")
        # The kernel sends each FUSE_FORGET after at most 8 other requests.
        for _ in range(32):
            root.stat()
        (directory / "file").touch()
        assert select.select([events], [], [], 0)[0]
        assert b"file" in events.read(4096)


def test_one_name_overwrites_the_bytes_that_another_name_has_appended(file_paths):
    path = file_paths[0]
    os.link(path, path.with_name("link"))
    with (
        open_descriptor(path, os.O_RDWR) as first,
        open_descriptor(path.with_name("link"), os.O_RDWR) as second,
    ):
        for index in range(50):
            os.write(first, b"old")
            write_without_retry(second, b"new", 3 * index)
    assert file_paths[1].read_bytes() == b"new" * 50


def test_a_lock_refreshes_the_size_after_a_correction_has_timed_out(file_paths):
    left, right = file_paths
    right.write_bytes(b"longer")
    with open_descriptor(left, os.O_WRONLY) as descriptor:
        os.truncate(right, 0)
        # The call requests the attributes while it has the inode lock, which the helper needs.
        os.setxattr(descriptor, "user.name", b"")
        right.write_bytes(b"old")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        write_without_retry(descriptor, b"d", 1)
    assert right.read_bytes() == b"odd"


@with_mount_modes("default", "pid-namespace")
def test_a_repeated_truncation_restores_the_size_from_before_another_truncation(file_paths):
    """os.ftruncate repeats the call after EINTR."""
    left, right = file_paths
    with open_descriptor(left, os.O_WRONLY) as descriptor:
        for _ in range(20):
            os.truncate(right, 1)
            os.ftruncate(descriptor, 100)
            assert right.stat().st_size == 100


@pytest.mark.parametrize("call", ["ftruncate", "write"])
def test_an_update_at_an_old_end_of_file_needs_no_repetition(file_paths, call):
    with open_descriptor(file_paths[0], os.O_WRONLY) as local:
        file_paths[1].write_bytes(b"old")
        result = LIBC.ftruncate(local, 0) if call == "ftruncate" else LIBC.write(local, b"new", 3)
    assert result >= 0
    assert file_paths[1].read_bytes() == (b"" if call == "ftruncate" else b"new")


@with_mount_modes("pid-namespace")
@pytest.mark.parametrize("update", [
    pytest.param(lambda descriptor: os.ftruncate(descriptor, 3), id="ftruncate"),
    pytest.param(lambda descriptor: os.pwrite(descriptor, b"new", 3), id="pwrite"),
])
def test_the_repetitions_of_an_update_end_if_the_kernel_size_stays_wrong(file_paths, update):
    left, right = file_paths
    with (
        open_descriptor(left, os.O_WRONLY) as local,
        open_descriptor(right, os.O_WRONLY) as other,
        ExitStack() as stack,
    ):
        os.write(local, b"old")
        left.unlink()
        # No helper reaches a covered mount.
        run_program("mount", "-t", "tmpfs", "tmpfs", left.parent)
        stack.callback(run_program, "umount", "--lazy", left.parent)
        os.ftruncate(other, 1)
        assert get_error_number(update, local) == errno.ESTALE


@with_mount_modes("pid-namespace")
def test_a_file_without_a_known_name_stays_writable_after_a_chmod(file_paths):
    left, right = file_paths
    with open_descriptor(left, os.O_RDWR) as descriptor:
        right = right.rename(right.with_name("new"))
        right.chmod(0o600)
        assert not left.exists()
        os.write(descriptor, b"old")
        write_without_retry(descriptor, b"d", 1)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 3
    assert right.read_bytes() == b"odd"


def test_the_threads_of_simultaneous_corrections_exit(single_node, tmp_path):
    def count_threads():
        return len(os.listdir(f"/proc/{mount.pid}/task"))

    left, right = tmp_path / "left", tmp_path / "right"
    names = [str(index) for index in range(100)]
    with (
        mount_file_system(single_node, left) as mount,
        mount_file_system(single_node, right),
        ExitStack() as descriptors,
    ):
        for name in names:
            descriptors.enter_context(open(left / name, "w+b"))
        initial_count = count_threads()
        with pause_process(mount.pid):
            for name in names:
                os.truncate(right / name, 1)
        with ThreadPoolExecutor(len(names)) as executor:
            assert set(executor.map(lambda name: (left / name).stat().st_size, names)) == {1}
        wait_until(lambda: count_threads() <= initial_count, "the exit of the idle threads")


def test_a_truncation_undoes_a_failed_allocation_at_once(file_paths):
    with open_descriptor(file_paths[0], os.O_WRONLY) as descriptor:
        os.write(descriptor, b"header")
        assert get_error_number(os.posix_fallocate, descriptor, 0, 1 << 30) == errno.ENOSPC
        assert LIBC.ftruncate(descriptor, 6) == 0
    assert file_paths[1].read_bytes() == b"header"
