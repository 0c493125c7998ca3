"""Reads that the proxies confirm, from a client that is cut off with a deposed primary."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest

from promises.cluster import Cluster, ClusterOptions
from promises.environment import PYTHON_PATH, wait_until
from promises.faults.partitions import get_partition_links
from promises.network import can_create_namespaces

# For each input line, prints the first three bytes of node 0, or an empty line after a timeout.
READER = """
import sys, minitx
session = minitx.connect(sys.argv[1], timeout=60).create_session()
for _ in sys.stdin:
    try:
        data = session.execute(minitx.Minitransaction().read(0, 0, 3), timeout=1).reads[0]
    except (minitx.AbortedError, minitx.OutcomeUnknownError):
        data = b""
    print(data.decode(), flush=True)
"""


@pytest.fixture
def cluster(tmp_path):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    options = ClusterOptions(3, "1MiB", use_fault_disks=False, use_proxies=True)
    with Cluster(tmp_path / "cluster", options) as cluster:
        cluster.wait_until_healthy()
        yield cluster


@contextlib.contextmanager
def start_reader(cluster, host):
    """Yields a function that makes one read on `host`."""
    command = host.wrap_command([sys.executable, "-c", READER, str(cluster.cluster_file)])
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        env=os.environ | {"PYTHONPATH": PYTHON_PATH},
    ) as process:

        def read_value():
            print(file=process.stdin, flush=True)
            line = process.stdout.readline()
            assert line, f"the reader exited: exit_code={process.wait()}"
            return line.strip()

        yield read_value


def write_value(cluster, value):
    cluster.run_command("write", 0, 0, value, "--timeout", "60s")


def replace_paused_follower(cluster):
    """Returns the host of a replaced process, whose proxy still has its ballot tag."""
    primaries = cluster.wait_until_healthy()
    replicas = cluster.get_replicas(0)
    follower = next(server for server in replicas if server not in primaries)
    follower.is_exit_expected = True
    follower.send_signal(signal.SIGSTOP)
    spare_hosts = {server.host for server in cluster.replicas} - {each.host for each in replicas}
    cluster.run_command(
        "replace", "--node", 0, "--replica", replicas.index(follower), "--no-start",
        "--with", spare_hosts.pop().address,
        "--data-directory", cluster.get_data_root() / "replacement" / "data",
    )
    cluster.follows_membership = True
    wait_until(
        lambda: cluster.wait_until_healthy() and follower not in cluster.replicas, "the replacement"
    )
    return follower.host


@pytest.mark.parametrize("replaces_follower", [False, True], ids=["voters", "replaced-voter"])
def test_deposed_primary_answers_no_read(cluster, replaces_follower):
    write_value(cluster, "old")
    minority = [cluster.client_hosts[0]]
    with start_reader(cluster, minority[0]) as read_value:

        def has_confirmed_read():
            assert read_value() in ("old", "")
            replicas = cluster.get_node_status(0).get("replicas", [])
            return any(each["statistics"].get("proxy_confirmed_read_count") for each in replicas)

        wait_until(has_confirmed_read, "a read that the proxies confirm")
        # The reader is idle, so it learns of no other voters.
        if replaces_follower:
            minority.append(replace_paused_follower(cluster))
        minority.append(cluster.wait_until_healthy()[0].host)
        links = get_partition_links(minority, cluster.hosts)
        with cluster.get_network().drop_packets(links):
            write_value(cluster, "new")
            assert read_value() in ("new", "")
        wait_until(lambda: read_value() == "new", "a read after the partition")
