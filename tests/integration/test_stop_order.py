"""The order in which `down` stops a whole cluster."""

import os
import signal

from local_cluster import MINITX, is_process_running, run_in_background, wait_until


def test_down_stops_the_managers_after_the_replicas(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    manager_pid = cluster.get_status()["managers"][0]["pid"]
    paused_pid, other_pid = (cluster.get_primary(node_id)["pid"] for node_id in range(2))
    os.kill(paused_pid, signal.SIGSTOP)
    with run_in_background(MINITX, "down", "--dir", cluster.directory) as command:
        wait_until(lambda: not is_process_running(other_pid), "the exit of the replica of node 1")
        assert is_process_running(manager_pid)
        os.kill(paused_pid, signal.SIGCONT)
        assert command.wait(60) == 0
