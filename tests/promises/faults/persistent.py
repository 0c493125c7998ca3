"""Faults that a cluster must serve through. Each ends only after every node and session has."""

import time

from promises import layout
from promises.disk import NORMAL_SYNC_LATENCY_US
from promises.faults.context import Fault, FaultContext, Steps, get_names, kill_servers
from promises.faults.partitions import get_links
from promises.faults.promotions import get_last_follower
from promises.server import Server

SERVICE_SECONDS = 3.0
# Long enough that the peers of a broken link move to a relay.
BROKEN_LINK_SECONDS = 10.0
SLOW_SYNC_LATENCY_US = 600_000
WALL_OFFSETS_SECONDS = (-365 * 86400, -3600, -2, 2, 3600, 365 * 86400)


def require_service(context: FaultContext, seconds: float = SERVICE_SECONDS) -> None:
    """Requires commits of every session, and a durable one of all nodes, around `seconds`."""
    items = [f"add {node_id} {layout.UNUSED_OFFSET} 1" for node_id in range(len(context.primaries))]
    for delay in (0, seconds):
        time.sleep(delay)
        try:
            context.cluster.run_command("exec", "--timeout", "60s", *items)
        except ChildProcessError as error:
            raise TimeoutError(f"no commit during a persistent fault: {error}") from error
        context.pool.wait_for_progress()


def choose_primary_and_follower(context: FaultContext) -> list[Server]:
    """They belong to different nodes, so each node keeps a healthy majority."""
    node_id = context.focus_node_id
    return [context.primaries[node_id - 1], get_last_follower(context, node_id)]


def keep_disks_full(context: FaultContext) -> Steps:
    servers = choose_primary_and_follower(context)
    for server in servers:
        server.send_disk_command("full")
    require_service(context)
    yield get_names(servers)
    for server in servers:
        server.send_disk_command("heal")


def keep_disks_slow(context: FaultContext) -> Steps:
    servers = choose_primary_and_follower(context)
    for server in servers:
        server.send_disk_command(f"latency {SLOW_SYNC_LATENCY_US}")
    require_service(context)
    yield get_names(servers)
    for server in servers:
        server.send_disk_command(f"latency {NORMAL_SYNC_LATENCY_US}")


def keep_link_broken(context: FaultContext) -> Steps:
    """Breaks the link between a primary's host and another server host, one way or both."""
    host = context.primaries[context.focus_node_id].host
    peer = context.generator.choice(
        [server.host for server in context.cluster.replicas if server.host != host]
    )
    links = get_links(host, [peer])[:context.generator.choice([1, 2, 2])]
    with context.cluster.get_network().drop_packets(links):
        require_service(context, BROKEN_LINK_SECONDS)
        yield " ".join(f"{source.address}>{target.address}" for source, target in links)


def keep_manager_disk_failed(context: FaultContext) -> Steps:
    """The leading manager's disk fails. A restarted primary then needs an election."""
    manager = context.cluster.wait_for_leading_manager()
    mode = context.generator.choice(["full", "sync_error", "stall"])
    manager.send_disk_command(mode)
    primary = context.primaries[context.focus_node_id]
    kill_servers(context, [primary])
    primary.start_process()
    require_service(context)
    yield f"{manager.name} mode={mode}"
    manager.send_disk_command("heal")


def offset_wall_clocks(context: FaultContext) -> Steps:
    """Every client, proxy and server gets an offset, which stays until the end of the run."""
    clocks = [client.clock for client in context.pool.clients if client.clock]
    clocks += [server.clock for server in context.cluster.get_servers() + context.cluster.proxies]
    for clock in clocks:
        clock.set_wall_offset(context.generator.choice(WALL_OFFSETS_SECONDS))
    require_service(context)
    yield f"clock_count={len(clocks)}"


PERSISTENT_FAULTS = [
    Fault(offset_wall_clocks),
    Fault(keep_disks_full, ("replicas", "disk")),
    Fault(keep_disks_slow, ("replicas", "disk")),
    Fault(keep_link_broken, ("network",)),
    Fault(keep_manager_disk_failed, ("managers", "disk")),
]
