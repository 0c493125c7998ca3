"""`minitx salvage export` after the cluster has served again, or a host has been destroyed."""

import shutil

import pytest

from loopback_hosts import reserve_hosts, start_on_hosts
from salvaged_clusters import describe_sources, start_from_backup


def test_repeated_export_refuses_a_source_that_has_served_since_its_summary(single_node):
    cluster = single_node
    cluster.run("write", 0, 0, "old")
    cluster.stop()
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    cluster.run("salvage", "summarize", "--output", summary_path)
    cluster.run("salvage", "plan", summary_path, "--output", plan_path)
    export_step = ("salvage", "export", "--plan", plan_path, "--output",
                   cluster.directory / "salvaged")
    cluster.run(*export_step)

    cluster.start()
    cluster.run("write", 0, 0, "new")
    cluster.stop()
    result = cluster.run(*export_step, check=False)
    assert result.returncode == 1 and "has changed since its summary" in result.stderr


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_export_keeps_the_finished_node_of_a_destroyed_source(allocate_cluster, has_old_copy):
    hosts = reserve_hosts(2)
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", hosts[0],
                             "--replicas", 1)
    source_directory = cluster.directory / "data" / "node-1-0"
    cluster.run("write", 1, 0, "stale")
    cluster.stop()
    shutil.copytree(source_directory, cluster.directory / "old-copy")
    cluster.start()
    cluster.run("exec", "write 0 0 first", "write 1 0 other")
    cluster.stop()
    output_directory, plan_path = cluster.directory / "salvaged", cluster.directory / "plan"

    def export_nodes(summary_name, *plan_options, export_options=()):
        cluster.run("salvage", "plan", cluster.directory / summary_name, "--output", plan_path,
                    *plan_options)
        return cluster.run("salvage", "export", "--plan", plan_path, "--output", output_directory,
                           *export_options, check=False)

    cluster.run("salvage", "summarize", "--output", cluster.directory / "first-summary")
    assert export_nodes("first-summary").returncode == 0
    shutil.rmtree(source_directory)
    if has_old_copy:
        (cluster.directory / "old-copy").rename(source_directory)
    (output_directory / "backup.json").unlink()
    finished_files = describe_sources([output_directory])
    cluster.run("salvage", "summarize", "--output", cluster.directory / "second-summary")
    result = export_nodes("second-summary", "--accept-data-loss",
                          *([] if has_old_copy else ["--zero-node", 1]))
    assert result.returncode == 1 and "node-1 is the finished export" in result.stderr
    assert describe_sources([output_directory]) == finished_files

    # The first summaries give the first plan again, with which the surviving host finishes.
    assert export_nodes("first-summary", export_options=("--host", hosts[0])).returncode == 0
    cluster.run("salvage", "cutover", "--plan", plan_path, "--host", hosts[0])
    target = allocate_cluster()
    start_from_backup(output_directory, target)
    target.run("exec", "compare 0 0 first", "compare 1 0 other")
