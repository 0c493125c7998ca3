"""Open bugs of the replicas and proxies; see docs/known-issues.md."""

import contextlib
import subprocess
import sys

import pytest
from known_bugs import expect_known_bug
from local_cluster import REPOSITORY, run_minitx, wait_until
from loopback_hosts import reserve_hosts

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
