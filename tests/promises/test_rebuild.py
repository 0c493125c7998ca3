"""The rebuild of a lost host's replicas, on hosts in network namespaces."""

import os
import signal

import pytest

from promises.environment import wait_until
from promises.network import can_create_namespaces
from promises.up_cluster import UpCluster

NODE_COUNT = 2


@pytest.fixture
def cluster(tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with UpCluster(tmp_path, 4, NODE_COUNT, {"rebuild_delay": "3s"}) as cluster:
        yield cluster


def increment_counters(cluster):
    """Returns the old values."""
    items = [f"{verb} {node_id} 0 {operand}" for node_id in range(NODE_COUNT)
             for verb, operand in (("read", 1), ("add", 1))]
    return cluster.run_command("exec", *items, "--timeout", "60s").stdout


def test_replicas_of_a_lost_host_return_by_themselves(cluster):
    lost_host = cluster.list_replicas()[0]["host"]
    old_file = cluster.get_cluster_file(cluster.hosts[0]).read_text()
    increment_counters(cluster)
    cluster.run_command("down", "--kill", host=lost_host)
    cluster.wait_until_rebuilt(lost_host)
    replicas = cluster.list_replicas()
    assert len({(replica["node_id"], replica["host"]) for replica in replicas}) == 3 * NODE_COUNT
    assert "01" in increment_counters(cluster)

    # The agent starts a rebuilt replica again after its crash.
    rebuilt = next(replica for replica in replicas if "rebuilt-" in replica["data_directory"])
    os.kill(rebuilt["pid"], signal.SIGKILL)

    def find_rebuilt():
        return cluster.list_replicas()[replicas.index(rebuilt)]

    wait_until(lambda: find_rebuilt()["pid"] not in (None, rebuilt["pid"]), "a new process")

    # The lost host returns with its old file.
    assert "was rebuilt at" in cluster.run_command("up", host=lost_host).stderr
    cluster.wait_until_healthy()
    result = cluster.run_command("node", "--node", 0, "--replica", 0, host=lost_host, check=False)
    assert result.returncode == 2 and "not a member" in result.stderr

    # No cluster.toml lists the rebuilt replicas, and every node needs all its replicas to restart.
    for host in cluster.hosts:
        cluster.run_command("down", "--kill", host=host)
    assert not any(replica["pid"] for replica in cluster.list_replicas())
    for host in cluster.hosts:
        assert cluster.get_cluster_file(host).read_text() == old_file
        cluster.run_command("up", host=host, check=False)
    cluster.wait_until_healthy()
    assert "02" in increment_counters(cluster)


def test_agent_in_the_foreground_runs_and_stops_the_replicas_of_a_spare_host(tmp_path):
    """This is how systemd runs it."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with UpCluster(tmp_path, 3, 1, {"rebuild_delay": "2s"}) as cluster:
        spare_host, lost_host = cluster.client_host, cluster.hosts[2]
        cluster.run_command("down", "--kill", host=lost_host)
        wait_until(lambda: "no idle host" in cluster.run_command("status").stdout, "the reason")
        for _ in range(2):
            with cluster.start_command(
                "agent", "--host", spare_host.address, "--data-root", tmp_path / "spare"
            ) as agent:
                try:
                    cluster.wait_until_rebuilt(lost_host)
                finally:
                    agent.terminate()
                    agent.communicate()
            assert agent.returncode == 0
            wait_until(lambda: cluster.list_replicas()[2]["role"] == "down", "the replica's exit")
            assert cluster.list_replicas()[2]["host"] == spare_host
