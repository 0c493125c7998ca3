"""Prints the median latency of one blocking call in each interface, by item size and node count.

It uses the first 16 MiB of node 0 and the first 128 bytes of the other nodes, which must be zero.

Usage: PYTHONPATH=python python3 benchmarks/interfaces/time_interfaces.py CLUSTER_FILE
"""

from __future__ import annotations

import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import minitx
from minitx.client import Acknowledgment

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import BUILD_DIRECTORY  # noqa: E402

PROGRAM = BUILD_DIRECTORY / "benchmarks" / "time_interfaces"
ITEM_SIZES = [8, 4 << 10, 64 << 10, 1 << 20, 16 << 20]
WIDE_ITEM_BYTES = 128
NODE_COUNTS = [2, 3, 16, 200]
ROUND_COUNT = 3

# Each row has the microseconds of an early write, a durable write and a read.
Timings = list[list[float]]


def measure_microseconds(operation: Callable[[], None]) -> float:
    start_time = time.perf_counter()
    operation()
    return (time.perf_counter() - start_time) * 1e6


def time_python(session: minitx.Session, data: bytes, node_count: int) -> list[float]:
    def write_nodes(ack: Acknowledgment) -> None:
        transaction = minitx.Minitransaction()
        for node_id in range(node_count):
            transaction.write(node_id, 0, data)
        assert session.execute(transaction, ack).committed

    def read_nodes() -> None:
        transaction = minitx.Minitransaction()
        for node_id in range(node_count):
            transaction.read(node_id, 0, len(data))
        assert session.execute(transaction).reads[-1] == data

    durable_us = measure_microseconds(lambda: write_nodes("durable"))
    read_us = measure_microseconds(read_nodes)
    early_us = measure_microseconds(lambda: write_nodes("early"))
    read_nodes()
    return [early_us, durable_us, read_us]


def time_native(*arguments: object) -> Timings:
    output = subprocess.check_output([PROGRAM, *map(str, arguments)], text=True)
    return [list(map(float, line.split())) for line in output.splitlines()]


def print_row(cluster_file: str, session: minitx.Session, item_bytes: int, node_count: int) -> None:
    repeat_count = max(5, min(1000 // node_count, (32 << 20) // item_bytes))
    timings: dict[str, Timings] = {"cpp": [], "c": [], "python": []}
    for _ in range(ROUND_COUNT):
        for name in ("cpp", "c"):
            timings[name] += time_native(cluster_file, name, item_bytes, node_count, repeat_count)
        for index in range(repeat_count):
            data = bytes([index % 256]) * item_bytes
            timings["python"].append(time_python(session, data, node_count))
    cells = [
        " / ".join(f"{statistics.median(column):,.0f}" for column in zip(*rows))
        for rows in timings.values()
    ]
    print(f"| {item_bytes:,} | {node_count} | {' | '.join(cells)} |", flush=True)


def print_table(cluster_file: str) -> None:
    print("Microseconds: early write / durable write / read\n")
    print("| Item bytes | Nodes | C++ | C | Python |\n|---|---|---|---|---|")
    with minitx.connect(cluster_file) as client:
        session = client.create_session()
        node_counts = [count for count in NODE_COUNTS if count <= client.get_node_count()]
        lengths = [max(ITEM_SIZES)] + [WIDE_ITEM_BYTES] * (max(node_counts, default=1) - 1)
        for node_id, length in enumerate(lengths):
            if any(session.execute(minitx.Minitransaction().read(node_id, 0, length)).reads[0]):
                sys.exit(f"node_id={node_id} has data below offset={length}; use a new cluster")
        try:
            for item_bytes in ITEM_SIZES:
                print_row(cluster_file, session, item_bytes, 1)
            for node_count in node_counts:
                print_row(cluster_file, session, WIDE_ITEM_BYTES, node_count)
        finally:
            for node_id, length in enumerate(lengths):
                session.execute(minitx.Minitransaction().write(node_id, 0, bytes(length)))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print_table(sys.argv[1])
