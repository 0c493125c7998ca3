"""Writes the archive of a cluster whose last updates are only in host journals. With 0.5.0:

    MINITX_BUILD_DIRECTORY=RELEASE/build PYTHONPATH=RELEASE/python \\
        /usr/bin/python3 tests/integration/journaled_data.py

cluster-3 has one node, and lacks the directory of its primary. Both followers link a journal.
"""

import shutil
from pathlib import Path

from local_cluster import LocalCluster, run_minitx
from released_data import ARCHIVE_DIRECTORY, write_archive
from test_host_journal import SETTINGS, crash_after_journaled_updates, wait_for_journals

ARCHIVE = ARCHIVE_DIRECTORY / "journaled" / "0.5.0.tar.xz"
WORK_DIRECTORY = Path("/var/tmp/minitx-journaled-data")
EXPECTED_COUNTER = 6


def create_cluster(replica_count, output_directory):
    if replica_count == 1:
        return
    cluster = LocalCluster(WORK_DIRECTORY / f"cluster-{replica_count}")
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 1,
               "--node-size", "2MiB", "--hosts", "127.210.4.1")
    cluster.add_settings(*SETTINGS)
    try:
        cluster.start("--format")
        wait_for_journals(cluster)
        primary, _, counter = crash_after_journaled_updates(cluster)
        assert counter == EXPECTED_COUNTER
        shutil.rmtree(primary["data_directory"])
        shutil.move(cluster.directory, output_directory)
    finally:
        cluster.run("down", "--kill", check=False)


if __name__ == "__main__":
    write_archive(ARCHIVE, WORK_DIRECTORY, create_cluster)
