"""Measures the effect of one fault on node 0 of a four-node cluster under `minitx bench`.

Usage, as root: PYTHONPATH=python:tests python3 benchmarks/replication/measure_failover.py
Each host is a network namespace. Prints one row per trial.
The results are in docs/performance-scenarios.md.
"""

import argparse
import contextlib
import itertools
import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX
from promises.server import Server

FAULTS = ["kill", "stop", "pause", "pause_host", "cut", "cut_inbound", "cut_outbound"]
DISK_FAULTS = ["stall_primary", "stall_follower"]
# These hit every server of the primary's host, which also runs the leader of three managers.
LEADER_FAULTS = ["kill_leader", "pause_leader", "cut_leader"]
ALL_FAULTS = FAULTS + DISK_FAULTS + LEADER_FAULTS
WARM_UP_SECONDS = 2.0
BASELINE_SECONDS = 3.0
FAULT_SECONDS = 2.0
STALL_SECONDS = 10.0
# A restarted manager is the last choice in an election for this long.
SETTLE_SECONDS = 2.5
COLUMNS = "fault longest_gap_ms affected_p99_ms other_p99_ms baseline_p99_ms elections undone load"

Samples = list[list[float]]


@contextlib.contextmanager
def inject_fault(cluster: Cluster, fault: str, primary: Server) -> Iterator[None]:
    outbound = [(primary.host, host) for host in cluster.hosts if host != primary.host]
    inbound = [(target, source) for source, target in outbound]
    links = {"cut": inbound + outbound, "cut_inbound": inbound, "cut_outbound": outbound}
    servers = [primary]
    if fault in LEADER_FAULTS or fault == "pause_host":
        fault = fault.partition("_")[0]
        servers = cluster.get_host_servers(primary.host)
    with contextlib.ExitStack() as repairs:
        if fault in links:
            repairs.enter_context(cluster.get_network().drop_packets(links[fault]))
        elif fault == "kill":
            for server in servers:
                server.kill_process()
        elif fault == "stop":
            primary.request_stop()
        elif fault == "pause":
            for server in servers:
                server.send_signal(signal.SIGSTOP)
                repairs.callback(server.send_signal, signal.SIGCONT)
        else:
            follower = next(server for server in cluster.get_replicas(0) if server is not primary)
            target = primary if fault == "stall_primary" else follower
            target.send_disk_command("stall")
            repairs.callback(target.send_disk_command, "heal")
        yield


def compute_p99_ms(samples: Samples, start_time: float, end_time: float) -> float:
    latencies = sorted(end - start for start, end in samples if start_time <= start < end_time)
    return 1000 * latencies[len(latencies) * 99 // 100]


def compute_longest_gap_ms(samples: Samples, start_time: float, end_time: float) -> float:
    times = itertools.pairwise(sorted(end for _, end in samples))
    return 1000 * max(late - early for early, late in times if start_time < late < end_time)


def start_client(cluster: Cluster, host_index: int, command: list[str]) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        cluster.client_hosts[host_index].wrap_command(command),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
    )


def move_leadership(cluster: Cluster, primary: Server) -> None:
    """Restarts the leading manager until the one on the host of `primary` leads."""
    while (leader := cluster.wait_for_leading_manager()).host != primary.host:
        print(f"restarting {leader.name}", file=sys.stderr)
        leader.kill_process()
        leader.start_process()
        time.sleep(SETTLE_SECONDS)


def run_trial(cluster: Cluster, fault: str, workload: str, rate: int) -> list[object]:
    primary = cluster.wait_until_healthy()[0]
    fault_name = fault
    if fault in LEADER_FAULTS:
        move_leadership(cluster, primary)
    fault_seconds = STALL_SECONDS if fault in DISK_FAULTS else FAULT_SECONDS
    duration = f"{WARM_UP_SECONDS + BASELINE_SECONDS + fault_seconds}s"
    cluster_file = str(cluster.cluster_file)
    load = start_client(cluster, 0, [
        MINITX, "bench", workload, "--overwrite", "--cluster", cluster_file, "--json",
        "--clients", "8",
        "--rate", str(rate), "--duration", duration,
    ])
    probe_program = str(Path(__file__).with_name("probe_nodes.py"))
    probe = start_client(cluster, 1, [sys.executable, probe_program, cluster_file])
    assert probe.stdout and probe.stdout.readline() == "ready\n", "the probe did not start"
    time.sleep(WARM_UP_SECONDS + BASELINE_SECONDS)

    if fault in LEADER_FAULTS and cluster.wait_for_leading_manager().host != primary.host:
        print("the leadership has moved without a fault", file=sys.stderr)
        fault_name = f"{fault}(standby)"
    start_epoch = cluster.get_status()["failure_epoch"]
    start_time = time.monotonic()
    with inject_fault(cluster, fault, primary):
        time.sleep(fault_seconds)
        end_time = time.monotonic()
        status = cluster.get_status()
    affected, *others = json.loads(probe.communicate()[0])
    unaffected = list(itertools.chain(*others))
    report = json.loads(load.communicate()[0])
    replicas = (replica for node in status["nodes"] for replica in node["replicas"])
    return [
        fault_name,
        round(compute_longest_gap_ms(affected, start_time, end_time)),
        round(compute_p99_ms(affected, start_time, end_time), 1),
        round(compute_p99_ms(unaffected, start_time, end_time), 1),
        round(compute_p99_ms(unaffected, start_time - BASELINE_SECONDS, start_time), 1),
        status["failure_epoch"] - start_epoch,
        sum(replica.get("statistics", {}).get("undone_count", 0) for replica in replicas),
        "verified" if report["verified"] and report["error_count"] == 0 else "FAILED",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", help=f"default: {' '.join(ALL_FAULTS)}")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--rate", type=int, default=5000, help="updates per second")
    parser.add_argument("--workload", choices=["fs", "kv"], default="fs")
    parser.add_argument("--lease-duration", default="0s")
    parser.add_argument("--no-proxies", action="store_true", help="use direct connections")
    arguments = parser.parse_args()
    if unknown_faults := set(arguments.faults) - set(ALL_FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_faults)}")

    print(*(f"{name:>16}" for name in COLUMNS.split()))
    settings = {"checkpoint_log_bytes": "128MiB", "lease_duration": arguments.lease_duration}
    for fault in arguments.faults or ALL_FAULTS:
        use_fault_disks = fault in DISK_FAULTS
        options = ClusterOptions(
            3, "256MiB", manager_count=3 if fault in LEADER_FAULTS else 1,
            use_fault_disks=use_fault_disks, use_proxies=not arguments.no_proxies,
            settings=settings,
        )
        for _ in range(arguments.trials):
            with tempfile.TemporaryDirectory() as path, Cluster(Path(path), options) as cluster:
                row = run_trial(cluster, fault, arguments.workload, arguments.rate)
            print(*(f"{value!s:>16}" for value in row), flush=True)


if __name__ == "__main__":
    main()
