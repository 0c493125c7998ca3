"""Old disks on every replica of a node."""

import time

from promises import layout
from promises.cluster import CLUSTER_SIZE
from promises.faults.context import (
    Fault, FaultContext, Steps, get_names, kill_servers, start_servers,
)
from promises.faults.damage import copy_disk, install_copy, stop_for_damage
from promises.faults.schedules import run_script
from promises.faults.waits import wait_for_failback, wait_until_refused
from promises.server import Server

# The documented 1.5 s until a manager has stored a persisted LSN, and a margin.
MANAGER_STORE_SECONDS = 3.0

# Makes one durable update for each line of its input, and stays connected.
WITNESS_CLIENT = f"""
import sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
while True:
    update = minitx.Minitransaction().add(int(sys.argv[2]), {layout.UNUSED_OFFSET}, 1)
    session.execute(update, timeout=60)
    print(flush=True)
    sys.stdin.readline()
"""


def is_replaced_by_failback(primary: Server) -> bool:
    """Whether the last lines that `primary` has logged are those of a failback."""
    last_lines = primary.log_file.read_text(errors="replace").splitlines()[-3:]
    return any("hands over because the preferred replica is back" in line for line in last_lines)


def inform_managers(context: FaultContext) -> None:
    """Returns when the managers have stored the LSN of a new update of the focus node."""
    item = f"add {context.focus_node_id} {layout.UNUSED_OFFSET} 1"
    context.cluster.run_command("exec", "--timeout", "20s", item)
    time.sleep(MANAGER_STORE_SECONDS)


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
        inform_managers(context)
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


def require_refusal_of_old_copies(context: FaultContext, servers: list[Server]) -> None:
    """Starts `servers`, and the focus node on its copies. Then all start on the current disks."""
    cluster = context.cluster
    replicas = cluster.get_replicas(context.focus_node_id)
    kill_servers(context, replicas)
    for server in replicas:
        stop_for_damage(context, server)
        copy_disk(server, ".current")
        install_copy(server, ".old")
    start_servers(context, servers + replicas)
    wait_until_refused(cluster, context.focus_node_id, "old_copies")
    context.coverage["refused_old_nodes"] += 1
    for server in replicas:
        stop_for_damage(context, server)
        install_copy(server, ".current")
    cluster.start_servers()


def revert_node_disks(context: FaultContext) -> Steps:
    """Every replica of a node returns with an old copy.

    The node must not serve. Once `status` names the old disks, the current ones return.
    """
    cluster = context.cluster
    replicas = cluster.get_replicas(context.focus_node_id)
    witness = context.generator.choice(["manager", "running_peer", "restarted_peer"])
    for server in replicas:
        copy_disk(server, ".old")
    require_refusal_of_old_copies(context, inform_witness(context, witness))
    yield f"{get_names(replicas)} witness={witness}"


def revert_disks_beside_client(context: FaultContext) -> Steps:
    """Only running clients know of an update that the old copies lack, so the poll must ask."""
    cluster = context.cluster
    node_id = context.focus_node_id
    replicas = cluster.get_replicas(node_id)
    others = [server for server in cluster.get_servers() if server.port and server not in replicas]
    wait_for_failback(cluster, node_id)
    with run_script(context, WITNESS_CLIENT, node_id) as client:
        assert client.stdin and client.stdout
        kill_servers(context, others)
        for server in replicas:
            copy_disk(server, ".old")
        client.stdin.write(b"\n")
        if (line := client.stdout.readline()) != b"\n":
            raise TimeoutError(f"no commit without the other servers: output={line!r}")
        require_refusal_of_old_copies(context, others)
    yield get_names(replicas)


WITNESS_FAULTS = [Fault(revert_disks_beside_client, ("disk",), must_be_first=True)]
