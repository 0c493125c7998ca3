"""A removal frees the inode that had the name, also if the kernel's lookup found another."""

import os

from local_cluster import wait_until
from mounts import mount_twice, requires_fuse

pytestmark = requires_fuse


def test_an_inode_that_got_its_name_after_the_lookup_is_freed(start_cluster, tmp_path):
    """The cached name has the effect of a rename between the lookup and the removal."""
    cluster = start_cluster(node_count=1, replica_count=1)
    with mount_twice(cluster, tmp_path, "--cache-timeout", "1000s") as (left, right):
        free_inode_count = os.statvfs(right).f_ffree
        for name in ["target", "temporary"]:
            (left / name).touch()
        (right / "temporary").rename(right / "target")
        (left / "target").unlink()
        wait_until(lambda: os.statvfs(right).f_ffree == free_inode_count, "two freed inodes")
