"""Who reaches the managers at their descriptor limit, and after their list has changed."""

import contextlib
import socket

import minitx
import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, kill_process, run_in_background, run_program, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from test_monitoring import fetch_url

DESCRIPTOR_LIMIT = 192


@pytest.mark.parametrize("manager_count", [1, 3])
def test_idle_clients_leave_the_managers_to_replicas_and_commands(allocate_cluster, manager_count):
    cluster = allocate_cluster()
    cluster.start("--nodes", 1, "--managers", manager_count)
    cluster.stop()
    cluster.add_settings("use_proxy = false")
    for index in range(manager_count):
        run_program("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", MINITX, "up", "--manager", index,
                    "--dir", cluster.directory)
    cluster.start()
    cluster.wait_until_healthy()
    with contextlib.ExitStack() as clients:
        for _ in range(DESCRIPTOR_LIMIT):
            clients.enter_context(minitx.connect(cluster.cluster_file))
        cluster.run("enlarge", "--size", "2GiB")
        cluster.stop("--replica", 1, "--kill")
        cluster.start("--replica", 1)
        wait_until(lambda: len(cluster.get_replicas(0, "follower")) == 2, "the catch-up")
        kill_process(cluster.get_primary(0)["pid"])
        cluster.run("write", 0, 0, "x", "--timeout", "60s")


@pytest.fixture
def cluster_at_descriptor_limit(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.stop()
    cluster.add_settings("use_proxy = false")
    run_program("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", MINITX, "up", "--manager", 0,
                "--dir", cluster.directory)
    cluster.start()
    cluster.wait_until_healthy()
    with contextlib.ExitStack() as clients:
        for _ in range(DESCRIPTOR_LIMIT):
            clients.enter_context(minitx.connect(cluster.cluster_file))
        yield cluster


def test_status_names_the_descriptor_limit_of_a_manager(cluster_at_descriptor_limit):
    problems = cluster_at_descriptor_limit.get_status()["problems"]
    assert any("descriptor limit" in problem["next_step"] for problem in problems)


def test_status_reaches_a_full_manager_behind_stalled_handshakes(cluster_at_descriptor_limit):
    cluster = cluster_at_descriptor_limit
    host, port = cluster.get_status()["managers"][0]["address"].rsplit(":", 1)
    with contextlib.ExitStack() as sockets:
        # Each socket represents a client that gets no CPU time between connect and its first send.
        for _ in range(256):
            sockets.enter_context(socket.create_connection((host, int(port))))
        role = cluster.get_status()["managers"][0]["role"]
    with expect_known_bug("PX4"):
        assert role == "leader"


def test_exporter_reports_added_managers(allocate_cluster):
    hosts = reserve_hosts()
    cluster, address = start_on_hosts(allocate_cluster(), hosts), f"{hosts[0]}:9740"

    def count_managers():
        return fetch_url(f"http://{address}/metrics")[1].count("\nminitx_manager_up{")

    with run_in_background(MINITX, "exporter", "--cluster", cluster.directory, "--listen", address):
        wait_until(lambda: count_managers() == 1, "the exporter")
        cluster.run("add-managers")
        wait_until(lambda: count_managers() == 3, "the added managers")
