"""Waits for what `status` reports of a node, and ends a wait with `resume`."""

from typing import Any

from promises.cluster import Cluster
from promises.environment import wait_until
from promises.server import Server


def wait_for_successor(cluster: Cluster, primary: Server) -> None:
    def is_available() -> bool:
        return any(
            node["available"] and replica["role"] == "primary"
            and replica["address"] != primary.address
            for node in cluster.get_status()["nodes"] if node["node_id"] == primary.node_id
            for replica in node["replicas"]
        )

    wait_until(is_available, f"a failover from {primary.name}")


def wait_for_failback(cluster: Cluster, node_id: int) -> None:
    """Primaries move back to the first replica only while the managers can lose a member."""
    if sum(1 for server in cluster.managers if server.port) > 1:
        preferred = cluster.get_replicas(node_id)[0]
        wait_until(lambda: preferred in cluster.wait_until_healthy(), "the pending failback")


def is_node_available(cluster: Cluster, node_id: int) -> bool:
    return bool(cluster.get_node_status(node_id).get("available"))


def wait_until_available(cluster: Cluster, node_id: int) -> None:
    wait_until(lambda: is_node_available(cluster, node_id), f"the recovery of node_id={node_id}")


def wait_until_witness_is_awaited(cluster: Cluster, node_id: int) -> None:
    def is_waiting() -> bool:
        status = cluster.get_node_status(node_id)
        return status.get("wait_kind") == "absent_witness" and bool(status["needs_operator"])

    wait_until(is_waiting, f"the wait for a witness: node_id={node_id}")


def get_current_status(cluster: Cluster, node_id: int) -> Any:
    """Returns the node's status if it shows exactly the running replicas, and otherwise None."""
    status = cluster.get_node_status(node_id)
    pids = {each["pid"] for each in status.get("replicas", []) if each["role"] != "down"}
    expected_pids = {server.get_pid() for server in cluster.get_replicas(node_id)} - {None}
    return status if pids == expected_pids else None


def wait_until_refused(cluster: Cluster, node_id: int, *wait_kinds: str) -> None:
    """Raises TimeoutError if the node serves first."""

    def is_refused() -> bool:
        if not (status := get_current_status(cluster, node_id)):
            return False
        if status["available"]:
            raise TimeoutError(f"a node serves in place of wait_kinds={wait_kinds}: {status}")
        return status["wait_kind"] in wait_kinds

    wait_until(is_refused, f"wait_kinds={wait_kinds} of node_id={node_id}")


def create_resume_command(names: list[str]) -> list[object]:
    return ["resume", "--without", ",".join(names), "--disks-destroyed"]


def resume_without_witnesses(cluster: Cluster, node_id: int) -> None:
    """The witnesses return later, and know of nothing that the node lacks."""
    wait_until_witness_is_awaited(cluster, node_id)
    addresses = cluster.get_node_status(node_id)["resume_addresses"]
    # The exit code is 1, because the nodes of the witnesses still wait.
    cluster.run_command(*create_resume_command(addresses), check=False)
    wait_until_available(cluster, node_id)
