"""Open bugs of the clients and commands; see docs/known-issues.md."""

import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, run_program
from loopback_hosts import reserve_hosts, start_on_hosts

from promises.network import can_create_namespaces


# The lookup blocks on the FIFO. `minitx read` has no background thread.
THREAD_COUNT_SCRIPT = """
mkfifo "$3" && mount --bind "$3" /etc/resolv.conf || exit
"$1" read 0 0 1 --timeout 60s --cluster "$2" &
exec 3> "$3"
ls /proc/$!/task | wc -l
kill -KILL $!
wait
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_polled_client_starts_no_thread_for_a_host_name(allocate_cluster, tmp_path):
    [host] = reserve_hosts(1)
    cluster = start_on_hosts(allocate_cluster(), [host], "--tls", "--replicas", 1)
    cluster.add_settings("use_proxy = false")
    named_file = cluster.directory / "named.toml"
    named_file.write_text(cluster.cluster_file.read_text().replace(f'"{host}:', '"server.test:'))
    output = run_program("unshare", "--mount", "--net", "sh", "-c", THREAD_COUNT_SCRIPT, "sh",
                         MINITX, named_file, tmp_path / "fifo")
    with expect_known_bug("CL20"):
        assert int(output) == 1
