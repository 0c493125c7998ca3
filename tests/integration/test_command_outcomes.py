"""The exit codes of write, exec and load are true, and they lose no other data."""

import pytest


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
