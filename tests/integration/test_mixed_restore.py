"""Replicas and clients of different restores never work together."""

import contextlib
import os
import shutil
import subprocess
import sys

import minitx
import pytest
from local_cluster import REPOSITORY, run_minitx, wait_until
from mounts import pause_process
from witness_wait import start_without_peer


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
    cluster.stop("--node", 1)
    result = cluster.run("node", "--node", 1, check=False, timeout=60)
    assert result.returncode == 2 and "expected_backup_id" in result.stderr

    cluster.stop()
    shutil.rmtree(cluster.directory / "node-1-0")
    restore_backup(first_name, "--node", 1)
    cluster.start()
    assert cluster.run("exec", "read 0 0 3", "read 1 0 3", "--raw").stdout == 2 * first_name


def test_follower_from_before_a_repeated_restore_stops_no_node(start_cluster, allocate_cluster):
    source, cluster = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    backup_directory, old_directory = source.directory / "backup", source.directory / "old"
    follower_directory = cluster.directory / "node-0-1"
    source.run("backup", "--output", backup_directory)
    restore_arguments = ("restore", "--from", backup_directory, "--dir", cluster.directory)
    run_minitx(*restore_arguments, "--replicas", 3)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "old")
    cluster.stop()
    follower_directory.rename(old_directory)
    for directory in [*cluster.directory.glob("node-?-?"), *cluster.directory.glob("manager-?")]:
        shutil.rmtree(directory)
    run_minitx(*restore_arguments)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("exec", "write 0 0 new", "write 1 0 new")

    cluster.stop("--kill", "--node", 0, "--replica", 1)
    shutil.rmtree(follower_directory)
    old_directory.rename(follower_directory)
    cluster.run("up", "--timeout", "1s", check=False)
    log_file = cluster.directory / "node-0-1.log"
    wait_until(lambda: "after another restore" in log_file.read_text(), "the refusal", 30)
    assert cluster.run("exec", "read 0 0 3", "read 1 0 3", "--raw").stdout == "newnew"


OLD_CLIENT_SCRIPT = """
import sys, minitx
session = minitx.connect(sys.argv[1], timeout=60).create_session()
session.execute(minitx.Minitransaction().write(0, 0, b"new"), timeout=60)
input("written\\n")
message = ""
while "restored from a backup" not in message:
    try:
        sys.exit(session.execute(minitx.Minitransaction().read(0, 0, 3).add(0, 8, 1), timeout=1))
    except minitx.Error as error:
        message = str(error)
"""


def test_client_is_refused_after_a_second_restore_with_the_same_cluster_file(
    start_cluster, allocate_cluster
):
    source, cluster = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    source.run("write", 0, 0, "old")
    source.run("backup", "--output", source.directory / "backup")
    restore = ["restore", "--from", source.directory / "backup", "--dir", cluster.directory]
    run_minitx(*restore, "--replicas", 1)
    cluster.start()
    with subprocess.Popen(
        [sys.executable, "-c", OLD_CLIENT_SCRIPT, cluster.cluster_file], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python")},
    ) as client:
        try:
            assert client.stdout.readline() == "written\n"
            with pause_process(client.pid):
                cluster.stop()
                for name in ["node-0-0", "manager-0"]:
                    shutil.rmtree(cluster.directory / name)
                run_minitx(*restore)
                cluster.start()
                # The new history must pass the client's LSN and ballot.
                for _ in range(10):
                    cluster.run("write", 0, 4096, "other")
                cluster.stop()
                cluster.start()
            _, error = client.communicate("\n", timeout=60)
        finally:
            client.kill()
    assert (client.returncode, error) == (0, "")
    assert cluster.run("read", 0, 0, 9, "--raw").stdout == "old" + 6 * "\0"


def restore_cluster(source, target, *arguments, **options):
    source.run("backup", "--output", source.directory / "backup")
    return run_minitx("restore", "--from", source.directory / "backup", "--dir", target.directory,
                      *arguments, **options)


def test_restore_refuses_a_cluster_from_which_the_backup_descends(start_cluster, allocate_cluster):
    source = start_cluster(node_count=1, replica_count=1)
    first, second = allocate_cluster(), allocate_cluster()
    for parent, child in [(source, first), (first, second)]:
        restore_cluster(parent, child, "--replicas", 1)
        child.start()
    first.stop()
    for name in ["node-0-0", "manager-0"]:
        shutil.rmtree(first.directory / name)
    result = restore_cluster(second, first, check=False)
    assert result.returncode == 2 and "descends from the target" in result.stderr
    assert not (first.directory / "node-0-0").exists()


def test_client_of_a_restored_cluster_outlasts_an_emptied_manager(start_cluster, allocate_cluster):
    cluster = allocate_cluster()
    restore_cluster(start_cluster(node_count=2, replica_count=1), cluster, "--replicas", 1)
    cluster.start("--manager", 0)
    start_without_peer(cluster)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()

        def try_update():
            with contextlib.suppress(minitx.AbortedError, minitx.OutcomeUnknownError):
                return session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=1).committed

        wait_until(try_update, "the first update")
        cluster.stop("--kill")
        shutil.rmtree(cluster.directory / "manager-0")
        # This replica has never started, so its failure log lacks the marker of the restore.
        cluster.start("--manager", 0)
        cluster.run("up", "--node", 1, "--timeout", "1s", check=False)
        wait_until(lambda: cluster.get_status()["failure_epoch"] > 0, "the adoption")
        cluster.start()
        wait_until(try_update, "an update after the restart", 30)


def test_emptied_manager_does_not_join_two_backups(start_cluster, allocate_cluster):
    source, cluster = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    restore_cluster(source, cluster, "--replicas", 1)
    cluster.start()
    cluster.stop()
    source.run("write", 0, 0, "new")
    source.run("backup", "--output", source.directory / "later")
    for name in ["manager-0", "node-0-0"]:
        shutil.rmtree(cluster.directory / name)
    cluster.run("restore", "--from", source.directory / "later", "--node", 0)
    # A replica that has replaced a restored one has no such file.
    for path in cluster.directory.glob("node-1-0/restore-source*"):
        path.unlink()
    cluster.start("--manager", 0)
    cluster.run("up", "--node", 0, "--timeout", "1s", check=False)
    wait_until(lambda: cluster.get_status()["failure_epoch"], "the registration of node 0")
    cluster.run("up", "--timeout", "1s", check=False)
    log_file = cluster.directory / "node-1-0.log"
    wait_until(lambda: "restored from another backup" in log_file.read_text(), "the refusal", 30)


def test_directories_without_a_backup_id_are_not_mixed(start_cluster, allocate_cluster):
    source, cluster = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    restore_cluster(source, cluster, "--replicas", 1)
    for node_id in [0, 1]:
        source.run("write", node_id, 0, "new")
    source.run("backup", "--output", source.directory / "later")
    shutil.rmtree(cluster.directory / "node-1-0")
    cluster.run("restore", "--from", source.directory / "later", "--node", 1)
    # The restore of release 0.3.0 wrote no such file.
    for path in cluster.directory.glob("node-?-0/restore-source*"):
        path.unlink()
    cluster.run("up", check=False)
    result = cluster.run("exec", "read 0 0 3", "read 1 0 3", "--raw", check=False)
    assert result.stdout == ""
    logs = [path.read_text() for path in cluster.directory.glob("node-?-0.log")]
    assert sum("restored from another backup" in log for log in logs) == 1


def test_directories_of_one_backup_start_without_a_backup_id(start_cluster, allocate_cluster):
    source, cluster = start_cluster(node_count=3), allocate_cluster()
    source.run("exec", "write 0 0 a", "write 1 0 b", "write 2 0 c")
    restore_cluster(source, cluster)
    for path in cluster.directory.glob("node-?-?/restore-source*"):
        path.unlink()
    cluster.start()
    cluster.wait_until_healthy()
    assert cluster.run("exec", "read 0 0 1", "read 1 0 1", "read 2 0 1", "--raw").stdout == "abc"
