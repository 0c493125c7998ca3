"""A removal frees the inode that had the name, also if the kernel's lookup found another."""

import os

from local_cluster import wait_until
from mounts import count_successes_of_racing_renames, mount_twice, open_descriptor, requires_fuse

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


def test_one_of_two_racing_renames_succeeds(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, right):
        assert set(count_successes_of_racing_renames(left, right)) == {1}


def test_a_lookup_finds_the_new_name_of_the_previous_lookups_inode(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=1, replica_count=1), tmp_path) as (left, right):
        (right / "old").touch()
        with open_descriptor(left) as directory:
            # With O_PATH, the lookup is the last request of the call.
            os.close(os.open("old", os.O_PATH, dir_fd=directory))
            (right / "old").rename(right / "new")
            os.close(os.open("new", os.O_PATH, dir_fd=directory))
        os.link(left / "new", left / "link")
        (left / "new").rename(left / "link")
        assert sorted(os.listdir(left)) == ["link", "new"]
