"""Measures what replication costs one node with three replicas: idle, per update and per read.

Usage: PYTHONPATH=python python3 benchmarks/replication/measure_overhead.py
"""

import argparse
import json
import re
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import minitx

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import run_minitx  # noqa: E402

IDLE_SECONDS = 10
LOAD_SECONDS = 3
READ_COUNT = 5000
LOADS = {
    "durable, 1 client": "--ack durable --clients 1",
    "early, 1 client": "--ack early --clients 1",
    "durable, 8 clients, depth 16": "--ack durable --clients 8 --depth 16",
}


def list_replicas(cluster_file: Path) -> Any:
    status = json.loads(run_minitx("status", "--cluster", cluster_file, "--json"))
    return status["nodes"][0]["replicas"]


def read_usage(pid: int) -> Counter[str]:
    """Sums over the threads. A voluntary context switch is followed by a wake-up."""
    usage: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        usage["cpu_us"] += int((task / "schedstat").read_text().split()[0]) // 1000
        match = re.search(r"^voluntary_ctxt_switches:\s*(\d+)", (task / "status").read_text(), re.M)
        usage["wake_ups"] += int(match[1]) if match else 0
    return usage


def read_totals(cluster_file: Path) -> Counter[str]:
    totals: Counter[str] = Counter()
    for replica in list_replicas(cluster_file):
        totals.update(replica["statistics"])
        totals.update(read_usage(replica["pid"]))
    return totals


def measure_idle(cluster_file: Path) -> None:
    replicas = list_replicas(cluster_file)
    start_usages = [read_usage(replica["pid"]) for replica in replicas]
    time.sleep(IDLE_SECONDS)
    for replica, start_usage in zip(replicas, start_usages):
        usage = read_usage(replica["pid"]) - start_usage
        print(
            f"idle {replica['role']}: core_percent={usage['cpu_us'] / IDLE_SECONDS / 1e4:.2f}",
            f"wake_ups_per_second={usage['wake_ups'] / IDLE_SECONDS:.0f}",
        )


def measure_updates(cluster_file: Path, name: str, options: str) -> None:
    start_totals = read_totals(cluster_file)
    report = json.loads(run_minitx(
        "bench", "kv", "--overwrite", "--cluster", cluster_file, "--json",
        "--duration", f"{LOAD_SECONDS}s",
        *options.split(),
    ))
    totals = read_totals(cluster_file) - start_totals
    keys = ["sent_append_count", "sent_acknowledgment_count", "wake_ups", "cpu_us"]
    print(
        f"{name}: updates_per_second={report['updates_per_second']:.0f}",
        f"p50_us={report['update_latency_us']['p50']}; per update:",
        *(f"{key}={totals[key] / totals['commit_count']:.2f}" for key in keys),
    )


def measure_reads(cluster_file: Path) -> None:
    transaction = minitx.Minitransaction()
    transaction.read(0, 0, 128)
    latencies_us = []
    start_totals = read_totals(cluster_file)
    with minitx.connect(cluster_file) as client, client.create_session() as session:
        for _ in range(READ_COUNT):
            start_time = time.perf_counter()
            session.execute(transaction)
            latencies_us.append(1e6 * (time.perf_counter() - start_time))
    cpu_us = (read_totals(cluster_file) - start_totals)["cpu_us"] / READ_COUNT
    print(f"read from Python: p50_us={statistics.median(latencies_us):.0f} cpu_us={cpu_us:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lease-duration", default="0s")
    lease_duration = parser.parse_args().lease_duration
    with tempfile.TemporaryDirectory() as directory:
        cluster_file = Path(directory, "cluster.toml")
        try:
            run_minitx("up", "--dir", directory, "--nodes", 1, "--replicas", 3)
            run_minitx("down", "--dir", directory)
            setting = f'\n[settings]\nlease_duration = "{lease_duration}"\n'
            cluster_file.write_text(cluster_file.read_text().replace("\n[settings]\n", setting))
            run_minitx("up", "--dir", directory)
            measure_idle(cluster_file)
            for name, options in LOADS.items():
                measure_updates(cluster_file, name, options)
            measure_reads(cluster_file)
        finally:
            run_minitx("down", "--dir", directory, "--kill", check=False)


if __name__ == "__main__":
    main()
