"""With --cache-timeout, the kernel caches files whose names another mount changes."""

import contextlib
import errno
import os
from pathlib import Path

import pytest
from local_cluster import wait_until
from mounts import MOUNT_MODES, mount_twice, open_descriptor, requires_fuse, with_mount_modes
from system_calls import get_error_number, map_privately

pytestmark = [requires_fuse, with_mount_modes("cache-timeout")]


@pytest.mark.parametrize("old_file", ["freed", "open", "linked"])
@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR | os.O_CREAT, os.O_RDWR | os.O_TRUNC])
def test_open_returns_no_file_that_another_mount_has_replaced(mount_points, old_file, flags):
    left, right = mount_points
    (left / "file").write_bytes(b"old")
    (right / "new").write_bytes(b"replacement")
    if old_file == "linked":
        os.link(right / "file", right / "link")
    with open(left / "file") if old_file == "open" else contextlib.nullcontext():
        (right / "new").rename(right / "file")
        with open_descriptor(left / "file", flags) as descriptor:
            assert os.fstat(descriptor).st_ino == (right / "file").stat().st_ino
            assert os.read(descriptor, 100) == (b"" if flags & os.O_TRUNC else b"replacement")
    assert old_file != "linked" or (right / "link").read_bytes() == b"old"


def test_open_returns_no_file_that_another_mount_has_renamed(mount_points):
    left, right = mount_points
    for name in ["read", "created"]:
        (left / name).write_bytes(b"old")
        (right / name).rename(right / f"{name}.1")
    assert get_error_number((left / "read").read_bytes) == errno.ENOENT
    (left / "created").write_bytes(b"new")
    assert [(right / name).read_bytes() for name in ["created", "created.1"]] == [b"new", b"old"]


def test_open_returns_no_file_of_a_directory_that_another_mount_has_replaced(mount_points):
    left, right = mount_points
    (left / "current").mkdir()
    (left / "current/file").write_bytes(b"old")
    (right / "current").rename(right / "previous")
    (right / "current").mkdir()
    (right / "current/file").write_bytes(b"new")
    assert (left / "current/file").read_bytes() == b"new"


@pytest.mark.parametrize("call", ["open", "create", "list"])
def test_only_a_descriptor_reaches_an_ancestor_that_another_mount_has_replaced(mount_points, call):
    left, right = mount_points
    (left / "current/inner").mkdir(parents=True)
    (left / "current/inner/old").write_bytes(b"old")
    with open_descriptor(left / "current/inner") as inner:
        (right / "current").rename(right / "previous")
        (right / "current/inner").mkdir(parents=True)
        (right / "current/inner/new").write_bytes(b"new")
        if call == "open":
            assert (left / "current/inner/new").read_bytes() == b"new"
        elif call == "create":
            (left / "current/inner/created").write_bytes(b"")
            assert os.listdir(right / "previous/inner") == ["old"]
        else:
            assert os.listdir(left / "current/inner") == ["new"]
        with open(os.open("old", os.O_RDONLY, dir_fd=inner), "rb") as file:
            assert file.read() == b"old"


def test_open_sees_the_size_and_bytes_of_another_mount(file_paths):
    left, right = file_paths
    for data in [b"first", b"a longer one", b"short", b"equal"]:
        right.write_bytes(data)
        with open(left, "rb") as file, map_privately(file) as memory:
            assert memory[:] == file.read() == data


def test_a_removed_file_can_be_opened_through_its_descriptor(file_paths):
    left, right = file_paths
    left.write_bytes(b"data")
    with open_descriptor(left) as descriptor:
        right.unlink()
        assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == b"data"
        assert get_error_number(left.read_bytes) == errno.ENOENT


def test_a_caller_without_a_thread_id_can_reopen_a_removed_file(single_node, tmp_path, mount_mode):
    options = MOUNT_MODES[mount_mode][1]
    with mount_twice(single_node, tmp_path, *options, mode="pid-namespace") as (left, right):
        (left / "file").touch()
        with open_descriptor(left / "file") as descriptor:
            (right / "file").unlink()
            error_number = get_error_number(Path(f"/proc/self/fd/{descriptor}").read_bytes)
    assert error_number == 0


def test_an_inode_that_got_its_name_after_the_lookup_is_freed(mount_points):
    """The cached name has the effect of a rename between the lookup and the removal."""
    left, right = mount_points
    free_inode_count = os.statvfs(right).f_ffree
    for name in ["target", "temporary"]:
        (left / name).touch()
    (right / "temporary").rename(right / "target")
    (left / "target").unlink()
    wait_until(lambda: os.statvfs(right).f_ffree == free_inode_count, "two freed inodes")


def test_a_removal_keeps_a_directory_that_has_lost_the_name(mount_points):
    """The cached name has the effect of a rename between the lookup and the removal."""
    left, right = mount_points
    (left / "current/inner").mkdir(parents=True)
    with open_descriptor(left / "current") as directory:
        (right / "current").rename(right / "previous")
        (right / "current").mkdir()
        (left / "current").rmdir()
        assert os.listdir(left) == ["previous"]
        assert os.listdir(directory) == os.listdir(left / "previous") == ["inner"]


def test_open_follows_no_symbolic_link_that_another_mount_has_replaced(mount_points):
    left, right = mount_points
    for name in ["first", "second"]:
        (right / name).write_text(name)
        (right / "new").symlink_to(name)
        (right / "new").rename(right / "latest")
        assert (left / "latest").read_text() == name


def test_open_reaches_a_directory_that_has_replaced_a_file(mount_points):
    left, right = mount_points
    (left / "shot").touch()
    (right / "shot").unlink()
    (right / "shot").mkdir()
    (right / "shot/frame").write_bytes(b"data")
    assert (left / "shot/frame").read_bytes() == b"data"
