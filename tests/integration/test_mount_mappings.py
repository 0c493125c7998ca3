"""No mapping can change a file. A shared one denies changes, and a private one follows them."""

import contextlib
import errno
import fcntl
import mmap
import os
import resource
from pathlib import Path

import pytest
from local_cluster import wait_until
from mounts import (
    MOUNT_MODES,
    assert_io_error,
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
    start_script,
    with_mount_modes,
)
from system_calls import get_error_number, map_for_reading, map_privately, read_with_sendfile

pytestmark = requires_fuse
# A periodic refresh can hide a bug in one round, but not in all.
ROUND_COUNT = 20
# Each function takes the path and a writable descriptor of the mapped file.
REFRESHES = {
    "open": lambda path, _: open(path).close(),
    "stat": lambda path, _: path.stat(),
    "fstat": lambda _, descriptor: os.fstat(descriptor),
    "read": lambda _, descriptor: os.pread(descriptor, 1, 0),
    "write": lambda _, descriptor: os.pwrite(descriptor, b"w", 0),
    "lock": lambda _, descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX),
}
with_each_namespace = with_mount_modes("default", "pid-namespace")


@pytest.fixture
def mapped_file(file_paths):
    """Yields the result of map_for_reading, and a writable descriptor on each mount."""
    left, right = file_paths
    with open_descriptor(left, os.O_RDWR) as local, open_descriptor(right, os.O_RDWR) as other:
        os.write(local, b"old")
        with map_for_reading(local, 1 << 20, mmap.MAP_PRIVATE) as load_bytes:
            yield load_bytes, local, other


@with_mount_modes(*MOUNT_MODES)
@pytest.mark.parametrize("file_mode", [0o644, 0o444], ids=oct)
def test_a_shared_mapping_of_a_writable_descriptor_gives_enodev(mount_points, file_mode):
    descriptor = os.open(mount_points[0] / "file", os.O_RDWR | os.O_CREAT, file_mode)
    with open(descriptor, "r+b", buffering=0) as file:
        file.write(b"old")
        for access in [mmap.ACCESS_WRITE, mmap.ACCESS_READ]:
            assert get_error_number(mmap.mmap, descriptor, 0, access=access) == errno.ENODEV


@pytest.mark.parametrize("option", ["--page-cache", "--shared-mappings"])
def test_only_shared_mappings_allows_a_shared_mapping_of_a_writable_file(
    single_node, tmp_path, option
):
    path = tmp_path / "mount/file"
    with mount_file_system(single_node, path.parent, option):
        path.write_bytes(b"old")
        with open_descriptor(path) as reader:
            error_number = get_error_number(mmap.mmap, reader, 0, prot=mmap.PROT_READ)
    assert error_number == (0 if option == "--shared-mappings" else errno.ENODEV)


@pytest.mark.parametrize("mount_mode, file_mode", [
    ("default", 0o444), ("pid-namespace", 0o444), ("shared-mappings", 0o644),
])
@pytest.mark.parametrize("writer_index", [0, 1])
def test_a_shared_mapping_and_a_writer_exclude_each_other(file_paths, file_mode, writer_index):
    reader_path, writer_path = file_paths[0], file_paths[writer_index]
    for index in range(1, 4):
        data = bytes([index]) * index
        with open(writer_path, "wb", buffering=0) as writer:
            writer_path.chmod(file_mode)
            with open_descriptor(reader_path) as reader:
                writer.write(data)
                assert os.pread(reader, 100, 0) == data
                assert get_error_number(mmap.mmap, reader, 0, prot=mmap.PROT_READ) == errno.ENODEV
        with contextlib.ExitStack() as stack:
            with open_descriptor(reader_path) as reader:
                load_bytes = stack.enter_context(map_for_reading(reader, index))
            writer_path.chmod(0o644)
            assert get_error_number(open, writer_path, "ab") == errno.ETXTBSY
            assert get_error_number(os.truncate, writer_path, 0) == errno.ETXTBSY
            assert load_bytes(index) == data


def test_the_mount_logs_the_reason_of_enodev_once(single_node, tmp_path):
    root, log_path = tmp_path / "mount", tmp_path / "log"
    with open(log_path, "w") as log_file, mount_file_system(single_node, root, stderr=log_file):
        for name in ["first", "second"]:
            with open(root / name, "w+b", buffering=0) as file:
                file.write(b"old")
                assert get_error_number(mmap.mmap, file.fileno(), 0) == errno.ENODEV
    lines = log_path.read_text().splitlines()
    assert len([line for line in lines if "MAP_SHARED" in line and "ENODEV" in line]) == 1


def test_a_store_into_a_private_mapping_changes_no_file(file_paths):
    left, right = file_paths
    right.write_bytes(b"old")
    with open(left, "r+b") as file, map_privately(file) as memory:
        memory[:] = b"own"
        os.fsync(file)
        assert right.read_bytes() == b"old"
        with open(right, "r+b") as other:
            other.write(b"new")
        assert (file.read(), memory[:]) == (b"new", b"own")


@with_each_namespace
def test_a_mapping_shows_a_change_after_any_call_on_its_file(file_paths, mapped_file):
    load_bytes, local, other = mapped_file
    for index, name in enumerate(list(REFRESHES) * ROUND_COUNT, 1):
        value, end_offset = bytes([index]), index * mmap.PAGESIZE
        os.pwrite(other, value, 1)
        os.pwrite(other, value, end_offset)
        REFRESHES[name](file_paths[0], local)
        assert (load_bytes(1, 1), load_bytes(1, end_offset)) == (value, value), name


@with_each_namespace
def test_a_mapping_shows_a_truncation_and_an_extension(mapped_file):
    load_bytes, local, other = mapped_file
    for _ in range(ROUND_COUNT):
        os.pwrite(local, b"old", 0)
        assert load_bytes(3) == b"old"
        os.ftruncate(other, 1)
        os.ftruncate(other, 3)
        os.fstat(local)
        assert load_bytes(3) == b"o\0\0"


@with_each_namespace
def test_a_mapping_shows_each_write_beside_a_local_writer_and_page_faults(mapped_file):
    load_bytes, local, other = mapped_file
    os.ftruncate(local, 10000)
    with repeat_in_background(lambda _: os.pwrite(local, b"x", 0)):
        with repeat_in_background(lambda _: load_bytes(1, 9000)):
            for value in range(200):
                os.pwrite(other, bytes([value]), 9000)
                os.fstat(local)
                assert load_bytes(1, 9000) == bytes([value])


@with_each_namespace
def test_a_mapping_shows_a_write_through_a_hard_link_at_once(file_paths, mapped_file):
    link = file_paths[0].with_name("link")
    os.link(file_paths[0], link)
    link.chmod(0o644)
    with open_descriptor(link, os.O_WRONLY) as writer:
        for index in range(1, ROUND_COUNT):
            data = bytes([index]) * index * 1000
            os.pwrite(writer, data, 0)
            assert mapped_file[0](len(data)) == data


def test_an_idle_mapping_follows_writes_while_another_node_is_paused(
    start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2, replica_count=1)
    options = ["--timeout", "1000s"]
    with mount_twice(cluster, tmp_path, *options) as (left, right), contextlib.ExitStack() as stack:
        mappings = []
        for path in [left / "file", make_directory_on_node(left / "directory", 1) / "file"]:
            path.write_bytes(b"0")
            descriptor = stack.enter_context(open_descriptor(path))
            mappings.append(stack.enter_context(mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)))
            assert mappings[-1][:] == b"0"
        writer = stack.enter_context(open_descriptor(right / "file", os.O_WRONLY))
        with pause_process(cluster.get_primary(1)["pid"]):
            for data in [b"1", b"2", b"3"]:
                os.pwrite(writer, data, 0)
                wait_until(lambda: mappings[0][:] == data, "the new byte in the mapping")


def test_a_mount_that_has_lost_its_locks_drops_stale_pages(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    options = ["--client-timeout", "1s", "--shared-mappings"]
    with (
        mount_file_system(single_node, left.parent, *options) as mount,
        mount_file_system(single_node, right.parent),
        contextlib.ExitStack() as stack,
    ):
        left.write_bytes(b"old")
        local = os.open(left, os.O_RDONLY)
        stack.callback(get_error_number, os.close, local)
        fcntl.flock(local, fcntl.LOCK_EX)
        load_bytes = stack.enter_context(map_for_reading(local, 3))
        assert load_bytes(3) == b"old"
        with pause_process(mount.pid):
            fcntl.flock(stack.enter_context(open_descriptor(right)), fcntl.LOCK_EX)
            wait_until(lambda: get_error_number(right.write_bytes, b"new") == 0, "the write")
        wait_until(lambda: load_bytes(3) != b"old", "the drop of the page")
        assert_io_error(os.pread, local, 3, 0)


def test_a_cached_read_fails_after_a_write_during_the_expiry_of_its_mount(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    options = ["--client-timeout", "1s", "--shared-mappings"]
    with (
        mount_file_system(single_node, left.parent, *options) as mount,
        mount_file_system(single_node, right.parent),
    ):
        left.write_bytes(b"old")
        with open_descriptor(left) as reader:
            assert os.pread(reader, 100, 0) == b"old"
            with pause_process(mount.pid):
                wait_until(lambda: get_error_number(right.write_bytes, b"longer") == 0, "the write")
            assert get_error_number(os.pread, reader, 100, 0) == errno.ESTALE
            assert left.read_bytes() == b"longer"


def test_a_cached_descriptor_gets_no_new_pages_after_the_expiry_of_its_mount(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    options = ["--client-timeout", "1s", "--shared-mappings"]
    with (
        mount_file_system(single_node, left.parent, *options) as mount,
        mount_file_system(single_node, right.parent),
    ):
        right.write_bytes(b"old")
        with open_descriptor(left) as reader, map_for_reading(reader, 3) as load_bytes:
            with pause_process(mount.pid):
                wait_until(lambda: get_error_number(right.write_bytes, b"new") == 0, "the write")
            with open_descriptor(left) as later:
                assert read_with_sendfile(later) == b"new"
            assert load_bytes(3) is None
            assert get_error_number(read_with_sendfile, reader) in [errno.ESTALE, errno.EIO]


def test_a_private_mapping_can_be_the_buffer_of_calls_on_its_own_file(file_paths):
    """The kernel splits these calls, and faults their pages in while it holds the inode's lock."""
    data = os.urandom((1 << 20) + 10000)
    file_paths[1].write_bytes(data * 2 + b"-")
    with (
        open(file_paths[0], "r+b") as file,
        open_descriptor(file_paths[1], os.O_RDWR) as other,
        repeat_in_background(lambda _: os.pwrite(other, b"x", 2 * len(data))),
    ):
        for _ in range(5):
            with map_privately(file, len(data)) as memory:
                assert os.pwrite(file.fileno(), memory, len(data)) == len(data)
                assert os.preadv(file.fileno(), [memory], 5) == len(data)
                is_equal = memory[:] == data[5:] + data[:5]
                assert is_equal


def test_a_mount_that_cannot_start_a_thread_refreshes_a_mapping(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left) as mount, mount_file_system(single_node, right):
        (left / "file").write_bytes(b"old")
        script = """
            import mmap, os, sys, time
            memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0, mmap.MAP_PRIVATE)
            print(memory[:].decode())
            while memory[:] != b"new":
                time.sleep(0.01)
        """
        with start_script(script, left / "file") as process, open(right / "file", "r+b", 0) as file:
            assert process.stdout.readline() == "old\n"
            page_count = int(Path(f"/proc/{mount.pid}/statm").read_text().split()[0])
            # The stack of a thread needs more than the remaining 1 MiB.
            limit = page_count * resource.getpagesize() + (1 << 20)
            resource.prlimit(mount.pid, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
            file.write(b"new")
            assert process.wait(timeout=60) == 0


@with_each_namespace
def test_an_idle_private_mapping_shows_a_change_at_once(mapped_file):
    load_bytes, _, other = mapped_file
    values, results = [bytes([index]) for index in range(ROUND_COUNT)], []
    for value in values:
        os.pwrite(other, value, 1)
        results.append(load_bytes(1, 1))
    assert results == values
