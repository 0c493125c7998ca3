"""A command refuses what a replica could not run, and a retry may help only after exit code 1."""

import contextlib
import os
import resource
import shutil
import socket
import subprocess

import minitx
import pytest
from local_cluster import MINITX, list_pids, run_minitx, run_program, wait_until

ADDRESS_SPACE_BYTES = 4_000_000_000


def run_limited(*arguments):
    command = ["prlimit", f"--as={ADDRESS_SPACE_BYTES}", MINITX, *arguments]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)


def assert_refused(result):
    assert result.returncode == 1 and "too little address space" in result.stderr, result.stderr
    assert "ulimit -v" in result.stderr


@pytest.fixture(autouse=True)
def require_no_sanitizer():
    if run_limited("--version").returncode != 0:
        pytest.skip("a sanitizer needs more address space, and free descriptors")


def test_enlarge_asks_every_replica(cluster):
    pid = cluster.get_replicas(2)[-1]["pid"]
    resource.prlimit(pid, resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))
    pids = list_pids(cluster.get_status())
    assert_refused(cluster.run("enlarge", "--size", "8GiB", check=False))
    assert {node["size_bytes"] for node in cluster.get_status()["nodes"]} == {64 << 20}

    cluster.run("enlarge", "--size", "2GiB")
    cluster.run("write", 2, (2 << 30) - 1, "x")
    # The old image is still mapped while the new one is.
    assert_refused(cluster.run("enlarge", "--size", "2560MiB", check=False))
    assert list_pids(cluster.get_status()) == pids
    cluster.stop("--kill")
    assert run_limited("up", "--dir", cluster.directory).returncode == 0
    assert cluster.run("read", 2, (2 << 30) - 1, 1, "--raw").stdout == "x"


def test_enlarge_needs_an_answer(start_cluster):
    cluster = start_cluster(replica_count=1)
    cluster.stop("--node", 1)
    result = cluster.run("enlarge", "--size", "8GiB", check=False)
    assert result.returncode == 1 and "node_id=1 answer_count=0" in result.stderr


def test_commands_refuse_a_new_replica_above_the_limit(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, node_size="8GiB")
    cluster.run("backup", "--output", tmp_path / "backup")
    directory, size = tmp_path / "new", ["--nodes", 1, "--node-size", "8GiB"]
    for arguments in [["up", *size], ["init", *size, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3"],
                      ["restore", "--from", tmp_path / "backup"]]:
        assert_refused(run_limited(*arguments, "--dir", directory))
        assert not list(directory.glob("*"))
    text = cluster.cluster_file.read_text()
    for arguments in [["add-nodes", *size], ["format"],
                      ["replace", "--node", 0, "--replica", 2, "--with", "127.0.0.1"]]:
        assert_refused(run_limited(*arguments, "--cluster", cluster.cluster_file))
    assert cluster.cluster_file.read_text() == text and cluster.get_status()["healthy"]


def test_replica_above_the_limit_exits_without_a_retry(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8GiB")
    cluster.run("write", 0, 0, "kept")
    cluster.stop("--node", 0)
    result = run_limited("node", "--node", 0, "--cluster", cluster.cluster_file)
    assert result.returncode == 2 and "ulimit -v" in result.stderr
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"


@pytest.mark.parametrize("arguments", [
    ["node", "--node", 0], ["node", "--node", 0, "--replica", 0], ["manager"],
])
def test_server_without_its_address_can_be_retried(tmp_path, arguments):
    script = 'ip link set lo up && "$@"'
    namespace = ["unshare", "--net", "--map-root-user", "sh", "-c", script, "-"]
    if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a network namespace")
    run_minitx("init", "--dir", tmp_path, "--nodes", 1, "--data-root", tmp_path,
               "--hosts", "203.0.113.1,203.0.113.2,203.0.113.3")
    command = [*namespace, *map(str, [MINITX, *arguments, "--cluster", tmp_path])]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "address" in result.stderr, result.stderr


def is_limit_named(cluster, limit):
    """Also asserts that every process answers."""
    status = cluster.get_status()
    assert status["nodes"][0]["available"] and None not in list_pids(status)
    assert "replace" not in cluster.run("status").stdout
    return any(f"limit={limit}" in problem["cause"] for problem in status["problems"])


def test_status_answers_at_the_descriptor_limit(allocate_cluster):
    cluster = allocate_cluster()
    cluster.start("--nodes", 1, "--replicas", 1)
    cluster.stop()
    cluster.add_settings("use_proxy = false")
    run_program("prlimit", "--nofile=128", MINITX, "up", "--dir", cluster.directory)
    with contextlib.ExitStack() as stack:
        sessions = []
        with pytest.raises(minitx.Error, match="descriptor limit"):
            for _ in range(128):
                client = stack.enter_context(minitx.connect(cluster.cluster_file))
                sessions.append(client.create_session())
                sessions[-1].execute(minitx.Minitransaction().add(0, 0, 1), timeout=2)
        assert is_limit_named(cluster, 128)
        assert sessions[0].execute(minitx.Minitransaction().add(0, 0, 1)).committed
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "x")


def test_status_answers_without_a_free_descriptor(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    pids = list_pids(cluster.get_status())
    limits = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)

    def exhaust_descriptors():
        """A connection that is still closing may free a descriptor afterwards."""
        for pid in pids:
            numbers = set(map(int, os.listdir(f"/proc/{pid}/fd")))
            limit = min(set(range(len(numbers) + 1)) - numbers)
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
        return is_limit_named(cluster, limit)

    wait_until(exhaust_descriptors, "the replica's report of its limit")
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    cluster.wait_until_healthy()


def test_enlarge_respects_the_data_segment_limit(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    pid = cluster.get_primary(0)["pid"]
    resource.prlimit(pid, resource.RLIMIT_DATA, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))
    assert_refused(cluster.run("enlarge", "--size", "8GiB", check=False))
    assert cluster.get_primary(0)["pid"] == pid


def test_replica_that_missed_an_enlargement_above_its_limit_exits(start_cluster):
    cluster = start_cluster(node_count=1)
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    cluster.stop("--replica", 2)
    cluster.run("enlarge", "--size", "8GiB")
    cluster.run("write", 0, "7GiB", "x")
    result = run_limited("node", "--node", 0, "--replica", 2, "--cluster", old_file)
    assert result.returncode in (1, 2) and "ulimit -v" in result.stderr, result.stderr
    cluster.start()
    cluster.wait_until_healthy()


def test_server_whose_port_is_in_use_can_be_retried(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    host, port = cluster.get_primary(0)["address"].split(":")
    cluster.stop("--node", 0)
    with socket.create_server((host, int(port))):
        assert cluster.run("node", "--node", 0, check=False).returncode == 1


@pytest.mark.parametrize("arguments", [["node", "--node", 0], ["manager"]])
def test_server_whose_name_does_not_resolve_can_be_retried(tmp_path, arguments):
    namespace = ["unshare", "--net", "--map-root-user"]
    if subprocess.run([*namespace, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs a network namespace")
    run_minitx("init", "--dir", tmp_path, "--nodes", 1, "--replicas", 1, "--data-root", tmp_path,
               "--hosts", "server.test", "--tls")
    command = [*namespace, *map(str, [MINITX, *arguments, "--cluster", tmp_path])]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1, result.stderr
