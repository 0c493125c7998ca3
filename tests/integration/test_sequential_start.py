"""`minitx up` on one host after another."""

from loopback_hosts import reserve_hosts, start_on_hosts


def test_up_succeeds_while_a_restarted_node_waits_for_a_stopped_node(allocate_cluster):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts())
    cluster.wait_until_healthy()
    for node_id in (0, 1):
        cluster.run("write", node_id, 0, "x", "--timeout", "60s")
    cluster.stop("--kill")
    cluster.start("--manager", 0)
    cluster.start("--node", 0)
    assert not cluster.get_status()["nodes"][0]["available"]
    cluster.start("--node", 1)
    cluster.wait_until_healthy()
