"""The exit codes of write, exec and load are true, and they lose no other data."""

import contextlib
import signal
import subprocess

import pytest
from local_cluster import MINITX, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


def read_bytes(cluster, offset, length):
    return cluster.run("read", 0, offset, length, "--raw", text=False).stdout


@pytest.mark.parametrize("arguments", [
    ["load", "", 0, "-", "--overwrite"], ["exec", "", "write 0 0 new"],
])
def test_empty_positional_argument_is_invalid(cluster, arguments):
    cluster.run("write", 0, 0, "old")
    result = cluster.run(*arguments, input="new", check=False)
    assert result.returncode == 2 and "the value is empty" in result.stderr
    assert read_bytes(cluster, 0, 3) == b"old"


@contextlib.contextmanager
def start_command(cluster, *arguments):
    with subprocess.Popen(
        [MINITX, *map(str, arguments), "--cluster", cluster.cluster_file], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def test_load_keeps_a_write_that_commits_after_its_check(cluster, tmp_path):
    (tmp_path / "input").write_bytes(b"L" * (1 << 20))
    options = ["--chunk-size", "8B", "--depth", 1]
    with start_command(cluster, "load", 0, 0, tmp_path / "input", *options) as load:
        wait_until(lambda: read_bytes(cluster, 0, 1) == b"L", "the first chunk")
        load.send_signal(signal.SIGSTOP)
        offset = read_bytes(cluster, 0, 1 << 20).index(0) + 256
        cluster.run("exec", f"compare 0 {offset} zeros:4", f"write 0 {offset} mine")
        (tmp_path / "input").write_bytes(b"L" * (offset + 256))
        load.send_signal(signal.SIGCONT)
        _, error = load.communicate(timeout=120)
    assert read_bytes(cluster, 0, offset + 4) == b"L" * offset + b"mine"
    assert load.returncode == 1 and f"other data: node_id=0 offset={offset}" in error


def test_load_accepts_the_largest_chunk_size(cluster):
    data = bytes(17 << 20) + b"end"
    cluster.run("load", 0, 0, "-", "--chunk-size", "32MiB", input=data, text=False)
    assert read_bytes(cluster, 17 << 20, 3) == b"end"
