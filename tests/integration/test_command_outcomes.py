"""The exit codes of write, exec and load are true, and they lose no other data."""

import contextlib
import os
import select
import signal
import subprocess

import pytest
from local_cluster import MINITX, wait_until
from mounts import requires_fuse
from unsynced_updates import UnsyncedUpdates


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


def open_closed_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    return open(write_descriptor, "wb")


def open_full_device():
    return open("/dev/full", "wb")


@pytest.mark.parametrize("open_output", [open_closed_pipe, open_full_device])
def test_exit_code_tells_the_outcome_if_both_outputs_fail(cluster, open_output):
    for arguments, expected_code in [
        (["load", "0", "0", "-"], 5), (["exec", "write 0 1 b"], 5), (["write", "0", "2", "c"], 5),
        (["exec", "compare 0 0 x", "write 0 0 x"], 3), (["write", "0", "1TiB", "x"], 2),
    ]:
        with open_output() as output:
            result = subprocess.run([MINITX, *arguments, "--cluster", cluster.cluster_file],
                                    input=b"a", stdout=output, stderr=output, timeout=60)
        assert result.returncode == expected_code, arguments
    assert read_bytes(cluster, 0, 3) == b"abc"


def test_load_commits_its_chunks_while_its_pipe_is_idle(cluster):
    with start_command(cluster, "load", 0, 0, "-", "--overwrite", "--chunk-size", "4B") as load:
        print("head", end="", file=load.stdin, flush=True)
        wait_until(lambda: read_bytes(cluster, 0, 4) == b"head", "the first chunk", 30)
        load.communicate("tail", timeout=60)
    assert (load.returncode, read_bytes(cluster, 0, 8)) == (0, b"headtail")


@requires_fuse
def test_early_write_reports_its_rollback(cluster):
    def crash_after_early_result():
        cluster.run("write", 0, 0, "old")
        updates.freeze_disk()
        options = ["--ack", "early", "--timeout", "120s"]
        with start_command(cluster, "write", 0, 0, "new", *options) as write:
            is_early = select.select([write.stdout], [], [], 2)[0]
            updates.restart_after_power_loss()
            output, error = write.communicate(timeout=120)
        return is_early and (write.returncode, output, error)

    with UnsyncedUpdates(cluster) as updates:
        exit_code, output, error = wait_until(crash_after_early_result, "an early result", 300)
        assert (exit_code, output, read_bytes(cluster, 0, 3)) == (1, "committed\n", b"old")
    assert "rolled back the printed result: failure_epoch=" in error


def check_load_stops_at_file_system(cluster):
    """`fs format` takes the groups of node 1 between two chunks."""
    offset = (4 << 20) - 4
    with start_command(cluster, "load", 1, offset, "-", "--chunk-size", "8B", "--depth", 1) as load:
        print("head\0\0\0\0", end="", file=load.stdin, flush=True)
        wait_until(lambda: cluster.run("read", 1, offset, 4, "--raw").stdout == "head", "a chunk")
        cluster.run("fs", "format")
        _, error = load.communicate("tail", timeout=60)
    assert load.returncode == 1 and "belongs to the cluster's file system" in error
    assert cluster.run("read", 1, offset + 8, 4).stdout == "00000000\n"


def test_load_stops_at_a_file_system_that_is_formatted_meanwhile(start_cluster):
    check_load_stops_at_file_system(start_cluster(node_count=2, replica_count=1))


def test_load_stops_at_groups_that_the_file_system_adopts_meanwhile(cluster):
    cluster.run("fs", "format")
    cluster.run("add-nodes", "--nodes", 1)
    check_load_stops_at_file_system(cluster)


def test_load_accepts_the_file_system_in_its_own_input(start_cluster, tmp_path):
    source, target = [start_cluster(1, 1, "16MiB") for _ in range(2)]
    source.run("fs", "format")
    source.run("write", 0, "15MiB", "data")
    image = source.run("read", 0, 0, "16MiB", "--raw", text=False).stdout
    (tmp_path / "image").write_bytes(image)
    target.run("load", 0, 0, tmp_path / "image")
    assert target.run("read", 0, 0, "16MiB", "--raw", text=False).stdout == image


@pytest.mark.parametrize("loaded_mib", [6, 12])
def test_interrupted_load_of_a_file_system_is_repeated(start_cluster, tmp_path, loaded_mib):
    source, target = [start_cluster(1, 1, "16MiB") for _ in range(2)]
    source.run("fs", "format")
    source.run("write", 0, "15MiB", "data")
    image = source.run("read", 0, 0, "16MiB", "--raw", text=False).stdout
    for data in [image[:loaded_mib << 20], image]:
        (tmp_path / "image").write_bytes(data)
        target.run("load", 0, 0, tmp_path / "image")
    assert target.run("read", 0, 0, "16MiB", "--raw", text=False).stdout == image
    target.run("write", 0, "14MiB", "other")
    assert "--overwrite" in target.run("load", 0, 0, tmp_path / "image", check=False).stderr
