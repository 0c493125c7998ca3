"""Followers that keep their image on disk."""

import random
from pathlib import Path

from local_cluster import kill_process, wait_until

NODE_BYTES = 256 << 20
READ_BYTES = 8 << 20
SETTINGS = '[settings]\nin_memory_replica_count = 1\ncheckpoint_log_bytes = "2MiB"\n'


def get_resident_bytes(replica):
    return int(Path(f"/proc/{replica['pid']}/statm").read_text().split()[1]) * 4096


def test_follower_frees_its_image_and_serves_it_after_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, node_size=NODE_BYTES)
    cluster.stop()
    cluster.cluster_file.write_text(
        cluster.cluster_file.read_text().replace("[settings]\n", SETTINGS)
    )
    cluster.start()
    data = random.Random(1).randbytes(READ_BYTES)
    data_file = tmp_path / "data"
    data_file.write_bytes(data * (NODE_BYTES // READ_BYTES))
    cluster.run("load", 0, 0, data_file)
    data_file.unlink()
    primary = cluster.get_primary(0)

    # The benchmark checks each value, before and after the checkpoints of its scattered writes.
    region_bytes = NODE_BYTES // 2
    report = cluster.run_json(
        "bench", "kv", "--spread", "--region-size", region_bytes, "--keys", 4096, "--duration", "2s"
    )
    assert report["verified"]
    wait_until(
        lambda: all(
            replica["statistics"]["unloaded_bytes"] > NODE_BYTES * 3 // 4
            and get_resident_bytes(replica) < get_resident_bytes(primary) - NODE_BYTES // 2
            for replica in cluster.get_replicas(0, "follower")
        ),
        "the followers to free their images",
    )

    def read_image():
        return [
            cluster.run("read", 0, offset, READ_BYTES, "--raw", text=False).stdout
            for offset in range(0, NODE_BYTES, READ_BYTES)
        ]

    expected_image = read_image()
    assert expected_image[0] != data and expected_image[-1] == data
    kill_process(primary["pid"])
    assert read_image() == expected_image
    assert cluster.get_primary(0)["statistics"]["unloaded_bytes"] == 0
