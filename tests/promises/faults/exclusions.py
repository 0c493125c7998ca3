"""Restarts of a node while one of its three replicas is excluded."""

import time

from promises.environment import wait_until
from promises.faults.context import Fault, FaultContext, Steps, cut_power, get_names, start_servers
from promises.faults.damage import copy_disk, install_copy, stop_for_damage
from promises.faults.disk_loss import revert_one_holder
from promises.server import Server

# Longer than a restart waits for the clients and, once, for an absent replica.
RESTART_SECONDS = 3.0


def exclude_replica(context: FaultContext) -> tuple[Server, list[Server]]:
    """Also returns the other replicas of the focus node, in random order."""
    cluster = context.cluster
    absent, *others = context.generator.sample(cluster.get_replicas(context.focus_node_id), 3)
    cut_power(context, [absent])
    wait_until(lambda: cluster.get_replica_status(absent).get("excluded"),
               f"the exclusion of {absent.name}")
    return absent, others


def restart_without_excluded_replica(context: FaultContext) -> Steps:
    """One other replica loses power, and then both. The node must serve after each restart."""
    cluster = context.cluster
    node_id = context.focus_node_id
    absent, others = exclude_replica(context)

    def is_serving() -> bool:
        node = cluster.get_node_status(node_id)
        pids = {replica["pid"] for replica in node.get("replicas", [])}
        return bool(node.get("available")) and all(server.get_pid() in pids for server in others)

    for servers in (others[:1], others):
        cut_power(context, servers)
        start_servers(context, servers)
        wait_until(is_serving, f"the restart of {get_names(servers)} without {absent.name}")
        context.pool.wait_for_progress()
        context.coverage["restarts_without_excluded_replica"] += 1
    yield absent.name
    start_servers(context, [absent])


def revert_disk_beside_excluded_replica(context: FaultContext) -> Steps:
    """The node may serve or wait, depending on the watermark, but must lose nothing."""
    absent, others = exclude_replica(context)
    copy_disk(others[0], ".old")
    time.sleep(context.generator.choice([0.02, 0.1, 0.5]))
    cut_power(context, others)
    stop_for_damage(context, others[0])
    install_copy(others[0], ".old")
    start_servers(context, others)
    time.sleep(RESTART_SECONDS)
    yield f"absent={absent.name} reverted={others[0].name}"
    absent.start_process()


def revert_disk_after_exclusion(context: FaultContext) -> Steps:
    """The excluded replica returns, and is one of two holders of an update. It must be awaited."""
    cluster = context.cluster
    returned, others = exclude_replica(context)
    returned.start_process()
    cluster.wait_until_healthy()
    wait_until(lambda: not cluster.get_replica_status(returned).get("excluded"),
               f"the end of the exclusion of {returned.name}")
    primaries = cluster.wait_until_healthy()
    follower, reverted = sorted(others, key=primaries.__contains__)
    context.coverage["ended_exclusions"] += 1
    yield from revert_one_holder(context, follower, returned, reverted)


EXCLUSION_FAULTS = [
    Fault(function, ("replicas", "network", "disk", "own_disks"), must_be_first=True)
    for function in (
        restart_without_excluded_replica, revert_disk_beside_excluded_replica,
        revert_disk_after_exclusion,
    )
]
