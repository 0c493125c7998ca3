"""Data directories and backups whose files are damaged or read-only."""

import fcntl
import json
import os
import random
import shutil
import signal

import pytest

from known_bugs import expect_known_bug
from local_cluster import MINITX, run_minitx, run_program, wait_until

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


@pytest.fixture
def backup_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    cluster.run("backup", "--output", tmp_path / "backup")
    return tmp_path / "backup"


def test_read_only_backup_is_restored(backup_directory, allocate_cluster):
    for path in backup_directory.glob("node-0/*"):
        path.chmod(0o444)
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    cluster = allocate_cluster()
    run_program(*prefix, MINITX, "inspect", backup_directory)
    run_program(*prefix, MINITX, "restore", "--from", backup_directory, "--dir", cluster.directory)
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"


def test_inspect_names_a_damaged_manifest_copy_of_a_backup(backup_directory):
    (backup_directory / "node-0" / "manifest.1").write_bytes(b"x" * 4096)
    (note,) = json.loads(run_minitx("inspect", backup_directory, "--json").stdout)["notes"]
    assert note.startswith("node 0: manifest.1 is invalid")


def remove_data_directory(cluster, occupies_path):
    """A file at the path keeps the replica from creating the directory again."""
    path = cluster.directory / "node-0-0"
    pid = wait_until(lambda: cluster.get_replicas(0)[0]["pid"], "the replica's pid")

    def remove_directory():
        """A thread that has not stopped yet may rewrite a file or the directory."""
        shutil.rmtree(path, ignore_errors=True)
        if occupies_path:
            path.touch()
        return not path.is_dir()

    os.kill(pid, signal.SIGSTOP)
    wait_until(remove_directory, "the removal of the data directory")
    os.kill(pid, signal.SIGCONT)


def test_sole_replica_recreates_its_removed_directory(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    remove_data_directory(cluster, occupies_path=False)
    cluster.run("write", 0, 4, "more", "--timeout", "60s")
    cluster.stop("--kill")
    cluster.start()
    assert cluster.run("read", 0, 0, 8, "--raw").stdout == "keptmore"


def test_sole_replica_without_its_directory_serves_only_reads(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    remove_data_directory(cluster, occupies_path=True)
    assert cluster.run("write", 0, 4096, "lost", "--timeout", "1s", check=False).returncode != 0
    wait_until(
        lambda: "has been removed" in cluster.get_replicas(0)[0]["problem"], "the problem's report"
    )
    assert not cluster.get_status()["healthy"]
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"
    cluster.stop("--kill")


def test_bytes_of_a_pending_update_are_readable_without_the_directory(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    remove_data_directory(cluster, occupies_path=True)
    assert cluster.run("write", 0, 0, "lost", "--timeout", "1s", check=False).returncode != 0
    result = cluster.run("read", 0, 0, 4, "--raw", "--timeout", "2s", check=False)
    cluster.stop("--kill")
    # A replica that has already noticed the removal aborts the write.
    with expect_known_bug("ADM9", is_race=True):
        assert result.stdout == "kept"


def test_several_processes_can_verify_a_backup(backup_directory):
    descriptor = os.open(backup_directory / "node-0", os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        run_minitx("inspect", backup_directory)
    finally:
        os.close(descriptor)


def test_inspect_reports_a_damaged_membership_file(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    directory = cluster.directory / "node-0-0"
    for name in ["membership.0", "membership.1"]:
        (directory / name).write_bytes(b"x" * 4096)
    result = run_minitx("inspect", directory, check=False)
    assert result.returncode == 1 and "membership" in result.stderr
