"""Absent, destroyed, empty and reverted disks together: the restart rule and `resume`."""

import contextlib
from collections.abc import Iterator

from promises import layout
from promises.checks.violation import Violation
from promises.environment import wait_until
from promises.faults.context import (
    FaultContext, Steps, cut_power, get_names, kill_servers, start_servers,
)
from promises.faults.damage import copy_disk, erase_disk, install_copy, stop_for_damage
from promises.faults.old_disks import inform_managers
from promises.faults.partitions import get_links
from promises.faults.waits import (
    create_resume_command, get_current_status, wait_for_failback, wait_until_available,
    wait_until_refused, wait_until_witness_is_awaited,
)
from promises.server import Server


def destroy_disks(context: FaultContext, servers: list[Server]) -> None:
    """Keeps a copy of each disk for return_disks."""
    for server in servers:
        stop_for_damage(context, server)
        copy_disk(server, ".current")
        erase_disk(server)


def return_disks(context: FaultContext, servers: list[Server]) -> None:
    for server in servers:
        stop_for_damage(context, server)
        install_copy(server, ".current")
    start_servers(context, servers)


def require_refused_resume(context: FaultContext, servers: list[Server]) -> None:
    cluster = context.cluster
    command = create_resume_command([server.address for server in servers])
    result = cluster.execute_command(*command)
    if result.returncode != 1 or "minitx salvage" not in result.stderr:
        context.violations.append(Violation("continued_past_loss", str(result)))
    wait_until_refused(cluster, context.focus_node_id, "old_copies", "lost_copies")
    context.coverage["refused_resumes"] += 1


def destroy_host_in_power_failure(context: FaultContext) -> Steps:
    """One host stays down. Replicated nodes without a replica there must serve by themselves.

    One `resume` must serve the others, except a node whose only replica is there. The host returns
    with empty disks or, contrary to the operator's statement, with its own.
    """
    cluster = context.cluster
    host = context.choose_replica().host
    servers = [server for server in cluster.get_servers() if server.host == host]
    affected_ids = {server.node_id for server in servers if server.node_id is not None}
    unaffected_ids = set(range(cluster.get_node_count())) - affected_ids
    is_replicated = cluster.options.replica_count > 1
    cut_power(context, cluster.get_servers())
    start_servers(context, [server for server in cluster.get_servers() if server not in servers])
    for node_id in affected_ids:
        wait_until_refused(cluster, node_id, "absent_replica")
    for node_id in unaffected_ids:
        (wait_until_available if is_replicated else wait_until_witness_is_awaited)(cluster, node_id)
    cluster.run_command(*create_resume_command([host.address]), check=is_replicated)
    resumed_ids = affected_ids if is_replicated else unaffected_ids
    items = [f"add {node_id} {layout.UNUSED_OFFSET} 1" for node_id in resumed_ids]
    cluster.run_command("exec", "--timeout", "20s", *items)
    context.coverage["resumed_nodes"] += len(resumed_ids)
    is_empty = is_replicated and context.generator.random() < 0.5
    for server in servers if is_empty else []:
        stop_for_damage(context, server)
        erase_disk(server)
    yield f"{get_names(servers)} is_empty={is_empty}"
    start_servers(context, servers)


@contextlib.contextmanager
def hide_update(context: FaultContext, follower: Server) -> Iterator[None]:
    """Enters after a durable update of the focus node that `follower` lacks."""
    cluster = context.cluster
    context.record_failure()
    with cluster.get_network().drop_packets(get_links(follower.host, cluster.hosts)):
        item = f"add {context.focus_node_id} {layout.UNUSED_OFFSET} 1"
        cluster.run_command("exec", "--timeout", "20s", item)
        yield


def choose_lagging_follower(context: FaultContext) -> tuple[Server, list[Server]]:
    """Also returns the other replicas of the focus node, in random order."""
    replicas = context.generator.sample(context.cluster.get_replicas(context.focus_node_id), 3)
    follower = next(server for server in replicas if server not in context.primaries)
    return follower, [server for server in replicas if server != follower]


def revert_disk_of_incomplete_node(context: FaultContext) -> Steps:
    follower, (absent, reverted) = choose_lagging_follower(context)
    return revert_one_holder(context, follower, absent, reverted)


def revert_one_holder(
    context: FaultContext, follower: Server, absent: Server, reverted: Server
) -> Steps:
    """After a power failure, one holder of an update is reverted. The other must be awaited."""
    cluster = context.cluster
    context.record_failure()
    copy_disk(reverted, ".old")
    with hide_update(context, follower):
        cut_power(context, cluster.get_servers())
    stop_for_damage(context, reverted)
    install_copy(reverted, ".old")
    start_servers(context, [server for server in cluster.get_servers() if server != absent])
    wait_until_refused(cluster, context.focus_node_id, "absent_replica")
    yield f"absent={absent.name} reverted={reverted.name}"
    absent.start_process()


def empty_and_revert_disks(context: FaultContext) -> Steps:
    """One holder of an update is emptied, and only its watermark exposes the other's revert."""
    cluster = context.cluster
    follower, holders = choose_lagging_follower(context)
    context.record_failure()
    copy_disk(holders[0], ".old")
    inform_managers(context)
    with hide_update(context, follower):
        cut_power(context, cluster.get_servers())
    destroy_disks(context, holders)
    install_copy(holders[0], ".old")
    start_servers(context, cluster.get_servers())
    wait_until_refused(cluster, context.focus_node_id, "old_copies")
    require_refused_resume(context, holders)
    return_disks(context, holders)
    yield f"reverted={holders[0].name} empty={holders[1].name}"


def destroy_current_disks(context: FaultContext) -> Steps:
    """The survivor has kept running, but lacks a durable update, so `resume` must refuse."""
    follower, holders = choose_lagging_follower(context)
    with hide_update(context, follower):
        cut_power(context, holders)
        # The proxy would deliver the update after the partition.
        proxies = [proxy for proxy in context.cluster.proxies if proxy.host == follower.host]
        kill_servers(context, proxies)
    destroy_disks(context, holders)
    start_servers(context, proxies + holders)
    wait_until_refused(context.cluster, context.focus_node_id, "lost_copies")
    require_refused_resume(context, holders)
    return_disks(context, holders)
    yield get_names(holders)


def destroy_follower_disks(context: FaultContext) -> Steps:
    """The primary keeps running, so one `resume` must let both followers copy it."""
    cluster = context.cluster
    replicas = cluster.get_replicas(context.focus_node_id)
    managers = [server for server in cluster.managers if server.port]
    wait_for_failback(cluster, context.focus_node_id)
    primaries = cluster.wait_until_healthy()
    followers = [server for server in replicas if server not in primaries]
    managers = context.generator.choice([[], managers])
    cut_power(context, followers + managers)
    for server in followers:
        stop_for_damage(context, server)
        erase_disk(server)
    start_servers(context, followers + managers)
    wait_until(
        lambda: get_current_status(cluster, context.focus_node_id), "the followers' registration"
    )
    cluster.run_command(*create_resume_command([server.address for server in followers]))
    cluster.wait_until_healthy()
    context.coverage["sole_survivors"] += 1
    yield get_names(followers + managers)
