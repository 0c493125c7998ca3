"""Directories that another mount moves, replaces or removes, and their locks."""

import os
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_program
from mounts import open_descriptor, repeat_in_background, requires_fuse, try_lock, with_mount_modes

pytestmark = requires_fuse


def test_a_directory_that_another_mount_removed_is_empty(mount_points):
    left, right = mount_points
    (left / "directory").mkdir()
    with open_descriptor(right / "directory") as directory:
        (left / "directory").rmdir()
        assert os.fstat(directory).st_nlink == 0
        assert os.listdir(directory) == []
        for call in [os.stat, os.mkdir, os.unlink]:
            with pytest.raises(FileNotFoundError):
                call("name", dir_fd=directory)


def test_two_mounts_move_one_directory_in_turn(mount_points):
    left, right = mount_points
    for name in ["0/moved/inner", "1", "2"]:
        (left / name).mkdir(parents=True)
    with open_descriptor(right / "0/moved/inner") as inner:
        for index in range(12):
            root = mount_points[index % 2]
            os.rename(root / f"{index % 3}/moved", root / f"{(index + 1) % 3}/moved")
            os.mkdir(str(index), dir_fd=inner)
            assert len(os.listdir(root / f"{(index + 1) % 3}/moved/inner")) == index + 1

    # The former parent becomes the child.
    with open_descriptor(right / "0/moved") as moved:
        os.rename(left / "0/moved", left / "moved")
        os.rename(left / "0", left / "moved/0")
        assert stat.S_ISDIR(os.stat("0", dir_fd=moved).st_mode)


def test_a_working_directory_follows_a_rename_on_its_own_mount(mount_points):
    left, _ = mount_points
    (left / "parent").mkdir()
    (left / "moved/inner").mkdir(parents=True)
    script = 'mv "$0/moved" "$0/parent" && ls "$0/parent/moved/inner" && /bin/pwd -P'
    output = run_program("sh", "-c", script, left, directory=left / "moved/inner")
    assert output == f"{left}/parent/moved/inner\n"


def test_lookups_of_a_moved_directory_succeed_during_other_renames(mount_points):
    left, right = mount_points
    for name in ["0/moved", "0/other", "1"]:
        (left / name).mkdir(parents=True)

    def move_directory(root, name, index):
        os.rename(root / f"{index % 2}/{name}", root / f"{(index + 1) % 2}/{name}")

    with repeat_in_background(lambda index: move_directory(right, "other", index)):
        for index in range(100):
            os.stat(right / f"{index % 2}/moved")
            move_directory(left, "moved", index)


def test_renames_of_two_mounts_over_one_directory_succeed(mount_points):
    def replace_target(root):
        for _ in range(500):
            (root / root.name).mkdir()
            (root / root.name).rename(root / "target")

    with ThreadPoolExecutor() as executor:
        list(executor.map(replace_target, mount_points))


def test_the_parent_of_a_directory_follows_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "moved").mkdir()
    (left / "parent").mkdir()
    with open_descriptor(left / "moved") as moved:
        (right / "moved").rename(right / "parent/moved")
        with expect_known_bug("KB15"):
            assert os.stat("..", dir_fd=moved).st_ino == (left / "parent").stat().st_ino


def test_a_lock_of_a_directory_excludes_another_mount(mount_points):
    with open_descriptor(mount_points[0]) as left, open_descriptor(mount_points[1]) as right:
        assert try_lock(left)
        with expect_known_bug("KB15"):
            assert not try_lock(right)


def test_a_lock_of_a_directory_outlasts_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "parent/moved").mkdir(parents=True)
    with open_descriptor(left / "parent/moved") as first:
        assert try_lock(first)
        (right / "parent/moved").rename(right / "moved")
        with open_descriptor(left / "moved") as second, expect_known_bug("CALL3"):
            assert not try_lock(second)


def test_a_lock_of_a_directory_outlasts_a_rename_within_its_parent(mount_points):
    left, right = mount_points
    (left / "old/inner").mkdir(parents=True)
    with open_descriptor(left / "old") as outer, open_descriptor(left / "old/inner") as inner:
        assert try_lock(outer) and try_lock(inner)
        (right / "old").rename(right / "new")
        for name in ["new", "new/inner"]:
            with open_descriptor(left / name) as descriptor:
                assert not try_lock(descriptor)


@with_mount_modes("default", "pid-namespace")
def test_a_renamed_directory_is_usable_during_local_updates_of_its_parent(mount_points):
    left, right = mount_points
    (left / "0").mkdir()

    def update_parent(_):
        os.mknod(left / "file")
        os.unlink(left / "file")

    with open_descriptor(left / "0") as holder, repeat_in_background(update_parent):
        assert try_lock(holder)
        for index in range(100):
            root = right if index % 3 else left
            (root / str(index)).rename(root / str(index + 1))
            if index % 2 == 0:
                with open_descriptor(left / str(index + 1)) as descriptor:
                    assert not try_lock(descriptor)
