"""The names, open files and space of `minitx fs mount`."""

import contextlib
import errno
import os
import shutil
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from mounts import assert_clean, mount_file_system, requires_fuse

pytestmark = requires_fuse


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(replica_count=1)


def test_two_mounts_see_each_others_changes(small_cluster, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(small_cluster, left), mount_file_system(small_cluster, right):
        assert not (right / "directory").exists()
        (left / "directory").mkdir()
        data = os.urandom(3 << 20)
        (left / "directory/file").write_bytes(data)
        with open(right / "directory/file", "rb", buffering=0) as reader:
            assert reader.read() == data
            (left / "directory/file").write_bytes(b"short")
            assert os.pread(reader.fileno(), 100, 0) == b"short"
        (right / "directory/file").rename(right / "moved")
        (right / "link").symlink_to("moved")
        (right / "moved").chmod(0o600)
        assert sorted(os.listdir(left)) == ["directory", "link", "moved"]
        assert (left / "link").stat().st_mode == stat.S_IFREG | 0o600

        def create_files(mount_point):
            for index in range(1500):
                os.close(os.open(mount_point / f"directory/{index}", os.O_CREAT | os.O_WRONLY))

        with ThreadPoolExecutor() as executor:
            list(executor.map(create_files, [left, right]))
        assert sorted(map(int, os.listdir(left / "directory"))) == list(range(1500))
        shutil.rmtree(right / "directory")
    assert assert_clean(small_cluster)["inode_count"] == 3


def test_an_open_file_outlives_its_name(small_cluster, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(small_cluster, root), open(root / "file", "w+b", buffering=0) as file:
        (root / "file").unlink()
        os.posix_fallocate(file.fileno(), 0, 10000)
        os.pwrite(file.fileno(), b"data", 5000)
        assert file.read() == bytes(5000) + b"data" + bytes(4996)
        assert os.fstat(file.fileno()).st_nlink == 0
        assert small_cluster.run_json("fs", "check")["unlinked_inode_count"] == 1
    assert assert_clean(small_cluster)["inode_count"] == 1


def test_a_file_that_the_kernel_has_looked_up_can_be_opened_after_its_unlink(
    small_cluster, tmp_path
):
    root = tmp_path / "mount"
    with mount_file_system(small_cluster, root):
        (root / "file").write_bytes(b"data")
        # O_PATH stops where an `open` that races an unlink is: after the lookup.
        descriptor = os.open(root / "file", os.O_PATH)
        (root / "file").unlink()
        with open(f"/proc/self/fd/{descriptor}", "rb") as file:
            assert file.read() == b"data"
        os.close(descriptor)
        wait_until(lambda: small_cluster.run_json("fs", "check")["inode_count"] == 1, "the reclaim")
    assert_clean(small_cluster)


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_open_that_races_a_removal_succeeds_or_gives_enoent(small_cluster, tmp_path, removal):
    root = tmp_path / "mount"

    def replace_repeatedly():
        for _ in range(300):
            (root / "new").write_bytes(b"data")
            if removal == "unlink":
                (root / "file").unlink(missing_ok=True)
            (root / "new").rename(root / "file")

    def read_repeatedly(writer):
        while not writer.done():
            with contextlib.suppress(FileNotFoundError):
                assert (root / "file").read_bytes() == b"data"

    with mount_file_system(small_cluster, root), ThreadPoolExecutor(4) as pool:
        writer = pool.submit(replace_repeatedly)
        for future in [writer] + [pool.submit(read_repeatedly, writer) for _ in range(3)]:
            future.result()
    assert assert_clean(small_cluster)["inode_count"] == 2


def test_the_space_of_an_unlinked_file_is_free_for_the_next_call(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="256MiB")
    root = tmp_path / "mount"

    def allocate_file(name):
        with open(root / name, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 128 << 20)

    with mount_file_system(cluster, root):
        allocate_file("first")
        (root / "first").unlink()
        allocate_file("second")
        (root / "second").unlink()
        usage = os.statvfs(root)
        assert usage.f_bfree * usage.f_frsize > 128 << 20
    assert_clean(cluster)


def test_statfs_does_not_pass_the_forget_of_an_unlinked_file(small_cluster, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(small_cluster, root):
        free_counts = set()
        for _ in range(400):
            (root / "file").write_bytes(b"x" * 8192)
            (root / "file").unlink()
            free_counts.add(os.statvfs(root).f_bfree)
        assert len(free_counts) == 1

        # The kernel does not forget this file while the descriptor is open.
        (root / "file").write_bytes(b"x" * 8192)
        descriptor = os.open(root / "file", os.O_PATH)
        (root / "file").unlink()
        assert os.statvfs(root).f_bfree == free_counts.pop() - 2
        os.close(descriptor)
    assert_clean(small_cluster)


def test_check_reclaims_the_open_files_of_a_killed_mount(small_cluster, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(small_cluster, root, "--client-timeout", "1s") as process:
        descriptor = os.open(root / "file", os.O_CREAT | os.O_WRONLY)
        (root / "file").unlink()
        process.kill()
        process.wait()
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert small_cluster.run_json("fs", "check", "--reclaim")["unlinked_inode_count"] == 1
    assert_clean(small_cluster)


def test_a_full_file_system_gives_enospc(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1, node_size="8MiB")
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        with pytest.raises(OSError) as raised:
            (root / "file").write_bytes(bytes(8 << 20))
        assert raised.value.errno == errno.ENOSPC
        (root / "file").write_bytes(bytes(4 << 20))
    assert_clean(cluster)


def test_synced_data_survives_the_death_of_every_process(cluster, tmp_path):
    root = tmp_path / "mount"
    data = os.urandom(100000)
    with mount_file_system(cluster, root) as process:
        with open(root / "file", "wb", buffering=0) as file:
            file.write(data)
            os.fsync(file.fileno())
        process.kill()
        process.wait()
        cluster.stop("--kill")
    cluster.start()
    with mount_file_system(cluster, root):
        assert (root / "file").read_bytes() == data
