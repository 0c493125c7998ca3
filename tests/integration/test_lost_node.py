"""A node whose every copy is lost for good."""

import os
import shutil
import signal
import subprocess
import sys

import minitx
from local_cluster import kill_process, wait_until
from salvaged_clusters import list_incomplete_nodes, salvage_cluster

CLIENT_PROGRAM = """
import sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
for _ in range(2):
    session.execute(minitx.Minitransaction().add(0, 0, 1).add(1, 0, 1), timeout=600)
    print(flush=True)
    input()
"""


def leave_vote_on_node_0(cluster):
    """Commits one update of both nodes, and kills the client and node 1 during a second."""
    pids = [replica["pid"] for replica in cluster.get_replicas(1)]
    with subprocess.Popen(
        [sys.executable, "-c", CLIENT_PROGRAM, cluster.cluster_file],
        env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as client:
        try:
            client.stdout.readline()
            wait_until(lambda: count_locks(cluster) == 0, "the first decision")
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            print(file=client.stdin, flush=True)
            wait_until(lambda: count_locks(cluster) == 1, "the vote of node 0")
            cluster.run("write", 0, 64, "persists the vote")
        finally:
            client.kill()
            for pid in pids:
                kill_process(pid)


def count_locks(cluster):
    return cluster.get_status()["nodes"][0]["lock_count"]


def read_word(session, node_id):
    result = session.execute(minitx.Minitransaction().read(node_id, 0, 8), timeout=30)
    return int.from_bytes(result.reads[0], "little")


def test_salvage_without_a_lost_node_releases_the_other_nodes(
    start_cluster, allocate_cluster, replica_count
):
    cluster = start_cluster(node_count=2, replica_count=replica_count, node_size="8MiB")
    leave_vote_on_node_0(cluster)
    for directory in cluster.directory.glob("node-1-?"):
        shutil.rmtree(directory)
    result = cluster.run("resume", "--without", "127.0.0.1", "--disks-destroyed", check=False)
    assert result.returncode == 1 and "minitx salvage" in result.stdout + result.stderr
    assert count_locks(cluster) == 1

    cluster.stop("--kill")
    result = cluster.run("salvage", "--dry-run", "--accept-data-loss", check=False)
    assert result.returncode == 1 and "--zero-node 1" in result.stderr
    assert cluster.run("salvage", "--dry-run", "--zero-node", "0,1", check=False).returncode == 2
    target = allocate_cluster()
    report = salvage_cluster(cluster, target, "--zero-node", 1, replica_count=replica_count)
    assert list_incomplete_nodes(report) == [1]
    (attempt,) = (each for each in report["attempts"] if each["kind"] == "undecided")
    assert not attempt["is_applied"] and attempt["missing_node_ids"] == [1]
    assert attempt["ranges"] == [{"node_id": 0, "offset": 0, "length": 8}]

    target.wait_until_healthy()
    with minitx.connect(target.cluster_file) as client:
        session = client.create_session()
        assert [read_word(session, node_id) for node_id in (0, 1)] == [1, 0]
        assert session.execute(minitx.Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed
