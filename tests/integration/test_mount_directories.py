"""Directories that another mount moves, replaces or removes, and their locks."""

import contextlib
import errno
import functools
import os
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_program, wait_until
from mounts import open_descriptor, repeat_in_background, requires_fuse, try_lock, with_mount_modes
from system_calls import get_error_number

pytestmark = requires_fuse
with_each_lookup_mode = with_mount_modes("default", "cache-timeout", "pid-namespace")


def move_between_parents(root, name, index):
    os.rename(root / f"{index % 2}/{name}", root / f"{(index + 1) % 2}/{name}")


def is_locked(path):
    with open_descriptor(path) as descriptor:
        return not try_lock(descriptor)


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


@with_each_lookup_mode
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

    with repeat_in_background(lambda index: move_between_parents(right, "other", index)):
        for index in range(100):
            os.stat(right / f"{index % 2}/moved")
            move_between_parents(left, "moved", index)


def test_renames_of_two_mounts_over_one_directory_succeed(mount_points):
    def replace_target(root):
        for _ in range(500):
            (root / root.name).mkdir()
            (root / root.name).rename(root / "target")

    with ThreadPoolExecutor() as executor:
        list(executor.map(replace_target, mount_points))


def test_one_of_two_mounts_claims_each_directory(mount_points):
    names = [str(index) for index in range(60)]
    for name in ["claimed", *(f"queue/{name}" for name in names)]:
        (mount_points[0] / name).mkdir(parents=True)

    def claim_directories(root):
        source, target = root / "queue", root / "claimed"
        return [get_error_number(os.rename, source / name, target / name) for name in names]

    with ThreadPoolExecutor() as executor:
        for error_numbers in zip(*executor.map(claim_directories, 2 * list(mount_points))):
            assert sorted(error_numbers) == [0] + 3 * [errno.ENOENT]


@with_each_lookup_mode
def test_the_parent_of_a_directory_follows_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "moved/inner").mkdir(parents=True)
    (right / "outer/parent").mkdir(parents=True)
    with open_descriptor(left / "moved/inner", os.O_PATH) as inner:
        (right / "moved").rename(right / "outer/parent/renamed")
        assert os.stat("../..", dir_fd=inner).st_ino == (right / "outer/parent").stat().st_ino
        assert os.readlink(f"/proc/self/fd/{inner}") == f"{left}/outer/parent/renamed/inner"


@with_mount_modes("default", "pid-namespace")
def test_the_parent_of_a_directory_follows_a_move_below_a_long_path(mount_points):
    left, right = mount_points
    (left / "moved").mkdir()
    with contextlib.ExitStack() as stack:
        moved = stack.enter_context(open_descriptor(left / "moved"))
        parent = stack.enter_context(open_descriptor(right))
        for _ in range(40):
            os.mkdir("x" * 250, dir_fd=parent)
            parent = os.open("x" * 250, os.O_RDONLY, dir_fd=parent)
            stack.callback(os.close, parent)
        os.rename(right / "moved", "moved", dst_dir_fd=parent)
        assert os.stat("..", dir_fd=moved).st_ino == os.fstat(parent).st_ino


def test_the_path_of_an_idle_directory_follows_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "old").mkdir()
    with open_descriptor(left / "old") as directory:
        (right / "old").rename(right / "new")
        # Like getcwd, this sends no request.
        with expect_known_bug("KB15"):
            assert os.readlink(f"/proc/self/fd/{directory}") == f"{left}/new"


def test_a_directory_that_was_moved_and_removed_shows_no_old_parent(mount_points):
    left, right = mount_points
    for name in ["moved", "parent"]:
        (right / name).mkdir()
    with open_descriptor(left / "moved") as moved:
        (right / "moved").rename(right / "parent/moved")
        (right / "parent/moved").rmdir()
        assert get_error_number(os.stat, "..", dir_fd=moved) == errno.ESTALE


@with_mount_modes("default", "pid-namespace")
def test_a_former_ancestor_can_move_into_an_open_directory(mount_points):
    left, right = mount_points
    (left / "ancestor/moved/inner").mkdir(parents=True)
    with open_descriptor(left / "ancestor/moved/inner") as inner:
        (right / "ancestor/moved").rename(right / "moved")
        os.rename(left / "ancestor", "ancestor", dst_dir_fd=inner)
    assert os.listdir(right / "moved/inner") == ["ancestor"]


def test_an_entry_of_an_open_directory_can_replace_a_former_ancestor(mount_points):
    left, right = mount_points
    (left / "ancestor/moved/inner/entry/child").mkdir(parents=True)
    with open_descriptor(left / "ancestor/moved/inner") as inner:
        (right / "ancestor/moved").rename(right / "moved")
        os.rename("entry", left / "ancestor", src_dir_fd=inner)
    assert os.listdir(right / "ancestor") == ["child"]


def test_a_lock_of_a_directory_excludes_another_mount(mount_points):
    with open_descriptor(mount_points[0]) as left, open_descriptor(mount_points[1]) as right:
        assert try_lock(left)
        with expect_known_bug("KB15"):
            assert not try_lock(right)


@with_each_lookup_mode
@pytest.mark.parametrize("replaces_directory", [False, True])
def test_a_lock_of_a_directory_outlasts_a_move_by_another_mount(mount_points, replaces_directory):
    left, right = mount_points
    source = left / "parent/moved"
    (source / "inner").mkdir(parents=True)
    if replaces_directory:
        (left / "moved").mkdir()
    with open_descriptor(source) as outer, open_descriptor(source / "inner") as inner:
        assert try_lock(outer) and try_lock(inner)
        (right / "parent/moved").rename(right / "moved")
        assert is_locked(left / "moved") and is_locked(left / "moved/inner")


@with_mount_modes("default", "cache-timeout")
def test_a_moved_directory_keeps_its_lock_while_renames_saturate_the_mount(mount_points):
    """The kernel's rename lock is never free, so no lookup can move the dentry."""
    left, right = mount_points
    for name in ["0/moved", "0/a", "0/b", "0/c", "0/d", "1"]:
        (left / name).mkdir(parents=True)
    with open_descriptor(left / "0/moved") as holder, contextlib.ExitStack() as stack:
        assert try_lock(holder)
        for name in "abcd":
            move_directory = functools.partial(move_between_parents, left, name)
            stack.enter_context(repeat_in_background(move_directory))
        for index in range(30):
            move_between_parents(right, "moved", index)
            assert is_locked(left / f"{(index + 1) % 2}/moved")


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


@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo, lambda path: os.symlink("target", path)])
@with_mount_modes("default", "pid-namespace")
def test_a_new_name_of_a_directory_gives_eexist(mount_points, mount_mode, create):
    left, right = mount_points
    (left / "shot.tmp").mkdir()
    assert (left / "shot.tmp").is_dir()
    (right / "shot.tmp").rename(right / "shot")
    error_number = get_error_number(create, left / "shot")
    assert error_number in [errno.EEXIST, errno.ESTALE]
    with expect_known_bug("MX5") if mount_mode == "pid-namespace" else contextlib.nullcontext():
        assert error_number == errno.EEXIST


@pytest.mark.parametrize("is_open", [False, True], ids=["unused", "open"])
def test_a_moved_directory_gives_eexist_beside_updates_of_its_old_parent(mount_points, is_open):
    left, right = mount_points
    for name in ["old", "new"]:
        (left / name).mkdir()
    error_numbers = set()
    with repeat_in_background(lambda index: os.mknod(left / f"old/file{index}")):
        for name in map(str, range(20)):
            (left / "old" / name).mkdir()
            with open_descriptor(left / "old" / name) if is_open else contextlib.nullcontext():
                (right / "old" / name).rename(right / "new" / name)
                error_numbers.add(get_error_number(os.mkdir, left / "new" / name))
    assert error_numbers <= {errno.EEXIST, errno.ESTALE}
    with expect_known_bug("FW1", is_race=True) if is_open else contextlib.nullcontext():
        assert error_numbers == {errno.EEXIST}


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_working_directory_has_its_new_path_after_a_lookup_of_the_old(mount_points, is_replaced):
    left, right = mount_points
    (left / "running").mkdir()
    with open_descriptor(left / "running") as descriptor:
        (right / "running").rename(right / "done")
        if is_replaced:
            (right / "running").mkdir()
        assert (left / "running").exists() == is_replaced
        # Like getcwd, this shows whether the kernel has dropped the dentry.
        wait_until(lambda: os.readlink(f"/proc/self/fd/{descriptor}") == str(left / "done"),
                   "the new path")
