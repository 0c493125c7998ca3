"""minitx up, down and status."""

import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import minitx
from local_cluster import (
    is_process_running, kill_process, list_pids, list_replicas, run_minitx, wait_until,
)


def get_port(process):
    return int(process["address"].rpartition(":")[2])


def test_up_returns_a_healthy_cluster(cluster, replica_count):
    status = cluster.get_status()
    assert status["healthy"] and status["problems"] == []
    assert [node["node_id"] for node in status["nodes"]] == [0, 1, 2]
    for node in status["nodes"]:
        assert node["available"] and node["lock_count"] == 0
        roles = [replica["role"] for replica in node["replicas"]]
        assert roles == ["primary"] + ["follower"] * (replica_count - 1)
    assert all(Path(replica["data_directory"]).is_dir() for replica in list_replicas(status))
    assert cluster.run("status", "--check").stdout.startswith("healthy: 3/3 nodes available")


def test_down_stops_everything_and_keeps_early_acknowledged_writes(cluster):
    pids = list_pids(cluster.get_status())
    with minitx.connect(cluster.cluster_file) as client:
        update = minitx.Minitransaction().write(0, 0, b"a").write(2, 0, b"b")
        client.create_session().execute(update, ack="early")
        cluster.stop()
    assert not any(map(is_process_running, pids))
    assert cluster.run("status", check=False).returncode == 1
    assert [problem["subject"] for problem in cluster.get_status()["problems"]] == ["cluster"]
    cluster.start()
    assert cluster.run("exec", "read 0 0 1", "read 2 0 1", "--raw").stdout == "ab"


def test_up_starts_only_what_is_not_running(cluster):
    cluster.run("write", 1, 0, "durable")
    old_pids = list_pids(cluster.get_status())
    killed_pid = cluster.get_primary(1)["pid"]
    os.kill(killed_pid, signal.SIGKILL)
    cluster.start()
    assert set(old_pids) - set(list_pids(cluster.get_status())) == {killed_pid}
    assert cluster.run("read", 1, 0, 7, "--raw").stdout == "durable"


def test_down_stops_a_paused_process(cluster):
    pid = cluster.get_primary(0)["pid"]
    os.kill(pid, signal.SIGSTOP)
    cluster.stop()
    assert not is_process_running(pid)


def test_concurrent_clusters_get_distinct_ports(start_cluster):
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: start_cluster(8, replica_count=1), range(4)))
    ports = [
        get_port(replica) for cluster in clusters for replica in list_replicas(cluster.get_status())
    ]
    assert len(set(ports)) == 32


def test_up_reports_why_a_process_failed(start_cluster):
    cluster = start_cluster(node_count=1)
    follower = cluster.get_replicas(0, "follower")[0]
    kill_process(follower["pid"])
    with socket.create_server(("127.0.0.1", get_port(follower))):
        result = cluster.run("up", check=False)
    assert result.returncode == 1
    assert follower["address"] in result.stderr and "Address already in use" in result.stderr


def test_log_rotates_and_keeps_the_reason_of_an_exit(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    log_file = cluster.directory / "node-0-0.log"
    for marker in ["first", "second", "third"]:
        cluster.stop()
        log_file.write_text(marker.ljust(10 << 20))
        cluster.start()
        assert "started node 0" in log_file.read_text()
    old_files = sorted(cluster.directory.glob("node-0-0.*.log"))
    assert [path.read_text().strip() for path in old_files] == ["third", "second"]
    cluster.stop()
    log_file.write_text(" " * (10 << 20))
    shutil.rmtree(cluster.directory / "node-0-0")
    result = cluster.run("up", check=False)
    assert result.returncode == 1 and log_file.read_text().splitlines()[-1] in result.stderr


def test_up_refuses_another_node_count_and_orphaned_data(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    cluster.start("--nodes", 2)
    result = cluster.run("up", "--nodes", 3, check=False)
    assert result.returncode == 2 and "node_count=2" in result.stderr
    cluster.stop()
    cluster.cluster_file.unlink()
    result = run_minitx("up", "--dir", cluster.directory, "--nodes", 2, check=False)
    assert result.returncode == 1 and "holds data" in result.stderr


def test_a_replica_runs_only_once(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    result = cluster.run("node", "--node", 0, check=False)
    assert result.returncode == 1
    assert f"already running: pid={cluster.get_primary(0)['pid']}" in result.stderr


def test_status_names_a_stopped_replica_and_the_next_step(cluster, replica_count):
    primary = cluster.get_primary(1)
    kill_process(primary["pid"])
    wait_until(lambda: cluster.get_status()["nodes"][1]["available"] == (replica_count == 3),
               "the failover")
    result = cluster.run("status", "--check", check=False)
    assert result.returncode == 1
    assert f"node 1 replica 0 ({primary['address']}): down" in result.stdout
    assert "minitx up" in result.stdout and "node 0" not in result.stdout


def test_status_and_commits_work_without_the_manager(cluster):
    old_status = cluster.get_status()
    kill_process(old_status["managers"][0]["pid"])
    cluster.run("exec", "write 0 0 a", "write 1 0 b")
    status = cluster.run_json("status")
    assert [node["available"] for node in status["nodes"]] == [True] * 3
    assert status["failure_epoch"] == old_status["failure_epoch"]
    assert list_pids(status)[1:] == list_pids(old_status)[1:]
    assert [problem["subject"][:9] for problem in status["problems"]] == ["manager 0"]
    cluster.start()
    cluster.wait_until_healthy()
