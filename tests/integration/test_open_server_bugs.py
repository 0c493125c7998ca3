"""Open bugs of the replicas and proxies; see docs/known-issues.md."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import minitx
import pytest
from known_bugs import expect_known_bug
from local_cluster import (
    MINITX, REPOSITORY, is_process_running, run_minitx, run_program, wait_until,
)
from loopback_hosts import reserve_hosts

MEBIBYTE = 1 << 20
# 768 MiB as in docs/limits.md, and the bitmaps of the image.
RESERVED_BYTES = 800 * MEBIBYTE
CLIENT_COUNT = 40
CLIENT_PROGRAM = """
import itertools, sys, time
sys.path.insert(0, sys.argv[1])
import minitx
session = minitx.connect(sys.argv[2], timeout=60).create_session()
deadline = time.monotonic() + 120
for count in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
    transaction = minitx.Minitransaction()
    transaction.read(0, 0, 8) if sys.argv[3] == "read" else transaction.add(0, 0, 1)
    session.execute(transaction, timeout=60)
    if count == 0:
        print(flush=True)
    time.sleep(0.001)
"""


def get_limit_prefix(node_bytes):
    return ["prlimit", f"--as={node_bytes + RESERVED_BYTES}", "--core=0"]


def test_large_updates_fit_the_documented_address_space(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=3, node_size=256 * MEBIBYTE)
    cluster.stop()
    run_program(*get_limit_prefix(256 * MEBIBYTE), MINITX, "up", "--dir", cluster.directory)
    cluster.wait_until_healthy()
    pids = [replica["pid"] for replica in cluster.get_replicas(0)]
    data = os.urandom(32 * MEBIBYTE)

    def write_range(index):
        with contextlib.suppress(minitx.Error), minitx.connect(cluster.cluster_file) as client:
            session = client.create_session()
            for _ in range(6):
                session.execute(minitx.Minitransaction().write(0, index * len(data), data))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_range, range(8)))
    are_running = [is_process_running(pid) for pid in pids]
    cluster.stop("--kill")
    with expect_known_bug("DX6", is_race=True):
        assert all(are_running)


def test_start_after_an_enlargement_needs_only_the_new_size(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="4GiB")
    cluster.run("enlarge", "--size", "5GiB")
    cluster.run("write", 0, "4GiB", "x")
    cluster.stop("--kill")
    with expect_known_bug("DX10"):
        run_program(*get_limit_prefix(5 << 30), MINITX, "up", "--dir", cluster.directory)


@pytest.mark.parametrize(("bug_id", "replica_count", "kind"),
                         [("JX1", 3, "add"), ("JX2", 2, "read")])
def test_many_local_clients_turn_the_journal_on(allocate_cluster, bug_id, replica_count, kind):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 1,
               "--replicas", replica_count, "--node-size", "8MiB", "--hosts", *reserve_hosts(1))
    cluster.start("--format")
    command = [sys.executable, "-B", "-c", CLIENT_PROGRAM, REPOSITORY / "python",
               cluster.cluster_file, kind]

    def uses_journal():
        return any(each["statistics"].get("uses_host_journal") for each in cluster.get_replicas(0))

    with contextlib.ExitStack() as stack:
        clients = []
        for _ in range(CLIENT_COUNT):
            clients.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(clients[-1].kill)
        assert all(client.stdout.readline() for client in clients)
        # A failover under this load opens a new connection, which may use the proxy.
        with expect_known_bug(bug_id, is_race=True):
            wait_until(uses_journal, "a follower's grant", timeout=5)
