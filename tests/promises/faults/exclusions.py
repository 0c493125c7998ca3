"""Restarts of a node while one of its three replicas is excluded."""

from promises.environment import wait_until
from promises.faults.context import FaultContext, Steps, cut_power, get_names, start_servers


def restart_without_excluded_replica(context: FaultContext) -> Steps:
    """One other replica loses power, and then both. The node must serve after each restart."""
    cluster = context.cluster
    node_id = context.focus_node_id
    absent, *others = context.generator.sample(cluster.get_replicas(node_id), 3)
    cut_power(context, [absent])
    wait_until(lambda: cluster.get_replica_status(absent).get("excluded"),
               f"the exclusion of {absent.name}")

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
