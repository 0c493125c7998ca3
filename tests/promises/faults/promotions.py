"""Failovers to a follower that keeps its image on disk."""

import contextlib
import functools
from collections.abc import Iterator

from promises import layout
from promises.disk import flip_bits
from promises.environment import wait_until
from promises.faults.context import FaultContext, Steps, kill_servers
from promises.faults.waits import wait_for_successor
from promises.server import Server


@contextlib.contextmanager
def force_promotion(context: FaultContext, primary: Server, successor: Server) -> Iterator[None]:
    """Kills `primary` at a time when `successor` has a longer log than the other follower.

    After the exit, the proxy of the primary's host can deliver the records that this one lacks.
    """
    assert primary.node_id is not None
    cluster = context.cluster
    followers = set(cluster.get_replicas(primary.node_id)) - {primary, successor}
    context.record_failure()
    with cluster.get_network().drop_packets([(primary.host, each.host) for each in followers]):
        cluster.run_command("exec", f"add {primary.node_id} {layout.UNUSED_OFFSET} 1")
        kill_servers(context, [primary])
        primary.wait_for_exit()
        yield


def get_last_follower(context: FaultContext, node_id: int) -> Server:
    """The end of a node's replica list keeps its image on disk."""
    replicas = context.cluster.get_replicas(node_id)
    return [server for server in replicas if server not in context.primaries][-1]


def promote_follower_on_disk(context: FaultContext) -> Steps:
    primary = context.primaries[context.focus_node_id]
    follower = get_last_follower(context, context.focus_node_id)
    statistics = context.cluster.get_replica_status(follower).get("statistics", {})
    with force_promotion(context, primary, follower):
        wait_for_successor(context.cluster, primary)
    is_promoted = context.cluster.get_replica_status(follower).get("role") == "primary"
    is_on_disk = statistics.get("unloaded_bytes", 0) > 0
    context.coverage["promotions_from_disk"] += is_promoted and is_on_disk
    yield f"{primary.name} successor={follower.name} is_promoted={is_promoted}"
    primary.start_process()


def promote_damaged_follower(context: FaultContext) -> Steps:
    """The damage surfaces when the follower loads its image, so it counts as a second crash."""
    primary = context.primaries[context.focus_node_id]
    follower = get_last_follower(context, context.focus_node_id)
    context.record_crash([follower])
    context.damaged_replicas.append(follower)
    follower.send_disk_command("freeze")
    positions = flip_bits(follower.backing_directory, context.generator, 8, "extents")
    follower.send_disk_command("heal")
    get_status = functools.partial(context.cluster.get_node_status, context.focus_node_id)
    ballot = get_status()["ballot"]
    with force_promotion(context, primary, follower):
        wait_until(
            lambda: get_status().get("ballot", 0) > ballot,
            f"an election after ballot={ballot}",
        )
    yield f"{primary.name} successor={follower.name} {' '.join(positions)}"
    primary.start_process()
