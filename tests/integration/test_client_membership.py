"""Clients and mounts that started before the only manager moved follow later changes."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import minitx
import pytest
from local_cluster import MINITX, REPOSITORY, kill_process, run_minitx, run_program
from mounts import mount_file_system, requires_fuse

MIB = 1 << 20
TIMEOUT_SECONDS = 60.0


@pytest.fixture(params=["exited", "paused"])
def move_manager(request):
    """Returns a function that moves the manager. A paused one keeps its connections open."""
    with contextlib.ExitStack() as stack:

        def move(cluster):
            if request.param == "exited":
                cluster.stop("--manager", 0)
            else:
                pid = cluster.get_status()["managers"][0]["pid"]
                os.kill(pid, signal.SIGSTOP)
                stack.callback(kill_process, pid)
            cluster.run("replace", "--manager", 0, "--with", "127.0.0.2")
            cluster.wait_until_healthy()

        yield move


def move_replicas(cluster):
    """Moves all three replicas of node 0."""
    for index in range(3):
        cluster.run("replace", "--node", 0, "--replica", index, "--with", "127.0.0.2")
        cluster.wait_until_healthy()


def copy_cluster_file(cluster):
    """Returns a cluster file that later commands do not update."""
    return shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")


def write_and_read(session, node_id, offset):
    session.execute(minitx.Minitransaction().write(node_id, offset, b"x"), timeout=TIMEOUT_SECONDS)
    transaction = minitx.Minitransaction().read(node_id, offset, 1)
    return session.execute(transaction, timeout=TIMEOUT_SECONDS).reads


@requires_fuse
def test_mount_lists_directories_on_added_nodes(start_cluster, move_manager, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    first_mount, second_mount = tmp_path / "first", tmp_path / "second"
    names = [f"directory-{index}" for index in range(40)]
    with mount_file_system(cluster, first_mount):
        inodes_per_node = os.statvfs(first_mount).f_files
        move_manager(cluster)
        cluster.run("add-nodes", "--nodes", 2)
        cluster.wait_until_healthy()
        with mount_file_system(cluster, second_mount):
            # Each directory goes to a random node.
            for name in names:
                (second_mount / name).mkdir()
                (second_mount / name / "file").write_text(name)
        assert [(first_mount / name / "file").read_text() for name in names] == names
        assert sorted(os.listdir(first_mount)) == sorted(names)
        assert os.statvfs(first_mount).f_files == 3 * inodes_per_node


def test_idle_clients_use_added_and_enlarged_nodes_at_once(start_cluster, move_manager):
    cluster = start_cluster(node_count=1)
    with minitx.connect(cluster.cluster_file) as first_client:
        with minitx.connect(cluster.cluster_file) as second_client:
            move_manager(cluster)
            cluster.run("add-nodes", "--nodes", 1)
            cluster.run("enlarge", "--node", 0, "--size", "128MiB")
            assert write_and_read(first_client.create_session(), 1, 0) == [b"x"]
            assert write_and_read(second_client.create_session(), 0, 100 * MIB) == [b"x"]
            with pytest.raises(minitx.InvalidArgumentError, match="node_id=2 node_count=2"):
                write_and_read(first_client.create_session(), 2, 0)


def test_client_finds_a_node_whose_replicas_have_all_moved(start_cluster, move_manager):
    cluster = start_cluster(node_count=2)
    with minitx.connect(copy_cluster_file(cluster)) as client:
        move_manager(cluster)
        move_replicas(cluster)
        assert write_and_read(client.create_session(), 0, 0) == [b"x"]


def test_client_reloads_its_cluster_file_if_every_server_has_moved(start_cluster, move_manager):
    cluster = start_cluster(node_count=1)
    program = (
        "import minitx, os, signal, sys\n"
        "client = minitx.connect(sys.argv[1])\n"
        "os.kill(os.getpid(), signal.SIGSTOP)\n"
        "client.create_session().execute(minitx.Minitransaction().write(0, 0, b'x'), timeout=60)"
    )
    command = [sys.executable, "-c", program, cluster.cluster_file]
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "python")}
    with subprocess.Popen(command, env=environment) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            move_manager(cluster)
            move_replicas(cluster)
            process.send_signal(signal.SIGCONT)
            assert process.wait(timeout=2 * TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
    assert cluster.run("read", 0, 0, 1, "--raw").stdout == "x"


def test_client_with_an_outdated_cluster_file_connects(start_cluster, move_manager):
    cluster = start_cluster(node_count=1, replica_count=1)
    old_file = copy_cluster_file(cluster)
    move_manager(cluster)
    cluster.run("add-nodes", "--nodes", 1)
    with minitx.connect(old_file, timeout=TIMEOUT_SECONDS) as client:
        assert client.get_node_count() == 2


def test_commands_with_an_outdated_cluster_file_cover_added_space(start_cluster, allocate_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    old_file = copy_cluster_file(cluster)
    cluster.run("add-nodes", "--nodes", 1)
    cluster.run("enlarge", "--size", "16MiB")
    run_minitx("load", 1, 12 * MIB, "-", "--cluster", old_file, input="new")
    result = run_minitx("fs", "format", "--cluster", old_file, check=False)
    assert result.returncode == 1 and "node_id=1" in result.stderr
    run_minitx("backup", "--output", cluster.directory / "backup", "--cluster", old_file)
    restored = allocate_cluster()
    run_minitx("restore", "--from", cluster.directory / "backup", "--dir", restored.directory)
    restored.start()
    assert restored.run("read", 1, 12 * MIB, 3, "--raw").stdout == "new"


def test_new_client_learns_added_space_without_a_manager(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    old_file = copy_cluster_file(cluster)
    cluster.run("add-nodes", "--nodes", 1)
    cluster.run("enlarge", "--size", "16MiB")
    cluster.run("exec", f"write 0 {12 * MIB} old", f"write 1 {12 * MIB} old")
    cluster.stop("--kill", "--manager", 0)
    assert run_minitx("read", 1, 12 * MIB, 3, "--raw", "--cluster", old_file).stdout == "old"
    for arguments in [("load", 0, 12 * MIB, "-"), ("fs", "format")]:
        result = run_minitx(*arguments, "--cluster", old_file, input="new", check=False)
        assert result.returncode == 1 and "--overwrite" in result.stderr, result.stderr


# A read of the FIFO blocks like one on a hung file system.
BLOCKED_FILE_SCRIPT = """
import os, subprocess, sys, minitx
program, cluster_file, copy = sys.argv[1:]
session = minitx.connect(copy, timeout=60).create_session()
os.remove(copy)
os.mkfifo(copy)
subprocess.run([program, "down", "--kill", "--cluster", cluster_file], check=True)
writer = os.open(copy, os.O_WRONLY)
subprocess.run([program, "up", "--cluster", cluster_file], check=True)
session.execute(minitx.Minitransaction().read(0, 0, 8), timeout=60)
"""


def test_client_works_while_a_read_of_the_cluster_file_blocks(start_cluster):
    cluster = start_cluster(1, 1)
    copy = shutil.copy(cluster.cluster_file, cluster.directory / "copy.toml")
    run_program(sys.executable, "-c", BLOCKED_FILE_SCRIPT, MINITX, cluster.cluster_file, copy,
                PYTHONPATH=REPOSITORY / "python")
