"""Links between the proxies of hosts in network namespaces, with TLS."""

import contextlib
import itertools
import re
import signal

import pytest

from promises.clients import ClientPool
from promises.cluster import Cluster, ClusterOptions
from promises.environment import wait_until
from promises.network import can_create_namespaces
from promises.resources import list_tcp_peers

PROXY_PORT = 6000


@pytest.fixture
def settings():
    return {}


@pytest.fixture
def manager_count():
    return 1


@pytest.fixture
def cluster(tmp_path, settings, manager_count):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    options = ClusterOptions(
        3, "16MiB", manager_count=manager_count, use_fault_disks=False, use_proxies=True,
        settings={"proxy_port": PROXY_PORT, **settings},
    )
    with Cluster(tmp_path / "cluster", options) as cluster:
        cluster.wait_until_healthy()
        yield cluster


@pytest.fixture
def pool(cluster):
    hosts = [cluster.proxies[0].host] * 2
    pool = ClientPool(cluster.cluster_file, cluster.directory / "history", hosts, 50)
    with contextlib.closing(pool):
        pool.wait_for_progress()
        yield pool


def list_remote_peers(server):
    peers = list_tcp_peers(server.get_pid())
    return [peer for peer in peers if not peer.startswith(f"{server.host.address}:")]


def wait_until_only_proxies_connect_hosts(cluster, pool):
    wait_until(
        lambda: pool.get_proxied_count() == len(pool.clients)
        and not any(map(list_remote_peers, cluster.get_servers())),
        "the end of every direct connection between hosts",
    )


def test_clients_share_one_link_to_each_host(cluster, pool):
    wait_until_only_proxies_connect_hosts(cluster, pool)
    pool.wait_for_progress()
    hosts = {server.host.address for server in cluster.get_servers()}
    expected_peers = sorted(f"{host}:{PROXY_PORT}" for host in hosts)
    assert sorted(list_remote_peers(cluster.proxies[0])) == expected_peers


def test_blocked_proxy_port_falls_back_to_direct_connections(cluster, pool):
    wait_until_only_proxies_connect_hosts(cluster, pool)
    links = list(itertools.permutations(cluster.hosts, 2))
    with cluster.get_network().drop_packets(links, port=PROXY_PORT):
        wait_until(lambda: pool.get_proxied_count() == 0, "direct connections of the clients")
        # The first commit may have preceded the block.
        for _ in range(2):
            pool.wait_for_progress()
        assert all(map(list_remote_peers, cluster.wait_until_healthy()))
        pool.restart_clients(cluster.proxies[0].host)
        pool.wait_for_progress()
    wait_until_only_proxies_connect_hosts(cluster, pool)
    pool.wait_for_progress()


@pytest.mark.parametrize("pauses_proxy", [False, True], ids=["process", "host"])
def test_pause_below_a_long_primary_timeout_causes_no_failover(tmp_path, pauses_proxy):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    options = ClusterOptions(
        3, "16MiB", use_fault_disks=False, use_proxies=True, settings={"primary_timeout": "120s"}
    )
    with Cluster(tmp_path / "cluster", options) as cluster, contextlib.ExitStack() as pauses:
        primary = cluster.wait_until_healthy()[0]
        wait_until(lambda: not any(map(list_remote_peers, cluster.get_servers())), "the proxies")
        expected_epoch = cluster.get_status()["failure_epoch"]
        proxies = [each for each in cluster.proxies if pauses_proxy and each.host == primary.host]
        for server in [primary, *proxies]:
            server.send_signal(signal.SIGSTOP)
            pauses.callback(server.send_signal, signal.SIGCONT)
        cluster.run_command("write", 0, 0, "x", "--timeout", "4s", check=False)
        pauses.close()
        cluster.wait_until_healthy()
        assert cluster.get_status()["failure_epoch"] == expected_epoch


# A follower behind a proxy waits 2 s with the default too, but the proxies then wait only 100 ms.
@pytest.mark.parametrize("settings", [{"primary_timeout": "2s"}], ids=["2s"])
@pytest.mark.parametrize("manager_count", [3])
def test_idle_primary_with_a_longer_timeout_keeps_its_followers(cluster):
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(
        re.sub(r"primary_timeout.*", "", text).replace(
            "[settings]", '[settings]\nprimary_timeout = "120s"')
    )
    preferred = cluster.get_replicas(0)[0]
    preferred.kill_process()
    preferred.start_process()
    wait_until(lambda: preferred in cluster.wait_until_healthy(), "the failback")
    expected_ballot = cluster.get_status()["nodes"][0]["ballot"]
    cluster.run_command("top", "--count", 4, "--interval", "1s")
    assert cluster.get_status()["nodes"][0]["ballot"] == expected_ballot
