"""Measures the CPU time and the messages per read, with and without a proxy that confirms it.

Usage: PYTHONPATH=python python3 benchmarks/replication/measure_reads.py
"""

import argparse
import multiprocessing
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import minitx
from measure_overhead import read_totals

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import run_minitx  # noqa: E402

VALUE = bytes(range(1, 129))


def run_reader(cluster_file: Path, rate: float, seconds: float) -> tuple[float, list[float]]:
    """Returns the CPU seconds of this process, and each read's latency from its scheduled start."""
    transaction = minitx.Minitransaction()
    transaction.read(0, 0, len(VALUE))
    latencies = []
    with minitx.connect(cluster_file) as client, client.create_session() as session:
        session.execute(transaction)
        time.sleep(0.5)
        start_cpu_seconds = time.process_time()
        start_time = time.perf_counter()
        for _ in range(int(rate * seconds)):
            start_time += random.expovariate(rate)
            time.sleep(max(0.0, start_time - time.perf_counter()))
            if session.execute(transaction).reads != [VALUE]:
                raise RuntimeError("a read returned other bytes than VALUE")
            latencies.append(time.perf_counter() - start_time)
        return time.process_time() - start_cpu_seconds, latencies


def measure_reads(directory: str, setting: str, arguments: argparse.Namespace) -> None:
    cluster_file = Path(directory, "cluster.toml")
    run_minitx("up", "--dir", directory, "--nodes", 1, "--replicas", 3)
    run_minitx("down", "--dir", directory)
    table = f"\n[settings]\nuse_proxy = {setting}\n"
    cluster_file.write_text(cluster_file.read_text().replace("\n[settings]\n", table))
    run_minitx("up", "--dir", directory)
    with multiprocessing.Pool(arguments.clients) as pool:
        with minitx.connect(cluster_file) as client, client.create_session() as session:
            transaction = minitx.Minitransaction()
            transaction.write(0, 0, VALUE)
            session.execute(transaction)
        start_totals = read_totals(cluster_file)
        task = (cluster_file, arguments.rate / arguments.clients, arguments.seconds)
        results = pool.starmap(run_reader, [task] * arguments.clients, chunksize=1)
        totals = read_totals(cluster_file) - start_totals
    latencies = [latency for _, client_latencies in results for latency in client_latencies]
    totals["client_cpu_us"] = int(1e6 * sum(cpu_seconds for cpu_seconds, _ in results))
    keys = ["sent_append_count", "sent_acknowledgment_count", "wake_ups", "cpu_us", "client_cpu_us"]
    print(
        f"use_proxy={setting} p50_us={1e6 * statistics.median(latencies):.0f};",
        "per read:",
        *(f"{key}={totals[key] / len(latencies):.2f}" for key in keys),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--rate", type=float, default=6000, help="reads per second of all clients")
    parser.add_argument("--seconds", type=float, default=3)
    arguments = parser.parse_args()
    for setting in ["false", "true"] * 3:
        with tempfile.TemporaryDirectory() as directory:
            try:
                measure_reads(directory, setting, arguments)
            finally:
                run_minitx("down", "--dir", directory, "--kill", check=False)


if __name__ == "__main__":
    main()
