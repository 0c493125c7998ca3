"""No command overwrites data that it did not write, unless --overwrite says so."""

import random
import subprocess

import pytest
from local_cluster import MINITX, run_minitx, wait_until
from mounts import mount_file_system, requires_fuse

MIB = 1 << 20
SHORT_RUN = ["--clients", 2, "--duration", "100ms", "--warm-up", "0s"]
BENCHMARKS = [
    "kv", "hot --fill 0.5 --free", "hot --scenario compare --nodes-per-update 3", "hot",
    "hot --scenario all-nodes", "hot --scenario long-range", "hot --scenario deadlock",
    "hot --scenario killed-coordinator", "kv --spread",
]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(replica_count=1, node_size="8MiB")


def run_benchmark(cluster, arguments, check=True):
    return cluster.run("bench", *arguments.split(), *SHORT_RUN, check=check)


def read_bytes(cluster, node_id, offset, length):
    return cluster.run("read", node_id, offset, length, "--raw", text=False).stdout


def load_random_bytes(cluster, node_id, offset, length):
    data = random.Random(offset).randbytes(length)
    cluster.run("load", node_id, offset, "-", input=data, text=False)
    return data


def assert_refused(result, *words):
    assert result.returncode == 1, result.stderr
    assert all(word in result.stderr for word in ["--overwrite", *words]), result.stderr


@pytest.mark.parametrize("node_id", [0, 2])
def test_format_refuses_data_between_the_bitmaps(cluster, tmp_path, node_id):
    data = load_random_bytes(cluster, node_id, 5 * MIB, 3 * MIB)
    # After a restart the data is only in the log or the checkpoint.
    cluster.stop()
    cluster.start()
    for command in [["fs", "format"], ["fs", "mount", tmp_path], ["bench", "fs", *SHORT_RUN]]:
        assert_refused(cluster.run(*command, check=False), f"node_id={node_id} offset={5 * MIB}")
    assert read_bytes(cluster, node_id, 5 * MIB, 3 * MIB) == data

    cluster.run("write", node_id, 4 * MIB - 4, "kept")
    cluster.run("fs", "format", "--overwrite")
    run_benchmark(cluster, "fs")
    assert cluster.run_json("fs", "check")["consistent"]
    assert read_bytes(cluster, node_id, 4 * MIB - 4, 4) == b"kept"


def test_format_finds_one_byte_in_a_terabyte(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1, node_size="1TiB")
    offset = (1 << 40) - 12345
    cluster.run("exec", f"write 1 {offset} x", "write 0 0 x")
    assert_refused(cluster.run("fs", "format", check=False), f"node_id=1 offset={offset}")
    cluster.run("write", 1, offset, "zeros:1")
    cluster.run("fs", "format")


def test_file_system_leaves_data_in_added_and_enlarged_space(cluster):
    def count_blocks(*options):
        return int(cluster.run("fs", "format", *options).stdout.split()[-4])

    blocks_per_group = count_blocks() // 3
    cluster.run("add-nodes", "--nodes", 2)
    cluster.run("enlarge", "--node", 0, "--size", "16MiB")
    ranges = [(3, 4 * MIB + 4096, 4 * MIB - 4096), (0, 13 * MIB, 3 * MIB)]
    contents = [load_random_bytes(cluster, *data_range) for data_range in ranges]
    run_benchmark(cluster, "fs")
    assert cluster.run_json("fs", "check")["consistent"]
    assert_refused(cluster.run("fs", "format", check=False))
    assert [read_bytes(cluster, *data_range) for data_range in ranges] == contents
    # The empty node, and the empty group before the data, have joined the file system.
    for node_id, offset in [(4, 4 * MIB), (0, 12 * MIB - 1)]:
        result = cluster.run("load", node_id, offset, "-", input="x", check=False)
        assert_refused(result, "file system")

    assert count_blocks("--overwrite") == 7 * blocks_per_group
    run_benchmark(cluster, "fs")
    assert cluster.run_json("fs", "check")["consistent"]


def test_load_refuses_to_change_nonzero_bytes(cluster, tmp_path):
    data = random.Random(0).randbytes(3 * MIB)
    path = tmp_path / "input"
    path.write_bytes(data)
    cluster.run("write", 1, 3 * MIB, "mine")
    assert_refused(cluster.run("load", 1, 100, path, check=False), f"offset={3 * MIB}")
    assert read_bytes(cluster, 1, 0, 3 * MIB) == bytes(3 * MIB)
    assert cluster.run("load", 1, 100, "-", input=data, text=False, check=False).returncode == 1
    assert read_bytes(cluster, 1, 3 * MIB, 4) == b"mine"

    # The pipe's first part is loaded. Repeating an interrupted load needs no option.
    cluster.run("write", 1, 3 * MIB, "zeros:4")
    cluster.run("load", 1, 100, path)
    assert read_bytes(cluster, 1, 100, 3 * MIB) == data
    cluster.run("load", 1, 0, path, "--overwrite")
    assert read_bytes(cluster, 1, 0, 3 * MIB) == data


def test_benchmarks_overwrite_each_other_and_leave_adjacent_data(cluster):
    cluster.run("write", 0, 4 * MIB - 8, "adjacent")
    for arguments in BENCHMARKS + BENCHMARKS[::-1] + [
        "kv --spread --region-size 8MiB --nodes 2", "fs", "kv",
    ]:
        run_benchmark(cluster, f"{arguments} --overwrite")
    assert read_bytes(cluster, 0, 4 * MIB - 8, 8) == b"adjacent"
    assert cluster.run_json("fs", "check")["consistent"]


@pytest.mark.parametrize("arguments", [
    *BENCHMARKS, "hot --scenario queue", "hot --scenario rollback --downtime 10ms",
])
def test_benchmark_keeps_zeros_that_an_application_wrote(cluster, arguments):
    cluster.run("write", 0, 0, "zeros:4KiB")
    assert_refused(run_benchmark(cluster, arguments, check=False))
    assert not any(any(read_bytes(cluster, node_id, 0, 4 * MIB)) for node_id in range(3))


def test_kv_benchmark_refuses_the_free_space_of_a_file_system(cluster):
    cluster.run("fs", "format")
    result = run_benchmark(cluster, "kv --spread --region-size 7MiB --overwrite", check=False)
    assert result.returncode == 1 and "file system" in result.stderr
    assert cluster.run_json("fs", "check")["consistent"]


def test_fs_benchmark_refuses_a_journal_path_with_other_contents(cluster, tmp_path):
    path = tmp_path / "notes"
    path.write_text("notes")
    assert_refused(run_benchmark(cluster, f"fs --journal {path}", check=False), str(path))
    assert path.read_text() == "notes"
    run_benchmark(cluster, f"fs --journal {path} --overwrite")
    run_benchmark(cluster, f"fs --journal {path}")


@requires_fuse
def test_fs_benchmark_removes_only_its_own_files(cluster, tmp_path):
    arguments = "fs --scenario shared-directory"
    run_benchmark(cluster, arguments)
    with mount_file_system(cluster, tmp_path / "mount"):
        top = tmp_path / "mount/bench"
        rewritten, *untouched = sorted((top / "node0/shared").iterdir())
        (top / "mine").mkdir()
        paths = [rewritten, rewritten.with_suffix(".exr.copy"), top / "finished/a", top / "mine/ab"]
        for path in paths:
            path.write_text("mine")
    run_benchmark(cluster, arguments)
    with mount_file_system(cluster, tmp_path / "mount"):
        assert [path.read_text() for path in paths] == ["mine"] * len(paths)
        assert untouched and not any(path.exists() for path in untouched)


def test_replica_leaves_other_files_in_its_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    directory = tmp_path / "shared"
    directory.mkdir()
    paths = [directory / name for name in ["log-notes.txt", "log-2024", "notes"]]
    for path in paths:
        path.write_text("mine")
    cluster.run("replace", "--node", 0, "--replica", 2, "--with", "127.0.0.1",
                "--data-directory", directory)
    load_random_bytes(cluster, 0, 0, 2 * MIB)
    cluster.stop()
    cluster.start()
    cluster.wait_until_healthy()
    assert [path.read_text() for path in paths] == ["mine"] * len(paths)


def test_load_from_a_pipe_refuses_data_that_was_written_after_its_start(cluster):
    command = [MINITX, "load", "0", "0", "-", "--cluster", cluster.cluster_file, "--depth", "1"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdin.write(b"a" * MIB)
        process.stdin.flush()
        wait_until(lambda: read_bytes(cluster, 0, 0, 1) == b"a", "the first chunk")
        cluster.run("write", 0, 3 * MIB, "other")
        _, errors = process.communicate(b"a" * 3 * MIB, timeout=60)
    assert read_bytes(cluster, 0, 3 * MIB, 5) == b"other"
    assert process.returncode == 1 and b"--overwrite" in errors


@pytest.mark.parametrize("restart", ["checkpoint", "restore"])
def test_data_is_found_after_a_restart(start_cluster, allocate_cluster, restart):
    cluster = start_cluster(node_count=1, node_size="64MiB")
    cluster.run("exec", f"maximize 0 {21 * MIB} 7", f"allocate 0 {33 * MIB} 8")
    if restart == "restore":
        cluster.run("backup", "--output", cluster.directory / "backup")
        backup_directory, cluster = cluster.directory / "backup", allocate_cluster()
        run_minitx("restore", "--from", backup_directory, "--dir", cluster.directory)
    else:
        cluster.stop()
        cluster.add_settings('checkpoint_log_bytes = "1MiB"')
        cluster.start()
        load_random_bytes(cluster, 0, 0, 4 * MIB)
        wait_until(lambda: cluster.get_replicas(0)[2]["checkpoint_lsn"], "a checkpoint")
        cluster.stop()
    cluster.start()
    cluster.stop("--replica", 0)
    assert_refused(cluster.run("fs", "format", check=False), f"offset={21 * MIB}")
    assert_refused(cluster.run("load", 0, 33 * MIB, "-", input="\x7f" * 8, check=False))
