"""Files that are removed from the data directory of a running replica."""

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
