"""Arguments and repetitions of `replace` and `release`, and the advice for a planned node."""

import tomllib
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from loopback_hosts import reserve_hosts, start_on_hosts


@pytest.mark.parametrize("moved_count", [1, 2])
def test_repeated_replace_starts_the_replicas_that_have_moved(allocate_cluster, moved_count):
    *hosts, new_host = reserve_hosts(4)
    cluster = start_on_hosts(allocate_cluster(), hosts)
    cluster.wait_until_healthy()
    cluster.stop("--kill", "--host", hosts[2])
    # This leaves the state of a command that is interrupted after these moves.
    for node_id in range(moved_count):
        cluster.run("replace", "--host", hosts[2], "--node", node_id, "--with", new_host,
                    "--no-start")
    cluster.run("replace", "--host", hosts[2], "--with", new_host, check=moved_count == 1)
    with expect_known_bug("TOOLS1"):
        assert not any(cluster.get_replicas(node_id, "down") for node_id in range(2))


def test_data_directory_of_replace_may_end_with_a_slash(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.wait_until_healthy()
    directory = cluster.directory / "replacement"
    cluster.run("replace", "--node", 0, "--replica", 2, "--with", *reserve_hosts(1),
                "--data-directory", f"{directory}/")
    assert Path(f"{directory}.log").exists() and not list(directory.glob(".*"))


def test_sole_replica_does_not_move_to_the_port_of_the_proxy(allocate_cluster):
    old_host, new_host = reserve_hosts(2)
    cluster = start_on_hosts(allocate_cluster(), [old_host], "--replicas", 1)
    directory = cluster.get_primary(0)["data_directory"]
    cluster.stop()
    manager_address = tomllib.loads(cluster.cluster_file.read_text())["managers"][0]["address"]
    release = ("release", directory, "--to", f"{new_host}:{int(manager_address.split(':')[1]) - 1}")
    result = cluster.run(*release, check=False)
    assert result.returncode == 2 and "proxy_port=" in result.stderr
    # This option needs no cluster.toml.
    cluster.run(*release, "--source-gone")
    result = cluster.run("replace", "--node", 0, "--replica", 0, "--with", new_host,
                         "--data-directory", directory, "--no-start", check=False)
    assert result.returncode == 2 and "proxy_port=" in result.stderr


def test_status_advises_no_salvage_for_an_unformatted_planned_node(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    for path in cluster.directory.glob("node-1-?/*"):
        path.unlink()
    cluster.run("up", "--node", 1, "--replica", 0, "--timeout", "1s", check=False)

    def find_next_step():
        status = cluster.get_status()
        if status["nodes"][1]["needs_operator"]:
            return next(each["next_step"] for each in status["problems"]
                        if each["subject"] == "node 1")

    next_step = wait_until(find_next_step, "the report of the unformatted replica")
    assert "`minitx format`" in next_step and "salvage" not in next_step
