"""`minitx up` on one host after another."""

from local_cluster import run_minitx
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


def test_first_up_succeeds_with_a_majority_of_another_node_than_node_0(allocate_cluster):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
               "--nodes", 2, "--hosts", ",".join(reserve_hosts()))
    cluster.start("--format", "--node", 1)
    for index in range(3):
        cluster.start("--manager", index)
    cluster.start("--format", "--node", 0)
    cluster.wait_until_healthy()
