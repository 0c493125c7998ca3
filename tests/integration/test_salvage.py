"""`minitx salvage` on real processes."""

import itertools
import random
import re
import shutil
import subprocess

import minitx
import pytest
from local_cluster import MINITX, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from salvaged_clusters import (
    describe_sources, list_data_directories, list_incomplete_nodes, salvage_cluster,
    start_from_backup,
)
from test_old_disks import is_synced
from threaded_workload import ThreadedWorkload

NODE_COUNT = 3
MAX_UPDATE_COUNT = 1 << 20
COUNTER_OFFSET = 2 << 20
CHUNK_BYTES = 2 << 20


def list_participants(index):
    return [node_id for node_id in range(NODE_COUNT) if (index % 7 + 1) >> node_id & 1]


class MarkingLoad(ThreadedWorkload):
    """Update N sets byte N and adds 1 to a counter on each of its one to three nodes."""

    def __init__(self, cluster):
        super().__init__(cluster, writer_count=12)
        self.update_indexes = itertools.count()
        self.durable_indexes = []

    def run_writer(self, writer_index):
        ack = "early" if writer_index % 2 else "durable"
        session = self.client.create_session()
        while not self.is_stopping and (index := next(self.update_indexes)) < MAX_UPDATE_COUNT:
            transaction = minitx.Minitransaction()
            for node_id in list_participants(index):
                transaction.write(node_id, index, b"\1").add(node_id, COUNTER_OFFSET, 1)
            try:
                if session.execute(transaction, ack=ack, timeout=1).durable:
                    self.durable_indexes.append(index)
            except minitx.Error:
                session = self.client.create_session()

    def wait_for_updates(self):
        count = len(self.durable_indexes) + 300
        wait_until(lambda: len(self.durable_indexes) >= count, "durable updates")


def read_bytes(cluster, node_id, offset, length):
    return cluster.run("read", node_id, offset, length, "--raw", text=False).stdout


def read_applied_indexes(cluster, node_id):
    """Asserts that the node holds its part of each update entirely and once, or not at all."""
    marks = read_bytes(cluster, node_id, 0, MAX_UPDATE_COUNT).rstrip(b"\0")
    assert int.from_bytes(read_bytes(cluster, node_id, COUNTER_OFFSET, 8), "little") == sum(marks)
    return {index for index, byte in enumerate(marks) if byte}


def classify_updates(cluster):
    """Returns the indexes of the updates that are on all their nodes, and on only some."""
    applied = [read_applied_indexes(cluster, node_id) for node_id in range(NODE_COUNT)]
    whole_indexes = {
        index for index in set.union(*applied)
        if all(index in applied[node_id] for node_id in list_participants(index))
    }
    return whole_indexes, set.union(*applied) - whole_indexes


def test_crash_under_load_loses_nothing(cluster, allocate_cluster, replica_count):
    with MarkingLoad(cluster) as load:
        load.wait_for_updates()
        cluster.stop("--kill")
    if replica_count == 3:
        for node_id in range(NODE_COUNT):
            shutil.rmtree(cluster.directory / f"node-{node_id}-{node_id}")
    target = allocate_cluster()
    assert salvage_cluster(cluster, target, replica_count=replica_count)["is_lossless"]
    whole_indexes, partial_indexes = classify_updates(target)
    assert set(load.durable_indexes) <= whole_indexes and not partial_indexes


def test_report_names_every_partial_update_of_an_old_survivor(start_cluster, allocate_cluster):
    cluster = start_cluster()
    with MarkingLoad(cluster) as load:
        load.wait_for_updates()
        cluster.stop("--kill", "--node", 1, "--replica", 2)
        load.wait_for_updates()
        cluster.stop("--kill")
    for index in (0, 1):
        shutil.rmtree(cluster.directory / f"node-1-{index}")
    target = allocate_cluster()
    report = salvage_cluster(cluster, target)
    assert list_incomplete_nodes(report) == [1]
    assert "lacks persisted records" in report["nodes"][1]["problems"][0]
    whole_indexes, partial_indexes = classify_updates(target)

    def list_reported_indexes(kind):
        return {
            min(each["offset"] for each in attempt["ranges"]) for attempt in report["attempts"]
            if attempt["kind"] == kind and attempt["missing_node_ids"] == [1]
        }

    assert partial_indexes and partial_indexes == list_reported_indexes("partial")
    assert all(
        each["missing_node_ids"] == [1] for each in report["attempts"] if each["kind"] == "partial"
    )
    # Votes make an update durable, so its other nodes may have crashed without a commit record.
    reported_indexes = partial_indexes | list_reported_indexes("undecided")
    for index in set(load.durable_indexes) - whole_indexes:
        assert list_participants(index) == [1] or index in reported_indexes


def test_running_server_is_refused(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    output_directory = cluster.directory / "salvaged"
    for stopped_servers in [("--node", 0), ("--node", 1)]:
        cluster.stop(*stopped_servers)
        result = cluster.run("salvage", "--output", output_directory, check=False)
        assert result.returncode == 1 and "is running" in result.stderr
    assert not output_directory.exists()
    cluster.start()


def test_tombstones_stop_every_old_server_and_no_new_one(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run("write", 0, 0, "kept")
    cluster.stop()
    backup_directory = cluster.directory / "salvaged"
    cluster.run("salvage", "--output", backup_directory)
    directories = list_data_directories(cluster)
    sources = describe_sources(directories)
    for server in [["manager"]] + [["node", "--node", 0, "--replica", each] for each in range(3)]:
        result = cluster.run(*server, check=False)
        assert result.returncode == 2 and "was salvaged" in result.stderr
    assert "was salvaged" in cluster.run("up", check=False).stderr
    # `up` has started the proxy, which has no tombstone.
    cluster.stop()
    assert describe_sources(directories) == sources

    cluster.cluster_file.unlink()
    for directory in directories:
        shutil.rmtree(directory)
    start_from_backup(backup_directory, cluster, replica_count=3)
    assert list_data_directories(cluster) == directories
    assert read_bytes(cluster, 0, 0, 4) == b"kept"


def test_directory_of_another_cluster_is_no_copy(start_cluster, allocate_cluster):
    cluster, other = start_cluster(node_count=1), start_cluster(node_count=1)
    cluster.run("write", 0, 0, "own")
    other.stop()
    other.start()
    other.run("write", 0, 0, "foreign")
    for each in (cluster, other):
        each.stop()
    for name in ["node-0-0", "manager-0"]:
        (cluster.directory / name).rename(cluster.directory / f"saved-{name}")
        shutil.copytree(other.directory / name, cluster.directory / name)
    result = cluster.run("salvage", "--dry-run", check=False)
    assert result.returncode == 1 and "expected_cluster_id" in result.stderr
    shutil.rmtree(cluster.directory / "manager-0")

    summary_path, plan_path = other.directory / "summary", other.directory / "plan"
    other.run("salvage", "summarize", "--output", summary_path)
    other.run("salvage", "plan", summary_path, "--output", plan_path)
    for step in [["plan", summary_path, "--output", plan_path], ["cutover", "--plan", plan_path]]:
        result = cluster.run("salvage", *step, check=False)
        assert result.returncode == 2 and "another cluster" in result.stderr

    target = allocate_cluster()
    report = salvage_cluster(cluster, target)
    assert report["is_lossless"]
    assert sum("is foreign" in source["problem"] for source in report["sources"]) == 1
    assert read_bytes(target, 0, 0, 7) == b"own\0\0\0\0"


def test_clone_of_the_survivor_proves_nothing(start_cluster):
    cluster = start_cluster(node_count=1)
    membership_path = cluster.directory / "node-0-0" / "membership.1"
    wait_until(membership_path.exists, "the address in the directory")
    cluster.stop("--kill", "--manager", 0)
    cluster.stop("--kill")
    for index in (1, 2):
        shutil.rmtree(cluster.directory / f"node-0-{index}")
        shutil.copytree(cluster.directory / "node-0-0", cluster.directory / f"node-0-{index}")
    report = cluster.run_json("salvage", "--dry-run")
    assert list_incomplete_nodes(report) == [0]
    assert sum("another address" in source["problem"] for source in report["sources"]) == 2


def test_stored_membership_overrides_the_cluster_file(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-nodes", "--nodes", 1)
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    cluster.stop()
    report = cluster.run_json("salvage", "--dry-run")
    assert report["is_lossless"] and len(report["nodes"]) == 2
    cluster.cluster_file.write_text(old_text)
    assert "latest cluster.toml" in cluster.run("salvage", "--dry-run", check=False).stderr


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xff]))


def damage_stored_text(paths, text):
    matches = [(path, path.read_bytes().find(text)) for path in paths]
    assert any(offset >= 0 for _, offset in matches)
    for path, offset in matches:
        if offset >= 0:
            invert_byte(path, offset)


def write_checkpointed_data(cluster):
    """Returns the first 12 MiB of node 0, of which every replica has a checkpoint."""
    data = random.Random(1).randbytes(12 << 20)
    cluster.run("write", 0, 0, "-", input=data, text=False)
    lsn = cluster.get_primary(0)["last_lsn"]

    def write_until_checkpoint():
        cluster.run("write", 0, 32 << 20, "-", input=b"\1" * (8 << 20), text=False)
        return all(replica["checkpoint_lsn"] >= lsn for replica in cluster.get_replicas(0))

    wait_until(write_until_checkpoint, "a checkpoint on every replica")
    return data


def test_damaged_chunk_comes_from_another_replica_or_is_reported(
    start_cluster, allocate_cluster, replica_count
):
    cluster = start_cluster(node_count=1, replica_count=replica_count)
    data = write_checkpointed_data(cluster)
    directories = {each["address"]: each["data_directory"] for each in cluster.get_replicas(0)}
    cluster.stop()
    first_source = cluster.run_json("salvage", "--dry-run")["nodes"][0]["source"]
    offset = CHUNK_BYTES + 100
    damage_stored_text([cluster.directory / directories[first_source] / "extents"],
                       data[offset:offset + 32])
    target = allocate_cluster()
    (node,) = salvage_cluster(cluster, target)["nodes"]
    salvaged_data = read_bytes(target, 0, 0, len(data))
    if replica_count == 3:
        assert node["is_complete"] and node["source"] != first_source and salvaged_data == data
    else:
        assert not node["is_complete"]
        assert node["damaged_ranges"] == [
            {"node_id": 0, "offset": CHUNK_BYTES, "length": CHUNK_BYTES}
        ]
        assert salvaged_data[:CHUNK_BYTES] == data[:CHUNK_BYTES]
        assert salvaged_data[2 * CHUNK_BYTES:] == data[2 * CHUNK_BYTES:]


def test_damaged_backup_is_salvaged_but_not_restored(start_cluster, allocate_cluster):
    cluster, target = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    data = write_checkpointed_data(cluster)
    backup_directory, output_directory = cluster.directory / "backup", cluster.directory / "output"
    cluster.run("backup", "--output", backup_directory)
    damage_stored_text([backup_directory / "node-0" / "extents"], data[100:132])
    result = run_minitx("restore", "--from", backup_directory, "--dir", target.directory,
                        check=False)
    assert result.returncode == 1 and "checksum mismatch" in result.stderr
    assert describe_sources([target.directory]) == {}

    result = run_minitx("salvage", "--from", backup_directory, "--output", output_directory,
                        "--accept-data-loss")
    assert f"damaged range: node_id=0 offset=0 length={CHUNK_BYTES}" in result.stdout
    start_from_backup(output_directory, target)
    assert read_bytes(target, 0, 0, len(data))[CHUNK_BYTES:] == data[CHUNK_BYTES:]


def test_damaged_log_is_used_up_to_the_damage(start_cluster, allocate_cluster, replica_count):
    cluster = start_cluster(node_count=1, replica_count=replica_count)
    for index, text in enumerate(["before", "damage", "follow"]):
        cluster.run("write", 0, 6 * index, text)
        # Damage to the last frame of a log looks like a torn write.
        wait_until(lambda: is_synced(cluster), "a frame on every replica")
    cluster.stop()
    damage_stored_text(cluster.directory.glob("node-0-0/log-*"), b"damage")
    target = allocate_cluster()
    report = salvage_cluster(cluster, target)
    # The message depends on the evidence that first shows that the frame was synced.
    problem_pattern = re.compile(r"invalid log frame|the log ends at lsn=\d+, but synced_lsn")
    problems = [source["problem"] for source in report["sources"]]
    assert sum(bool(problem_pattern.search(problem)) for problem in problems) == 1, problems
    assert report["is_lossless"] == (replica_count == 3)
    expected = b"beforedamagefollow" if replica_count == 3 else b"before" + bytes(12)
    assert read_bytes(target, 0, 0, 18) == expected


def test_hosts_salvage_their_shares(allocate_cluster):
    hosts, new_hosts = reserve_hosts(), reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", ",".join(hosts))
    cluster.run("exec", "write 0 0 first", "write 1 0 other", "--timeout", "60s")
    cluster.stop("--kill")
    summary_paths = [cluster.directory / f"{host}.summary" for host in hosts[:2]]
    for host, path in zip(hosts, summary_paths):
        cluster.run("salvage", "summarize", "--host", host, "--output", path)
    plan_path, backup_directory = cluster.directory / "plan", cluster.directory / "salvaged"
    plan_step = ("salvage", "plan", "--output", plan_path)
    result = cluster.run(*plan_step, "--accept-data-loss", *summary_paths, check=False)
    assert result.returncode == 1 and f"{hosts[2]}:" in result.stderr and not plan_path.exists()
    assert cluster.run_json(*plan_step, "--without", hosts[2], *summary_paths)["is_lossless"]

    node_names = []
    for host in hosts[:2]:
        share = cluster.directory / f"share-{host}"
        cluster.run("salvage", "export", "--host", host, "--plan", plan_path, "--output", share)
        cluster.run("salvage", "cutover", "--host", host, "--plan", plan_path)
        assert "was salvaged" in cluster.run("up", "--host", host, check=False).stderr
        node_names += [path.name for path in share.glob("node-*")]
        shutil.copytree(share, backup_directory, dirs_exist_ok=True)
    assert sorted(node_names) == ["node-0", "node-1"]

    target = allocate_cluster()
    run_minitx("init", "--for-restore", "--dir", target.directory, "--nodes", 2,
               "--data-root", target.directory / "data", "--hosts", ",".join(new_hosts))
    # The third replica of each node catches up after the start.
    for host in new_hosts[:2]:
        target.run("restore", "--from", backup_directory, "--host", host)
    target.start()
    target.run("exec", "compare 0 0 first", "compare 1 0 other", "write 0 0 later")
    target.wait_until_healthy()


def test_steps_refuse_a_source_that_has_served_since_its_summary(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    cluster.run("salvage", "summarize", "--output", summary_path)
    cluster.run("salvage", "plan", summary_path, "--output", plan_path)
    cluster.start()
    cluster.run("write", 0, 0, "later")
    cluster.stop()
    for step in [["export", "--output", cluster.directory / "salvaged"], ["cutover"]]:
        result = cluster.run("salvage", *step, "--plan", plan_path, check=False)
        assert result.returncode == 1 and "has changed since its summary" in result.stderr

    invert_byte(plan_path, plan_path.stat().st_size - 1)
    for path, message in [(plan_path, "is damaged"), (summary_path, "not a minitx salvage plan")]:
        assert message in cluster.run("salvage", "cutover", "--plan", path, check=False).stderr


def test_repeated_salvage_writes_only_the_unfinished_nodes(start_cluster, allocate_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    cluster.run("exec", "write 0 0 first", "write 1 0 other")
    cluster.stop()
    backup_directory = cluster.directory / "salvaged"
    cluster.run("salvage", "--output", backup_directory)
    # These files are the last that an export writes.
    for name in ["backup.json", "node-1/metadata.0", "node-1/metadata.1"]:
        (backup_directory / name).unlink()
    (backup_directory / "node-1" / "extents").write_bytes(b"")
    finished_files = describe_sources([backup_directory / "node-0"])
    cluster.run("salvage", "--output", backup_directory)
    assert describe_sources([backup_directory / "node-0"]) == finished_files
    target = allocate_cluster()
    start_from_backup(backup_directory, target)
    target.run("exec", "compare 0 0 first", "compare 1 0 other")

    # Another plan neither replaces that backup nor mixes with it.
    shutil.rmtree(cluster.directory / "node-1-0")
    arguments = ("salvage", "--zero-node", 1, "--accept-data-loss", "--output")
    assert "another plan" in cluster.run(*arguments, backup_directory, check=False).stderr
    cluster.run(*arguments, cluster.directory / "second")
    shutil.copytree(cluster.directory / "second" / "node-1", backup_directory / "node-1",
                    dirs_exist_ok=True)
    assert "does not match" in run_minitx("inspect", backup_directory, check=False).stderr


def test_output_never_replaces_other_data(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("backup", "--output", cluster.directory / "backup")
    cluster.stop()
    (cluster.directory / "link").symlink_to("node-0-0")
    files = describe_sources([cluster.directory])
    for step, name in itertools.product(
        [[], ["summarize"]], ["backup", "node-0-0", "link/inside", ".", "cluster.toml"]
    ):
        result = cluster.run("salvage", *step, "--output", cluster.directory / name, check=False)
        assert result.returncode == 2, (step, name, result.stderr)
    assert describe_sources([cluster.directory]) == files


def test_directory_that_another_process_has_locked_is_refused(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop("--manager", 0)
    lock_path = cluster.directory / "node-0-0.lock"
    lock_path.rename(cluster.directory / "moved.lock")
    result = cluster.run("salvage", "--dry-run", check=False)
    (cluster.directory / "moved.lock").rename(lock_path)
    assert result.returncode == 1 and "locked by another process" in result.stderr


def run_with_small_file_system(mount_point, *arguments):
    """Runs minitx in a mount namespace in which `mount_point` has 1 MiB."""
    script = 'mount -t tmpfs -o size=1m none "$0" && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, mount_point, MINITX, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_free_space_is_checked_first(start_cluster, tmp_path):
    mount_point = tmp_path / "small"
    mount_point.mkdir()
    if run_with_small_file_system(mount_point, "--version").returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "-", input="x" * (2 << 20))
    cluster.run("backup", "--output", cluster.directory / "backup")
    cluster.stop()
    for arguments in [
        ["salvage", "--cluster", cluster.directory, "--output", mount_point / "salvaged"],
        ["restore", "--from", cluster.directory / "backup", "--dir", mount_point / "restored"],
    ]:
        result = run_with_small_file_system(mount_point, *arguments)
        assert result.returncode == 1 and "too little free space" in result.stderr
    cluster.start()
