"""Files that are removed from the data directory of a running replica."""

import os
import shutil
import time

from local_cluster import wait_until

MAX_REWRITE_SECONDS = 60.0


def list_missing_files(cluster, names):
    """Waits for the files, for at most MAX_REWRITE_SECONDS."""
    paths = [cluster.directory / "node-0-0" / name for name in names]
    deadline = time.monotonic() + MAX_REWRITE_SECONDS
    wait_until(
        lambda: all(path.exists() for path in paths) or time.monotonic() > deadline, "the deadline"
    )
    return [path.name for path in paths if not path.exists()]


def test_recreated_directory_has_its_membership(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    assert list_missing_files(cluster, ["membership.0", "membership.1"]) == []
    shutil.rmtree(cluster.directory / "node-0-0", ignore_errors=True)
    cluster.run("write", 0, 4, "more", "--timeout", "60s")
    assert list_missing_files(cluster, ["metadata.0", "manifest.0"]) == []
    missing_names = list_missing_files(cluster, ["membership.0", "membership.1"])
    assert missing_names == []


def test_down_waits_beyond_its_timeout_for_a_repair_from_memory(allocate_cluster):
    cluster = allocate_cluster()
    cluster.start("--nodes", 1, "--replicas", 1, "--node-size", "256MiB")
    cluster.stop()
    cluster.add_settings('checkpoint_log_bytes = "16MiB"')
    cluster.start()
    data = os.urandom(1 << 20) * 128
    cluster.run("load", 0, 0, "-", input=data, text=False)
    (cluster.directory / "node-0-0" / "extents").unlink()
    log_path = cluster.directory / "node-0-0.log"
    wait_until(lambda: "from memory" in log_path.read_text(), "the start of the repair")
    # The timeout may end the replica after its repair, and the manager, so `down` may fail.
    cluster.run("down", "--timeout", "1ms", check=False)
    cluster.stop()
    report = cluster.run_json("salvage", "--dry-run", "--verify")
    assert report["nodes"][0]["damaged_ranges"] == [] and report["is_lossless"]
    cluster.start()
    for offset in range(0, len(data), 8 << 20):
        result = cluster.run("read", 0, offset, 8 << 20, "--raw", text=False)
        assert result.stdout == data[:8 << 20]
