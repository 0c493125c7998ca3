"""Two mounts of one file system see each other's contents and names."""

import contextlib
import os
import select
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from mounts import (
    open_descriptor,
    repeat_in_background,
    requires_fuse,
    start_script,
)
from system_calls import READ_FUNCTIONS, read_with_splice, write_with_splice

pytestmark = requires_fuse


def overwrite_and_keep_time(path, data):
    """Leaves the modification time unchanged, as does a write from a host whose clock is behind."""
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.write(descriptor, data)
    os.utime(path, ns=(0, 0))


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


def test_sendfile_after_fstat_reads_the_current_bytes(mount_points, tmp_path):
    left, right = mount_points
    (left / "file").touch()
    with open_descriptor(right / "file") as reader, open(tmp_path / "copy", "wb") as copy:
        for data in [b"old", b"new", b"longer"]:
            overwrite_and_keep_time(left / "file", data)
            os.sendfile(copy.fileno(), reader, 0, os.fstat(reader).st_size)
    assert (tmp_path / "copy").read_bytes() == b"oldnewlonger"


@pytest.mark.parametrize("read", READ_FUNCTIONS)
@pytest.mark.parametrize("writer_path", ["right/file", "left/link"])
def test_every_kind_of_read_sees_each_update(file_paths, tmp_path, read, writer_path):
    os.link(file_paths[0], tmp_path / "left/link")
    with (
        open_descriptor(file_paths[0]) as reader,
        open_descriptor(tmp_path / writer_path, os.O_WRONLY) as writer,
    ):
        for index, size in enumerate([3, 4, 4, 5000, 9000, 4096, 1, 0] * 3):
            data = bytes([index + 1]) * size
            (write_with_splice if index % 3 else os.pwrite)(writer, data, 0)
            os.ftruncate(writer, size)
            # The other calls can use the kernel's size and pages without a request.
            if read != os.pread:
                os.fstat(reader)
            assert read(reader, 10000, 0) == data


@pytest.mark.parametrize("read", [os.pread, read_with_splice])
@pytest.mark.parametrize("mode", [0o644, 0o444], ids=oct)
def test_a_read_that_races_an_append_returns_no_zeros(file_paths, read, mode):
    left, right = file_paths

    def read_tails(_):
        with open_descriptor(left) as reader:
            for _ in range(500):
                offset = os.fstat(reader).st_size - 1
                assert set(read(reader, 8192, offset)) == {ord("x")}

    with open(right, "ab", buffering=0) as appender:
        appender.write(b"x")
        right.chmod(mode)
        with repeat_in_background(lambda _: appender.write(b"xxx")), ThreadPoolExecutor() as pool:
            list(pool.map(read_tails, range(4)))


@pytest.mark.parametrize("mode", [0o644, 0o444], ids=oct)
def test_a_read_that_races_a_write_returns_one_version(file_paths, mode):
    left, right = file_paths
    size = 512 << 10
    with open_descriptor(right, os.O_WRONLY) as writer:
        os.ftruncate(writer, size)
        right.chmod(mode)
        with (
            open_descriptor(left) as reader,
            repeat_in_background(lambda index: os.pwrite(writer, bytes([index % 256]) * size, 0)),
        ):
            for _ in range(200):
                data = os.pread(reader, size, 0)
                assert data.count(data[0]) == size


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


def test_each_update_changes_the_times_that_another_mount_sees(mount_points):
    (mount_points[0] / "file").write_bytes(b"-")
    times = []
    for index in range(50):
        writer, reader = mount_points[index % 2], mount_points[1 - index % 2]
        with open_descriptor(writer / "file", os.O_WRONLY) as descriptor:
            os.write(descriptor, b"x")
        os.mknod(writer / str(index))
        statuses = [reader.stat(), (reader / "file").stat()]
        times.append([value for item in statuses for value in [item.st_mtime_ns, item.st_ctime_ns]])
    assert [len(set(values)) for values in zip(*times)] == [50] * 4


@pytest.mark.parametrize("read", READ_FUNCTIONS[1:])
def test_a_read_at_the_kernel_size_sees_an_append_at_once(file_paths, read):
    results = []
    with open_descriptor(file_paths[0]) as reader, open(file_paths[1], "ab", 0) as appender:
        for offset in range(20):
            appender.write(b"x")
            results.append(read(reader, 1, offset))
    assert results == [b"x"] * 20


@pytest.mark.parametrize("call", ["pread", "splice"])
def test_a_starved_read_that_races_an_append_returns_no_zeros(file_paths, call):
    """The mount gives a splice 20 ms to get from the last page to the size."""
    script = """
        import os, sys
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        print("started")
        while not sys.argv[1]:
            pass
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        os.nice(10)
        read_end, write_end = os.pipe()
        read_bytes = {
            "pread": lambda: os.pread(descriptor, 4096, 0),
            "splice": lambda: os.read(read_end, os.splice(descriptor, write_end, 4096, 0)),
        }[sys.argv[2]]
        while 0 not in read_bytes():
            pass
        print("zeros")
    """
    left, right = file_paths
    with open(right, "ab", buffering=0) as appender, contextlib.ExitStack() as stack:
        appender.write(b"x")
        right.chmod(0o444)
        processes = [
            stack.enter_context(start_script(script, path, call)) for path in ["", left] * 4
        ]
        assert {process.stdout.readline() for process in processes} == {"started\n"}
        for _ in range(100):
            appender.write(b"x")
            outputs = select.select([process.stdout for process in processes], [], [], 0.05)[0]
        results = {output.readline() for output in outputs}
    assert results <= {"zeros\n"}
    with expect_known_bug("PAD1", is_race=True) if call == "splice" else contextlib.nullcontext():
        assert not results
