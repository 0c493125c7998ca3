"""Root's commands in directories that belong to the service user."""

import os
import struct
import subprocess

import pytest
from local_cluster import MINITX, run_minitx

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing an owner requires root")

SERVICE_USER_ID = 65533


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    for path in [cluster.directory, *cluster.directory.rglob("*")]:
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    return cluster


@pytest.fixture
def private_file(tmp_path):
    path = tmp_path / "private" / "file"
    path.parent.mkdir(mode=0o700)
    path.write_text("private")
    return path


def create_service_link(path, target):
    if path.exists():
        path.rename(f"{path}.original")
    path.symlink_to(target)
    os.lchown(path, SERVICE_USER_ID, SERVICE_USER_ID)


def describe_directory(directory):
    return {path.name: (path.stat().st_uid, path.read_bytes()) for path in directory.iterdir()}


def test_edit_follows_no_link_at_a_temporary_name(cluster, private_file):
    # The shell keeps its pid, and runs the command once its input closes.
    command = ["sh", "-c", 'read line; exec "$@"', "sh", MINITX, "enlarge", "--size", "128MiB"]
    process = subprocess.Popen([*command, "--cluster", cluster.cluster_file], stdin=subprocess.PIPE)
    create_service_link(cluster.directory / f"cluster.toml.{process.pid}.tmp", private_file)
    process.communicate(timeout=60)
    assert describe_directory(private_file.parent) == {"file": (0, b"private")}
    assert "128MiB" in cluster.cluster_file.read_text()


@pytest.mark.parametrize("name, target", [
    ("node-0-0.log", "file"), ("proxy.log", "file"), ("node-0-0.lock", "new"),
    ("manager-0", "."), ("node-0-0/manifest.1", "file"),
])
def test_start_follows_no_link_of_the_service_user(cluster, private_file, name, target):
    cluster.stop()
    create_service_link(cluster.directory / name, private_file.parent / target)
    result = cluster.run("up", check=False)
    assert describe_directory(private_file.parent) == {"file": (0, b"private")}
    assert result.returncode == 1 and "does not belong to root" in result.stderr


def test_edit_follows_no_link_of_the_service_user_at_the_cluster_file(cluster, private_file):
    text = cluster.cluster_file.read_text()
    private_file.write_text(text)
    link = cluster.directory / "link.toml"
    create_service_link(link, private_file)
    result = run_minitx("enlarge", "--size", "128MiB", "--cluster", link, check=False)
    assert private_file.read_text() == text
    assert "does not belong to root" in result.stderr


def test_added_and_restored_replicas_belong_to_the_service_user(
    cluster, allocate_cluster, tmp_path
):
    cluster.run("backup", "--output", cluster.directory / "backup")
    backup_directory = (cluster.directory / "backup").rename(tmp_path / "backup")
    assert {path.stat().st_uid for path in backup_directory.rglob("*")} == {0}
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    assert (cluster.directory / "node-1-0/metadata.0").exists()
    assert {path.stat().st_uid for path in cluster.directory.rglob("*")} == {SERVICE_USER_ID}

    restored = allocate_cluster()
    restored.directory.mkdir()
    os.chown(restored.directory, SERVICE_USER_ID, SERVICE_USER_ID)
    run_minitx("restore", "--from", backup_directory, "--dir", restored.directory)
    replica_directory = restored.directory / "node-0-0"
    paths = [replica_directory, *replica_directory.iterdir()]
    assert {path.stat().st_uid for path in paths} == {SERVICE_USER_ID}


def test_edit_keeps_the_access_control_list(cluster):
    # Version 2, then (tag, permissions, id) of the owner, one user, the group, the mask and others.
    entries = [(1, 6, -1), (2, 4, 1234), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
    expected = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(cluster.cluster_file, "system.posix_acl_access", expected)
    cluster.run("enlarge", "--size", "128MiB")
    assert os.getxattr(cluster.cluster_file, "system.posix_acl_access") == expected
