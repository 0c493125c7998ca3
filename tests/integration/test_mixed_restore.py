"""Replicas that were restored from different backups never serve together."""

import shutil

import pytest
from local_cluster import run_minitx, wait_until


@pytest.mark.parametrize("first_name, second_name", [("old", "new"), ("new", "old")])
def test_replica_of_another_backup_is_refused(
    start_cluster, allocate_cluster, first_name, second_name
):
    source, cluster = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    for name in ["old", "new"]:
        for node_id in [0, 1]:
            source.run("write", node_id, 0, name)
        source.run("backup", "--output", source.directory / name)

    def restore_backup(name, *options):
        run_minitx(
            "restore", "--from", source.directory / name, "--dir", cluster.directory, *options
        )

    def start_processes(*options):
        run_minitx("up", "--dir", cluster.directory, "--timeout", "1s", *options, check=False)

    restore_backup(first_name, "--replicas", 1)
    shutil.rmtree(cluster.directory / "node-1-0")
    restore_backup(second_name, "--node", 1)
    start_processes("--manager", 0)
    start_processes("--node", 0)
    wait_until(lambda: cluster.get_status()["failure_epoch"], "the registration of node 0")
    start_processes()
    log_file = cluster.directory / "node-1-0.log"
    wait_until(lambda: "restored from another backup" in log_file.read_text(), "the refusal", 30)
    assert cluster.run("read", 1, 0, 3, "--timeout", "300ms", check=False).returncode == 1

    cluster.stop()
    shutil.rmtree(cluster.directory / "node-1-0")
    restore_backup(first_name, "--node", 1)
    cluster.start()
    assert cluster.run("exec", "read 0 0 3", "read 1 0 3", "--raw").stdout == 2 * first_name
