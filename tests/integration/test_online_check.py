"""`minitx fs check` on a snapshot, while clients update the file system."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

from local_cluster import MINITX, kill_process, run_minitx, wait_until
from mounts import make_directory_on_node, mount_file_system, repeat_in_background, requires_fuse

GROUP_BYTES = 4 << 20
INODE_TABLE_OFFSET = 4096
INODE_BYTES = 256
LINK_COUNT_OFFSET = 8
# The last state records of a group. The benchmark opens and locks no file, so they stay unused.
STATE_BITMAP_OFFSET = 768 + 51


@contextlib.contextmanager
def run_load(cluster, *arguments):
    """Runs `bench fs`, mostly with updates of several nodes."""
    command = [MINITX, "bench", "fs", "--cluster", cluster.cluster_file, "--warm-up", "0s"]
    command += ["--duration", "300s", "--timeout", "60s", "--clients", "4", "--depth", "4"]
    command += ["--rate", "2000", "--node-mix", "20,50,30", "--files-per-client", "64", *arguments]
    load = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True)
    with load:
        try:
            assert any("updates/s" in line for line in load.stderr)
            yield
            assert load.poll() is None
        finally:
            os.killpg(load.pid, signal.SIGKILL)


def count_problems(cluster, *arguments):
    result = cluster.run("fs", "check", "--json", *arguments, check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert report["inode_count"] > 100 and result.returncode == (not report["consistent"])
    return report["problem_counts"]


def test_check_under_load_reports_exactly_the_damage(cluster, tmp_path):
    with run_load(cluster, "--ack", "early"):
        for arguments in [[], [], ["--online"]]:
            assert count_problems(cluster, *arguments) == {}
        # The same load does disturb a check without a snapshot.
        wait_until(lambda: count_problems(cluster, "--offline"), "a false report")
        cluster.run(
            "exec", f"add 0 {GROUP_BYTES + INODE_TABLE_OFFSET + LINK_COUNT_OFFSET} 1",
            f"write 2 {15 * GROUP_BYTES + STATE_BITMAP_OFFSET} hex:c0 mask=hex:c0",
        )
        expected = {"link_count_mismatch": 1, "leaked_space": 2}
        assert count_problems(cluster) == expected
        cluster.run("backup", "--output", tmp_path / "backup")
    result = run_minitx("fs", "check", "--backup", tmp_path / "backup", "--json", check=False)
    assert json.loads(result.stdout)["problem_counts"] == expected


@requires_fuse
def test_a_racing_link_hides_no_wrong_link_count(start_cluster, tmp_path):
    """A scan can read the count before a link, and the entries after it."""
    def link_and_unlink(_):
        os.link(root / "file", directory / "link")
        os.unlink(directory / "link")

    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        (root / "file").touch()
        node_id, index = divmod((root / "file").stat().st_ino, 1 << 32)
        directory = make_directory_on_node(root / "directory", 1 - node_id)
        cluster.run("exec", f"add {node_id} {index * INODE_BYTES + LINK_COUNT_OFFSET} 1")
        with repeat_in_background(link_and_unlink):
            for _ in range(40):
                report = cluster.run_json("fs", "check", check=False)
                assert report["problem_counts"] == {"link_count_mismatch": 1}


def test_check_of_an_idle_cluster_needs_no_snapshot(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.run("fs", "format")
    wait_until(lambda: "snapshot" not in cluster.run("fs", "check").stderr, "a scan that counts")


def test_check_of_an_idle_cluster_ignores_a_planned_node(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("fs", "format")
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    wait_until(lambda: cluster.run("fs", "check", check=False).returncode == 0, "a valid scan")


def test_check_counts_the_updates_of_a_node_that_its_cluster_file_lacks(start_cluster, tmp_path):
    def requests_snapshot():
        command = [MINITX, "fs", "check", "--cluster", old_file, "--temporary-directory", tmp_path]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            is_requested = "snapshot" in process.stderr.readline()
            # Without a manager the snapshot cannot finish.
            process.kill()
        return is_requested

    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("fs", "format")
    old_file = shutil.copy(cluster.cluster_file, cluster.cluster_file.with_name("old.toml"))
    cluster.run("add-nodes", "--nodes", 1)
    kill_process(cluster.get_status()["managers"][0]["pid"])
    # The file system does not use that byte.
    with repeat_in_background(lambda _: cluster.run("exec", "add 1 1048576 1")):
        wait_until(requests_snapshot, "a scan beside an update")


def test_check_under_load_survives_a_failover(start_cluster):
    cluster = start_cluster()
    with run_load(cluster):
        kill_process(cluster.get_primary(1)["pid"])
        assert count_problems(cluster) == {}


def test_check_reads_the_checkpoint_and_leaves_no_file(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    cluster.run("bench", "fs", "--warm-up", "0s", "--duration", "200ms", "--files-per-client", 64)

    # Enough log for a checkpoint, outside the file system.
    def has_checkpoint():
        cluster.run("write", 0, 0, "-", input="x" * GROUP_BYTES)
        return cluster.get_primary(0)["checkpoint_lsn"]

    wait_until(has_checkpoint, "a checkpoint")
    directory = tmp_path / "temporary"
    directory.mkdir()
    report = cluster.run_json("fs", "check", "--online", "--temporary-directory", directory)
    assert report == cluster.run_json("fs", "check", "--offline")
    assert not list(directory.iterdir())

    # Without a manager the snapshot cannot finish.
    os.kill(cluster.get_status()["managers"][0]["pid"], signal.SIGSTOP)
    command = [MINITX, "fs", "check", "--online", "--cluster", cluster.cluster_file]
    with subprocess.Popen([*command, "--temporary-directory", directory]) as process:
        try:
            wait_until(lambda: any(path.is_dir() for path in directory.iterdir()), "the snapshot")
            children = f"/proc/{process.pid}/task/{process.pid}/children"
            wait_until(lambda: open(children).read(), "the process that removes it")
        finally:
            process.kill()
    wait_until(lambda: not list(directory.iterdir()), "the removal of the snapshot")


def test_snapshot_stores_no_zero_pages(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("fs", "format")
    # Each of the 15 groups gets one byte in a free block.
    offsets = [(index + 2) * GROUP_BYTES - 8192 for index in range(15)]
    cluster.run("exec", *[f"write 0 {offset} hex:01" for offset in offsets])
    cluster.run("backup", "--output", tmp_path / "backup")
    with subprocess.Popen([MINITX, "fs", "check", "--backup", tmp_path / "backup"]) as process:
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        with open(f"/proc/{process.pid}/io") as file:
            counters = dict(line.split(": ") for line in file)
    assert process.returncode == 0
    assert int(counters["wchar"]) < 1 << 20


def test_check_rejects_bad_directories(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("fs", "format")
    missing = tmp_path / "missing"
    for option in ["--temporary-directory", "--backup"]:
        result = cluster.run("fs", "check", option, missing, check=False)
        assert result.returncode == 1 and str(missing) in result.stderr
