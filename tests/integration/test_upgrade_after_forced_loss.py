"""A loss that the operator has accepted under 0.2.1 must not stop the upgraded cluster."""

import shutil

import pytest
from forced_loss_data import ARCHIVE
from local_cluster import run_minitx, wait_until
from released_data import describe_nodes
from test_compatibility import address_lock, extract_cluster, load_expected_state  # noqa: F401


def start_and_list_wait_kinds(cluster):
    """Returns each node's wait_kind, once all nodes serve or one needs the operator."""
    cluster.run("up", check=False)

    def find_final_nodes():
        status = cluster.get_status()
        is_final = status["healthy"] or any(node["needs_operator"] for node in status["nodes"])
        return is_final and status["nodes"]

    return [node["wait_kind"] for node in wait_until(find_final_nodes, "the result of the start")]


def restore_backup(cluster, target):
    run_minitx("restore", "--from", cluster.directory / "backup", "--dir", target.directory)
    return target


@pytest.mark.parametrize("uses_backup", [False, True], ids=["directories", "backup"])
def test_cluster_serves_after_a_forced_recovery_without_loss(allocate_cluster, uses_backup):
    source = extract_cluster(ARCHIVE, "current", allocate_cluster())
    cluster = restore_backup(source, allocate_cluster()) if uses_backup else source
    assert start_and_list_wait_kinds(cluster) == ["none", "none"]
    assert describe_nodes(cluster) == load_expected_state(source.directory)["nodes"]


@pytest.mark.parametrize("uses_backup", [False, True], ids=["directories", "backup"])
def test_cluster_serves_after_an_accepted_loss(allocate_cluster, uses_backup):
    source = extract_cluster(ARCHIVE, "lagging", allocate_cluster())
    cluster = restore_backup(source, allocate_cluster()) if uses_backup else source
    for _ in range(2):
        assert start_and_list_wait_kinds(cluster) == ["none", "none"]
        assert describe_nodes(cluster) == load_expected_state(source.directory)["nodes"]
        cluster.stop()


def test_cluster_serves_after_an_accepted_loss_and_a_new_backup(allocate_cluster):
    source = extract_cluster(ARCHIVE, "lagging", allocate_cluster())
    assert start_and_list_wait_kinds(source) == ["none", "none"]
    shutil.rmtree(source.directory / "backup")
    source.run("backup", "--output", source.directory / "backup")
    cluster = restore_backup(source, allocate_cluster())
    assert start_and_list_wait_kinds(cluster) == ["none", "none"]
    assert describe_nodes(cluster) == load_expected_state(source.directory)["nodes"]
