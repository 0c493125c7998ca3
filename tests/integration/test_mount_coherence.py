"""Two mounts of one file system see each other's contents and names."""

import contextlib
import fcntl
import mmap
import os
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import run_program, wait_until
from mounts import mount_twice, open_descriptor, repeat_in_background, requires_fuse

pytestmark = requires_fuse
# Kernels before 6.6 always use the page cache.
with_each_cache_mode = pytest.mark.parametrize(
    "mount_options", [[], ["--page-cache"]], ids=["default", "page-cache"]
)


@pytest.fixture
def mount_options():
    return []


@pytest.fixture
def mount_points(start_cluster, tmp_path, mount_options):
    with mount_twice(start_cluster(replica_count=1), tmp_path, *mount_options) as paths:
        yield paths


def overwrite_and_keep_time(path, data):
    """Leaves the modification time unchanged, as does a write from a host whose clock is behind."""
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.write(descriptor, data)
    os.utime(path, ns=(0, 0))


@with_each_cache_mode
def test_reads_do_not_depend_on_the_modification_time(mount_points):
    left, right = mount_points
    (left / "file").touch()
    with open_descriptor(right / "file") as reader:
        for index in range(30):
            # Two of three writes keep the size.
            data = bytes([index]) * (5000 + index // 3)
            overwrite_and_keep_time(left / "file", data)
            if index % 2 == 0:
                assert os.lseek(reader, 0, os.SEEK_END) == os.fstat(reader).st_size == len(data)
            assert os.pread(reader, 10000, 0) == data
        os.truncate(left / "file", 1)
        os.truncate(left / "file", len(data))
        os.utime(left / "file", ns=(0, 0))
        assert os.pread(reader, 10000, 0) == data[:1] + bytes(len(data) - 1)


@with_each_cache_mode
def test_sendfile_after_fstat_reads_the_current_bytes(mount_points, tmp_path):
    left, right = mount_points
    (left / "file").touch()
    with open_descriptor(right / "file") as reader, open(tmp_path / "copy", "wb") as copy:
        for data in [b"old", b"new", b"longer"]:
            overwrite_and_keep_time(left / "file", data)
            os.sendfile(copy.fileno(), reader, 0, os.fstat(reader).st_size)
    assert (tmp_path / "copy").read_bytes() == b"oldnewlonger"


@with_each_cache_mode
def test_a_shared_mapping_follows_the_writes_of_another_mount(mount_points):
    left, right = mount_points
    (left / "file").touch()
    overwrite_and_keep_time(left / "file", b"old")
    with open(right / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        assert memory[:] == b"old"
        overwrite_and_keep_time(left / "file", b"new")
        wait_until(lambda: memory[:] == b"new", "the new bytes in the mapping")
        memory[:] = b"own"
        assert os.pread(file.fileno(), 10, 0) == b"own"
        memory.flush()
        assert (left / "file").read_bytes() == b"own"
        os.pwrite(file.fileno(), b"end", 0)
        assert memory[:] == b"end"


@with_each_cache_mode
def test_appends_of_two_mounts_neither_overwrite_nor_interleave(mount_points):
    # Most records cross a page boundary.
    record_bytes, record_count = 3001, 60

    def append_records(index):
        flags = os.O_CREAT | os.O_APPEND | (os.O_RDWR if index < 2 else os.O_WRONLY)
        with open_descriptor(mount_points[index % 2] / "log", flags) as descriptor:
            for _ in range(record_count):
                os.writev(descriptor, [bytes([index]), bytes([index]) * (record_bytes - 1)])

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_records, range(4)))
    data = (mount_points[0] / "log").read_bytes()
    records = [data[start:start + record_bytes] for start in range(0, len(data), record_bytes)]
    assert sorted(records) == sorted(
        [bytes([index]) * record_bytes for index in range(4)] * record_count
    )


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


def test_a_write_by_another_user_clears_the_set_id_bits(start_cluster, tmp_path):
    if os.getuid() != 0:
        pytest.skip("only root can change its user id")
    with mount_twice(start_cluster(replica_count=1), tmp_path, "--allow-other") as (left, right):
        (left / "file").touch()
        (left / "file").chmod(0o6777)
        command = ["setpriv", "--reuid=65534", "sh", "-c", "echo data >> file"]
        run_program(*command, directory=left)
        assert stat.S_IMODE((right / "file").stat().st_mode) == 0o777


@with_each_cache_mode
def test_an_open_descriptor_follows_the_size_of_another_mount(mount_points):
    left, right = (mount_point / "file" for mount_point in mount_points)
    left.write_bytes(b"a" * 10000)
    with open_descriptor(left, os.O_RDWR) as descriptor:
        assert os.pread(descriptor, 20000, 0) == b"a" * 10000
        os.truncate(right, 10)
        os.truncate(right, 10000)
        assert os.pread(descriptor, 20000, 0) == b"a" * 10 + bytes(9990)
        os.truncate(right, 5)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 5
        right.write_bytes(b"b" * 100)
        os.pwrite(descriptor, b"c", 50)
        assert right.read_bytes() == os.pread(descriptor, 200, 0) == b"b" * 50 + b"c" + b"b" * 49
        right.write_bytes(b"d" * 200)
        os.ftruncate(descriptor, 100)
        assert right.read_bytes() == b"d" * 100


def test_o_append_from_fcntl_overwrites_nothing(mount_points):
    left, right = (mount_point / "file" for mount_point in mount_points)
    left.touch()
    with open_descriptor(left, os.O_WRONLY) as first, open_descriptor(right, os.O_WRONLY) as second:
        for descriptor, data in [(first, b"a"), (second, b"b")] * 3:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
            os.write(descriptor, data)
    assert left.read_bytes() == b"ababab"


def test_exclusive_creation_has_one_winner(mount_points):
    def create_files(root):
        indexes = []
        for index in range(200):
            with contextlib.suppress(FileExistsError):
                os.close(os.open(root / str(index), os.O_CREAT | os.O_EXCL))
                indexes.append(index)
        return indexes

    with ThreadPoolExecutor() as executor:
        assert sorted(sum(executor.map(create_files, mount_points * 2), [])) == list(range(200))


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


@pytest.mark.parametrize("mount_options", [["--cache-timeout", "1000s"]], ids=["cached"])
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


def test_renames_of_two_mounts_over_one_directory_succeed(mount_points):
    def replace_target(root):
        for _ in range(500):
            (root / root.name).mkdir()
            (root / root.name).rename(root / "target")

    with ThreadPoolExecutor() as executor:
        list(executor.map(replace_target, mount_points))
