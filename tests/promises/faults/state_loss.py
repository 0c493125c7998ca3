"""Faults that erase or revert every copy of the state of a node or of the managers."""

import itertools
import shutil
import time
from typing import Any

from promises import layout
from promises.cluster import CLUSTER_SIZE
from promises.environment import wait_until
from promises.faults.context import (
    FaultContext, Steps, get_names, is_node_available, kill_servers, start_servers,
)
from promises.faults.disk_damage import copy_disk, erase_disk, install_copy, stop_for_damage
from promises.server import Server

# The documented 1.5 s until a manager has stored a persisted LSN, and a margin.
MANAGER_STORE_SECONDS = 3.0
ENLARGEMENT_BYTES = 4096


def is_replaced_by_failback(primary: Server) -> bool:
    """Whether the last lines that `primary` has logged are those of a failback."""
    last_lines = primary.log_file.read_text(errors="replace").splitlines()[-3:]
    return any("hands over because the preferred replica is back" in line for line in last_lines)


def inform_witness(context: FaultContext, witness: str) -> list[Server]:
    """Makes a durable update of the focus node that, of all servers, only `witness` can know of.

    Kills the managers and possibly other nodes, and returns those that must start again first.
    """
    cluster = context.cluster
    node_id = context.focus_node_id
    managers = [server for server in cluster.managers if server.port]
    peers = [server for server in cluster.replicas if server.node_id != node_id]
    own_item, peer_item = (
        f"add {each % CLUSTER_SIZE} {layout.UNUSED_OFFSET} 1" for each in (node_id, node_id + 1)
    )
    if witness == "manager":
        cluster.run_command("exec", "--timeout", "20s", own_item)
        time.sleep(MANAGER_STORE_SECONDS)
        kill_servers(context, managers + peers)
        return managers
    kill_servers(context, managers)
    try:
        cluster.run_command("exec", "--timeout", "20s", own_item, peer_item)
    except ChildProcessError:
        # A failback that began just before the kill needs a manager to end. Nothing else may.
        primaries = [context.primaries[each % CLUSTER_SIZE] for each in (node_id, node_id + 1)]
        if not any(is_replaced_by_failback(primary) for primary in primaries):
            raise
        context.coverage["interrupted_failbacks"] += 1
        start_servers(context, managers)
        cluster.wait_until_healthy()
        kill_servers(context, managers)
        cluster.run_command("exec", "--timeout", "20s", own_item, peer_item)
    if witness == "running_peer":
        return managers
    cluster.run_command("exec", "--timeout", "20s", peer_item)
    kill_servers(context, peers)
    return managers + peers


def revert_node_disks(context: FaultContext) -> Steps:
    """Every replica of a node returns with an old copy.

    If `status` names the old disks, the current ones return. If the node serves instead, they do
    not, and the checks of the history find the lost updates.
    """
    cluster = context.cluster
    replicas = cluster.get_replicas(context.focus_node_id)
    witness = context.generator.choice(["manager", "running_peer", "restarted_peer"])
    for server in replicas:
        copy_disk(server, ".old")
    servers = inform_witness(context, witness) + replicas
    kill_servers(context, replicas)
    for server in replicas:
        stop_for_damage(context, server)
        copy_disk(server, ".current")
        install_copy(server, ".old")
    start_servers(context, servers)

    def get_node_status() -> Any:
        nodes = cluster.get_status()["nodes"]
        return nodes[context.focus_node_id] if nodes else {"available": False, "wait_reason": ""}

    def is_refused() -> bool:
        return "the data directory is old" in get_node_status()["wait_reason"]

    wait_until(lambda: is_refused() or get_node_status()["available"], "a verdict on old disks")
    if is_refused():
        context.coverage["refused_old_nodes"] += 1
        for server in replicas:
            stop_for_damage(context, server)
            install_copy(server, ".current")
    else:
        for server in replicas:
            shutil.rmtree(server.backing_directory.with_suffix(".current"))
    cluster.start_servers()
    yield f"{get_names(replicas)} witness={witness}"


def lose_manager_state(context: FaultContext) -> Steps:
    """The managers' disks, unused with etcd, are emptied or reverted after an enlargement.

    The nodes stop one by one, so that each lacks the failure entries of the later ones. The first
    to stop starts first, and must serve before the others return.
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
        item = f"add {next_node_id} {layout.UNUSED_OFFSET} 1"
        cluster.run_command("exec", "--timeout", "20s", item)
    kill_servers(context, managers + cluster.get_replicas(node_ids[-1]))
    for server in managers:
        stop_for_damage(context, server)
        install_copy(server, ".old")
        if is_empty:
            erase_disk(server)
    start_servers(context, managers + cluster.get_replicas(node_ids[0]))
    wait_until(lambda: is_node_available(cluster, node_ids[0]), "the first node after the loss")
    for node_id in context.generator.sample(node_ids[1:], CLUSTER_SIZE - 1):
        start_servers(context, cluster.get_replicas(node_id))
    cluster.wait_until_healthy()
    if (actual_bytes := cluster.get_status()["nodes"][node_ids[-1]]["size_bytes"]) != size_bytes:
        raise TimeoutError(f"enlargement lost: size_bytes={actual_bytes} expected={size_bytes}")
    yield f"node_ids={node_ids} is_empty={is_empty}"
