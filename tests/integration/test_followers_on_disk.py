"""Followers that keep their image on disk."""

import random

from local_cluster import get_resident_bytes, kill_process, wait_until

NODE_BYTES = 256 << 20
READ_BYTES = 8 << 20
SETTINGS = '[settings]\nin_memory_replica_count = 1\ncheckpoint_log_bytes = "2MiB"\n'


def are_images_freed(cluster):
    """Reads one status, since a failover may change the roles between two."""
    replicas = cluster.get_replicas(0)
    if [replica["role"] for replica in replicas] != ["primary", "follower", "follower"]:
        return False
    primary, *followers = replicas
    max_resident_bytes = get_resident_bytes(primary["pid"]) - NODE_BYTES // 2
    # A follower has no storage statistics while it truncates its log after a failover.
    return all(
        follower["statistics"].get("unloaded_bytes", 0) > NODE_BYTES * 3 // 4
        and get_resident_bytes(follower["pid"]) < max_resident_bytes
        for follower in followers
    )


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

    # The benchmark checks each value, before and after the checkpoints of its scattered writes.
    region_bytes = NODE_BYTES // 2
    report = cluster.run_json(
        "bench", "kv", "--spread", "--overwrite", "--region-size", region_bytes, "--keys", 4096,
        "--duration", "2s",
    )
    assert report["verified"]
    wait_until(lambda: are_images_freed(cluster), "the followers to free their images")

    def read_image():
        return [
            cluster.run("read", 0, offset, READ_BYTES, "--raw", text=False).stdout
            for offset in range(0, NODE_BYTES, READ_BYTES)
        ]

    expected_image = read_image()
    assert expected_image[0] != data and expected_image[-1] == data
    kill_process(cluster.get_primary(0)["pid"])
    assert read_image() == expected_image
    assert cluster.get_primary(0)["statistics"]["unloaded_bytes"] == 0
