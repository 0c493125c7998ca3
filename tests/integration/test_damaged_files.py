"""Data directories and backups whose files are damaged."""

import random

from local_cluster import wait_until

NODE_BYTES = 8 << 20


def test_backup_repairs_the_checkpoint_of_a_sole_replica(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size=NODE_BYTES)
    data = random.Random(1).randbytes(NODE_BYTES)
    for _ in range(3):
        cluster.run("load", 0, 0, "-", "--overwrite", input=data, text=False)
    wait_until(lambda: cluster.get_primary(0)["statistics"]["checkpoint_count"], "a checkpoint")
    (extents_path,) = cluster.directory.rglob("extents")
    with extents_path.open("r+b") as extents_file:
        extents_file.write(bytes(NODE_BYTES))

    cluster.run("backup", "--output", tmp_path / "backup")
    cluster.stop()
    cluster.start()
    assert cluster.run("read", 0, 0, NODE_BYTES, "--raw", text=False).stdout == data
