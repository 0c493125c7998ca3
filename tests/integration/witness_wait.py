"""A restarted node that waits for an absent witness of old disks."""

from local_cluster import wait_until


def override_witness_wait(cluster, node_id=0):
    def get_resume_addresses():
        nodes = cluster.get_status().get("nodes") or []
        node = nodes[node_id] if node_id < len(nodes) else None
        is_waiting = node and node["needs_operator"] and "the restart waits" in node["wait_reason"]
        return is_waiting and node["resume_addresses"]

    addresses = wait_until(get_resume_addresses, f"the wait for a witness: node_id={node_id}")
    # The command fails, because the witness itself does not serve.
    cluster.run("resume", "--without", ",".join(addresses), "--disks-destroyed", check=False)
    wait_until(lambda: cluster.get_status()["nodes"][node_id]["available"], f"node_id={node_id}")


def start_without_peer(cluster, node_id=0):
    """Starts a node, and overrides its wait for the other."""
    cluster.run("up", "--timeout", "100ms", "--node", node_id, check=False)
    override_witness_wait(cluster, node_id)
