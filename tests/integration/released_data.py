"""Writes the archive of stored data that test_compatibility.py opens. With the build of a release:

    MINITX_BUILD_DIRECTORY=RELEASE/build PYTHONPATH=RELEASE/python \\
        /usr/bin/python3 tests/integration/released_data.py

The archive is released/VERSION.tar.xz. Never regenerate the archive of an earlier release.

    cluster-N/        A cluster with N replicas per node, killed with two minitransactions in doubt.
      initial.toml    Its cluster.toml before the growth that the manager's state records.
      expected.json   What the release itself reads after it has recovered that cluster.
    backup/           A backup of cluster-3, with its own expected.json.
"""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from local_cluster import LocalCluster, kill_process, run_minitx, wait_until
from mounts import mount_file_system

ARCHIVE_DIRECTORY = Path(__file__).with_name("released")
# The manager's state records addresses and absolute paths, so both are fixed. Loopback
# addresses need no TLS, so the archive holds no key.
WORK_DIRECTORY = Path("/var/tmp/minitx-released-data")
HOSTS = "127.210.1.1,127.210.1.2,127.210.1.3"

# The file system leaves the first 4 MiB of each node to other applications.
COMMITTED_OFFSET = 64
ABORTED_OFFSET = 128
FILLER_OFFSET = 1 << 20
CHECKPOINT_LOG_BYTES = 64 << 10

COORDINATOR_SCRIPT = """
import sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
offset, node_ids = int(sys.argv[2]), [int(argument) for argument in sys.argv[3:]]
for data in [b"previous", b"in doubt"]:
    transaction = minitx.Minitransaction()
    for node_id in node_ids:
        transaction.write(node_id, offset, data)
    session.execute(transaction, timeout=600)
    print(flush=True)
    input()
"""


def describe_nodes(cluster):
    """Returns the SHA-256 digest of each node's address space."""
    return [
        hashlib.sha256(
            cluster.run("read", node["node_id"], 0, node["size_bytes"], "--raw", text=False).stdout
        ).hexdigest()
        for node in cluster.get_status()["nodes"]
    ]


def describe_files(cluster, mount_point):
    """Returns the attributes and the contents' digest of each file, by path."""
    descriptions = {}
    with mount_file_system(cluster, mount_point):
        for path in mount_point.rglob("*"):
            status = path.lstat()
            if path.is_symlink():
                contents = os.readlink(path).encode()
            else:
                contents = path.read_bytes() if path.is_file() else b""
            descriptions[str(path.relative_to(mount_point))] = [
                status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns,
                hashlib.sha256(contents).hexdigest()[:16],
            ]
    return descriptions


def write_files(cluster):
    root = WORK_DIRECTORY / "mount"
    with mount_file_system(cluster, root):
        (root / "shots/0001").mkdir(parents=True)
        # Enough entries for the directory index to double, with names of one and of several cells.
        for index in range(80):
            (root / "shots" / f"frame-{index}-{'x' * index * 3}").write_text("a" * (index % 3))
        (root / "shots/frame-0-").unlink()
        (root / "indirect").write_bytes(bytes(range(251)) * 400)
        with open(root / "sparse", "wb") as file:
            file.seek(3 << 20)
            file.write(b"behind a tree of depth 2")
        os.link(root / "indirect", root / "shots/0001/link")
        os.symlink("../indirect", root / "shots/symlink")
        (root / "sparse").chmod(0o600)
    root.rmdir()


def write_checkpoint(cluster, node_id):
    """Returns once the node's primary has a checkpoint that covers its current log."""
    last_lsn = cluster.get_primary(node_id)["last_lsn"]

    def write_filler():
        cluster.run("write", node_id, FILLER_OFFSET, "-", input="f" * CHECKPOINT_LOG_BYTES)
        return cluster.get_primary(node_id)["checkpoint_lsn"] >= last_lsn

    wait_until(write_filler, f"a checkpoint of node_id={node_id}")


def start_coordinator(cluster, offset, *node_ids):
    """Returns a process that has committed once, and writes again after a line of input."""
    arguments = map(str, [cluster.cluster_file, offset, *node_ids])
    process = subprocess.Popen(
        [sys.executable, "-c", COORDINATOR_SCRIPT, *arguments],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    )
    process.stdout.readline()
    return process


def kill_with_open_votes(cluster):
    """Leaves one minitransaction with every vote, and one that lacks the vote of node 2."""
    nodes = cluster.get_status()["nodes"]
    pids = [[replica["pid"] for replica in node["replicas"]] for node in nodes]

    def signal_node(node_id, signal_number):
        for pid in pids[node_id]:
            os.kill(pid, signal_number)

    def send_prepares(coordinator, node_id):
        coordinator.stdin.write(b"\n")
        coordinator.stdin.flush()
        wait_for_persisted_vote(node_id)
        coordinator.send_signal(signal.SIGSTOP)

    def wait_for_persisted_vote(node_id):
        def has_persisted_vote():
            primary = cluster.get_primary(node_id)
            return primary["statistics"]["lock_count"] > 0 and (
                primary["persisted_lsn"] == primary["last_lsn"])

        wait_until(has_persisted_vote, f"the vote of node_id={node_id}")

    committed = start_coordinator(cluster, COMMITTED_OFFSET, 0, 1)
    aborted = start_coordinator(cluster, ABORTED_OFFSET, 3, 2)
    signal_node(1, signal.SIGSTOP)
    send_prepares(committed, 0)
    write_checkpoint(cluster, 0)  # This vote is in a checkpoint; the others are in logs.
    signal_node(0, signal.SIGSTOP)
    signal_node(1, signal.SIGCONT)
    wait_for_persisted_vote(1)
    signal_node(2, signal.SIGSTOP)
    send_prepares(aborted, 3)
    cluster.stop("--manager", 0, "--kill")
    for node_id in range(len(pids)):
        signal_node(node_id, signal.SIGSTOP)
    cluster.stop("--kill")
    for coordinator in [committed, aborted]:
        coordinator.kill()
        coordinator.wait()


def write_expected_state(cluster, directory, **fields):
    fields["nodes"] = describe_nodes(cluster)
    fields["files"] = describe_files(cluster, WORK_DIRECTORY / "mount")
    (directory / "expected.json").write_text(json.dumps(fields))


def create_cluster(replica_count, output_directory):
    cluster = LocalCluster(WORK_DIRECTORY / f"cluster-{replica_count}")
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 3,
        "--node-size", "8MiB", "--replicas", replica_count, "--hosts", HOSTS,
        "--base-port", 7400 + 100 * replica_count,
    )
    text = cluster.cluster_file.read_text()
    text = text.replace("[settings]", f"[settings]\ncheckpoint_log_bytes = {CHECKPOINT_LOG_BYTES}")
    cluster.cluster_file.write_text(text)
    (cluster.directory / "initial.toml").write_text(text)
    try:
        cluster.start("--format")
        cluster.run("add-nodes", "--nodes", 1)
        cluster.run("enlarge", "--node", 1, "--size", "12MiB")
        write_files(cluster)
        kill_process(cluster.get_primary(1)["pid"])
        cluster.start()
        cluster.wait_until_healthy()
        for node_id in range(4):
            write_checkpoint(cluster, node_id)
        cluster.run("exec", "write 0 0 hex:ff mask=hex:0f", "add 1 0 -5", "maximize 2 0 7",
                    "allocate 3 0 8 count=3", "write 0 8 zeros:8 reference=result:2")
        if replica_count == 3:
            cluster.run("backup", "--output", output_directory / "backup")
            write_expected_state(cluster, output_directory / "backup")
        failure_epoch = cluster.get_status()["failure_epoch"]
        kill_with_open_votes(cluster)
        copy = shutil.copytree(cluster.directory, output_directory / cluster.directory.name)
        cluster.start()
        write_expected_state(cluster, copy, failure_epoch=failure_epoch)
    finally:
        cluster.stop("--kill")


def write_archive(archive, work_directory, write_cluster):
    """Archives what `write_cluster(replica_count, output_directory)` creates."""
    archive.parent.mkdir(exist_ok=True)
    output_directory = work_directory / "output"
    output_directory.mkdir(parents=True)
    try:
        for replica_count in [1, 3]:
            write_cluster(replica_count, output_directory)
        subprocess.run(
            ["tar", "--create", "--use-compress-program=xz -9", "--sort=name", "--numeric-owner",
             "--exclude=*.log", "--exclude=*.lock", "--file", archive, "--directory",
             output_directory, "."],
            check=True,
        )
    finally:
        shutil.rmtree(work_directory)


if __name__ == "__main__":
    version = run_minitx("--version").stdout.split()[-1]
    write_archive(ARCHIVE_DIRECTORY / f"{version}.tar.xz", WORK_DIRECTORY, create_cluster)
