"""Salvages a LocalCluster into a new one."""

import hashlib
import json
import tomllib

from local_cluster import run_minitx


def list_data_directories(cluster):
    config = tomllib.loads(cluster.cluster_file.read_text())
    servers = config["managers"] + [each for node in config["nodes"] for each in node["replicas"]]
    return [cluster.directory / server["data_directory"] for server in servers]


def describe_sources(directories):
    """Returns the digest and the modification time of every file."""
    return {
        path: (hashlib.sha256(path.read_bytes()).hexdigest(), path.stat().st_mtime_ns)
        for directory in directories for path in directory.rglob("*") if path.is_file()
    }


def start_from_backup(backup_directory, target, replica_count=1):
    run_minitx("restore", "--from", backup_directory, "--dir", target.directory,
               "--replicas", replica_count)
    target.start()


def salvage_cluster(cluster, target, *options, replica_count=1):
    """Kills `cluster`, starts `target` with its bytes, and returns the report.

    Asserts that exactly a report with a possible loss needs --accept-data-loss, and that no source
    changes.
    """
    cluster.stop("--kill")
    sources = describe_sources(list_data_directories(cluster))
    backup_directory = cluster.directory / "salvaged"
    arguments = ("salvage", "--output", backup_directory, *options)
    result = cluster.run(*arguments, "--json", check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == (0 if report["is_lossless"] else 1), result.stderr
    if not report["is_lossless"]:
        assert "--accept-data-loss" in result.stderr
        assert not (backup_directory / "backup.json").exists()
        assert not list(cluster.directory.rglob("*.tombstone-*"))
        report = cluster.run_json(*arguments, "--accept-data-loss")
    assert describe_sources(list_data_directories(cluster)) == sources
    start_from_backup(backup_directory, target, replica_count)
    return report


def list_incomplete_nodes(report):
    return [node["node_id"] for node in report["nodes"] if not node["is_complete"]]
