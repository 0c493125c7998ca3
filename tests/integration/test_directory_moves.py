"""`minitx release`, and the move of a node's only replica."""

import os
import shutil
import subprocess

import pytest
from local_cluster import MINITX, run_minitx
from loopback_hosts import reserve_hosts, start_on_hosts


def test_whole_host_moves_and_its_old_directories_do_not_serve(allocate_cluster):
    old_host, new_host = reserve_hosts(2)
    cluster = start_on_hosts(allocate_cluster(), [old_host], "--replicas", 1)
    cluster.run("exec", "write 0 0 old", "write 1 0 old")
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    sources = [cluster.get_primary(node_id)["data_directory"] for node_id in range(2)]
    cluster.stop("--kill")
    for node_id, source in enumerate(sources):
        cluster.run("release", source, "--to", f"{new_host}:{7500 + node_id}")
        destination = shutil.copytree(source, f"{source}-moved")
        cluster.run("replace", "--node", node_id, "--replica", 0, "--with", new_host,
                    "--data-directory", destination)
    cluster.run("replace", "--manager", 0, "--with", new_host)
    cluster.run("exec", "compare 0 0 old", "compare 1 0 old", "write 0 0 new", "--timeout", "60s")
    cluster.stop()

    try:
        result = run_minitx("up", "--cluster", old_file, check=False)
        assert result.returncode != 0 and "has been released" in result.stderr
        result = run_minitx("read", 0, 0, 3, "--timeout", "1s", "--cluster", old_file, check=False)
        assert result.returncode != 0
    finally:
        run_minitx("down", "--kill", "--cluster", old_file)
    assert run_minitx("node", "--node", 0, "--cluster", old_file, check=False).returncode == 2


def test_release_refuses_a_copy_while_its_source_exists(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    source, (new_host,) = cluster.directory / "node-0-0", reserve_hosts(1)
    copy = shutil.copytree(source, cluster.directory / "copy")
    result = cluster.run("release", copy, "--to", f"{new_host}:7500", check=False)
    assert result.returncode != 0 and f"source_directory={source}" in result.stderr
    assert (copy / "membership.0").read_bytes() == (source / "membership.0").read_bytes()


def change_data_directory(cluster):
    """Lets the only replica serve from another path, stops it, and returns that path."""
    cluster.stop()
    source = (cluster.directory / "node-0-0").rename(cluster.directory / "moved")
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("node-0-0", "moved"))
    cluster.start()
    cluster.run("write", 0, 0, "old")
    cluster.stop()
    return source


def test_release_refuses_a_copy_of_a_source_with_a_new_path(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    source = change_data_directory(cluster)
    copy = shutil.copytree(source, cluster.directory / "copy")
    result = cluster.run("release", copy, "--to", f"{reserve_hosts(1)[0]}:7500", check=False)
    assert result.returncode != 0 and "may be a copy" in result.stderr
    assert (copy / "membership.0").read_bytes() == (source / "membership.0").read_bytes()


def test_release_refuses_a_copy_at_the_first_path_of_its_source(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    source = change_data_directory(cluster)
    copy = shutil.copytree(source, cluster.directory / "node-0-0")
    result = cluster.run("release", copy, "--to", f"{reserve_hosts(1)[0]}:7500", check=False)
    assert result.returncode != 0 and f"source_directory={source}" in result.stderr
    cluster.run("release", source, "--to", f"{reserve_hosts(1)[0]}:7500")


def test_release_refuses_a_configured_copy_that_has_never_started(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    source = change_data_directory(cluster)
    copy = shutil.copytree(source, cluster.directory / "node-0-0")
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("moved", "node-0-0"))
    result = cluster.run("release", copy, "--to", f"{reserve_hosts(1)[0]}:7500", check=False)
    assert result.returncode != 0 and f"source_directory={source}" in result.stderr


def test_release_refuses_the_original_of_a_source_with_a_new_path(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    original, address = cluster.directory / "node-0-0", f"{reserve_hosts(1)[0]}:7500"
    source = shutil.copytree(original, cluster.directory / "moved")
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("node-0-0", "moved"))
    cluster.start()
    cluster.run("write", 0, 0, "new")
    cluster.stop()
    result = run_minitx("release", original, "--to", address, check=False)
    assert result.returncode == 2 and "--cluster" in result.stderr
    result = cluster.run("release", original, "--to", address, check=False)
    assert result.returncode != 0 and f"source_directory={source}" in result.stderr
    cluster.run("release", source, "--to", address)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace requires root")
def test_release_on_another_host_needs_a_statement(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    # The new namespace has no address.
    command = ["unshare", "--net", MINITX, "release", cluster.directory / "node-0-0",
               "--cluster", cluster.cluster_file, "--to", f"{reserve_hosts(1)[0]}:7500"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0 and "may be a copy" in result.stderr
    subprocess.run([*command, "--source-gone"], check=True)


def test_invalid_releases_and_moves_change_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    source, (new_host,) = cluster.directory / "node-0-0", reserve_hosts(1)
    used_address = cluster.get_primary(1)["address"]

    def get_release_error(directory, address):
        return cluster.run("release", directory, "--to", address, check=False).stderr

    def get_move_error(node_id, host):
        return cluster.run("replace", "--node", node_id, "--replica", 0, "--with", host,
                           "--data-directory", source, check=False).stderr

    cluster.run("write", 0, 0, "kept")
    assert str(source) in get_release_error(source, f"{new_host}:7500")
    cluster.stop("--replica", 0)
    assert "missing" in get_release_error(tmp_path / "missing", f"{new_host}:7500")
    assert new_host in get_release_error(source, new_host)
    assert "already in use" in get_release_error(source, used_address)
    cluster.run("release", source, "--to", "127.0.0.2:7500")
    assert "released to another host" in get_move_error(0, new_host)
    assert "--from 127.0.0.2:7500" in get_release_error(source, f"{new_host}:7500")
    cluster.run("release", source, "--from", "127.0.0.2:7500", "--to", f"{new_host}:65535")
    assert "holds another node" in get_move_error(1, new_host)
    assert get_move_error(0, new_host) == ""
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"
