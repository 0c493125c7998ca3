"""The free space of a file system on real processes."""

from local_cluster import kill_process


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
