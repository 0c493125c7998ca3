"""Removals and renames that race those of another mount."""

import contextlib
import errno
import os
import stat
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    mount_twice,
    open_descriptor,
    repeat_in_background,
    requires_fuse,
    with_mount_modes,
)

pytestmark = requires_fuse


def count_successes_of_racing_renames(left, right):
    """Two mounts rename each of 100 inodes to the same name. Returns the successes per inode."""
    barrier = threading.Barrier(2, timeout=120)

    def rename_inodes(root, delay_step):
        for index in range(100):
            barrier.wait()
            time.sleep(index * delay_step % 10 / 5000)
            try:
                (root / f"old-{index}").rename(root / f"new-{index}")
                yield 1
            except FileNotFoundError:
                yield 0

    for index in range(100):
        path = left / f"old-{index}"
        path.mkdir() if index % 3 == 0 else path.touch()
        if index % 3 == 1:
            os.link(path, left / f"link-{index}")
        if index % 3 == 2:
            (left / f"new-{index}").touch()
    with ThreadPoolExecutor(2) as executor:
        results = executor.map(list, [rename_inodes(left, 1), rename_inodes(right, 3)])
        return [sum(pair) for pair in zip(*results)]


@with_mount_modes("default", "pid-namespace", "cache-timeout")
def test_one_of_two_racing_renames_succeeds(mount_points):
    assert set(count_successes_of_racing_renames(*mount_points)) == {1}


def test_a_lookup_finds_the_new_name_of_the_previous_lookups_inode(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, right):
        (right / "old").touch()
        with open_descriptor(left) as directory:
            # With O_PATH, the lookup is the last request of the call.
            os.close(os.open("old", os.O_PATH, dir_fd=directory))
            (right / "old").rename(right / "new")
            os.close(os.open("new", os.O_PATH, dir_fd=directory))
        os.link(left / "new", left / "link")
        (left / "new").rename(left / "link")
        assert sorted(os.listdir(left)) == ["link", "new"]


def test_an_inode_that_another_mount_renamed_is_freed_after_its_removal(mount_points):
    left, right = mount_points
    (left / "target").mkdir()
    (left / "source").touch()
    free_inode_count = os.statvfs(right).f_ffree
    (left / "unlinked").write_bytes(b"data")
    (left / "replaced").write_bytes(b"data")
    (left / "directory").mkdir()
    for name in ["unlinked", "replaced", "directory"]:
        (right / name).rename(right / "target" / name)
    (left / "target/unlinked").unlink()
    (left / "source").rename(left / "target/replaced")
    (left / "target/directory").rmdir()
    wait_until(lambda: os.statvfs(right).f_ffree == free_inode_count, "three free inodes")


def test_calls_that_race_the_replacement_of_a_name_succeed(mount_points):
    left, right = mount_points

    def replace_file_and_link(_):
        os.mknod(left / "new")
        os.rename(left / "new", left / "file")
        os.symlink("file", left / "new")
        os.rename(left / "new", left / "link")

    replace_file_and_link(0)
    with repeat_in_background(replace_file_and_link):
        for _ in range(400):
            assert stat.S_ISREG(os.stat(right / "file").st_mode)
            assert stat.S_ISREG(os.stat(right / "link").st_mode)
            assert os.readlink(right / "link") == "file"
            os.chmod(right / "file", 0o600)
            os.utime(right / "file")


def test_a_create_that_races_a_new_symbolic_link_opens_a_file(mount_points):
    left, right = (root / "link" for root in mount_points)
    left.with_name("file").touch()

    def replace_link(_):
        right.unlink(missing_ok=True)
        with contextlib.suppress(FileExistsError):
            right.symlink_to("file")

    error_numbers, overdue_error_numbers = set(), set()
    with repeat_in_background(replace_link):
        for _ in range(300):
            start_time = time.monotonic()
            try:
                os.close(os.open(left, os.O_WRONLY | os.O_CREAT))
            except OSError as error:
                # The mount waits 0.5 s for the removal of the link, which a stall can exceed.
                is_overdue = error.errno == errno.ESTALE and time.monotonic() - start_time >= 0.5
                (overdue_error_numbers if is_overdue else error_numbers).add(error.errno)
    assert not error_numbers
    with expect_known_bug("CALL4", is_race=True):
        assert not overdue_error_numbers
