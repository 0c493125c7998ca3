"""This build opens what each release has stored. released_data.py describes the archives."""

import fcntl
import json
import lzma
import shutil
import subprocess

import pytest
from diverged_data import ARCHIVE as DIVERGED_ARCHIVE
from forced_data import ARCHIVE as FORCED_ARCHIVE
from forced_data import KEPT_OFFSET, LOST_OFFSET
from journaled_data import ARCHIVE as JOURNALED_ARCHIVE
from journaled_data import EXPECTED_COUNTER
from leased_data import IMAGE, IMAGE_OFFSET, SCRIPT
from local_cluster import run_minitx, wait_until
from mounts import mount_file_system, mount_twice, requires_fuse
from released_data import (
    ABORTED_OFFSET, ARCHIVE_DIRECTORY, COMMITTED_OFFSET, WORK_DIRECTORY, describe_files,
    describe_nodes,
)
from salvaged_clusters import list_incomplete_nodes, salvage_cluster, start_from_backup

# The tests take turns anyway, so one worker runs them all.
pytestmark = pytest.mark.xdist_group("released_addresses")

# Fields of the file system's superblock.
VERSION_OFFSET = 8
HAS_VERSION_1_INODES_OFFSET = 32


@pytest.fixture(params=sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def released_directory(request, tmp_path):
    directory = tmp_path / "released"
    directory.mkdir()
    subprocess.run(["tar", "-xf", request.param, "--no-same-owner", "-C", directory], check=True)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(autouse=True)
def address_lock():
    """The clusters' addresses are fixed, so one test runs at a time on a machine."""
    with open(f"{WORK_DIRECTORY}.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


@pytest.fixture
def released_cluster(released_directory, allocate_cluster, replica_count):
    cluster = allocate_cluster()
    (released_directory / f"cluster-{replica_count}").rename(cluster.directory)
    return cluster


def load_expected_state(directory):
    return json.loads((directory / "expected.json").read_text())


def test_killed_cluster_recovers_every_byte(released_cluster, replica_count):
    cluster = released_cluster
    # A cluster would repair an unreadable replica from the others.
    directories = list(cluster.directory.glob("node-*"))
    assert len(directories) == 4 * replica_count
    for directory in directories:
        run_minitx("inspect", directory)
    cluster.start()
    cluster.wait_until_healthy()
    assert describe_nodes(cluster) == load_expected_state(cluster.directory)["nodes"]
    reads = [f"read {node_id} {COMMITTED_OFFSET} 8" for node_id in [0, 1]]
    reads += [f"read {node_id} {ABORTED_OFFSET} 8" for node_id in [2, 3]]
    assert cluster.run("exec", *reads, "--raw").stdout == "in doubt" * 2 + "previous" * 2
    assert cluster.run_json("fs", "check")["consistent"]

    # An earlier release must refuse the directories: it would take the new records for damage.
    for path in [directory / f"metadata.{index}" for directory in directories for index in [0, 1]]:
        assert path.read_bytes()[8:16] == b"MTXM" + (5).to_bytes(4, "little"), path

    # On a full disk, the first start needs the release's zero-filled free segment.
    assert not list(cluster.directory.glob("node-*/log-??????"))

    # The directories now mix the release's files with this build's.
    for node_id in range(4):
        cluster.run("write", node_id, 2 << 20, "-", input="upgraded" * 20_000)
    digests = describe_nodes(cluster)
    cluster.stop("--kill")
    cluster.start()
    assert describe_nodes(cluster) == digests


def test_manager_state_opens_without_the_replicas(released_cluster):
    cluster = released_cluster
    shutil.copy(cluster.directory / "initial.toml", cluster.cluster_file)
    for index in range(len(cluster.get_status()["managers"])):
        cluster.start("--manager", index)
    wait_until(lambda: "leader" in [each["role"] for each in cluster.get_status()["managers"]],
               "a leading manager")
    status = cluster.get_status()
    assert [node["size_bytes"] >> 20 for node in status["nodes"]] == [8, 12, 8, 8]
    assert all(node["ballot"] > 0 for node in status["nodes"])
    assert status["failure_epoch"] >= load_expected_state(cluster.directory)["failure_epoch"] > 4


def extract_cluster(archive, replica_count, cluster):
    cluster.directory.mkdir()
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "--strip-components=2",
                    "-C", cluster.directory, f"./cluster-{replica_count}"], check=True)
    return cluster


def test_updates_in_host_journals_are_recovered(allocate_cluster):
    cluster = extract_cluster(JOURNALED_ARCHIVE, 3, allocate_cluster())
    expected = EXPECTED_COUNTER.to_bytes(8, "little")
    for _ in range(2):
        cluster.start()
        cluster.wait_until_healthy()
        assert cluster.run("read", 0, 0, 8, "--raw", text=False).stdout == expected
        cluster.stop("--kill")
    logs = [path.read_text() for path in cluster.directory.glob("node-*.log")]
    assert sum("records are recovered from the host journal" in log for log in logs) >= 2
    cluster.start()
    cluster.wait_until_healthy()
    cluster.stop()
    assert not list(cluster.directory.glob("*/host.journal*"))


def test_forced_cluster_resolves_its_open_votes_as_its_release(allocate_cluster, replica_count):
    cluster = extract_cluster(FORCED_ARCHIVE, replica_count, allocate_cluster())
    reads = [f"read {node_id} {COMMITTED_OFFSET} 8" for node_id in [0, 1]]
    reads += [f"read 0 {KEPT_OFFSET} 4", f"read 0 {LOST_OFFSET} 4"]
    # Both votes exist, but the reverted disks may lack a revocation.
    outcome = "previous" if replica_count == 3 else "in doubt"
    for _ in range(2):
        cluster.start()
        cluster.wait_until_healthy()
        assert cluster.run("exec", *reads, "--raw").stdout == outcome * 2 + "kept" + "\0" * 4
        assert describe_nodes(cluster) == load_expected_state(cluster.directory)["nodes"]
        for delta in [1, -1]:
            cluster.run("exec", f"add 0 0 {delta}", f"add 1 0 {delta}")
        cluster.stop("--kill")


def test_killed_cluster_is_salvaged_whole(released_cluster, allocate_cluster):
    target = allocate_cluster()
    assert salvage_cluster(released_cluster, target)["is_lossless"]
    assert describe_nodes(target) == load_expected_state(released_cluster.directory)["nodes"]
    assert target.run_json("fs", "check")["consistent"]


def test_backup_is_salvaged_whole(released_directory, allocate_cluster):
    backup_directory, target = released_directory / "backup", allocate_cluster()
    run_minitx("salvage", "--from", backup_directory, "--output", released_directory / "salvaged")
    start_from_backup(released_directory / "salvaged", target)
    assert describe_nodes(target) == load_expected_state(backup_directory)["nodes"]


def test_salvage_of_a_forced_cluster_doubts_only_its_open_votes(allocate_cluster, replica_count):
    cluster = extract_cluster(FORCED_ARCHIVE, replica_count, allocate_cluster())
    target = allocate_cluster()
    report = salvage_cluster(cluster, target, *["--abort-undecided"] * (replica_count == 3))
    assert list_incomplete_nodes(report) == []
    assert {attempt["kind"] for attempt in report["attempts"]} == {"undecided"}
    assert describe_nodes(target) == load_expected_state(cluster.directory)["nodes"]


def test_directories_adopt_their_address_and_confirm_empty_managers(released_cluster):
    cluster = released_cluster
    for directory in cluster.directory.glob("manager-?"):
        shutil.rmtree(directory)
    cluster.start()
    cluster.wait_until_healthy()
    assert describe_nodes(cluster) == load_expected_state(cluster.directory)["nodes"]
    replica = cluster.get_primary(0)
    cluster.stop()
    result = run_minitx("release", replica["data_directory"], "--to", replica["address"],
                        "--source-gone", check=False)
    assert "already belongs to that address" in result.stderr


def test_diverged_failure_logs_merge(allocate_cluster, replica_count):
    cluster = extract_cluster(DIVERGED_ARCHIVE, replica_count, allocate_cluster())
    for old_value, new_value in [("new", "end"), ("end", "new")]:
        cluster.start()
        cluster.run("exec", f"compare 0 0 {old_value}", f"compare 1 0 {old_value}",
                    f"write 0 0 {new_value}", f"write 1 0 {new_value}")
        cluster.wait_until_healthy()
        cluster.stop("--kill")


@requires_fuse
def test_file_system_has_every_file(released_cluster, tmp_path):
    released_cluster.start()
    expected_files = load_expected_state(released_cluster.directory)["files"]
    assert len(expected_files) > 80
    assert describe_files(released_cluster, tmp_path / "mount") == expected_files


@requires_fuse
def test_file_system_gets_shared_locks_and_open_files(released_cluster, tmp_path, request):
    def read_superblock_byte(offset):
        return int(released_cluster.run("read", 0, (4 << 20) + offset, 1).stdout, 16)

    released_cluster.start()
    archive_name = request.node.callspec.params["released_directory"].name
    stored_version = {"0.3.0.tar.xz": 2, "0.4.0.tar.xz": 3, "0.5.0.tar.xz": 4}.get(archive_name, 1)
    assert read_superblock_byte(VERSION_OFFSET) == stored_version
    with mount_twice(released_cluster, tmp_path, "--client-timeout", "3s") as (left, right):
        with open(left / "sparse", "rb") as holder, open(right / "sparse", "rb") as waiter:
            fcntl.flock(holder, fcntl.LOCK_EX)
            with pytest.raises(BlockingIOError):
                fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
            (right / "sparse").unlink()
            assert holder.read().endswith(b"behind a tree of depth 2")
        assert read_superblock_byte(VERSION_OFFSET) == 4
        wait_until(lambda: read_superblock_byte(HAS_VERSION_1_INODES_OFFSET) == 0, "the migration")


@requires_fuse
def test_leases_of_killed_mounts_deny_nothing_and_are_released(start_cluster, tmp_path):
    def count_leftovers():
        report = cluster.run_json("fs", "check")
        assert report["consistent"]
        return report["hold_count"], report["unlinked_inode_count"]

    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    cluster.run("write", 0, IMAGE_OFFSET, "-", input=lzma.decompress(IMAGE.read_bytes()),
                text=False)
    assert count_leftovers() == (4, 1)
    program = tmp_path / "mount/program"
    # With this timeout, the mount starts no sweep during the test.
    with mount_file_system(cluster, program.parent, "--client-timeout", "3600s"):
        assert program.read_bytes() == SCRIPT
        program.write_bytes(SCRIPT + b"echo upgraded\n")
        assert subprocess.check_output(program) == b"leased\nupgraded\n"
    assert count_leftovers() == (4, 1)
    cluster.run("fs", "check", "--reclaim")
    assert count_leftovers() == (0, 0)


def test_backup_restores_every_byte(released_directory, allocate_cluster, replica_count):
    backup_directory, cluster = released_directory / "backup", allocate_cluster()
    run_minitx("inspect", backup_directory)
    run_minitx("restore", "--from", backup_directory, "--dir", cluster.directory,
               "--replicas", replica_count)
    cluster.start()
    assert describe_nodes(cluster) == load_expected_state(backup_directory)["nodes"]
    assert cluster.run_json("fs", "check")["consistent"]
