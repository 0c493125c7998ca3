#!/usr/bin/python3
"""Prints one C++ client's median latencies on new, idle clusters of one and three replicas.

Usage: PYTHONPATH=python benchmarks/interfaces/time_idle_cluster.py
"""

import statistics
import sys
import tempfile
from pathlib import Path

from time_interfaces import time_native

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import run_minitx  # noqa: E402

NODE_COUNT = 3
# The item bytes, the participants and the repetitions of each measurement.
CASES = [(128, 1, 1000), (128, NODE_COUNT, 500), (16 << 20, 1, 9)]


def print_latencies(directory: str, replica_count: int) -> None:
    run_minitx("up", "--dir", directory, "--nodes", NODE_COUNT, "--replicas", replica_count)
    for item_bytes, node_count, repeat_count in CASES:
        rows = time_native(f"{directory}/cluster.toml", "cpp", item_bytes, node_count, repeat_count)
        early_us, durable_us, read_us = map(statistics.median, zip(*rows))
        print(f"replicas={replica_count} bytes={item_bytes} nodes={node_count}",
              f"early_us={early_us:.0f} durable_us={durable_us:.0f} read_us={read_us:.0f}")


def main() -> None:
    for replica_count in (1, 3):
        with tempfile.TemporaryDirectory() as directory:
            try:
                print_latencies(directory, replica_count)
            finally:
                run_minitx("down", "--dir", directory, "--kill", check=False)


if __name__ == "__main__":
    main()
