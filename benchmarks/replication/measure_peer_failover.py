#!/usr/bin/env python3
"""Measures the failover of a node that shares updates with every other node of a TLS cluster.

Each update names node 0 and two others (`bench hot --scenario allocate`). A trial freezes node 0's
primary, and prints the longest wait of an update and the times of the failover's steps. Only node 0
has three replicas, which get the first two of this process's cores to themselves.

Everything runs in a private network namespace. Needs root and `scripts/build all`.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import BUILD_DIRECTORY, MINITX, run_minitx  # noqa: E402

SUBNET = "10.213.0.0/24"
HOSTS = ["10.213.0.1", "10.213.0.2", "10.213.0.3"]
# Covers the freeze, the 5 s until the failback, and the peers' reconnection after that.
TRIAL_SECONDS = 9
INTERVALS_PER_SECOND = 10
STEP_MESSAGES = {
    "detected": "election starts",
    "promoted": "the replica is promoted",
    "serving": "the primary serves",
}


@contextlib.contextmanager
def create_network(round_trip_ms: float) -> Iterator[None]:
    commands = ["link set lo up", *(f"address add {host}/32 dev lo" for host in HOSTS)]
    if round_trip_ms > 0:
        # Local packets to HOSTS leave through the device. The local table delivers its output.
        commands += [
            "tuntap add dev delay mode tun", "link set delay up mtu 60000 txqueuelen 16384",
            f"route add {SUBNET} dev delay table 10", "rule add pref 1 iif lo table 10",
            "rule add pref 2 table local", "rule delete pref 0",
        ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    if round_trip_ms == 0:
        yield
        return
    Path("/proc/sys/net/ipv4/conf/delay/accept_local").write_text("1")
    command = [str(BUILD_DIRECTORY / "benchmarks/packet_delay"), "delay",
               str(round(500 * round_trip_ms))]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
        yield


def start_cluster(directory: Path, node_count: int, replica_cores: list[int]) -> list[int]:
    """Returns the pids of node 0's replicas."""
    run_minitx("init", "--dir", directory, "--nodes", node_count, "--node-size", "4MiB",
               "--hosts", ",".join(HOSTS), "--data-root", directory / "data")
    cluster_file = directory / "cluster.toml"
    cluster_file.write_text(re.sub(r".*node-[1-9]\d*-[12].*\n", "", cluster_file.read_text()))
    run_minitx("up", "--dir", directory, "--format")
    pids = [replica["pid"] for replica in read_status(directory)["nodes"][0]["replicas"]]
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), replica_cores)
    return pids


def read_status(directory: Path) -> Any:
    return json.loads(run_minitx("status", "--cluster", directory, "--json"))


def run_trials(directory: Path, primary_pid: int,
               arguments: argparse.Namespace) -> tuple[Any, list[float]]:
    """Returns the benchmark's report, and the Unix time of each freeze."""
    command = [MINITX, "bench", "hot", "--overwrite", "--cluster", directory, "--json",
               "--warm-up", "3s",
               "--clients", arguments.clients, "--rate", arguments.rate,
               "--duration", f"{TRIAL_SECONDS * (arguments.trials - 1) + 3}s"]
    freeze_times = []
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(list(map(str, command)), stdout=output, stderr=subprocess.PIPE,
                              text=True) as bench:
            for line in bench.stderr or []:
                progress = re.match(r"(\d+)/\d+ s", line)
                if not progress:
                    sys.stderr.write(line)
                elif int(progress[1]) % TRIAL_SECONDS == 1:
                    os.kill(primary_pid, signal.SIGSTOP)
                    freeze_times.append(time.time())
                elif int(progress[1]) % TRIAL_SECONDS == 2:
                    os.kill(primary_pid, signal.SIGCONT)
        output.seek(0)
        return json.load(output), freeze_times


def read_step_times(directory: Path, message: str) -> list[float]:
    """Returns the Unix times at which a process has logged `message` about node 0."""
    lines = [line for path in directory.glob("**/*.log") for line in path.read_text().splitlines()]
    return sorted(datetime.fromisoformat(line.split()[0]).timestamp()
                  for line in lines if f"{message}: node_id=0 " in line)


def print_trials(directory: Path, report: Any, freeze_times: list[float]) -> None:
    step_times = {name: read_step_times(directory, text) for name, text in STEP_MESSAGES.items()}
    trials = []
    for index, freeze_time in enumerate(freeze_times):
        start_index = index * TRIAL_SECONDS * INTERVALS_PER_SECOND
        intervals = report["timeline"][start_index:start_index + 2 * INTERVALS_PER_SECOND]
        latencies = [interval["update_latency_us"] for interval in intervals]
        trial = {"normal_p50": latencies[0]["p50"] / 1e3}
        for name, times in step_times.items():
            step_time = min((value for value in times if value > freeze_time), default=float("inf"))
            trial[name] = 1e3 * (step_time - freeze_time)
        trial["longest_wait"] = max(latency["max"] for latency in latencies) / 1e3
        trials.append(trial)
        print(*(f"{name}_ms={value:.0f}" for name, value in trial.items()))
    print("median:", *(f"{name}_ms={statistics.median(trial[name] for trial in trials):.0f}"
                       for name in trials[0]))
    # Each trial but the last is followed by a failback.
    election_count = sum(freeze_times[0] < value < freeze_times[-1] + 2
                         for value in step_times["detected"])
    print(f"verified={report['verified']} errors={report['error_count']}",
          f"elections={election_count} expected_elections={2 * len(freeze_times) - 1}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--clients", type=int, default=200, help="each has its own connections")
    parser.add_argument("--rate", type=int, default=1000, help="updates per second")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added between processes")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 3:
        parser.error(f"needs at least 3 cores: core_count={len(cores)}")
    os.sched_setaffinity(0, cores[2:])
    with create_network(arguments.round_trip_ms), tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            pids = start_cluster(directory, arguments.nodes, cores[:2])
            print_trials(directory, *run_trials(directory, pids[0], arguments))
        finally:
            run_minitx("down", "--dir", directory, "--kill")


if __name__ == "__main__":
    main()
