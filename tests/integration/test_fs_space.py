"""The free space of a file system on real processes."""

import errno
import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import kill_process, wait_until
from mounts import mount_twice, requires_fuse


def count_used_inodes(cluster, *options):
    nodes = cluster.run_json("fs", "usage", *options)["nodes"]
    return [node["inode_count"] - node["free_inode_count"] for node in nodes]


def test_usage_counts_the_inodes_of_each_node(start_cluster):
    cluster = start_cluster(replica_count=1)
    assert "no file system" in cluster.run("fs", "usage", check=False).stderr
    cluster.run("bench", "populate", "--fill=0.05", "--clients=1")
    inode_count = cluster.run_json("fs", "check")["inode_count"]
    assert sum(count_used_inodes(cluster)) == inode_count
    assert sum(count_used_inodes(cluster, "--exact")) == inode_count

    kill_process(cluster.get_primary(1)["pid"])
    result = cluster.run("fs", "usage", check=False)
    assert result.returncode != 0 and "node_id=1" in result.stderr
    free_counts = [line.split()[1] for line in result.stdout.splitlines()[1:4]]
    assert [count.isdigit() for count in free_counts] == [True, False, True]


def fill_directory(directory):
    with pytest.raises(OSError) as raised:
        for index in itertools.count():
            os.mknod(directory / str(index))
    assert raised.value.errno == errno.ENOSPC


@requires_fuse
def test_mounts_get_enospc_only_while_every_node_is_full(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1, node_size="8MiB")
    cluster.run("fs", "format", "--inodes-per-group", 256)
    with mount_twice(cluster, tmp_path) as (left, right):
        directories = [root / f"shot{index}" for index, root in enumerate([left, right] * 3)]
        for directory in directories:
            directory.mkdir()
        os.mknod(right / "removed")
        with ThreadPoolExecutor(len(directories)) as executor:
            list(executor.map(fill_directory, directories))
        assert count_used_inodes(cluster) == [256, 256]

        # Both mounts now have hints that all nodes are full.
        (right / "removed").unlink()
        wait_until(lambda: sum(count_used_inodes(cluster)) == 511, "the freeing of the inode")
        os.mknod(left / "shot0/after_removal")

        cluster.run("add-nodes", "--nodes", 1)
        for root in [left, right]:
            wait_until(lambda: os.statvfs(root).f_files == 3 * 256, f"the new node in root={root}")
        for directory in directories:
            os.mknod(directory / "after_growth")
