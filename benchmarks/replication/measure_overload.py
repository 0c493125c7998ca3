"""Measures a cluster with more load than it can serve, or with less CPU time than it needs.

Usage, as root: PYTHONPATH=python:tests python3 benchmarks/replication/measure_overload.py SCENARIO
Each host is a network namespace. Prints one JSON object per round.
The results are in docs/performance-scenarios.md.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_failover import compute_p99_ms, start_client
from promises.cluster import REPLICA_HOST_COUNT, Cluster, ClusterOptions
from promises.environment import MINITX
from promises.network import Host

FILE_SYSTEM_LOAD = "fs --clients 8"
COMPARE_LOAD = "hot --overwrite --scenario compare --nodes-per-update 3 --clients 96"
MAX_PAUSE_SECONDS = 0.04
MAX_RUN_SECONDS = 0.06

Json = dict[str, Any]


def run_benchmark(cluster: Cluster, options: str) -> Json:
    command = [MINITX, "bench", *options.split(), "--json", "--cluster", str(cluster.cluster_file)]
    process = subprocess.run(cluster.client_hosts[0].wrap_command(command), capture_output=True)
    assert process.stdout, f"the load has failed: options={options} stderr={process.stderr!r}"
    report: Json = json.loads(process.stdout)
    assert report["verified"], f"the load has found a wrong result: options={options}"
    return report


def summarize_report(report: Json) -> Json:
    latency = report["update_latency_us"]
    return {
        "updates_per_second": round(report["updates_per_second"]),
        "error_count": report["error_count"],
        **{f"{name}_ms": latency[name] / 1000 for name in ["p50", "p99", "max"]},
    }


def measure_goodput(cluster: Cluster, closed_loop: str, open_loop: str, factor: int) -> Json:
    capacity = round(run_benchmark(cluster, closed_loop)["updates_per_second"])
    report = run_benchmark(cluster, f"{open_loop} --rate {factor * capacity}")
    ratio = report["updates_per_second"] / capacity
    return {"capacity": capacity, "goodput_ratio": round(ratio, 2)}


def measure_hot_compare(cluster: Cluster, seconds: int) -> Json:
    load = f"{COMPARE_LOAD} --duration {seconds}s --timeout 700ms"
    return measure_goodput(cluster, load, f"{load} --depth 512", 6)


def measure_backlog(cluster: Cluster, seconds: int) -> Json:
    """Also measures another client in the seconds before and after the two loads."""
    probe_program = str(Path(__file__).with_name("probe_nodes.py"))
    probe = start_client(cluster, 1, [sys.executable, probe_program, str(cluster.cluster_file)])
    assert probe.stdout and probe.stdout.readline() == "ready\n", "the probe did not start"
    time.sleep(2)
    start_time = time.monotonic()
    load = f"{FILE_SYSTEM_LOAD} --duration {seconds}s"
    result = measure_goodput(cluster, f"{load} --depth 64", f"{load} --depth 1024", 4)
    end_time = time.monotonic()
    time.sleep(1)
    samples = [sample for node in json.loads(probe.communicate()[0]) for sample in node]
    return result | {
        "p99_before_ms": round(compute_p99_ms(samples, start_time - 1, 1), 1),
        "p99_after_ms": round(compute_p99_ms(samples, end_time, 1), 1),
    }


def pause_host_repeatedly(cluster: Cluster, host: Host, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(random.uniform(0, MAX_RUN_SECONDS)):
        for server in cluster.get_host_servers(host):
            server.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, MAX_PAUSE_SECONDS))
        for server in cluster.get_host_servers(host):
            server.send_signal(signal.SIGCONT)


def measure_pauses(cluster: Cluster, seconds: int) -> Json:
    """Each server host runs 60% of the time, independently of the others."""
    is_stopped = threading.Event()
    with ThreadPoolExecutor(REPLICA_HOST_COUNT) as executor:
        tasks = [
            executor.submit(pause_host_repeatedly, cluster, host, is_stopped)
            for host in cluster.hosts[:REPLICA_HOST_COUNT]
        ]
        try:
            report = run_benchmark(cluster, f"{FILE_SYSTEM_LOAD} --duration {seconds}s --rate 6000")
        finally:
            is_stopped.set()
    for task in tasks:
        task.result()
    return summarize_report(report)


def measure_closed_loop(cluster: Cluster, seconds: int) -> Json:
    options = f"{FILE_SYSTEM_LOAD} --duration {seconds}s --depth 16"
    return summarize_report(run_benchmark(cluster, options))


def measure_killed_coordinator(cluster: Cluster, seconds: int) -> Json:
    options = f"hot --overwrite --scenario killed-coordinator --duration {seconds}s"
    report = run_benchmark(cluster, options)
    return {
        "trial_count": report["update_latency_us"]["count"],
        "p99_ms": report["update_latency_us"]["p99"] / 1000,
        "p99_without_fault_ms": report["operation_latency_us"]["without_fault"]["p99"] / 1000,
    }


SCENARIOS = {
    "hot-compare": measure_hot_compare,
    "backlog": measure_backlog,
    "pauses": measure_pauses,
    "closed-loop": measure_closed_loop,
    "killed-coordinator": measure_killed_coordinator,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3, help="of each load")
    arguments = parser.parse_args()
    options = ClusterOptions(
        3, "256MiB", manager_count=3, use_fault_disks=False, use_proxies=True,
        settings={"checkpoint_log_bytes": "128MiB"},
    )
    for name in arguments.scenarios:
        with tempfile.TemporaryDirectory() as path, Cluster(Path(path), options) as cluster:
            cluster.wait_until_healthy()
            for _ in range(arguments.rounds):
                start_epoch = cluster.get_status()["failure_epoch"]
                result = SCENARIOS[name](cluster, arguments.seconds)
                result["failover_count"] = cluster.get_status()["failure_epoch"] - start_epoch
                result["load_average"] = round(os.getloadavg()[0])
                print(name, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
