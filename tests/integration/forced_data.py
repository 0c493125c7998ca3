"""Writes the archive of clusters on which 0.4.0 has run `force-recovery`. With its build:

    MINITX_BUILD_DIRECTORY=RELEASE/build PYTHONPATH=RELEASE/python \\
        /usr/bin/python3 tests/integration/forced_data.py

cluster-N has four nodes of N replicas. Node 0 was forced while node 1 was down, so both still have
an open vote for the update at COMMITTED_OFFSET. In cluster-3, node 0 was then reverted to before a
durable write at LOST_OFFSET, and forced again. expected.json has what 0.4.0 reads after a restart.
"""

import json
import shutil
from pathlib import Path

from local_cluster import LocalCluster, run_minitx, wait_until
from released_data import (
    ARCHIVE_DIRECTORY, CHECKPOINT_LOG_BYTES, describe_nodes, kill_with_open_votes, write_archive,
)

ARCHIVE = ARCHIVE_DIRECTORY / "forced" / "0.4.0.tar.xz"
WORK_DIRECTORY = Path("/var/tmp/minitx-forced-data")
HOSTS = "127.210.3.1,127.210.3.2,127.210.3.3"
LOST_OFFSET = 256
KEPT_OFFSET = 512


def force_node_and_write(cluster, offset, data, *options):
    """Runs node 0 without the other nodes, and stops it after a durable write."""
    for index in range(len(cluster.get_status()["managers"])):
        cluster.start("--manager", index)
    cluster.run("up", "--node", 0, "--timeout", "3s", check=False)
    command = ["force-recovery", "--node", 0, "--accept-data-loss", *options]
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the forced recovery")
    cluster.run("write", 0, offset, data)
    assert cluster.get_primary(0)["statistics"]["open_vote_count"] == 1
    cluster.stop()


def create_cluster(replica_count, output_directory):
    cluster = LocalCluster(WORK_DIRECTORY / f"cluster-{replica_count}")
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 4,
        "--node-size", "2MiB", "--replicas", replica_count, "--hosts", HOSTS,
        "--base-port", 7400 + 100 * replica_count,
    )
    cluster.add_settings(f"checkpoint_log_bytes = {CHECKPOINT_LOG_BYTES}")
    try:
        cluster.start("--format")
        kill_with_open_votes(cluster)
        snapshot = shutil.copytree(cluster.directory, WORK_DIRECTORY / f"old-{replica_count}")
        if replica_count == 3:
            force_node_and_write(cluster, LOST_OFFSET, "lost")
            for directory in filter(Path.is_dir, snapshot.glob("node-0*")):
                shutil.rmtree(cluster.directory / directory.name)
                directory.rename(cluster.directory / directory.name)
        options = ["--old-disks"] if replica_count == 3 else []
        force_node_and_write(cluster, KEPT_OFFSET, "kept", *options)
        copy = shutil.copytree(cluster.directory, output_directory / cluster.directory.name)
        cluster.start()
        (copy / "expected.json").write_text(json.dumps({"nodes": describe_nodes(cluster)}))
    finally:
        cluster.stop("--kill")


if __name__ == "__main__":
    write_archive(ARCHIVE, WORK_DIRECTORY, create_cluster)
