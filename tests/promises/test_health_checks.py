"""`minitx status`, /ready, the metrics and the alerts under faults of links and disks."""

import contextlib
import itertools
import subprocess

import pytest

from promises.alerts import find_firing_alerts
from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX, wait_until
from promises.network import can_create_namespaces

FETCH_SCRIPT = """
import http.client, sys
connection = http.client.HTTPConnection("127.0.0.1", 9740)
connection.request("GET", sys.argv[1])
response = connection.getresponse()
print(response.status, response.read().decode(), sep="\\n")
"""


@pytest.fixture
def use_fault_disks():
    return False


@pytest.fixture
def cluster(tmp_path, use_fault_disks):
    """Has a manager on a host of its own, and an exporter on the control host."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    options = ClusterOptions(3, use_fault_disks=use_fault_disks)
    with Cluster(tmp_path / "cluster", options) as cluster:
        command = [MINITX, "exporter", "--cluster", str(cluster.cluster_file),
                   "--listen", "127.0.0.1:9740"]
        with subprocess.Popen(cluster.control_host.wrap_command(command)) as exporter:
            try:
                wait_until(lambda: fetch_page(cluster, "/ready")[0] == "200", "the exporter")
                wait_until_silent(cluster)
                yield cluster
            finally:
                exporter.kill()


def fetch_page(cluster, path):
    """Returns the status code and the body, which are empty without an exporter."""
    command = cluster.control_host.wrap_command(["/usr/bin/python3", "-c", FETCH_SCRIPT, path])
    return subprocess.run(command, capture_output=True, text=True).stdout.partition("\n")[::2]


def get_alerts(cluster):
    return find_firing_alerts(cluster.directory, [fetch_page(cluster, "/metrics")[1]])


def wait_until_silent(cluster):
    cluster.wait_until_healthy()
    wait_until(lambda: not get_alerts(cluster), "the end of all alerts")


def wait_for_waiting_failovers(cluster, expected_cause):
    wait_until(lambda: expected_cause in cluster.run_command("status"), expected_cause)
    assert cluster.execute_command("status", "--check").returncode == 1
    cluster.run_command("write", 0, 0, "x", "--timeout", "60s")
    wait_until(lambda: fetch_page(cluster, "/ready")[0] == "200", "readiness")
    expected_alerts = {"Failovers would wait", "The cluster is not healthy"}
    wait_until(lambda: expected_alerts <= get_alerts(cluster), f"alerts={expected_alerts}")


@contextlib.contextmanager
def cut_links(cluster, server_pairs):
    links = [(source.host, target.host) for pair in server_pairs
             for source, target in (pair, pair[::-1])]
    with cluster.get_network().drop_packets(links):
        yield


def test_partitioned_node_without_a_manager_is_unavailable(cluster):
    cluster.managers[0].kill_process()
    with cut_links(cluster, itertools.combinations(cluster.get_replicas(0), 2)):
        wait_until(lambda: str(cluster.get_node_status(0)).count("no contact with a primary") >= 2,
                   "isolated followers")
        assert not cluster.get_node_status(0)["available"]
        wait_until(lambda: fetch_page(cluster, "/ready")[0] == "503", "a failed readiness check")
        assert "A node is down" in get_alerts(cluster)


def test_node_that_the_leader_does_not_reach_is_available(cluster):
    with cut_links(cluster, itertools.product(cluster.managers, cluster.replicas)):
        wait_for_waiting_failovers(cluster, "does not reach the replicas of serving nodes")
    wait_until_silent(cluster)


def test_broken_link_between_followers_is_a_problem(cluster):
    preferred, *followers = cluster.get_replicas(0)
    wait_until(lambda: preferred in cluster.wait_until_healthy(), "the preferred primary")
    with cut_links(cluster, [followers]):
        wait_for_waiting_failovers(cluster, "a failover may wait")
    wait_until_silent(cluster)


@pytest.mark.parametrize("use_fault_disks", [True])
@pytest.mark.parametrize("fault", ["sync_error", "full"])
def test_failed_disk_of_an_idle_manager_is_a_problem(cluster, fault):
    if "disk" not in cluster.get_capabilities():
        pytest.skip("mounting a FUSE file system is not permitted")
    # Meanwhile the manager stores the last persisted LSNs.
    cluster.wait_until_idle()
    cluster.run_command("top", "--count", 3, "--interval", "1s")
    cluster.managers[0].send_disk_command(fault)
    wait_for_waiting_failovers(cluster, "has not stored the leader's state")
    cluster.managers[0].send_disk_command("heal")
    wait_until_silent(cluster)
