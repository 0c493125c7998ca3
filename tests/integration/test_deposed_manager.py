"""A client whose host, with the leading manager, was paused and cut off during `enlarge`."""

import signal
import subprocess
import sys

import pytest
from local_cluster import REPOSITORY, wait_until

from promises.cluster import Cluster, ClusterOptions
from promises.network import can_create_namespaces

OLD_NODE_BYTES = 8 << 20
CLIENT_PROGRAM = """
import sys
sys.path.insert(0, sys.argv[2])
import minitx
session = minitx.connect(sys.argv[1]).create_session()
session.execute(minitx.Minitransaction().read(0, 0, 8))
print(flush=True)
try:
    session.execute(minitx.Minitransaction().add(0, int(input()), 1), timeout=1)
except minitx.Error as error:
    print(type(error).__name__)
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_deposed_manager_makes_no_valid_item_invalid(tmp_path):
    options = ClusterOptions(3, use_fault_disks=False, manager_count=3)
    with Cluster(tmp_path / "cluster", options) as cluster:
        cluster.wait_until_healthy()
        leader = cluster.wait_for_leading_manager()
        command = [sys.executable, "-B", "-c", CLIENT_PROGRAM, str(cluster.cluster_file),
                   str(REPOSITORY / "python")]
        links = [link for host in cluster.hosts if host is not leader.host
                 for link in [(host, leader.host), (leader.host, host)]]
        with subprocess.Popen(leader.host.wrap_command(command), text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as client:
            client.stdout.readline()
            with cluster.get_network().drop_packets(links):
                try:
                    for process in [leader, client]:
                        process.send_signal(signal.SIGSTOP)
                    arguments = ["enlarge", "--node", 0, "--size", "10MiB"]
                    wait_until(lambda: cluster.execute_command(*arguments).returncode == 0,
                               "the enlargement")
                    cluster.run_command("write", 0, OLD_NODE_BYTES, "x")
                    print(OLD_NODE_BYTES, file=client.stdin, flush=True)
                finally:
                    for process in [client, leader]:
                        process.send_signal(signal.SIGCONT)
                error_name = client.communicate()[0].strip()
    assert error_name == "AbortedError"
