#!/usr/bin/env python3
"""Runs `minitx bench fs` on a new cluster on this machine, and prints its costs per update.

Arguments that this script does not know go to `bench fs`:
    benchmarks/scale/measure_scale.py --nodes 200 --clients 4000 --depth 4 --duration 10s
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

MINITX = os.environ.get("MINITX", str(Path(__file__).parents[2] / "build/bin/minitx"))
EVENT_NAMES = ["log_sync", "lock_wait", "dependency_wait", "resolution", "revocation", "refusal"]


def run_minitx(*arguments: object) -> str:
    command = [MINITX, *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout


def read_status(directory: str) -> Any:
    return json.loads(run_minitx("status", "--cluster", directory, "--json"))


def list_replicas(status: Any) -> list[Any]:
    return [replica for node in status["nodes"] for replica in node["replicas"]]


def read_cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def measure_idle(directory: str, seconds: float) -> None:
    status = read_status(directory)
    pids = [process["pid"] for process in status["managers"][:1] + list_replicas(status)]
    start_times = [read_cpu_seconds(pid) for pid in pids]
    time.sleep(seconds)
    manager_percent, *percents = [
        100 * (read_cpu_seconds(pid) - start_time) / seconds
        for pid, start_time in zip(pids, start_times)
    ]
    print(f"idle core_percent: manager={manager_percent:.2f}",
          f"replica_mean={sum(percents) / len(percents):.3f} replica_max={max(percents):.3f}")


def measure_load(directory: str, bench_arguments: list[str]) -> None:
    start_epoch = read_status(directory)["failure_epoch"]
    report = json.loads(
        run_minitx("bench", "fs", "--cluster", directory, "--json", *bench_arguments))
    status = read_status(directory)
    totals: Counter[str] = Counter()
    for replica in list_replicas(status):
        totals.update(replica["statistics"])
    update_count = max(1, sum(row["finished_update_count"] for row in report["timeline"]))
    print(
        f"updates_per_second={report['updates_per_second']:.0f}",
        *(f"{key}_ms={report['update_latency_us'][key] / 1e3:.4g}" for key in ["p50", "p99"]),
        *(f"{side}_us={1e6 * report[f'{side}_cpu_seconds'] / update_count:.0f}"
          for side in ["server", "client"]),
        f"attempts={report['attempts_per_commit']:.2f} errors={report['error_count']}",
        f"verified={report['verified']} failovers={status['failure_epoch'] - start_epoch}",
        "; per commit record, with set-up:",
        *(f"{name}={totals[f'{name}_count'] / totals['commit_count']:.3f}" for name in EVENT_NAMES),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--node-size", default="64MiB")
    parser.add_argument("--idle-seconds", type=float, default=0, help="measure idle CPU afterwards")
    arguments, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_minitx("up", "--dir", directory, "--nodes", arguments.nodes,
                       "--replicas", arguments.replicas, "--node-size", arguments.node_size)
            measure_load(directory, bench_arguments)
            if arguments.idle_seconds > 0:
                measure_idle(directory, arguments.idle_seconds)
        finally:
            run_minitx("down", "--dir", directory, "--kill")


if __name__ == "__main__":
    main()
