"""A small max_buffer_bytes does not stop the replication of a larger record."""

import contextlib

import minitx
from local_cluster import kill_process


def test_record_above_the_buffer_limit_is_replicated(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "2MiB"', "use_proxy = false")
    cluster.start()
    cluster.wait_until_healthy()
    for follower in cluster.get_replicas(0, "follower"):
        kill_process(follower["pid"])
    with minitx.connect(cluster.cluster_file) as client, contextlib.suppress(minitx.Error):
        large_update = minitx.Minitransaction().add(0, 0, 1).read(0, 0, 7 << 19)
        client.create_session().execute(large_update, timeout=1)
    cluster.run("up", "--timeout", "1s", check=False)
    result = cluster.run("exec", "add 0 0 1", "--timeout", "10s", check=False)
    assert result.returncode == 0, result.stderr
