"""Measures checkpoints, restarts and followers on one large, full node under `minitx bench kv`.

Usage: PYTHONPATH=python python3 benchmarks/measure_large_node.py SCENARIO DIR
The first run creates and fills a cluster in DIR, and later ones reuse it. Prints one JSON object
per trial. The results are in docs/performance-storage.md.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import minitx

MINITX = Path(os.environ.get("MINITX_BUILD_DIRECTORY", "build")).resolve() / "bin" / "minitx"
FILL_BLOCK_BYTES = 64 << 20
# Enough for every chunk to need compaction, as on a node that has served for a while.
AGING_CHECKPOINT_COUNT = 60
FULL_LOG_BYTES = 128 << 20
TIMEOUT_SECONDS = 300
INTERVALS_PER_SECOND = 10

Json = dict[str, Any]


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timeout={TIMEOUT_SECONDS}s expired"
        time.sleep(0.1)


class LargeNode:
    def __init__(self, directory: Path, size_gib: int) -> None:
        self.directory = directory
        self.size_bytes = size_gib << 30
        self.cluster_file = directory / "cluster.toml"

    def run_command(self, *arguments: object) -> str:
        return subprocess.run(
            [MINITX, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
            text=True, check=arguments[0] != "status", timeout=TIMEOUT_SECONDS,
            env={**os.environ, "MINITX_CLUSTER": str(self.directory)},
        ).stdout

    def get_replicas(self) -> list[Json]:
        return list(json.loads(self.run_command("status", "--json"))["nodes"][0]["replicas"])

    def get_statistic(self, name: str, replica_index: int = 0) -> int:
        values: Json = {}

        def read_statistics() -> bool:
            values.update(self.get_replicas()[replica_index].get("statistics", {}))
            return name in values

        wait_until(read_statistics)
        return int(values[name])

    def write_settings(self, settings: Json) -> None:
        lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        text = self.cluster_file.read_text()
        self.cluster_file.write_text(re.sub(r"(\[settings\]\n)[^[]*", rf"\1{lines}\n", text))

    def wait_until_loaded(self) -> None:
        """Waits until the first replica is the primary, and has its image in memory."""
        wait_until(
            lambda: self.get_replicas()[0]["role"] == "primary"
            and self.get_statistic("unloaded_bytes") == 0
        )

    def wait_until_logs_are_equal(self) -> None:
        wait_until(lambda: len({replica.get("synced_lsn") for replica in self.get_replicas()}) == 1)

    @contextlib.contextmanager
    def serve(self, settings: Json) -> Iterator[None]:
        self.write_settings(settings)
        try:
            self.run_command("up")
            self.wait_until_loaded()
            yield
            # The first replica then wins the next election.
            self.run_command("up")
            self.wait_until_logs_are_equal()
        finally:
            self.run_command("down", "--kill")

    def run_load(self, seconds: float, *arguments: object) -> Json:
        report: Json = json.loads(self.run_command(
            "bench", "kv", "--json", "--spread", "--region-size", self.size_bytes,
            "--keys", 16384, "--duration", f"{seconds}s", *arguments,
        ))
        assert report["verified"], "the benchmark received a wrong answer"
        return report

    def create(self, replica_count: int) -> None:
        self.run_command(
            "up", "--nodes", 1, "--replicas", replica_count, "--node-size", self.size_bytes
        )
        self.run_command("down")
        with self.serve({"checkpoint_log_bytes": "16MiB"}):
            command = [str(MINITX), "load", "--cluster", str(self.directory), "0", "0", "-"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=sys.stderr) as load:
                assert load.stdin is not None
                block = os.urandom(FILL_BLOCK_BYTES)
                load.stdin.writelines([block] * (self.size_bytes // FILL_BLOCK_BYTES))
            assert load.returncode == 0, f"minitx load failed: exit_code={load.returncode}"
            end_count = self.get_statistic("checkpoint_count") + AGING_CHECKPOINT_COUNT
            while self.get_statistic("checkpoint_count") < end_count:
                self.run_load(3, "--zipf", 0, "--depth", 64)


def measure_latency(node: LargeNode, arguments: argparse.Namespace, *options: object) -> Json:
    start_count = node.get_statistic("checkpoint_count")
    report = node.run_load(arguments.seconds, "--rate", arguments.rate, *options)
    latency = report["update_latency_us"]
    return {
        "checkpoints": node.get_statistic("checkpoint_count") - start_count,
        **{f"{name}_us": latency[name] for name in ["p50", "p99", "p999", "max"]},
    }


def measure_restart(node: LargeNode, settings: Json) -> Json:
    """Kills the only replica with a full log, and starts it with `settings`."""
    with minitx.connect(str(node.cluster_file)) as client:
        transaction = minitx.Minitransaction()
        transaction.add(0, node.size_bytes - 8, 1)
        session = client.create_session()
        session.execute(transaction)
        while (log_bytes := node.get_statistic("replay_log_bytes")) < FULL_LOG_BYTES:
            node.run_load(0.2, "--depth", 16, "--warm-up", "0s")
        node.run_command("down", "--kill", "--node", 0)
        node.write_settings(settings)
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            start = executor.submit(node.run_command, "up")
            session.execute(transaction, timeout=TIMEOUT_SECONDS)
            commit_seconds = time.monotonic() - start_time
            start.result()
    node.wait_until_loaded()
    return {
        "log_mib": log_bytes >> 20,
        "first_commit_s": round(commit_seconds, 3),
        "loaded_s": round(time.monotonic() - start_time, 1),
    }


def measure_checkpoints(node: LargeNode, arguments: argparse.Namespace) -> Iterator[Json]:
    with node.serve({}):
        # The long log of the previous round is removed first.
        wait_until(lambda: node.get_statistic("replay_log_bytes") < FULL_LOG_BYTES)
        yield measure_latency(node, arguments, "--zipf", 0)
        yield measure_restart(node, {"checkpoint_log_bytes": "64GiB"})
        yield measure_latency(node, arguments, "--zipf", 0)


def read_usage(replica: Json) -> tuple[float, int, int]:
    """Returns the CPU seconds, the MiB read from the disk and the resident MiB of a replica."""
    directory = Path(f"/proc/{replica['pid']}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
    return (
        (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        int(counters["read_bytes"]) >> 20,
        int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
    )


def measure_failover(node: LargeNode, rate: int) -> Json:
    """Kills the primary. The p99 of each later second is the median of its intervals' p99."""
    start_time = int(time.time()) + 2
    with ThreadPoolExecutor() as executor:
        load = executor.submit(node.run_load, 6, "--rate", rate, "--start-at", start_time)
        time.sleep(start_time + 1.5 - time.time())
        node.run_command("down", "--kill", "--node", 0, "--replica", 0)
        report = load.result()
    timeline = report["timeline"]
    counts = [interval["finished_update_count"] for interval in timeline]
    gap_index = counts.index(min(counts[:2 * INTERVALS_PER_SECOND]))
    p99_values = [interval["update_latency_us"]["p99"] for interval in timeline[gap_index:]]
    return {
        "successor": [replica["role"] for replica in node.get_replicas()].index("primary"),
        "failover_max_ms": report["update_latency_us"]["max"] // 1000,
        "p99_ms_by_second": [
            round(statistics.median(p99_values[index:index + INTERVALS_PER_SECOND]) / 1000, 1)
            for index in range(0, len(p99_values), INTERVALS_PER_SECOND)
        ],
    }


def measure_followers(node: LargeNode, arguments: argparse.Namespace) -> Iterator[Json]:
    for count in arguments.in_memory_counts:
        with node.serve({"in_memory_replica_count": count}):
            wait_until(lambda: not any(
                node.get_statistic("unloaded_bytes", index) for index in range(count)
            ))
            before = list(map(read_usage, node.get_replicas()))
            latency = measure_latency(node, arguments)
            after = list(map(read_usage, node.get_replicas()))
            yield {
                "in_memory_count": count,
                **latency,
                "cpu_s": [round(new[0] - old[0], 1) for old, new in zip(before, after)],
                "read_mib": [new[1] - old[1] for old, new in zip(before, after)],
                "resident_mib": [new[2] for new in after],
                **measure_failover(node, arguments.rate),
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["checkpoints", "followers"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size-gib", type=int, default=10)
    parser.add_argument("--rate", type=int, default=20000, help="updates per second")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--in-memory-counts", type=int, nargs="+", default=[3, 2, 1])
    arguments = parser.parse_args()
    node = LargeNode(arguments.directory.resolve(), arguments.size_gib)
    has_followers = arguments.scenario == "followers"
    if not node.cluster_file.exists():
        node.create(3 if has_followers else 1)
    measure = measure_followers if has_followers else measure_checkpoints
    for _ in range(arguments.rounds):
        for result in measure(node, arguments):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
