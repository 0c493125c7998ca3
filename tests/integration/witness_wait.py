"""A restarted node that waits for an absent witness of old disks."""

from local_cluster import wait_until


def override_witness_wait(cluster, node_id=0):
    def is_waiting():
        nodes = cluster.get_status().get("nodes") or []
        node = nodes[node_id] if node_id < len(nodes) else None
        return node and node["needs_operator"] and "the restart waits" in node["wait_reason"]

    wait_until(is_waiting, f"the wait for a witness: node_id={node_id}")
    cluster.run("force-recovery", "--node", node_id, "--accept-data-loss")


def start_without_peer(cluster, node_id=0):
    """Starts a node, and overrides its wait for the other."""
    cluster.run("up", "--timeout", "100ms", "--node", node_id, check=False)
    override_witness_wait(cluster, node_id)
