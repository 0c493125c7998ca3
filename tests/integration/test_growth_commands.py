"""Commands that grow a cluster: concurrent and interrupted ones, and a missing `format`."""

import os
import signal
import subprocess
import tomllib

from local_cluster import MINITX, run_in_background, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts


def has_socket(pid):
    return b"socket:" in subprocess.run(["ls", "-l", f"/proc/{pid}/fd"], capture_output=True).stdout


def test_enlarge_keeps_managers_that_were_added_meanwhile(allocate_cluster):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts())
    manager_pid = cluster.get_status()["managers"][0]["pid"]
    os.kill(manager_pid, signal.SIGSTOP)
    arguments = ["enlarge", "--size", "128MiB", "--cluster", cluster.cluster_file]
    with run_in_background(MINITX, *arguments) as command:
        wait_until(lambda: has_socket(command.pid), "enlarge to have read the file")
        command.send_signal(signal.SIGSTOP)
        os.kill(manager_pid, signal.SIGCONT)
        cluster.run("add-managers", "--no-start")
        command.send_signal(signal.SIGCONT)
        assert command.wait(60) == 0
    assert len(tomllib.loads(cluster.cluster_file.read_text())["managers"]) == 3


def test_format_names_a_new_replica_that_was_started_unformatted(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    for path in cluster.directory.glob("node-1-?/*"):
        path.unlink()
    cluster.run("up", check=False)
    assert "`minitx format`" in cluster.get_status()["problems"][0]["next_step"]
    assert "runs on an unformatted directory" in cluster.run("format", check=False).stderr
    cluster.stop("--node", 1)
    cluster.start("--format")
    cluster.run("write", 1, 0, "x")


def test_planned_node_joins_when_its_last_host_starts(allocate_cluster):
    hosts = reserve_hosts(6)
    cluster = start_on_hosts(allocate_cluster(), hosts[:3])
    old_text = cluster.cluster_file.read_text()
    result = cluster.run("add-nodes", "--nodes", 1, "--hosts", ",".join(hosts[3:]), "--no-start")
    assert "planned node ids 2 to 2" in result.stdout
    # A restart of the other nodes does not wait for the planned one.
    cluster.stop("--kill")
    for host in hosts[:3]:
        cluster.start("--host", host)
    cluster.run("write", 0, 0, "x", "--timeout", "60s")
    for host in hosts[3:]:
        assert "joins only once" in cluster.get_status()["nodes"][2]["wait_reason"]
        cluster.cluster_file.write_text(old_text)
        cluster.run("config", "--update")
        cluster.start("--format", "--host", host)
    cluster.run("write", 2, 0, "x", "--timeout", "60s")


def test_interrupted_add_nodes_is_repeated(start_cluster):
    cluster = start_cluster(node_count=1)
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-nodes", "--nodes", 2, "--no-start")
    cluster.cluster_file.write_text(old_text)
    assert "--cancel" in cluster.run("add-nodes", "--nodes", 1, check=False).stderr
    assert "added node ids 1 to 2" in cluster.run("add-nodes", "--nodes", 2).stdout
    cluster.wait_until_healthy()
    assert len(cluster.get_status()["nodes"]) == 3


def test_planned_nodes_are_canceled(start_cluster):
    cluster = start_cluster(node_count=1)
    assert cluster.run("add-nodes", check=False).returncode == 2
    assert "no node is planned" in cluster.run("add-nodes", "--cancel", check=False).stderr
    cluster.run("add-nodes", "--nodes", 2, "--no-start")
    cluster.run("add-nodes", "--cancel")
    cluster.wait_until_healthy()
    cluster.run("add-nodes", "--nodes", 1)
    cluster.run("write", 1, 0, "x", "--timeout", "60s")
    assert len(cluster.get_status()["nodes"]) == 2


def test_file_with_a_canceled_node_stops_nothing(allocate_cluster):
    hosts = reserve_hosts()
    cluster = start_on_hosts(allocate_cluster(), hosts)
    cluster.run("write", 0, 0, "kept")
    cluster.run("add-nodes", "--nodes", 1, "--hosts", ",".join(reserve_hosts()), "--no-start")
    outdated_text = cluster.cluster_file.read_text()
    cluster.run("add-nodes", "--cancel")
    cluster.stop("--kill")
    cluster.cluster_file.write_text(outdated_text)
    assert len(cluster.run_json("salvage", "--dry-run")["nodes"]) == 2
    for host in hosts:
        cluster.start("--host", host)
    cluster.run("exec", "compare 0 0 kept", "write 1 0 x", "--timeout", "60s")
    cluster.run("config", "--update")
    assert len(tomllib.loads(cluster.cluster_file.read_text())["nodes"]) == 2
    cluster.wait_until_healthy()
