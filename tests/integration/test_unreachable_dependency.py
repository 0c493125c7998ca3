"""A client that reaches node 0 but not node 1, beside updates of both nodes."""

import subprocess
import sys

import pytest

from promises.cluster import Cluster, ClusterOptions
from promises.environment import PYTHON_PATH
from promises.network import can_create_namespaces

OPTIONS = ClusterOptions(replica_count=1, use_fault_disks=False, use_proxies=True)
WRITER_SOURCE = """
import sys
import minitx

session = minitx.connect(sys.argv[1]).create_session()
while True:
    transaction = minitx.Minitransaction().add(0, 0, 1).add(1, 0, 1)
    session.execute(transaction, ack="early", timeout=60)
    session.wait_until_durable(timeout=60)
"""
# Prints the first error of the reads during 1,000 updates.
READER_SOURCE = """
import sys
import minitx

session = minitx.connect(sys.argv[1]).create_session()
counter = 0
try:
    while counter < 1000:
        result = session.execute(minitx.Minitransaction().read(0, 0, 8), timeout=10)
        counter = int.from_bytes(result.reads[0], "little")
except minitx.AbortedError as error:
    print(error)
"""


def make_command(cluster, host, source):
    prefix = ["env", f"PYTHONPATH={PYTHON_PATH}", sys.executable, "-c"]
    return host.wrap_command([*prefix, source, str(cluster.cluster_file)])


def get_first_read_error(directory, unreachable_node_id):
    """Returns an empty string if every read of node 0 succeeds."""
    with Cluster(directory, OPTIONS) as cluster:
        node_host = cluster.wait_until_healthy()[unreachable_node_id].host
        reader_host, writer_host = cluster.client_hosts[:2]
        links = [(reader_host, node_host), (node_host, reader_host)]
        with cluster.get_network().drop_packets(links):
            with subprocess.Popen(make_command(cluster, writer_host, WRITER_SOURCE)) as writer:
                try:
                    command = make_command(cluster, reader_host, READER_SOURCE)
                    return subprocess.check_output(command, text=True, timeout=120).strip()
                finally:
                    writer.kill()


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_read_of_a_reachable_node_needs_no_link_to_another_node(tmp_path):
    error = get_first_read_error(tmp_path, unreachable_node_id=1)
    assert error == ""
