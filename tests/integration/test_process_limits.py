"""A command refuses what a replica could not run, and a retry may help only after exit code 1."""

import resource
import subprocess

import pytest
from local_cluster import MINITX, list_pids, run_minitx

ADDRESS_SPACE_BYTES = 4_000_000_000


def run_limited(*arguments):
    command = ["prlimit", f"--as={ADDRESS_SPACE_BYTES}", MINITX, *arguments]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)


def assert_refused(result):
    assert result.returncode == 1 and "too little address space" in result.stderr, result.stderr
    assert "ulimit -v" in result.stderr


@pytest.fixture(autouse=True)
def require_address_space_limit():
    if run_limited("--version").returncode != 0:
        pytest.skip("a sanitizer's shadow memory exceeds the limit")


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
