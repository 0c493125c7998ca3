"""Runs each test of client_scenarios/ in its own process, and injects the faults it requests."""

import contextlib
import os
import subprocess

import pytest
from known_bugs import expect_known_bug
from local_cluster import BUILD_DIRECTORY, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from mounts import pause_process, requires_fuse
from unsynced_updates import UnsyncedUpdates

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
                functions_by_line[line]()
                print(file=process.stdin, flush=True)
    assert process.returncode == 0 and "[  PASSED  ] 1 test." in output, output


def test_tls_handshake_during_exit(allocate_cluster):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")
    cluster.add_settings("use_proxy = false")
    run_scenario(cluster, "ExitTest.StaticDestructorWrites")


@pytest.mark.parametrize("name", ["StaticDestructorWrites", "ThreadLocalDestructorWrites"])
def test_calls_during_exit(start_cluster, name):
    run_scenario(start_cluster(2, 1), f"ExitTest.{name}")


def test_unawaited_early_calls(start_cluster):
    run_scenario(start_cluster(1, 1), "PackedCallTest.UnawaitedEarlyCallsHaveLinearCost")


@requires_fuse
@pytest.mark.parametrize("name", [
    "QueuedCallbackGetsNoLostResult", "NoticeFollowsTheRunningCallback",
    "BlockedThreadGetsNoLostResult", "CallbackBehindASlowOneGetsNoLostResult",
    "OldEarlyResultIsDeliveredOnceItIsDurable",
])
def test_order_of_result_and_rollback_notice(start_cluster, name):
    cluster = start_cluster(1, 1)
    with UnsyncedUpdates(cluster) as updates:
        run_scenario(cluster, f"RollbackOrderTest.{name}", updates.freeze_disk,
                     updates.heal_disk, updates.restart_after_power_loss)


@pytest.mark.parametrize("name", [
    "BlockedCallTest.DestructionEndsTheCalls", "ForkTest.InheritedCallFails",
    "ForkTest.ChildOfAPolledCallbackRunsNoOther", "ForkTest.ChildOfABackgroundCallbackRunsNoOther",
])
def test_destruction_or_fork_during_a_call(start_cluster, name):
    cluster = start_cluster(1, 1)

    def pause_node():
        stack.enter_context(pause_process(cluster.get_primary(0)["pid"]))

    with contextlib.ExitStack() as stack:
        run_scenario(cluster, name, pause_node)


@pytest.mark.parametrize("name", ["ClosesDuringLargeUpdatesOfAPausedNode",
                                  "ClosesInAPolledCallback", "ClosesInABackgroundCallback"])
def test_close_with_unsent_output_keeps_no_lock(start_cluster, name):
    cluster = start_cluster(2, 1)
    cluster.stop()
    cluster.add_settings("always_relay_local_clients = true")
    cluster.start()

    def pause_node():
        stack.enter_context(pause_process(cluster.get_primary(1)["pid"]))

    with contextlib.ExitStack() as stack:
        run_scenario(cluster, f"ClosingClientTest.{name}", pause_node)
        items = [f"write 0 {index * 200_000} y" for index in range(1, 201)]
        result = cluster.run("exec", *items, "--timeout", "4s", check=False)
    assert result.returncode == 0, result.stderr


def test_close_beside_a_stalled_node_keeps_no_lock(start_cluster):
    """Like a very slow link, node 0 shows no progress during the close."""
    cluster = start_cluster(2, 1)
    pids = [cluster.get_primary(node_id)["pid"] for node_id in range(2)]

    def pause_node():
        stack.enter_context(pause_process(pids[1]))
        close_stack.enter_context(pause_process(pids[0]))

    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as close_stack:
            run_scenario(cluster, "ClosingClientTest.ClosesDuringLargeUpdatesOfAPausedNode",
                         pause_node)
        items = [f"write 0 {index * 200_000} y" for index in range(1, 201)]
        results = [cluster.run("exec", *items, "--timeout", "4s", check=False) for _ in range(2)]
    with expect_known_bug("RW5", is_race=True):
        assert results[-1].returncode == 0, results[-1].stderr


@pytest.mark.parametrize("name", ["UpdateAfterARestartAndTheExpiryCommits",
                                  "UpdateAfterARestartTheExpiryAndOnePollCommits"])
def test_update_of_an_idle_polled_client(start_cluster, name):
    cluster = start_cluster(1, 1)
    cluster.add_settings('client_expiry = "2s"')

    def restart_and_expire_client():
        cluster.stop()
        cluster.start()
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_primary(0)["statistics"]["client_count"] == 0,
                   "the expiry of the client")

    run_scenario(cluster, f"IdleClientTest.{name}", restart_and_expire_client)
