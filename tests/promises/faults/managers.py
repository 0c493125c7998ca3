"""Lost hosts and lost state of the managers."""

import itertools

from promises import layout
from promises.cluster import CLUSTER_SIZE
from promises.faults.context import (
    FaultContext, Steps, cut_power, get_names, kill_servers, start_servers,
)
from promises.faults.damage import copy_disk, erase_disk, install_copy, stop_for_damage
from promises.faults.partitions import get_links
from promises.faults.waits import (
    resume_without_witnesses, wait_for_successor, wait_until_witness_is_awaited,
)

ENLARGEMENT_BYTES = 4096


def lose_manager_state(context: FaultContext, runs_resume: bool = True) -> Steps:
    """The managers' disks, unused with etcd, are emptied or reverted after an enlargement.

    The nodes stop one by one, so that each lacks the failure entries of the later ones. The first
    to stop starts first. It must wait for the others, and then serve without them, and without any
    loss, after `resume`.
    """
    cluster = context.cluster
    managers = [server for server in cluster.managers if server.port]
    node_ids = context.generator.sample(range(CLUSTER_SIZE), CLUSTER_SIZE)
    is_empty = context.generator.random() < 0.5
    context.record_failure()
    for server in managers:
        copy_disk(server, ".old")
    size_bytes = cluster.get_status()["nodes"][node_ids[-1]]["size_bytes"] + ENLARGEMENT_BYTES
    cluster.run_command("enlarge", "--node", node_ids[-1], "--size", size_bytes)
    for node_id, next_node_id in itertools.pairwise(node_ids):
        kill_servers(context, cluster.get_replicas(node_id))
        primary = next(server for server in context.primaries if server.node_id == next_node_id)
        kill_servers(context, [primary])
        primary.start_process()
        if cluster.options.replica_count == 1:
            resume_without_witnesses(cluster, next_node_id)
        item = f"add {next_node_id} {layout.UNUSED_OFFSET} 1"
        cluster.run_command("exec", "--timeout", "20s", item)
    kill_servers(context, managers + cluster.get_replicas(node_ids[-1]))
    for server in managers:
        stop_for_damage(context, server)
        install_copy(server, ".old")
        if is_empty:
            erase_disk(server)
    start_servers(context, managers + cluster.get_replicas(node_ids[0]))
    if runs_resume:
        resume_without_witnesses(cluster, node_ids[0])
    else:
        wait_until_witness_is_awaited(cluster, node_ids[0])
    for node_id in context.generator.sample(node_ids[1:], CLUSTER_SIZE - 1):
        start_servers(context, cluster.get_replicas(node_id))
    cluster.wait_until_healthy()
    if (actual_bytes := cluster.get_status()["nodes"][node_ids[-1]]["size_bytes"]) != size_bytes:
        raise TimeoutError(f"enlargement lost: size_bytes={actual_bytes} expected={size_bytes}")
    yield f"node_ids={node_ids} is_empty={is_empty}"


def lose_manager_state_without_resume(context: FaultContext) -> Steps:
    """No command follows the loss, so no witness is skipped."""
    yield from lose_manager_state(context, runs_resume=False)


def lose_leading_manager_host(context: FaultContext) -> Steps:
    """The host fails silently. Replicated nodes must commit while it is down."""
    cluster = context.cluster
    host = cluster.wait_for_leading_manager().host
    servers = cluster.get_host_servers(host)
    context.record_crash(servers)
    with cluster.get_network().drop_packets(get_links(host, cluster.hosts)):
        cut_power(context, servers)
        if cluster.options.replica_count > 1:
            for primary in context.primaries:
                if primary.host == host:
                    wait_for_successor(cluster, primary)
            context.pool.wait_for_progress()
        yield get_names(servers)
    start_servers(context, servers)


def lose_manager_disk(context: FaultContext) -> Steps:
    """The disk of one of several managers is emptied, or reverted to before a failover."""
    server = context.generator.choice(context.cluster.managers)
    copy_disk(server, ".old")
    primary = context.primaries[context.focus_node_id]
    kill_servers(context, [primary])
    primary.start_process()
    context.cluster.wait_until_healthy()
    stop_for_damage(context, server)
    install_copy(server, ".old")
    if context.generator.random() < 0.5:
        erase_disk(server)
    yield server.name
    server.start_process()
