"""Prints the median time from the start of a durable write until a wait for its change returns.

It covers Python and `minitx wait`, and uses the first 8 bytes of node 0.

Usage: PYTHONPATH=python python3 benchmarks/interfaces/time_waits.py CLUSTER_FILE
"""

from __future__ import annotations

import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import minitx

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import run_minitx  # noqa: E402

ROUND_COUNT = 100
# Enough for `minitx wait` to start and connect.
START_SECONDS = 0.05


def time_wake_ups(name: str, writer: minitx.Session, wait: Callable[[bytes], bytes]) -> None:
    def get_wake_up_time(expected: bytes) -> float:
        assert wait(expected) != expected
        return time.perf_counter()

    write_seconds, wake_up_seconds = [], []
    with ThreadPoolExecutor(1) as pool:
        for _ in range(ROUND_COUNT):
            expected = writer.execute(minitx.Minitransaction().read(0, 0, 8)).reads[0]
            wake_up_time = pool.submit(get_wake_up_time, expected)
            time.sleep(START_SECONDS)
            start_time = time.perf_counter()
            writer.execute(minitx.Minitransaction().add(0, 0, 1))
            write_seconds.append(time.perf_counter() - start_time)
            wake_up_seconds.append(wake_up_time.result() - start_time)
    write_us, wake_up_us = (statistics.median(s) * 1e6 for s in (write_seconds, wake_up_seconds))
    print(f"{name}: write p50 {write_us:.0f} us; wake-up p50 {wake_up_us:.0f} us")


def run_benchmark(cluster_file: str) -> None:
    def run_command(expected: bytes) -> bytes:
        return run_minitx("wait", 0, 0, f"hex:{expected.hex()}", "--raw", "--cluster", cluster_file)

    with minitx.connect(cluster_file) as writer_client, minitx.connect(cluster_file) as client:
        writer, session = writer_client.create_session(), client.create_session()
        time_wake_ups("Python", writer, lambda old: session.wait_for_change(0, 0, old).reads[0])
        time_wake_ups("minitx wait, until its exit", writer, run_command)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    run_benchmark(sys.argv[1])
