#!/usr/bin/env python3
"""Runs `minitx bench fs` on a new cluster on this machine, and prints its costs per update.

Arguments that this script does not know go to `bench fs`:
    benchmarks/scale/measure_scale.py --nodes 200 --clients 4000 --depth 4 --duration 10s
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import MINITX, run_minitx  # noqa: E402
from machine_usage import list_processes  # noqa: E402
from peers.system import read_cpu_seconds  # noqa: E402

# The first intervals include the peer connections that the load has requested.
IDLE_INTERVAL_COUNT = 4
EVENT_NAMES = ["log_sync", "lock_wait", "dependency_wait", "resolution", "revocation", "refusal"]


def read_status(directory: str) -> Any:
    return json.loads(run_minitx("status", "--cluster", directory, "--json"))


def list_replicas(status: Any) -> list[Any]:
    return [replica for node in status["nodes"] for replica in node["replicas"]]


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


def read_network_counter(path: str, protocol: str, name: str) -> int:
    rows = [line.split() for line in Path(path).read_text().splitlines()]
    names, values = (row for row in rows if row[0] == f"{protocol}:")
    return int(values[names.index(name)])


def read_counters() -> dict[str, float]:
    """Returns the machine's totals of what `bench` does not measure, and the time in seconds."""
    rows = {name: values for name, *values in map(str.split, Path("/proc/stat").open())}
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, rows["cpu"][:7])
    busy_ticks = user + nice + system + interrupt + soft_interrupt
    return {
        "time": time.monotonic(),
        "machine_us": 1e6 * busy_ticks / os.sysconf("SC_CLK_TCK"),
        "tcp_segments": read_network_counter("/proc/net/snmp", "Tcp", "OutSegs"),
        "delayed_acks": read_network_counter("/proc/net/netstat", "TcpExt", "DelayedACKs"),
        "context_switches": int(rows["ctxt"][0]),
    }


def read_process_clocks() -> dict[str, float]:
    """Returns the CPU microseconds of all minitx processes of this machine, by role."""
    totals = dict.fromkeys(["replica", "manager", "proxy", "client"], 0.0)
    for role, process in list_processes():
        with contextlib.suppress(OSError):  # The process has exited.
            totals[role] += 1e6 * read_cpu_seconds(int(process.name))
    return {f"{role}_clock_us": total for role, total in totals.items()}


def print_memory() -> None:
    """Prints the median proportional set size of each role's processes."""
    sizes: dict[str, list[int]] = {}
    for role, process in list_processes():
        with contextlib.suppress(OSError):
            if match := re.search(r"^Pss: +(\d+)", (process / "smaps_rollup").read_text(), re.M):
                sizes.setdefault(role, []).append(int(match[1]))
    print(*(f"{role}_pss_kib={statistics.median(sizes[role]):.0f}" for role in sorted(sizes)))


def run_bench(arguments: list[str], per_process: bool) -> tuple[Any, dict[str, float]]:
    """Returns the report, and the counters' rates between its first and last progress line."""
    samples: list[dict[str, float]] = []
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen([MINITX, "bench", *arguments, "--overwrite", "--json"], stdout=output,
                              stderr=subprocess.PIPE, text=True) as bench:
            for line in bench.stderr or []:
                sys.stderr.write(line)
                if (match := re.match(r"(\d+)/(\d+) s", line)) and match[1] != match[2]:
                    if per_process and not samples:
                        print_memory()
                    samples.append(read_counters() | (read_process_clocks() if per_process else {}))
        output.seek(0)
        report = json.load(output)
    if len(samples) < 2:
        return report, {}
    changes = {name: samples[-1][name] - value for name, value in samples[0].items()}
    seconds = changes.pop("time")
    return report, {name: change / seconds for name, change in changes.items()}


def measure_load(directory: str, bench_arguments: list[str], per_process: bool) -> None:
    start_epoch = read_status(directory)["failure_epoch"]
    report, rates = run_bench([*bench_arguments, "--cluster", directory], per_process)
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
        *(f"{name}={rate / report['updates_per_second']:.2f}" for name, rate in rates.items()),
        f"attempts={report['attempts_per_commit']:.2f} errors={report['error_count']}",
        f"verified={report['verified']} failovers={status['failure_epoch'] - start_epoch}",
        "; per commit record, with set-up:",
        *(f"{name}={totals[f'{name}_count'] / totals['commit_count']:.3f}" for name in EVENT_NAMES),
    )
    exchange_counts = report.get("exchanges_per_operation", {})
    print("exchanges:", *(f"{name}={count:.2f}" for name, count in exchange_counts.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--node-size", default="64MiB")
    parser.add_argument("--workload", default="fs", choices=["fs", "kv"])
    parser.add_argument("--fill", type=float,
                        help="populate this fraction of the inodes, and run the populated scenario")
    parser.add_argument("--idle-seconds", type=float, default=0, help="measure idle CPU afterwards")
    parser.add_argument("--per-process", action="store_true",
                        help="also read each process's CPU clock and memory")
    arguments, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            run_minitx("up", "--dir", directory, "--nodes", arguments.nodes,
                       "--replicas", arguments.replicas, "--node-size", arguments.node_size)
            if arguments.fill is not None:
                print(run_minitx("bench", "populate", "--cluster", directory,
                                 "--fill", arguments.fill).decode(), end="")
                bench_arguments += ["--scenario", "populated"]
            measure_load(directory, [arguments.workload, *bench_arguments], arguments.per_process)
            for _ in range(IDLE_INTERVAL_COUNT if arguments.idle_seconds > 0 else 0):
                measure_idle(directory, arguments.idle_seconds)
        finally:
            run_minitx("down", "--dir", directory, "--kill", check=False)


if __name__ == "__main__":
    main()
