"""Servers whose limits fall while they run."""

import contextlib
import os
import resource
import shutil
import socket
import tempfile
from pathlib import Path

import pytest
from local_cluster import MINITX, run_program, wait_until
from loopback_hosts import reserve_hosts
from test_host_journal import SETTINGS, wait_for_journals

USER_ID = 65529
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")


@pytest.fixture
def tmp_path():
    """Every user can enter it. Its file system needs a kernel thread for each io_uring write."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)


@pytest.fixture
def user_program():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        yield [*AS_USER, shutil.copy(MINITX, directory)]


def create_user_cluster(allocate_cluster, user_program, replica_count):
    cluster = allocate_cluster()
    cluster.directory.mkdir()
    os.chown(cluster.directory, USER_ID, USER_ID)
    run_program(*user_program, "init", "--dir", cluster.directory, "--data-root", cluster.directory,
                "--nodes", 1, "--replicas", replica_count, "--node-size", "1MiB",
                "--hosts", *reserve_hosts(1))
    cluster.add_settings(*SETTINGS)
    run_program(*user_program, "up", "--format", "--dir", cluster.directory)
    return cluster


def forbid_new_threads(pid):
    run_program(*AS_USER, "prlimit", "--pid", pid, "--nproc=1:")


@requires_root
def test_replica_writes_without_a_free_process_id(allocate_cluster, user_program):
    cluster = create_user_cluster(allocate_cluster, user_program, 1)
    cluster.stop()
    run_program(*user_program, "up", "--dir", cluster.directory, "--node", 0)
    pid = wait_until(lambda: cluster.get_replicas(0)[0]["pid"], "the replica's process id")
    forbid_new_threads(pid)
    run_program(*user_program, "up", "--dir", cluster.directory, "--manager", 0)
    cluster.run("write", 0, 0, "x", "--timeout", "30s")
    assert cluster.get_primary(0)["pid"] == pid


@requires_root
def test_proxy_creates_a_journal_without_a_free_process_id(allocate_cluster, user_program):
    cluster = create_user_cluster(allocate_cluster, user_program, 3)
    cluster.stop()
    run_program(*user_program, "up", "--dir", cluster.directory, "--manager", 0)
    pid = wait_until(cluster.find_proxy_pid, "the proxy")
    (log_file,) = cluster.directory.glob("proxy*.log")
    wait_until(lambda: f"started the proxy: pid={pid}" in log_file.read_text(), "its threads")
    forbid_new_threads(pid)
    run_program(*user_program, "up", "--dir", cluster.directory)
    wait_for_journals(cluster)
    assert cluster.find_proxy_pid() == pid


def test_silent_connections_block_no_command_at_a_lowered_limit(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    primary = cluster.get_primary(0)
    pid, (host, port) = primary["pid"], primary["address"].split(":")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    numbers = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    limit = min(set(range(len(numbers) + 1)) - numbers)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
    with contextlib.ExitStack() as sockets:
        sockets.callback(resource.prlimit, pid, resource.RLIMIT_NOFILE, limits)
        oldest, *_ = [sockets.enter_context(socket.create_connection((host, int(port))))
                      for _ in range(16)]
        oldest.settimeout(60)
        assert oldest.recv(1) == b""
        wait_until(lambda: cluster.get_replicas(0)[0]["pid"] == pid, "an answer of the replica")
