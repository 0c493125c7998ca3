"""Power losses, which revert the unsynced writes."""

import time

from promises.disk import NORMAL_SYNC_LATENCY_US
from promises.faults.context import (
    FaultContext, Steps, crash_servers, cut_power, get_names, start_servers,
)
from promises.faults.partitions import get_links
from promises.server import Server


def lose_power(context: FaultContext, servers: list[Server]) -> Steps:
    return crash_servers(context, context.cluster.get_power_domain(servers), cut_power)


def lose_replica_power(context: FaultContext) -> Steps:
    return lose_power(context, [context.choose_replica()])


def lose_node_power(context: FaultContext) -> Steps:
    return lose_power(context, context.cluster.get_replicas(context.focus_node_id))


def lose_subset_power(context: FaultContext) -> Steps:
    servers = context.cluster.get_servers()
    count = context.generator.randint(2, len(servers) - 1)
    return lose_power(context, context.generator.sample(servers, count))


def lose_cluster_power(context: FaultContext) -> Steps:
    cluster = context.cluster
    return crash_servers(context, cluster.get_servers() + cluster.proxies, cut_power)


def lose_host_silently(context: FaultContext) -> Steps:
    """No reset or close reaches the peers."""
    host = context.choose_replica().host
    servers = context.cluster.get_host_servers(host)
    context.record_crash(servers)
    with context.cluster.get_network().drop_packets(get_links(host, context.cluster.hosts)):
        cut_power(context, servers)
        yield get_names(servers)
    start_servers(context, servers)


def crash_during_recovery(context: FaultContext) -> Steps:
    servers = context.cluster.get_power_domain(context.cluster.get_replicas(context.focus_node_id))
    cut_power(context, servers)
    for _ in range(context.generator.randint(1, 3)):
        start_servers(context, servers)
        time.sleep(context.generator.uniform(0.01, 0.4))
        cut_power(context, servers)
    yield get_names(servers)
    start_servers(context, servers)


def lose_power_on_slow_disks(context: FaultContext) -> Steps:
    """Leaves the oldest undurable acknowledgments that a working disk allows."""
    servers = context.cluster.get_power_domain(context.cluster.get_replicas(context.focus_node_id))
    latency_us = context.generator.choice([10_000, 30_000])
    for server in servers:
        server.send_disk_command(f"latency {latency_us}")
    time.sleep(0.5)
    cut_power(context, servers)
    for server in servers:
        server.send_disk_command(f"latency {NORMAL_SYNC_LATENCY_US}")
    yield f"{get_names(servers)} latency_us={latency_us}"
    start_servers(context, servers)
