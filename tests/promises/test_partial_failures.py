"""Broken links, lagging followers and slow hosts, on hosts in network namespaces."""

import json
import os
import threading

import pytest

from promises.environment import wait_until
from promises.network import can_create_namespaces
from promises.up_cluster import UpCluster


@pytest.fixture
def cluster(request, tmp_path):
    """Node N has its primary on host N. The optional parameter has the settings."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with UpCluster(tmp_path, 3, 3, getattr(request, "param", {})) as cluster:
        yield cluster


def list_problems(cluster, kind="problems", host=None):
    problems = cluster.get_status(host)[kind]
    return " ".join(f"{each['subject']}: {each['cause']}" for each in problems)


def add_to_counters(cluster):
    cluster.run_command("exec", "add 0 0 1", "add 1 0 1", "add 2 0 1", "--timeout", "30s")


@pytest.mark.parametrize("direction_count", [1, 2])
def test_locks_of_dead_clients_are_resolved_across_a_cut_link(cluster, direction_count):
    first, second = cluster.hosts[:2]
    with cluster.network.drop_packets([(first, second), (second, first)][:direction_count]):
        report = cluster.run_command(
            "bench", "hot", "--scenario", "killed-coordinator", "--duration", "1s", "--json")
        assert json.loads(report.stdout)["verified"]
        wait_until(
            lambda: f"link from {first.address} to {second.address}: broken"
            in list_problems(cluster), "the report of the broken link")
        assert cluster.run_command("status", "--check", check=False).returncode == 1
        wait_until(
            lambda: all(node["available"] and node["lock_count"] == 0
                        for node in cluster.get_status()["nodes"]), "the release of all locks")


def test_clients_reach_a_primary_across_a_cut_link_and_return_to_it(cluster):
    add_to_counters(cluster)
    host = cluster.hosts[1]
    with cluster.network.drop_packets([(host, cluster.client_host)]):
        add_to_counters(cluster)
        # `status` connects directly, and the leading manager may be behind the cut.
        wait_until(lambda: f"to {host.address}: broken" in list_problems(cluster, host=host),
                   "the report")
    cluster.wait_until_healthy()
    assert cluster.run_command("read", 1, 0, 1).stdout == "02\n"


def test_check_fails_while_a_follower_lags(cluster, tmp_path):
    data_file = tmp_path / "random"
    data_file.write_bytes(os.urandom(48 << 20))
    follower = next(
        replica for replica in cluster.list_replicas()
        if replica["node_id"] == 0 and replica["role"] == "follower")
    with cluster.network.limit_inbound_rate(follower["host"], "8mbit"):
        cluster.run_command("load", 0, 0, data_file, "--overwrite")
        assert cluster.run_command("status", "--check", check=False).returncode == 1
        wait_until(
            lambda: f"({follower['address']}): lagging" in list_problems(cluster), "the lag report")
    wait_until(
        lambda: cluster.run_command("status", "--check", check=False).returncode == 0, "no lag")


# No single stop is long enough for a failover.
@pytest.mark.parametrize("cluster", [{"primary_timeout": "4s"}], indirect=True)
def test_throttled_host_loses_its_primaries(cluster):
    host = cluster.hosts[2]
    stop_event = threading.Event()
    thread = threading.Thread(target=cluster.throttle_replicas, args=(host, stop_event))
    thread.start()
    load = cluster.start_command(
        "bench", "kv", "--clients", 1, "--rate", 200, "--duration", "120s", "--spread")
    try:
        wait_until(lambda: host.address in list_problems(cluster, "warnings"), "the warning")
        wait_until(
            lambda: [replica["host"] != host for replica in cluster.list_replicas()
                     if replica["role"] == "primary"] == [True] * 3, "the hand-over")
    finally:
        load.kill()
        load.communicate()
        stop_event.set()
        thread.join()
