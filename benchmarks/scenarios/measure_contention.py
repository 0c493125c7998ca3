#!/usr/bin/env python3
"""Measures contention, overload and heavy clients against their targets, on new local clusters.

Prints one line per case, which ends in MISS and the names of the figures that miss their targets.
docs/performance-scenarios.md explains the cases. Needs `scripts/build all`, and for `slow-disk`
permission to mount. The clusters are in TMPDIR.
"""

import argparse
import contextlib
import itertools
import json
import math
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import BUILD_DIRECTORY, run_minitx, run_program  # noqa: E402

NODE_COUNT = 8
MAX_CLIENT_COUNT = 16
MAX_DEPTH = 65536
WARM_UP_SECONDS = 0.3
# For the client processes to start and connect.
START_DELAY_SECONDS = 0.6
# An update after an overload has its normal latency if it takes at most this.
RECOVERED_LATENCY_US = 20_000
RECOVERY_SECONDS = 1.5
SLOW_SYNC_MS = 40
# One FUSE disk serves ten system calls at a time.
SLOW_DISK_NODE_COUNT = 2
HEAVY_WORKLOADS = "large masked scattered overlapping allocate pipelined reads stalled".split()


@dataclass
class Figure:
    value: float
    minimum: float = -math.inf
    maximum: float = math.inf


def print_case(name: str, **figures: float | Figure) -> None:
    checked = {key: figure if isinstance(figure, Figure) else Figure(figure)
               for key, figure in figures.items()}
    misses = [key for key, figure in checked.items()
              if not figure.minimum <= figure.value <= figure.maximum]
    cells = [f"{key}={figure.value:.{0 if figure.value >= 100 else 2}f}"
             for key, figure in checked.items()]
    print(f"{name}:", *cells, *(["MISS", *misses] if misses else []), flush=True)


@dataclass
class Cluster:
    cluster_file: Path
    ack: str
    seconds: float

    def run_bench(self, arguments: str, **options: object) -> Any:
        """Raises an error on a wrong answer, but not on a failed operation."""
        options = {"duration": f"{self.seconds}s", "warm_up": f"{WARM_UP_SECONDS}s", **options}
        report = json.loads(run_minitx(
            "bench", *arguments.split(), "--cluster", self.cluster_file, "--ack", self.ack,
            "--json", *(f"--{key.replace('_', '-')}={value}" for key, value in options.items()),
        ))
        assert report["verified"], arguments
        return report

    def run_heavy_client(self, arguments: str, seconds: float) -> Any:
        return json.loads(run_program(
            BUILD_DIRECTORY / "benchmarks/heavy_client", self.cluster_file, *arguments.split(),
            "--seconds", seconds, *(["--early"] if self.ack == "early" else []),
        ))

    def measure_probe_p99(self) -> float:
        """Returns the p99 in milliseconds of updates of another range of node 0."""
        report = self.run_heavy_client("--probe-interval-us 2000", self.seconds)
        return float(report["small_p99_ms"])

    def run_beside_probe(
        self, arguments: str, warm_up_seconds: float = WARM_UP_SECONDS,
        start_time: float | None = None, **options: object,
    ) -> tuple[Any, float]:
        """Returns the report of `bench`, and the probe's p99 during its measured time."""
        start_time = start_time or time.time() + START_DELAY_SECONDS
        with ThreadPoolExecutor() as pool:
            report = pool.submit(self.run_bench, arguments, start_at=f"{start_time:.3f}",
                                 warm_up=f"{warm_up_seconds}s", **options)
            time.sleep(max(0.0, start_time + warm_up_seconds - time.time()))
            probe_p99 = self.measure_probe_p99()
            return report.result(), probe_p99

    def read_status(self) -> Any:
        return json.loads(run_minitx("status", "--cluster", self.cluster_file, "--json"))

    def count_dependency_waits(self) -> int:
        return sum(replica["statistics"].get("dependency_wait_count", 0)
                   for node in self.read_status()["nodes"] for replica in node["replicas"])


def split_sessions(session_count: int) -> dict[str, Any]:
    client_count = min(session_count, MAX_CLIENT_COUNT)
    return {"clients": client_count, "depth": session_count // client_count}


def measure_overload_case(
    cluster: Cluster, load: str, rate: float, timeout: float
) -> tuple[float, float, float]:
    """Returns the goodput, the probe's p99, and the seconds until the latency is normal."""
    warm_up_seconds = WARM_UP_SECONDS + timeout
    start_time = time.time() + START_DELAY_SECONDS
    overload_seconds = warm_up_seconds + cluster.seconds
    # A --rate is the total of both runs. One client continues the same load at 100 updates/s.
    total_count = MAX_CLIENT_COUNT + 1
    common: dict[str, Any] = {"total_clients": total_count, "timeout": f"{timeout}s"}
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(
            cluster.run_bench, load, first_client=MAX_CLIENT_COUNT, clients=1, depth=1024,
            rate=100 * total_count, start_at=f"{start_time + overload_seconds:.3f}", warm_up="0s",
            duration=f"{RECOVERY_SECONDS}s", **common)
        report, probe_p99 = cluster.run_beside_probe(
            load, warm_up_seconds, start_time, clients=MAX_CLIENT_COUNT,
            rate=round(rate * total_count / MAX_CLIENT_COUNT),
            depth=min(MAX_DEPTH, math.ceil(2 * rate * timeout / MAX_CLIENT_COUNT)), **common)
    slow_end_times = [(interval["start_ms"] + 100) / 1000
                      for interval in recovery.result()["timeline"]
                      if interval["update_latency_us"]["p50"] > RECOVERED_LATENCY_US]
    return report["updates_per_second"], probe_p99, max(slow_end_times, default=0)


def measure_overload(cluster: Cluster, cases: list[tuple[int, float]]) -> None:
    normal_p99 = cluster.measure_probe_p99()
    for node_count in 1, 2:
        load = f"hot --scenario compare --nodes-per-update {node_count}"
        capacity = max(cluster.run_beside_probe(load, **split_sessions(count))[0]
                       ["updates_per_second"] for count in (8, 64))
        print_case(f"overload nodes={node_count}", capacity=capacity, normal_p99_ms=normal_p99)
        for factor, timeout in cases:
            goodput, probe_p99, recovery_seconds = measure_overload_case(
                cluster, load, factor * capacity, timeout)
            print_case(f"overload nodes={node_count} {factor}x {timeout}s",
                       goodput=Figure(goodput / capacity, minimum=0.8),
                       recovery_s=Figure(recovery_seconds, maximum=1),
                       probe=Figure(probe_p99 / normal_p99, maximum=2))


def measure_hot_words(cluster: Cluster) -> None:
    normal_p99 = cluster.measure_probe_p99()
    for node_count, session_counts in (2, [8, 4000]), (3, [64]), (8, [8, 4000]):
        load = ("hot --scenario compare --compare-everywhere --read-first "
                f"--nodes-per-update {node_count}")
        single_rate = cluster.run_beside_probe(load, clients=1)[0]["updates_per_second"]
        print_case(f"words nodes={node_count}", one_session=single_rate, normal_p99_ms=normal_p99)
        for session_count, retry in itertools.product(session_counts, ["immediate", "reread"]):
            # The first attempts of all sessions arrive together, and fail.
            warm_up_seconds = WARM_UP_SECONDS + session_count / 4000
            report, probe_p99 = cluster.run_beside_probe(
                load, warm_up_seconds, retry=retry, timeout="30s", **split_sessions(session_count))
            print_case(f"words nodes={node_count} sessions={session_count} {retry}",
                       rate=Figure(report["updates_per_second"] / single_rate, minimum=0.6),
                       errors=Figure(report["error_count"], maximum=0),
                       probe=Figure(probe_p99 / normal_p99, maximum=2))


def measure_shared_write(cluster: Cluster) -> None:
    load = "hot --scenario shared-write --nodes-per-update 3"
    normal_p99 = cluster.measure_probe_p99()
    # One session with early acknowledgments makes one commit per round trip.
    early_cluster = Cluster(cluster.cluster_file, "early", cluster.seconds)
    round_trip_rate = early_cluster.run_beside_probe(load, clients=1)[0]["updates_per_second"]
    start_wait_count = cluster.count_dependency_waits()
    report, probe_p99 = cluster.run_beside_probe(load, **split_sessions(64))
    commit_count = report["updates_per_second"] * (cluster.seconds + WARM_UP_SECONDS)
    wait_count = cluster.count_dependency_waits() - start_wait_count
    print_case("shared-write", round_trips=round_trip_rate,
               rate=Figure(report["updates_per_second"] / round_trip_rate, minimum=1),
               waits_per_commit=Figure(round(wait_count / commit_count, 2), maximum=0),
               probe=Figure(probe_p99 / normal_p99, maximum=2))


def measure_slow_disk(cluster: Cluster) -> None:
    report = cluster.run_heavy_client(
        f"--probe-nodes {SLOW_DISK_NODE_COUNT} --probe-interval-us 20000", 3 * cluster.seconds)
    # An update that waited for a sync would take about SLOW_SYNC_MS.
    print_case("slow-disk", p50_ms=report["small_p50_ms"],
               p99_ms=Figure(report["small_p99_ms"], maximum=SLOW_SYNC_MS / 4))


def measure_heavy_clients(cluster: Cluster) -> None:
    for workload, node_count in [*((name, 1) for name in HEAVY_WORKLOADS), ("large", 2)]:
        arguments = f"--workload {workload} --nodes {node_count}"
        seconds = 1.5 * cluster.seconds
        alone = cluster.run_heavy_client(f"{arguments} --probe-interval-us 0", seconds)
        shared = cluster.run_heavy_client(arguments, seconds)
        print_case(
            f"heavy {workload} nodes={node_count}", alone=alone["heavy_per_second"],
            rate=Figure(shared["heavy_per_second"] / (alone["heavy_per_second"] or math.nan),
                        minimum=0.7),
            p99_ms=Figure(shared["small_p99_ms"], maximum=20),
            faults=Figure(sum(report[key] for report in (alone, shared)
                              for key in ("failover_count", "heavy_error_count")), maximum=0))


def measure_fs_overload(cluster: Cluster) -> None:
    start_epoch = cluster.read_status()["failure_epoch"]
    peak = max(cluster.run_bench("fs", clients=MAX_CLIENT_COUNT, depth=depth)["updates_per_second"]
               for depth in (16, 128))
    for factor in 4, 10:
        report = cluster.run_bench("fs", clients=MAX_CLIENT_COUNT, depth=1024,
                                   rate=round(factor * peak), timeout="1s")
        print_case(f"fs {factor}x", peak=peak,
                   goodput=Figure(report["updates_per_second"] / peak, minimum=0.9),
                   failovers=Figure(cluster.read_status()["failure_epoch"] - start_epoch,
                                    maximum=0))


def measure_job_start(cluster: Cluster) -> None:
    warm_rate = cluster.run_bench("fs", clients=320)["updates_per_second"]
    report = cluster.run_bench("fs --scenario job-start", clients=320, warm_up="0s", duration="4s")
    counts = itertools.accumulate(entry["finished_update_count"] for entry in report["timeline"])
    # The rate until the 100,000th create, or over the whole run if it made fewer.
    rate = next((count / (0.1 * (index + 1)) for index, count in enumerate(counts)
                 if count >= 100_000), report["updates_per_second"])
    print_case("job-start", warm=warm_rate, rate=Figure(rate / warm_rate, minimum=0.5),
               first_create_max_ms=report["operation_latency_us"]["first_create"]["max"] / 1000,
               errors=Figure(report["error_count"], maximum=0))


PARTS: dict[str, Callable[[Cluster], None]] = {
    "overload": lambda cluster: measure_overload(cluster, [(2, 0.1), (10, 0.1), (4, 1)]),
    "long-overload": lambda cluster: measure_overload(cluster, [(2, 5), (10, 5)]),
    "words": measure_hot_words,
    "shared-write": measure_shared_write,
    "slow-disk": measure_slow_disk,
    "heavy": measure_heavy_clients,
    "fs": measure_fs_overload,
    "job-start": measure_job_start,
}


@contextlib.contextmanager
def start_cluster(replica_count: int, has_slow_disk: bool) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        directory = Path(root, "mount")
        directory.mkdir()
        disk = None
        if has_slow_disk:
            Path(root, "backing").mkdir()
            disk = stack.enter_context(subprocess.Popen(
                [BUILD_DIRECTORY / "tests/fault_disk", Path(root, "backing"), directory],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1))
            set_sync_latency(disk, 0)
        stack.callback(run_minitx, "down", "--dir", directory, "--kill", check=False)
        run_minitx("up", "--dir", directory, "--replicas", replica_count, "--node-size", "1GiB",
                   "--nodes", SLOW_DISK_NODE_COUNT if has_slow_disk else NODE_COUNT)
        if disk:
            set_sync_latency(disk, 1000 * SLOW_SYNC_MS)
        yield directory / "cluster.toml"


def set_sync_latency(disk: "subprocess.Popen[str]", latency_us: int) -> None:
    assert disk.stdin and disk.stdout
    disk.stdin.write(f"latency {latency_us}\n")
    if disk.stdout.readline() != "ok\n":
        raise ChildProcessError(f"fault_disk did not start: exit_code={disk.wait()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--replicas", nargs="+", type=int, default=[1, 3])
    parser.add_argument("--acks", nargs="+", choices=["durable", "early"],
                        default=["durable", "early"])
    parser.add_argument("--seconds", type=float, default=1, help="The measured time of one run")
    options = parser.parse_args()
    for replica_count, ack in itertools.product(options.replicas, options.acks):
        print(f"replicas={replica_count} ack={ack}", flush=True)
        for part in options.parts:
            if part == "slow-disk" and ack != "early":
                continue
            with start_cluster(replica_count, part == "slow-disk") as cluster_file:
                PARTS[part](Cluster(cluster_file, ack, options.seconds))


if __name__ == "__main__":
    main()
