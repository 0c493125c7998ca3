"""`minitx salvage` must keep the durable bytes that the surviving disks hold."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import minitx
import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, kill_process, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from salvaged_clusters import salvage_cluster, start_from_backup
from test_salvage import CHUNK_BYTES, damage_stored_text, read_bytes, write_checkpointed_data

# write_checkpointed_data does not write here.
UPDATE_OFFSET = 16 << 20


def test_chunks_come_from_the_replicas_that_have_them_intact(start_cluster, allocate_cluster):
    cluster, target = start_cluster(node_count=1), allocate_cluster()
    data = write_checkpointed_data(cluster)
    cluster.stop()
    for index in range(3):
        offset = index * CHUNK_BYTES + 100
        damage_stored_text([cluster.directory / f"node-0-{index}" / "extents"],
                           data[offset:offset + 32])
    address = cluster.run_json("salvage", "--dry-run")["nodes"][0]["source"]
    assert salvage_cluster(cluster, target, "--use", address)["is_lossless"]
    is_intact = read_bytes(target, 0, 0, len(data)) == data
    assert is_intact


def plan_repairs_from_other_hosts(cluster):
    """Returns the node's bytes, the host of its source, and the arguments of an export."""
    data = bytearray(write_checkpointed_data(cluster))
    # Only the logs have these bytes.
    for index in range(3):
        cluster.run("write", 0, index * CHUNK_BYTES + 4096, "later")
        data[index * CHUNK_BYTES + 4096:index * CHUNK_BYTES + 4101] = b"later"
    directories = [each["data_directory"] for each in cluster.get_replicas(0)]
    cluster.stop()
    for index, directory in enumerate(directories):
        offset = index * CHUNK_BYTES + 100
        damage_stored_text([cluster.directory / directory / "extents"], data[offset:offset + 32])
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    cluster.run("salvage", "summarize", "--verify", "--output", summary_path)
    report = cluster.run_json("salvage", "plan", summary_path, "--output", plan_path)
    source_host = report["nodes"][0]["source"].split(":")[0]
    export_step = ("salvage", "export", "--plan", plan_path, "--output",
                   cluster.directory / "salvaged", "--host")
    return data, source_host, export_step


def test_chunks_come_from_other_hosts(allocate_cluster):
    hosts = reserve_hosts()
    cluster, target = start_on_hosts(allocate_cluster(), hosts), allocate_cluster()
    data, source_host, export_step = plan_repairs_from_other_hosts(cluster)
    assert "needs chunks of" in cluster.run(*export_step, source_host, check=False).stderr
    for host in sorted(hosts, key=lambda each: each == source_host):
        cluster.run(*export_step, host)
    start_from_backup(cluster.directory / "salvaged", target)
    is_intact = read_bytes(target, 0, 0, len(data)) == data
    assert is_intact


def test_export_of_another_plan_keeps_the_chunks_of_a_destroyed_host(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts)
    _, source_host, export_step = plan_repairs_from_other_hosts(cluster)
    output_directory = cluster.directory / "salvaged"
    other_hosts = [host for host in hosts if host != source_host]
    for repair_host in other_hosts:
        cluster.run(*export_step, repair_host)
        if any(output_directory.glob("repair-*")):
            break
    (other_host,) = set(other_hosts) - {repair_host}
    # The second plan takes the same chunk from the third host.
    second_plan_path = cluster.directory / "second-plan"
    cluster.run("salvage", "plan", cluster.directory / "summary", "--without", repair_host,
                "--output", second_plan_path, "--accept-data-loss")
    (output_directory / "backup.json").unlink()
    cluster.run("salvage", "export", "--plan", second_plan_path, "--output", output_directory,
                "--host", other_host)
    (output_directory / "backup.json").unlink()
    cluster.run(*export_step, source_host)
    assert len(list(output_directory.glob("repair-0-*"))) == 2


def test_failed_export_keeps_the_finished_node_of_another_plan(allocate_cluster):
    hosts = reserve_hosts()
    cluster, target = start_on_hosts(allocate_cluster(), hosts), allocate_cluster()
    data = write_checkpointed_data(cluster)
    directories = [each["data_directory"] for each in cluster.get_replicas(0)]
    cluster.stop()
    summary_path, output_directory = cluster.directory / "summary", cluster.directory / "salvaged"
    cluster.run("salvage", "summarize", "--output", summary_path)

    def make_plan(name, *options):
        """Returns the host of node 0's source."""
        report = cluster.run_json("salvage", "plan", summary_path, "--output",
                                  cluster.directory / name, *options)
        return report["nodes"][0]["source"].split(":")[0]

    def export_plan(name, host):
        (output_directory / "backup.json").unlink(missing_ok=True)
        return cluster.run("salvage", "export", "--plan", cluster.directory / name, "--output",
                           output_directory, "--host", host, check=False)

    first_host = make_plan("first")
    second_host = make_plan("second", "--without", first_host)
    assert export_plan("first", first_host).returncode == 0
    extent_paths = [cluster.directory / directory / "extents" for directory in directories]
    damage_stored_text(extent_paths, data[100:132])
    assert "damaged" in export_plan("second", second_host).stderr
    assert "intact" in run_minitx("inspect", output_directory / "node-0").stdout

    for path in extent_paths:
        damage_stored_text([path], bytes([data[100] ^ 0xFF]) + data[101:132])
    for host in set(hosts) - {first_host}:
        assert export_plan("second", host).returncode == 0
    start_from_backup(output_directory, target)
    is_intact = read_bytes(target, 0, 0, len(data)) == data
    assert is_intact


def test_killed_replacement_of_an_export_leaves_no_partial_node_as_finished(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts)
    write_checkpointed_data(cluster)
    cluster.stop()
    summary_path, output_directory = cluster.directory / "summary", cluster.directory / "salvaged"
    cluster.run("salvage", "summarize", "--output", summary_path)
    first_path, second_path = cluster.directory / "first", cluster.directory / "second"
    report = cluster.run_json("salvage", "plan", summary_path, "--output", first_path)
    cluster.run("salvage", "plan", summary_path, "--output", second_path, "--without",
                report["nodes"][0]["source"].split(":")[0])
    export_arguments = ["salvage", "export", "--output", output_directory, "--plan"]
    cluster.run(*export_arguments, first_path)

    for unlink_count in itertools.count(1):
        (output_directory / "backup.json").unlink()
        if not run_until_killed("^unlink", unlink_count, *export_arguments, second_path,
                                "--cluster", cluster.cluster_file):
            break
        cluster.run(*export_arguments, first_path)
        assert not list(output_directory.glob("export-*"))
        assert "intact" in run_minitx("inspect", output_directory / "node-0").stdout
    assert unlink_count > len(list((output_directory / "node-0").iterdir()))


def run_until_killed(system_call_pattern, call_count, *arguments):
    """Runs minitx, and returns whether a thread reached that call, at which it got SIGKILL."""
    exit_code = subprocess.run(
        ["strace", "--follow-forks", "--output", os.devnull, f"--trace=/{system_call_pattern}",
         f"--inject=/{system_call_pattern}:signal=KILL:when={call_count}", MINITX,
         *arguments]).returncode
    assert exit_code in (0, -signal.SIGKILL)
    return exit_code != 0


def test_export_removes_no_directory_of_the_operator(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    output_directory = cluster.directory / "salvaged"
    cluster.run("salvage", "summarize", "--output", summary_path)
    cluster.run("salvage", "plan", summary_path, "--output", plan_path)
    export_step = ("salvage", "export", "--output", output_directory, "--plan", plan_path)
    cluster.run(*export_step)
    log_path = output_directory / "export-logs" / "host.txt"
    log_path.parent.mkdir()
    log_path.write_text("kept")
    cluster.run(*export_step)
    assert log_path.read_text() == "kept"


def test_unfinished_export_of_another_plan_keeps_the_backup(allocate_cluster):
    hosts = reserve_hosts()
    cluster, target = start_on_hosts(allocate_cluster(), hosts), allocate_cluster()
    cluster.run("exec", "write 0 0 kept", "write 1 0 kept")
    summary_path, output_directory = cluster.directory / "summary", cluster.directory / "salvaged"
    first_path, second_path = cluster.directory / "first", cluster.directory / "second"
    nodes = tomllib.loads(cluster.cluster_file.read_text())["nodes"]

    def make_plan(path, *source_hosts):
        """Takes each node from its element of `source_hosts`. Returns whether that is lossless."""
        addresses = [replica["address"] for node, host in zip(nodes, source_hosts)
                     for replica in node["replicas"] if replica["address"].startswith(f"{host}:")]
        return cluster.run("salvage", "plan", summary_path, "--output", path, "--use",
                           ",".join(addresses), check=False).returncode == 0

    def make_lossless_plans():
        """A stop can leave the logs unequal, and the next start copies the missing records."""
        cluster.start()
        cluster.wait_until_healthy()
        cluster.stop("--kill")
        cluster.run("salvage", "summarize", "--output", summary_path)
        return make_plan(first_path, hosts[0], hosts[0]) and make_plan(second_path, *hosts[1:])

    wait_until(make_lossless_plans, "equal logs", timeout=180)
    export_step = ("salvage", "export", "--output", output_directory, "--plan")
    cluster.run(*export_step, first_path, "--host", hosts[0])
    # Host 0 is destroyed, and host 2 fails to export node 1 of the second plan.
    for path in (second_path, first_path):
        (output_directory / "backup.json").unlink()
        cluster.run(*export_step, path, "--host", hosts[1])
    assert not list(output_directory.glob("export-*"))
    start_from_backup(output_directory, target)
    assert [read_bytes(target, node_id, 0, 4) for node_id in (0, 1)] == [b"kept", b"kept"]


def test_killed_salvage_leaves_no_backup_without_tombstones(single_node):
    cluster, output_directory = single_node, single_node.directory / "salvaged"
    cluster.stop()
    for call_count in itertools.count(1):
        shutil.rmtree(output_directory, ignore_errors=True)
        for path in cluster.directory.glob("*.tombstone-*"):
            path.unlink()
        is_killed = run_until_killed("^fsync", call_count, "salvage", "--output", output_directory,
                                     "--cluster", cluster.cluster_file)
        if (output_directory / "backup.json").exists():
            assert list(cluster.directory.glob("node-0-0.tombstone-*"))
        if not is_killed:
            break
    assert call_count > 1


def test_intact_copy_without_direct_io_is_not_called_damaged(single_node, tmp_path):
    cluster = single_node
    cluster.run("write", 0, 0, "kept")
    cluster.stop()
    directory = cluster.directory / "node-0-0"
    original = directory.rename(tmp_path / "original")
    directory.mkdir()
    if subprocess.run(["mount", "-t", "ramfs", "none", directory]).returncode != 0:
        pytest.skip("cannot mount a ramfs")
    try:
        shutil.copytree(original, directory, dirs_exist_ok=True)
        result = cluster.run("salvage", "--dry-run", check=False)
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
    assert result.returncode == 1 and "cannot open for direct I/O" in result.stderr
    assert "--zero-node" not in result.stderr and "damaged" not in result.stderr


def make_update(value):
    return minitx.Minitransaction().write(0, UPDATE_OFFSET, value).write(1, UPDATE_OFFSET, value)


def commit_after_crash_of_voter(cluster, session):
    """Commits `new`. Replica 2 of node 1 has a vote, and crashes before the commit record.

    Returns False if it may lack the vote of the attempt that has committed.
    """
    def has_synced_vote():
        node = cluster.get_status()["nodes"][1]
        lsns = {each[key] for each in node["replicas"] for key in ("last_lsn", "synced_lsn")}
        return node["lock_count"] > 0 and len(lsns) == 1

    cluster.start()
    cluster.wait_until_healthy()
    session.execute(make_update(b"old"), timeout=60)
    pids = [replica["pid"] for replica in cluster.get_replicas(0)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        try:
            update = executor.submit(session.execute, make_update(b"new"), timeout=120)
            # The status waits 2 s for node 0, and a longer pause aborts the attempt.
            is_prepared = has_synced_vote()
            cluster.stop("--kill", "--node", 1, "--replica", 2)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        assert update.result().durable
        return is_prepared and update.result().attempt_count == 1


@pytest.mark.parametrize("has_new_primary", [False, True])
def test_durable_update_with_a_surviving_vote_is_not_torn(
    start_cluster, allocate_cluster, has_new_primary
):
    replica_count = 5 if has_new_primary else 3
    cluster, target = start_cluster(node_count=2, replica_count=replica_count), allocate_cluster()
    # A client can close before it has confirmed its last outcome.
    cluster.add_settings('client_expiry = "2s"', 'primary_timeout = "10s"')
    cluster.stop()
    cluster.start()
    cluster.wait_until_healthy()
    # With the timeout, this excludes any other change of the primary.
    wait_until(lambda: cluster.get_replicas(1)[0]["role"] == "primary", "the failback of node 1")

    def commit_with_new_client():
        with minitx.connect(str(cluster.cluster_file)) as client:
            return commit_after_crash_of_voter(cluster, client.create_session())

    wait_until(commit_with_new_client, "the commit of a first attempt", timeout=300)
    if has_new_primary:
        # The successor does not know where the log of replica 2 ends.
        kill_process(cluster.get_primary(1)["pid"], signal.SIGTERM)
    # Node 0 releases this outcome no earlier than that of `new`, unless it keeps the latter.
    cluster.run("exec", "add 0 0 1", "add 1 0 1", "--timeout", "60s")

    def get_outcome_count():
        return cluster.get_primary(0)["statistics"]["kept_outcome_count"]

    wait_until(lambda: get_outcome_count() <= 1, "the release of the outcomes on node 0")
    write_checkpointed_data(cluster)
    cluster.stop("--kill")
    for index in set(range(replica_count)) - {2}:
        shutil.rmtree(cluster.directory / f"node-1-{index}")
    salvage_cluster(cluster, target)
    values = [read_bytes(target, node_id, UPDATE_OFFSET, 3) for node_id in (0, 1)]
    assert values[0] == b"new"
    with expect_known_bug("OY7") if has_new_primary else contextlib.nullcontext():
        assert values[1] == b"new"
