"""`minitx replace` copies a running replica before it drops it."""

import pytest
from counter_load import CounterLoad


@pytest.mark.parametrize("replica_index", [0, 2])
def test_running_replica_is_replaced_through_a_learner(start_cluster, replica_index):
    cluster = start_cluster()
    cluster.run("write", 0, 0, "original")
    with CounterLoad(cluster) as load:
        cluster.wait_until_healthy()
        cluster.run("replace", "--node", 0, "--replica", replica_index, "--with", "127.0.0.2")
        load.wait_for_commits()
    address = cluster.get_replicas(0)[replica_index]["address"]
    assert address.startswith("127.0.0.2:") and address in cluster.cluster_file.read_text()
    cluster.stop()
    assert "step=swap node_id=0" in (cluster.directory / "manager-0.log").read_text()
    cluster.start()
    assert cluster.run("read", 0, 0, 8, "--raw").stdout == "original"
