"""Slow, stalled, full and failing disks."""

import time

from promises.disk import NORMAL_SYNC_LATENCY_US
from promises.faults.context import FaultContext, Steps, get_names, kill_servers, start_servers
from promises.server import Server


def slow_syncs(context: FaultContext) -> Steps:
    """Does not count as a failure: the 200 ms bound must hold on a slow disk."""
    server = context.choose_replica()
    latency_us = context.generator.choice([10_000, 30_000])
    server.send_disk_command(f"latency {latency_us}")
    yield f"{server.name} latency_us={latency_us}"
    server.send_disk_command(f"latency {NORMAL_SYNC_LATENCY_US}")


def load_image_slowly(context: FaultContext) -> Steps:
    """The next primary is elected, and receives queries, before it has loaded the voted ranges."""
    servers = context.cluster.get_replicas(context.focus_node_id)
    latency_us = context.generator.choice([50_000, 200_000])
    # Votes stay open while syncs stall, and the other nodes resolve those of killed clients.
    context.record_crash(servers)
    for server in servers:
        server.send_disk_command("stall")
    time.sleep(context.generator.choice([0.005, 0.03]))
    kill_servers(context, servers)
    for client in context.generator.sample(context.pool.clients, context.generator.choice([0, 2])):
        client.process.kill()
    for server in servers:
        server.send_disk_command(f"load_latency {latency_us}")
    start_servers(context, servers)
    time.sleep(context.generator.uniform(0.2, 1.5))
    yield f"{get_names(servers)} latency_us={latency_us}"
    for server in servers:
        server.send_disk_command("load_latency 0")


def set_disk_mode(context: FaultContext, server: Server, mode: str) -> Steps:
    context.record_failure()
    server.send_disk_command(mode)
    yield server.name
    server.start_process()


def stall_syncs(context: FaultContext) -> Steps:
    return set_disk_mode(context, context.choose_replica(), "stall")


def fill_disk(context: FaultContext) -> Steps:
    return set_disk_mode(context, context.choose_replica(), "full")


def fail_syncs(context: FaultContext) -> Steps:
    """The replicas on the disk may exit, so this counts as their crash."""
    disk = context.choose_replica().disk
    assert disk
    servers = [server for server in context.cluster.replicas if server.disk == disk]
    context.record_crash(servers)
    for server in servers:
        server.is_exit_expected = True
    disk.send_command("sync_error")
    yield get_names(servers)
    for server in servers:
        server.start_process()
