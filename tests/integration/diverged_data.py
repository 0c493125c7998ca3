"""Writes the archive of clusters whose failure logs diverged under 0.2.1. With its build:

    MINITX_BUILD_DIRECTORY=RELEASE/build /usr/bin/python3 tests/integration/diverged_data.py

cluster-N has two nodes of N replicas. Each holds "new" at offset 0, and failure entries that the
other lacks. The manager has those of node 0, and exits as soon as node 1 reports.
"""

import shutil
import subprocess
from pathlib import Path

from local_cluster import LocalCluster, run_minitx, wait_until
from released_data import ARCHIVE_DIRECTORY

ARCHIVE = ARCHIVE_DIRECTORY / "diverged" / "0.2.1.tar.xz"
WORK_DIRECTORY = Path("/var/tmp/minitx-diverged-data")
HOSTS = "127.210.2.1,127.210.2.2,127.210.2.3"


def create_cluster(replica_count: int) -> None:
    cluster = LocalCluster(WORK_DIRECTORY / f"cluster-{replica_count}")
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 2,
        "--node-size", "1MiB", "--replicas", replica_count, "--hosts", HOSTS,
        "--manager-hosts", HOSTS.partition(",")[0], "--base-port", 7400 + 100 * replica_count,
    )
    manager_directory = cluster.directory / "manager-0"
    try:
        cluster.start("--format")
        cluster.run("exec", "write 0 0 old", "write 1 0 old")
        cluster.stop()
        for node_id in (1, 0):
            shutil.rmtree(manager_directory)
            cluster.start("--manager", 0)
            cluster.start("--node", node_id)
            cluster.run("write", node_id, 0, "new")
            cluster.stop()
        cluster.run("up", "--timeout", "3s", check=False)
        wait_until(
            lambda: "failure logs diverge" in (cluster.directory / "manager-0.log").read_text(),
            "the divergence",
        )
    finally:
        cluster.stop("--kill")


def main() -> None:
    ARCHIVE.parent.mkdir(exist_ok=True)
    try:
        for replica_count in [1, 3]:
            create_cluster(replica_count)
        subprocess.run(
            ["tar", "--create", "--use-compress-program=xz -9", "--sort=name", "--numeric-owner",
             "--exclude=*.log", "--exclude=*.lock", "--file", ARCHIVE, "--directory",
             WORK_DIRECTORY, "."],
            check=True,
        )
    finally:
        shutil.rmtree(WORK_DIRECTORY)


if __name__ == "__main__":
    main()
