"""`minitx salvage` with sources that are unmounted, destroyed, damaged or from another backup."""

import json
import os
import shutil
import subprocess
import time

import pytest
from local_cluster import MINITX, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from salvaged_clusters import list_data_directories, list_incomplete_nodes, start_from_backup
from test_salvage import damage_stored_text, read_bytes


def plan_salvage(cluster, *options):
    """Summarizes the stopped `cluster`, and returns the path of the plan."""
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    cluster.run("salvage", "summarize", "--output", summary_path)
    cluster.run("salvage", "plan", summary_path, "--output", plan_path, *options)
    return plan_path


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace requires root")
def test_cutover_needs_one_writable_disk_of_two(allocate_cluster):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(1), "--replicas", 1)
    cluster.stop()
    plan_path = plan_salvage(cluster)

    def cut_over(read_only_directory):
        script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
        return subprocess.run(
            ["unshare", "--mount", "sh", "-c", script, read_only_directory, MINITX, "salvage",
             "cutover", "--cluster", cluster.cluster_file, "--plan", plan_path],
            capture_output=True, text=True,
        )

    result = cut_over(cluster.directory)
    assert result.returncode == 1 and "Read-only file system" in result.stderr
    result = cut_over(cluster.directory / "data")
    assert result.returncode == 0, result.stderr
    result = cluster.run("node", "--node", 0, check=False)
    assert result.returncode == 2 and "was salvaged" in result.stderr


def test_cutover_fails_if_a_summarized_copy_is_missing(single_node):
    cluster = single_node
    cluster.stop()
    plan_path = plan_salvage(cluster)
    unmounted = (cluster.directory / "node-0-0").rename(cluster.directory / "unmounted")
    result = cluster.run("salvage", "cutover", "--plan", plan_path, check=False)
    assert result.returncode == 1 and "had a copy at its summary" in result.stderr
    unmounted.rename(cluster.directory / "node-0-0")
    cluster.run("salvage", "cutover", "--plan", plan_path)


def test_disk_that_is_mounted_after_the_cutover_starts_no_server(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts)
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    cluster.stop("--kill")
    plan_path = plan_salvage(cluster, "--without", hosts[2])
    data_root = list_data_directories(cluster)[0].parent
    unmounted = data_root.rename(cluster.directory / "unmounted")
    cluster.run("salvage", "cutover", "--plan", plan_path, "--host", hosts[2])
    shutil.rmtree(data_root)
    unmounted.rename(data_root)
    assert "was salvaged" in cluster.run("up", "--host", hosts[2], check=False).stderr


def test_host_that_is_destroyed_after_its_summary_is_no_source(allocate_cluster):
    hosts = reserve_hosts()
    cluster, target = start_on_hosts(allocate_cluster(), hosts), allocate_cluster()
    cluster.run("exec", "write 0 0 first", "write 1 0 other", "--timeout", "60s")
    cluster.stop()
    plan_path = plan_salvage(cluster, "--without", hosts[0])
    backup_directory = cluster.directory / "salvaged"
    for host in hosts[1:]:
        cluster.run("salvage", "export", "--host", host, "--plan", plan_path,
                    "--output", backup_directory)
    (report_path,) = backup_directory.glob("salvage-*.json")
    assert json.loads(report_path.read_text())["destroyed_hosts"] == [hosts[0]]
    start_from_backup(backup_directory, target)
    target.run("exec", "compare 0 0 first", "compare 1 0 other")


def test_nodes_of_two_backups_are_not_joined(start_cluster, allocate_cluster):
    source, cluster = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    for name in ("old", "new"):
        source.run("exec", f"write 0 0 {name}", f"write 1 0 {name}")
        source.run("backup", "--output", source.directory / f"{name}-backup")
        run_minitx("salvage", "--from", source.directory / f"{name}-backup",
                   "--output", source.directory / name)
    run_minitx("restore", "--from", source.directory / "old", "--dir", cluster.directory,
               "--replicas", 1)
    shutil.rmtree(cluster.directory / "node-1-0")
    cluster.run("restore", "--from", source.directory / "new", "--node", 1)
    result = cluster.run("salvage", "--dry-run", check=False)
    assert result.returncode == 1 and result.stderr.count("backup_id=") == 2


def test_exports_of_a_repeated_plan_are_one_backup(start_cluster, allocate_cluster):
    cluster, target = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    cluster.run("exec", "write 0 0 first", "write 1 0 other")
    cluster.stop()

    def export_backup(name):
        cluster.run("salvage", "export", "--plan", plan_salvage(cluster),
                    "--output", cluster.directory / name)
        return cluster.directory / name

    first_backup = export_backup("first")
    first_time = int(time.time())
    wait_until(lambda: int(time.time()) > first_time, "the next second")
    second_backup = export_backup("second")
    run_minitx("restore", "--from", first_backup, "--dir", target.directory, "--replicas", 1)
    shutil.rmtree(target.directory / "node-1-0")
    target.run("restore", "--from", second_backup, "--node", 1)
    target.start()
    target.run("exec", "compare 0 0 first", "compare 1 0 other")


@pytest.mark.parametrize("fault", ["damaged_log", "missing_node"])
def test_backup_keeps_its_other_nodes(start_cluster, allocate_cluster, fault):
    cluster, target = start_cluster(node_count=2, replica_count=1), allocate_cluster()
    cluster.run("write", 0, 0, "intact")
    cluster.run("write", 1, 0, "damage")
    backup_directory, output_directory = cluster.directory / "backup", cluster.directory / "output"
    cluster.run("backup", "--output", backup_directory)
    arguments = ["salvage", "--from", backup_directory, "--output", output_directory, "--json"]
    if fault == "damaged_log":
        damage_stored_text(backup_directory.glob("node-1/log-*"), b"damage")
    else:
        shutil.rmtree(backup_directory / "node-1")
    if "--zero-node 1" in run_minitx(*arguments, check=False).stderr:
        arguments += ["--zero-node", 1]
    assert "--accept-data-loss" in run_minitx(*arguments, check=False).stderr
    report = json.loads(run_minitx(*arguments, "--accept-data-loss").stdout)
    assert list_incomplete_nodes(report) == [1]
    start_from_backup(output_directory, target)
    assert read_bytes(target, 0, 0, 6) == b"intact"


def test_node_of_a_later_backup_is_refused(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    for name in ("old", "new"):
        cluster.run("write", 1, 0, name)
        cluster.run("backup", "--output", cluster.directory / name)
    shutil.rmtree(cluster.directory / "old" / "node-1")
    (cluster.directory / "new" / "node-1").rename(cluster.directory / "old" / "node-1")
    result = run_minitx("salvage", "--from", cluster.directory / "old", "--dry-run", check=False)
    assert result.returncode == 1 and "does not match backup.json" in result.stderr


def test_replaced_replica_with_its_own_cluster_file_is_not_lossless(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=2)
    old_file_text = cluster.cluster_file.read_text()
    # Both replicas then have a log with the node's failure entry.
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    cluster.stop("--kill", "--node", 0, "--replica", 1)
    cluster.run("replace", "--node", 0, "--replica", 1, "--with", "127.0.0.1")
    cluster.run("write", 0, 0, "new", "--timeout", "60s")
    cluster.stop("--kill")
    for directory in list_data_directories(cluster):
        shutil.rmtree(directory)
    cluster.cluster_file.write_text(old_file_text)
    report = cluster.run_json("salvage", "--dry-run")
    assert not report["is_lossless"]


def test_superseded_directory_proves_no_node_complete(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    wait_until(lambda: len({each["synced_lsn"] for each in cluster.get_replicas(0)}) == 1,
               "equal synced LSNs")
    directory, former_directory = cluster.directory / "node-0-2", cluster.directory / "former"
    cluster.stop("--node", 0, "--replica", 2)
    directory.rename(former_directory)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.stop("--kill", "--node", 0, "--replica", 1)
    cluster.run("write", 0, 0, "new", "--timeout", "60s")
    cluster.stop("--kill")
    # No witness of the second update survives.
    for name in ("manager-0", "node-0-0", "node-0-2"):
        shutil.rmtree(cluster.directory / name)
    former_directory.rename(directory)
    assert list_incomplete_nodes(cluster.run_json("salvage", "--dry-run")) == [0]
