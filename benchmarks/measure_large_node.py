"""Measures the load of one large node, and its checkpoints, restarts and followers under updates.

Usage: PYTHONPATH=python python3 benchmarks/measure_large_node.py SCENARIO DIR
The first run creates and fills clusters in DIR, and later ones reuse them. Prints one JSON
object per trial. docs/performance-storage.md describes the scenarios.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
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
LOG_FILL_SECONDS = 30
SEGMENT_BYTES = 16 << 20
# An upper bound at 20,000 updates/s.
LOG_BYTES_PER_SECOND = 24 << 20
NO_CHECKPOINTS = {"checkpoint_log_bytes": "64GiB"}
TIMEOUT_SECONDS = 300
INTERVALS_PER_SECOND = 10

Json = dict[str, Any]


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timeout={TIMEOUT_SECONDS}s expired"
        time.sleep(0.1)


class LargeNode:
    def __init__(self, directory: Path, size_gib: int, key_count: int = 16384) -> None:
        self.key_count = key_count
        self.directory = directory
        self.program = MINITX
        self.size_bytes = size_gib << 30
        self.cluster_file = directory / "cluster.toml"

    def run_command(self, *arguments: object) -> str:
        return subprocess.run(
            [self.program, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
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

    def find_process_ids(self) -> list[int]:
        status = json.loads(self.run_command("status", "--json"))
        return [process["pid"] for process in status["nodes"][0]["replicas"] + status["managers"]]

    def add_free_segments(self, byte_count: int) -> None:
        """Without checkpoints no segment is recycled, and prewriting would load the disk."""
        directory = self.directory / "node-0-0"
        last_number = max(int(path.stem[4:]) for path in directory.glob("log-*"))
        for index in range(byte_count // SEGMENT_BYTES):
            with open(directory / f"log-{last_number + 1 + index:06}.segment", "wb") as segment:
                segment.write(bytes(SEGMENT_BYTES))
                os.fsync(segment.fileno())

    def run_load(self, seconds: float, *arguments: object) -> Json:
        # The keys replace loaded data. Release 0.2.1, a possible baseline, lacks the option.
        if "--overwrite" in self.run_command("bench", "kv", "--help"):
            arguments += ("--overwrite",)
        report: Json = json.loads(self.run_command(
            "bench", "kv", "--json", "--spread", "--region-size", self.size_bytes,
            "--keys", self.key_count, "--duration", f"{seconds}s", *arguments,
        ))
        assert report["verified"], "the benchmark received a wrong answer"
        return report

    def create_if_missing(self, replica_count: int) -> None:
        if self.cluster_file.exists():
            return
        self.run_command(
            "up", "--nodes", 1, "--replicas", replica_count, "--node-size", self.size_bytes
        )
        self.run_command("down")
        with self.serve({"checkpoint_log_bytes": "16MiB"}):
            command = [str(self.program), "load", "--cluster", str(self.directory), "0", "0", "-"]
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
    start_bytes = node.get_statistic("checkpoint_written_bytes")
    report = node.run_load(arguments.seconds, "--rate", arguments.rate, *options)
    latency = report["update_latency_us"]
    return {
        "checkpoints": node.get_statistic("checkpoint_count") - start_count,
        "checkpoint_mib": (node.get_statistic("checkpoint_written_bytes") - start_bytes) >> 20,
        **{f"{name}_us": latency[name] for name in ["p50", "p99", "p999", "max"]},
    }


def signal_processes(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal_number)


def alternate_nodes(
    variants: list[tuple[LargeNode, Json]], arguments: argparse.Namespace
) -> Iterator[Json]:
    """Loads each node in turn. The others are stopped, so that their checkpoints do not advance."""
    with contextlib.ExitStack() as stack:
        process_ids = []
        for node, settings in variants:
            stack.enter_context(node.serve(settings))
            process_ids.append(node.find_process_ids())
            signal_processes(process_ids[-1], signal.SIGSTOP)
            stack.callback(signal_processes, process_ids[-1], signal.SIGCONT)
        for _ in range(arguments.rounds):
            for (node, _), node_process_ids in zip(variants, process_ids):
                signal_processes(node_process_ids, signal.SIGCONT)
                latency = measure_latency(node, arguments, "--zipf", 0)
                signal_processes(node_process_ids, signal.SIGSTOP)
                yield {"node": node.directory.name, **latency}


def measure_restart(node: LargeNode) -> Json:
    """Kills the only replica with a full log, and starts it."""
    with minitx.connect(str(node.cluster_file)) as client:
        transaction = minitx.Minitransaction()
        transaction.add(0, node.size_bytes - 8, 1)
        session = client.create_session()
        session.execute(transaction)
        # Small checkpoints start sooner, and the log then never gets that long.
        deadline = time.monotonic() + LOG_FILL_SECONDS
        while (log_bytes := node.get_statistic("replay_log_bytes")) < FULL_LOG_BYTES:
            if time.monotonic() > deadline:
                break
            node.run_load(0.2, "--depth", 16, "--warm-up", "0s")
        node.run_command("down", "--kill", "--node", 0)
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


def create_node(arguments: argparse.Namespace, name: str, replica_count: int) -> LargeNode:
    node = LargeNode(arguments.directory.resolve() / name, arguments.size_gib, arguments.keys)
    node.create_if_missing(replica_count)
    return node


def measure_checkpoints(arguments: argparse.Namespace) -> Iterator[Json]:
    node = create_node(arguments, "with-checkpoints", 1)
    reference_node = create_node(arguments, "without-checkpoints", 1)
    load_seconds = arguments.rounds * (arguments.seconds + 1)
    reference_node.add_free_segments(int(load_seconds * LOG_BYTES_PER_SECOND))
    settings = {"checkpoint_log_bytes": arguments.checkpoint_log_bytes}
    yield from alternate_nodes([(node, settings), (reference_node, NO_CHECKPOINTS)], arguments)


def measure_restarts(arguments: argparse.Namespace) -> Iterator[Json]:
    node = create_node(arguments, "with-checkpoints", 1)
    with node.serve({}):
        for _ in range(arguments.rounds):
            yield measure_restart(node)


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


def measure_followers(arguments: argparse.Namespace) -> Iterator[Json]:
    node = create_node(arguments, "replicated", 3)
    for count in arguments.in_memory_counts * arguments.rounds:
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


def copy_to_empty_replica(node: LargeNode) -> None:
    node.run_command("down", "--kill", "--node", 0, "--replica", 2)
    shutil.rmtree(node.directory / "node-0-2")
    node.run_command("up")
    wait_until(lambda: str(node.get_replicas()[2]["role"]) == "follower")


def measure_interference(arguments: argparse.Namespace) -> Iterator[Json]:
    """Measures the latency in the first `arguments.seconds` of each background task."""
    node = create_node(arguments, "replicated", 3)
    backup_directory = node.directory.with_name("backup")
    tasks: dict[str, Callable[[], object]] = {
        "none": lambda: None,
        "backup": lambda: node.run_command("backup", "--output", backup_directory),
        "catch-up": lambda: copy_to_empty_replica(node),
    }
    with node.serve({}), ThreadPoolExecutor() as executor:
        for name, task in list(tasks.items()) * arguments.rounds:
            latency = executor.submit(measure_latency, node, arguments)
            start_time = time.monotonic()
            task()
            seconds = round(time.monotonic() - start_time, 1)
            yield {"task": name, "task_seconds": seconds, **latency.result()}
            shutil.rmtree(backup_directory, ignore_errors=True)


def measure_catch_up(arguments: argparse.Namespace) -> Iterator[Json]:
    """Times the copy to an empty replica without a rate limit, from the start of its process."""
    node = create_node(arguments, "replicated", 3)
    with node.serve({"catch_up_bytes_per_second": "64GiB", "in_memory_replica_count": 1}):
        for _ in range(arguments.rounds):
            node.run_command("down", "--kill", "--node", 0, "--replica", 2)
            shutil.rmtree(node.directory / "node-0-2")
            os.sync()
            start_time = time.monotonic()
            node.run_command("up")
            wait_until(lambda: str(node.get_replicas()[2]["role"]) == "follower")
            seconds = time.monotonic() - start_time
            stored_mib = node.get_statistic("checkpoint_stored_bytes") >> 20
            yield {"stored_mib": stored_mib, "seconds": round(seconds, 2)}


def time_direct_writes(source: Path, output_flags: list[str]) -> float:
    """Returns the seconds until one `dd` per element of `output_flags` has copied `source`."""
    outputs = [source.with_suffix(f".{index}") for index in range(len(output_flags))]
    start_time = time.monotonic()
    writers = [
        subprocess.Popen([
            "dd", f"if={source}", f"of={output}", "bs=4M", f"oflag={flags}", "conv=fsync",
            "status=none",
        ])
        for output, flags in zip(outputs, output_flags)
    ]
    assert not any([writer.wait() for writer in writers]), "dd failed"
    seconds = time.monotonic() - start_time
    for output in outputs:
        output.unlink()
    return seconds


def time_load(node: LargeNode, source: Path) -> float:
    """Returns the seconds that a load of `source` into a new node takes, and verifies the node."""
    try:
        node.run_command("up", "--nodes", 1, "--replicas", 1, "--node-size", node.size_bytes)
        start_time = time.monotonic()
        node.run_command("load", 0, 0, source)
        seconds = time.monotonic() - start_time
        with minitx.connect(str(node.cluster_file)) as client, source.open("rb") as expected:
            session = client.create_session()
            for offset in range(0, node.size_bytes, SEGMENT_BYTES):
                transaction = minitx.Minitransaction()
                transaction.read(0, offset, SEGMENT_BYTES)
                data = session.execute(transaction).reads[0]
                assert data == expected.read(SEGMENT_BYTES), f"wrong bytes at offset={offset}"
        return seconds
    finally:
        node.run_command("down", "--kill")
        shutil.rmtree(node.directory)


def measure_load(arguments: argparse.Namespace) -> Iterator[Json]:
    """The floor is two `dd` at once, of which one syncs each write like the log."""
    node = LargeNode(arguments.directory.resolve() / "load", arguments.size_gib)
    source = arguments.directory / "input"
    source.parent.mkdir(parents=True, exist_ok=True)
    with source.open("wb") as file:
        for _ in range(node.size_bytes // FILL_BLOCK_BYTES):
            file.write(os.urandom(FILL_BLOCK_BYTES))
        os.fsync(file.fileno())
    for _ in range(arguments.rounds):
        seconds = {
            "dd": time_direct_writes(source, ["direct"]),
            "two_dd": time_direct_writes(source, ["direct", "direct,dsync"]),
            "load": time_load(node, source),
        }
        size_mib = node.size_bytes >> 20
        yield {f"{name}_mib_s": round(size_mib / value) for name, value in seconds.items()}
    source.unlink()


SCENARIOS = {
    "load": measure_load,
    "checkpoints": measure_checkpoints,
    "restarts": measure_restarts,
    "followers": measure_followers,
    "catch-up": measure_catch_up,
    "interference": measure_interference,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size-gib", type=int, default=10)
    parser.add_argument("--rate", type=int, default=20000, help="updates per second")
    parser.add_argument("--keys", type=int, default=16384, help="for each of 8 clients")
    parser.add_argument("--checkpoint-log-bytes", default="128MiB")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--in-memory-counts", type=int, nargs="+", default=[3, 2, 1])
    arguments = parser.parse_args()
    for result in SCENARIOS[arguments.scenario](arguments):
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
