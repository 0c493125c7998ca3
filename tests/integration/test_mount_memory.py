"""The memory of a mount does not grow with the number of files that it has looked up."""

import os
from concurrent.futures import ThreadPoolExecutor

from local_cluster import get_resident_bytes
from mounts import mount_file_system, open_descriptor, requires_fuse, try_lock

pytestmark = requires_fuse
DIRECTORY_COUNT, FILES_PER_DIRECTORY = 100, 1000


def create_files(directory):
    directory.mkdir()
    with open_descriptor(directory) as descriptor:
        for index in range(FILES_PER_DIRECTORY):
            os.mknod(f"frame.{index:06}.exr", dir_fd=descriptor)


def count_inodes(directory):
    with open_descriptor(directory) as descriptor:
        return len({os.stat(name, dir_fd=descriptor).st_ino for name in os.listdir(descriptor)})


def map_directories(function, root):
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        return list(executor.map(function, [root / str(index) for index in range(DIRECTORY_COUNT)]))


def test_a_scan_takes_bounded_memory_and_keeps_the_files_in_use(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="256MiB")
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        map_directories(create_files, root)
        (root / "idle/directory").mkdir(parents=True)
    with (
        mount_file_system(cluster, root) as mount,
        open_descriptor(root / "idle/directory") as directory,
        open_descriptor(root / "idle/file", os.O_RDWR | os.O_CREAT) as file,
    ):
        assert try_lock(directory)
        initial_bytes = get_resident_bytes(mount.pid)
        assert map_directories(count_inodes, root) == [FILES_PER_DIRECTORY] * DIRECTORY_COUNT
        # This limit is three times the size of the client's cache.
        assert get_resident_bytes(mount.pid) - initial_bytes < 96 << 20
        assert os.write(file, b"data") == 4 and (root / "idle/file").read_bytes() == b"data"
        # Like getcwd, this shows whether the kernel has dropped the dentries.
        paths = [os.readlink(f"/proc/self/fd/{descriptor}") for descriptor in [directory, file]]
        assert paths == [f"{root}/idle/directory", f"{root}/idle/file"]
        with open_descriptor(root / "idle/directory") as second:
            assert not try_lock(second)
