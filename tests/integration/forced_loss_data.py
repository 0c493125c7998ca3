"""Writes the archive of clusters on which 0.2.1 has run `force-recovery`. With its build:

    MINITX_BUILD_DIRECTORY=RELEASE/build /usr/bin/python3 tests/integration/forced_loss_data.py

Each has two nodes of three replicas. Two disks of node 1 were destroyed, and the node was forced
from the third. The cluster then served, restarted, was backed up, and stopped gracefully.

    cluster-lagging/  The third replica lacked a durable update of both nodes.
    cluster-current/  It had every update.
      backup/         The backup of that cluster.
      expected.json   What 0.2.1 read after its restart.
"""

import json
import shutil
import subprocess
from pathlib import Path

from local_cluster import LocalCluster, run_minitx, wait_until
from released_data import ARCHIVE_DIRECTORY, describe_nodes

ARCHIVE = ARCHIVE_DIRECTORY / "forced" / "0.2.1.tar.xz"
WORK_DIRECTORY = Path("/var/tmp/minitx-forced-loss-data")
HOSTS = "127.210.4.1,127.210.4.2,127.210.4.3"


def write_both_nodes(cluster, offset, text):
    cluster.run("exec", f"write 0 {offset} {text}", f"write 1 {offset} {text}")


def wait_until_idle(cluster):
    def is_idle(node):
        replicas = [replica for replica in node["replicas"] if replica["role"] != "down"]
        primary = next(replica for replica in replicas if replica["role"] == "primary")
        return primary["statistics"]["kept_outcome_count"] == 0 and all(
            replica["synced_lsn"] == primary["last_lsn"] for replica in replicas)

    wait_until(lambda: all(map(is_idle, cluster.get_status()["nodes"])), "idle nodes", timeout=200)


def create_cluster(name):
    cluster = LocalCluster(WORK_DIRECTORY / f"cluster-{name}")
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 2,
               "--node-size", "1MiB", "--hosts", HOSTS)
    try:
        cluster.start("--format")
        write_both_nodes(cluster, 0, "first")
        wait_until_idle(cluster)
        cluster.stop("--kill", "--node", 1, "--replica", 2)
        if name == "lagging":
            write_both_nodes(cluster, 8, "lost")
            wait_until_idle(cluster)
        cluster.stop("--kill", "--node", 1)
        for index in (0, 1):
            shutil.rmtree(cluster.directory / f"node-1-{index}")
        cluster.run("up", "--timeout", "3s", check=False)
        cluster.run("force-recovery", "--node", 1, "--accept-data-loss")
        cluster.wait_until_healthy()
        write_both_nodes(cluster, 16, "later")
        cluster.stop()
        cluster.start()
        cluster.wait_until_healthy()
        wait_until_idle(cluster)
        cluster.run("backup", "--output", cluster.directory / "backup")
        expected_state = {"nodes": describe_nodes(cluster)}
        (cluster.directory / "expected.json").write_text(json.dumps(expected_state))
        cluster.stop()
    finally:
        cluster.stop("--kill")


if __name__ == "__main__":
    try:
        for cluster_name in ["lagging", "current"]:
            create_cluster(cluster_name)
        subprocess.run(
            ["tar", "--create", "--use-compress-program=xz -9", "--sort=name", "--numeric-owner",
             "--exclude=*.log", "--exclude=*.lock", "--file", ARCHIVE, "--directory",
             WORK_DIRECTORY, "."],
            check=True,
        )
    finally:
        shutil.rmtree(WORK_DIRECTORY)
