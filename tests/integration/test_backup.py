"""minitx backup, restore and inspect on real processes."""

import fcntl
import json
import os
import re
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from local_cluster import (
    BUILD_DIRECTORY, MINITX, kill_process, list_replicas, run_in_background, run_minitx, wait_until,
)
from loopback_hosts import reserve_hosts
from mounts import mount_file_system, requires_fuse
from threaded_workload import ThreadedWorkload

import minitx

NODE_COUNT = 3
WRITER_COUNT = 4
BULK_OFFSET = 1 << 20
BLOCK_BYTES = 4096
# Superblock::pool_cluster_id, which release 0.5.0 left at 0.
POOL_CLUSTER_ID_OFFSET = (4 << 20) + 56
# The header of a log frame; only its field "batch bytes" is decoded.
FRAME_HEADER = struct.Struct("<40xQ8x")


class CounterWorkload(ThreadedWorkload):
    """Each writer adds 1 to its counter on every node, in one minitransaction."""

    def __init__(self, cluster):
        super().__init__(cluster, WRITER_COUNT)
        self.durable_counts = [0] * WRITER_COUNT

    def run_writer(self, index):
        session = self.client.create_session()
        transaction = minitx.Minitransaction()
        for node_id in range(NODE_COUNT):
            transaction.add(node_id, 8 * index, 1)
        # Half of the writers keep speculative commits open at the cut.
        ack = "durable" if index % 2 == 0 else "early"
        while not self.is_stopping:
            try:
                session.execute(transaction, ack=ack, timeout=30.0)
                self.durable_counts[index] += ack == "durable"
            except minitx.RollbackError as notice:
                session.acknowledge_rollback(notice.failure_epoch)
            except minitx.AbortedError:
                pass


def execute(cluster, transaction):
    with minitx.connect(str(cluster.cluster_file)) as client:
        return client.create_session().execute(transaction, timeout=60.0)


def write_bulk_data(cluster, node_id=0):
    """Writes enough for a checkpoint, and returns the data at BULK_OFFSET."""
    data = bytes(range(256)) * (24 << 12)
    transaction = minitx.Minitransaction()
    transaction.write(node_id, BULK_OFFSET, data)
    execute(cluster, transaction)
    return data


def read_bytes(cluster, node_id, offset, length):
    transaction = minitx.Minitransaction()
    transaction.read(node_id, offset, length)
    return execute(cluster, transaction).reads[0]


def check_counters(cluster, min_counts):
    counters = [read_bytes(cluster, node_id, 0, 8 * WRITER_COUNT) for node_id in range(NODE_COUNT)]
    assert counters == [counters[0]] * NODE_COUNT
    for count, min_count in zip(memoryview(counters[0]).cast("Q"), min_counts):
        assert count >= min_count


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def list_frame_content_offsets(segment_path):
    """Returns the offsets in a segment's frames, without their block padding.

    Frames after the last record are omitted: they are empty, and their loss is a torn tail.
    """
    segment = segment_path.read_bytes()
    offsets = []
    frame_offset = end_offset = 0
    while any(segment[frame_offset:frame_offset + FRAME_HEADER.size]):
        (batch_bytes,) = FRAME_HEADER.unpack_from(segment, frame_offset)
        offsets += range(frame_offset, frame_offset + FRAME_HEADER.size + batch_bytes)
        if batch_bytes > 0:
            end_offset = offsets[-1] + 1
        frame_offset = (offsets[-1] // BLOCK_BYTES + 1) * BLOCK_BYTES
    return [offset for offset in offsets if offset < end_offset]


@pytest.fixture
def backup_directory(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path / "backup", ignore_errors=True)


@pytest.fixture
def restore_cluster(allocate_cluster):
    def restore(directory, replica_count=1):
        cluster = allocate_cluster()
        run_minitx(
            "restore", "--from", directory, "--dir", cluster.directory, "--replicas", replica_count
        )
        cluster.start()
        return cluster

    return restore


def test_each_cut_is_atomic_and_has_the_earlier_durable_updates(
    cluster, backup_directory, restore_cluster
):
    data = write_bulk_data(cluster)
    min_counts = []
    with CounterWorkload(cluster) as workload:
        wait_until(lambda: workload.durable_counts[0], "a durable update")
        for index in range(3):
            min_counts.append(list(workload.durable_counts))
            cluster.run("backup", "--output", backup_directory / str(index))
    for index, counts in enumerate(min_counts):
        restored = restore_cluster(backup_directory / str(index))
        check_counters(restored, counts)
        assert read_bytes(restored, 0, BULK_OFFSET, len(data)) == data
        restored.stop()


def test_backup_survives_the_loss_of_a_primary(start_cluster, backup_directory, restore_cluster):
    cluster = start_cluster()
    write_bulk_data(cluster)
    primary_pid = cluster.get_primary(0)["pid"]
    with CounterWorkload(cluster) as workload, run_in_background(
        MINITX, "backup", "--cluster", cluster.cluster_file, "--output", backup_directory,
        "--max-rate", "12MiB",
    ) as backup:
        wait_until(lambda: (backup_directory / "node-0" / "extents").exists(), "the copy")
        min_counts = list(workload.durable_counts)
        kill_process(primary_pid)
        assert backup.wait(timeout=120) == 0
    check_counters(restore_cluster(backup_directory, replica_count=3), min_counts)


def test_file_system_is_consistent_after_a_restore(
    start_cluster, replica_count, backup_directory, restore_cluster
):
    cluster = start_cluster(node_count=4, replica_count=replica_count)
    options = ("--cluster", cluster.cluster_file, "--clients", 2, "--duration", "60s")
    with run_in_background(MINITX, "bench", "fs", *options) as bench:
        wait_until(lambda: count_commits(cluster) > 5000, "load on the cluster")
        cluster.run("backup", "--output", backup_directory)
        assert bench.poll() is None
    restore_cluster(backup_directory, replica_count).run("fs", "check")


@pytest.mark.parametrize("has_cluster_id", [True, False], ids=["current", "0.5.0"])
def test_pools_of_a_restored_cluster_need_a_confirmation(
    start_cluster, backup_directory, restore_cluster, tmp_path, has_cluster_id
):
    def run_example(cluster, *arguments):
        command = [BUILD_DIRECTORY / "examples/external_files", cluster.cluster_file, disk]
        return subprocess.run([*command, *arguments], input=b"frame", capture_output=True)

    old, disk = start_cluster(node_count=1, replica_count=1), tmp_path / "disk"
    disk.write_bytes(bytes(4096))
    old.run("fs", "pool", "create", "disk", "--size", 4096, "--block-size", 4096)
    assert run_example(old, "put", "disk", "file").returncode == 0
    if not has_cluster_id:
        assert any(read_bytes(old, 0, POOL_CLUSTER_ID_OFFSET, 8))
        transaction = minitx.Minitransaction()
        transaction.write(0, POOL_CLUSTER_ID_OFFSET, bytes(8))
        execute(old, transaction)
    old.run("backup", "--output", backup_directory)
    restored = restore_cluster(backup_directory)
    refused = run_example(restored, "get", "file")
    assert refused.returncode != 0 and b"confirm-disks" in refused.stderr
    restored.run("fs", "check")
    restored.run("fs", "pool", "confirm-disks")
    assert run_example(restored, "get", "file").stdout == b"frame"


def count_commits(cluster):
    replicas = list_replicas(cluster.get_status())
    return sum(replica["statistics"].get("commit_count", 0) for replica in replicas)


def test_client_of_the_old_cluster_is_refused(start_cluster, backup_directory, restore_cluster):
    old = start_cluster(node_count=1, replica_count=1)
    old.run("backup", "--output", backup_directory)
    old.stop()
    restored = restore_cluster(backup_directory)
    # The old cluster's id with the new addresses, as after a restore on the same hosts.
    old_id_line = re.search(r"^cluster_id.*", old.cluster_file.read_text(), re.MULTILINE)[0]
    old.cluster_file.write_text(
        re.sub(r"^cluster_id.*", old_id_line, restored.cluster_file.read_text(), flags=re.MULTILINE)
    )
    with pytest.raises(minitx.Error, match="cluster_id"):
        read_bytes(old, 0, 0, 8)


def test_unsafe_backup_and_restore_requests_are_refused(
    start_cluster, backup_directory, restore_cluster, tmp_path
):
    def get_error(*arguments):
        result = run_minitx(*arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    cluster = start_cluster(node_count=2, replica_count=1)
    backup = ("backup", "--cluster", cluster.cluster_file, "--output")
    restore = ("restore", "--from", backup_directory, "--dir")
    assert "not a complete backup" in get_error(*restore, tmp_path / "new")
    run_minitx(*backup, backup_directory)
    assert "--node does not apply" in get_error(*restore, tmp_path / "new", "--node", 0)
    assert "not an empty directory" in get_error(*backup, backup_directory)
    assert "the cluster that was backed up" in get_error(*restore, cluster.directory)
    assert "is not empty" in get_error(*restore, restore_cluster(backup_directory).directory)
    run_minitx("init", "--dir", tmp_path / "other", "--nodes", 3, "--hosts", "127.0.0.1")
    assert "node_count=3" in get_error(*restore, tmp_path / "other")
    run_minitx("init", "--dir", tmp_path / "unmarked", "--nodes", 2, "--hosts", "127.0.0.1")
    assert "--for-restore" in get_error(*restore, tmp_path / "unmarked")

    catalog_path = backup_directory / "backup.json"
    catalog_text = catalog_path.read_text()
    for number in [1e99, 1.5, -1]:
        catalog_path.write_text(json.dumps({**json.loads(catalog_text), "failure_epoch": number}))
        assert f"{number} is not an unsigned integer" in get_error(*restore, tmp_path / "new")
    catalog_path.write_text(catalog_text)

    segment_path = min((backup_directory / "node-1").glob("log-*"))
    content_offsets = list_frame_content_offsets(segment_path)
    assert len(content_offsets) > 100
    for offset in content_offsets[::4]:
        flip_bit(segment_path, offset)
        error = get_error(*restore, tmp_path / "new")
        assert re.search(f"node-1/{segment_path.name}|node 1 does not match", error)
        assert not (tmp_path / "new").exists()
        flip_bit(segment_path, offset)

    kill_process(cluster.get_primary(1)["pid"])
    assert "node 1 has no serving primary" in get_error(*backup, tmp_path / "b", "--timeout", "1s")
    assert "not a complete backup" in get_error("inspect", tmp_path / "b")
    kill_process(cluster.get_status()["managers"][0]["pid"])
    assert "no manager" in get_error(*backup, tmp_path / "c", "--timeout", "1s")


def test_a_pause_of_the_rate_limit_may_exceed_the_timeout(start_cluster, backup_directory):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("load", 0, 0, "-", input=b"x" * (256 << 10), text=False)
    cluster.run("backup", "--output", backup_directory, "--max-rate", "64KiB", "--timeout", "3s")
    assert (backup_directory / "backup.json").exists()


def test_inspect_names_the_expected_kind_of_directory(tmp_path):
    result = run_minitx("inspect", tmp_path, check=False)
    assert result.returncode != 0 and "expected the data directory of a replica" in result.stderr


def test_inspect_reports_damage_with_file_and_offset(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    write_bulk_data(cluster)
    replica = cluster.get_primary(0)
    directory = Path(replica["data_directory"])
    wait_until(lambda: cluster.get_primary(0)["statistics"]["checkpoint_count"], "a checkpoint")
    assert "locked" in run_minitx("inspect", directory, check=False).stderr
    cluster.stop()
    report = json.loads(run_minitx("inspect", directory, "--json").stdout)
    assert report["node_id"] == 0 and report["extent_bytes"] >= 24 << 20 and report["notes"] == []

    flip_bit(directory / "manifest.1", 50)
    assert "manifest.1 is invalid" in run_minitx("inspect", directory).stdout
    flip_bit(directory / "extents", 5000)
    result = run_minitx("inspect", directory, check=False)
    assert result.returncode == 1
    assert f"file={directory}/extents offset=0" in result.stderr


def test_host_that_missed_the_restore_cannot_be_formatted(allocate_cluster):
    cluster = allocate_cluster()
    run_minitx(
        *("init", "--for-restore", "--dir", cluster.directory, "--nodes", 2),
        *("--hosts", *reserve_hosts(1), "--data-root", cluster.directory),
    )
    for command in [("format",), ("up", "--format")]:
        result = run_minitx(*command, "--dir", cluster.directory, check=False)
        assert result.returncode != 0
        assert "run `minitx restore` on this host" in result.stderr


@requires_fuse
def test_restored_file_system_releases_the_locks_of_the_old_mounts(
    start_cluster, allocate_cluster, tmp_path
):
    cluster, restored = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    with mount_file_system(cluster, tmp_path / "old", "--client-timeout", "1s"):
        with open(tmp_path / "old" / "locked", "wb", 0) as locked:
            with open(tmp_path / "old" / "removed", "wb", 0) as removed:
                os.unlink(removed.name)
                locked.write(b"data")
                fcntl.flock(locked, fcntl.LOCK_EX)
                cluster.run("backup", "--output", cluster.directory / "backup")
    run_minitx("restore", "--from", cluster.directory / "backup", "--dir", restored.directory)
    restored.start()
    with mount_file_system(restored, tmp_path / "new"), open(tmp_path / "new" / "locked") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        assert locked.read() == "data"
    assert restored.run_json("fs", "check", "--reclaim")["consistent"]
