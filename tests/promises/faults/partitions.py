"""Partitions and lost packets."""

import contextlib
import time

from promises.faults.context import FaultContext, Steps
from promises.faults.waits import wait_for_successor
from promises.network import Host


def get_links(host: Host, peers: list[Host]) -> list[tuple[Host, Host]]:
    return [link for peer in peers if peer != host for link in ((host, peer), (peer, host))]


def get_partition_links(side: list[Host], hosts: list[Host]) -> list[tuple[Host, Host]]:
    other_side = [host for host in hosts if host not in side]
    return [link for host in side for link in get_links(host, other_side)]


def drop_packets(
    context: FaultContext, links: list[tuple[Host, Host]], percent: int = 100
) -> Steps:
    if context.cluster.options.replica_count > 1:
        context.record_failure()
    with context.cluster.get_network().drop_packets(links, percent):
        indexes = {host: index for index, host in enumerate(context.cluster.hosts)}
        yield " ".join(f"{indexes[source]}>{indexes[target]}" for source, target in links)


def isolate_host(context: FaultContext) -> Steps:
    return drop_packets(context, get_links(context.choose_replica().host, context.cluster.hosts))


def isolate_host_from_servers(context: FaultContext) -> Steps:
    """Clients still reach the host, so a deposed primary gets the chance to answer them."""
    peers = list(dict.fromkeys(server.host for server in context.cluster.get_servers()))
    return drop_packets(context, get_links(context.choose_replica().host, peers))


def isolate_primary_with_client(context: FaultContext) -> Steps:
    """The client hears of no failover, so only the old primary can prevent a stale read."""
    minority = [
        context.primaries[context.focus_node_id].host,
        context.generator.choice(context.pool.clients).host,
    ]
    return drop_packets(context, get_partition_links(minority, context.cluster.hosts))


def freeze_primary_with_client(context: FaultContext) -> Steps:
    """Both resume, still isolated, with clocks that have not advanced during the failover."""
    cluster = context.cluster
    primary = context.primaries[context.focus_node_id]
    proxy_hosts = [proxy.host for proxy in cluster.proxies]
    client = next(each for each in context.pool.clients if each.host not in proxy_hosts)
    assert client.clock
    context.record_failure()
    links = get_partition_links([primary.host, client.host], cluster.hosts)
    with contextlib.ExitStack() as isolation:
        with client.clock.freeze_process(client.process), primary.freeze_process():
            isolation.enter_context(cluster.get_network().drop_packets(links))
            if cluster.options.replica_count > 1:
                wait_for_successor(cluster, primary)
            # The other clients overwrite what the frozen primary has.
            time.sleep(0.5)
        time.sleep(0.2)
        yield f"{primary.name} client-{client.client_id}"


def isolate_client(context: FaultContext) -> Steps:
    """Cuts a coordinator off from some of its participants."""
    host = context.generator.choice(context.pool.clients).host
    peers = context.generator.sample(context.cluster.hosts, context.generator.randint(2, 6))
    return drop_packets(context, get_links(host, peers))


def partition_hosts(context: FaultContext) -> Steps:
    hosts = context.generator.sample(context.cluster.hosts, len(context.cluster.hosts))
    count = context.generator.randint(2, len(hosts) // 2)
    return drop_packets(context, get_partition_links(hosts[:count], hosts))


def partition_one_way(context: FaultContext) -> Steps:
    peers = context.generator.sample(context.cluster.hosts, context.generator.randint(2, 6))
    links = get_links(context.choose_replica().host, peers)
    return drop_packets(context, links[context.generator.randrange(2)::2])


def lose_packets(context: FaultContext) -> Steps:
    links = get_links(context.choose_replica().host, context.cluster.hosts)
    return drop_packets(context, links, context.generator.choice([2, 10, 30]))
