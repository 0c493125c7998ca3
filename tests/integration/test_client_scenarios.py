"""Runs each test of client_scenarios/ in its own process, and injects the faults it requests."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, kill_process, wait_until

PROGRAM = os.environ.get(
    "MINITX_CLIENT_SCENARIO_TEST", BUILD_DIRECTORY / "tests" / "client_scenario_test"
)


def run_scenario(cluster, name, *fault_functions):
    functions_by_line = {f"fault: {function.__name__}\n": function for function in fault_functions}
    output = ""
    with subprocess.Popen(
        ["timeout", "--signal=KILL", "300", PROGRAM, f"--gtest_filter={name}"], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        env={**os.environ, "MINITX_CLUSTER": str(cluster.cluster_file)},
    ) as process:
        for line in process.stdout:
            output += line
            if line.startswith("fault: "):
                functions_by_line[line](cluster)
                print(file=process.stdin, flush=True)
    assert process.returncode == 0 and "[  PASSED  ] 1 test." in output, output


@pytest.mark.parametrize("name", ["StaticDestructorWrites", "ThreadLocalDestructorWrites"])
def test_calls_during_exit(start_cluster, name):
    run_scenario(start_cluster(2, 1), f"ExitTest.{name}")


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), f"the stop of pid={pid}")


@pytest.mark.parametrize("name", [
    "QueuedCallbackGetsNoLostResult", "NoticeFollowsTheRunningCallback",
    "BlockedThreadGetsNoLostResult",
])
def test_order_of_result_and_rollback_notice(start_cluster, name):
    replicas = []

    def pause_followers(cluster):
        def list_current_replicas():
            status = cluster.get_status()
            return status["healthy"] and status["nodes"][0]["replicas"]

        replicas[:] = wait_until(list_current_replicas, "a healthy cluster")
        for replica in replicas:
            if replica["role"] != "primary":
                pause_process(replica["pid"])

    def restart_without_primary(cluster):
        for replica in replicas:
            kill_process(replica["pid"])
        for index, replica in enumerate(replicas):
            if replica["role"] != "primary":
                cluster.start("--node", 0, "--replica", index)
        cluster.run("read", 0, 0, 1, "--timeout", "60s")
        cluster.start()

    run_scenario(
        start_cluster(1, 3), f"RollbackOrderTest.{name}", pause_followers, restart_without_primary
    )
