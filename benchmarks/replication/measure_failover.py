"""Measures the time that a repeated fault adds to the slowest update of `minitx bench fs`.

Usage, as root: PYTHONPATH=python:tests python3 benchmarks/replication/measure_failover.py
Each of four server hosts and one client host is a network namespace with its own proxy. Each kind
of fault gets a new cluster and one row. The results are in docs/performance-scenarios.md.
"""

import argparse
import contextlib
import dataclasses
import json
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX
from promises.server import Server

# A fault is ACTION_TARGET. It hits the primary of this node, whose first host has no manager, or
# the host of the leading manager.
WATCHED_NODE_ID = 3
DEFAULT_FAULTS = [
    "kill_primary", "kill_proxy", "kill_host", "pause_primary", "pause_host", "cut_host",
    "kill_leader", "pause_leader", "cut_leader",
]
OTHER_FAULTS = [
    "none", "stop_primary", "pause_proxy", "inbound_host", "outbound_host", "stall_primary",
    "stall_follower",
]
WARM_UP_SECONDS = 2
BASELINE_SECONDS = 1.0
FAULT_SECONDS = 1.0
INTERVAL_SECONDS = 0.1  # Of the timeline of `bench`.
# A trial includes the catch-up, which takes longest after a cut, and the failback 5 s later.
TRIAL_SECONDS = 13.0
CONSECUTIVE_TRIAL_SECONDS = 8.0
COLUMNS = "fault trials added_ms slowest_ms before_ms other_p99_ratio needless result"


@dataclasses.dataclass(frozen=True)
class Trial:
    start_time: float  # In seconds since the Unix epoch.
    # The primaries on other hosts that changed. In consecutive trials, this includes failbacks.
    needless_count: int


def select_victims(cluster: Cluster, target: str, primary: Server) -> list[Server]:
    if target == "primary":
        return [primary]
    if target == "follower":
        replicas = cluster.get_replicas(WATCHED_NODE_ID)
        return [next(replica for replica in replicas if replica is not primary)]
    if target == "proxy":
        return [proxy for proxy in cluster.proxies if proxy.host == primary.host]
    server = cluster.wait_for_leading_manager() if target == "leader" else primary
    return cluster.get_host_servers(server.host)


@contextlib.contextmanager
def inject_fault(cluster: Cluster, action: str, victims: list[Server]) -> Iterator[None]:
    outbound = [(victims[0].host, host) for host in cluster.hosts if host != victims[0].host]
    inbound = [(target, source) for source, target in outbound]
    links = {"cut": inbound + outbound, "inbound": inbound, "outbound": outbound}
    with contextlib.ExitStack() as repairs:
        if action in links:
            repairs.enter_context(cluster.get_network().drop_packets(links[action]))
        for victim in victims:
            if action == "pause":
                victim.send_signal(signal.SIGSTOP)
                repairs.callback(victim.send_signal, signal.SIGCONT)
            elif action == "stall":
                victim.send_disk_command("stall")
                repairs.callback(victim.send_disk_command, "heal")
            elif action in ("kill", "stop"):
                victim.send_signal(signal.SIGKILL if action == "kill" else signal.SIGTERM)
                victim.is_exit_expected = True
                repairs.callback(victim.start_process)
        yield


def run_trial(cluster: Cluster, fault: str, primaries: list[Server]) -> Trial:
    action, target = fault.split("_")
    primary = next(server for server in primaries if server.node_id == WATCHED_NODE_ID)
    victims = select_victims(cluster, target, primary)
    start_time = time.time()
    with inject_fault(cluster, action, victims):
        time.sleep(FAULT_SECONDS)
    survivors = {server for server in primaries if server.host != victims[0].host}
    return Trial(start_time, len(survivors - set(cluster.wait_until_healthy())))


def run_trials(
    cluster: Cluster, fault: str, arguments: argparse.Namespace, end_time: float
) -> list[Trial]:
    trials: list[Trial] = []
    first_replicas = {cluster.get_replicas(node_id)[0] for node_id in range(arguments.nodes)}
    while len(trials) < arguments.trials and time.time() + 3 * FAULT_SECONDS < end_time:
        primaries = cluster.wait_until_healthy()
        if not (trials and arguments.consecutive):
            time.sleep(BASELINE_SECONDS + 2 * INTERVAL_SECONDS if set(primaries) == first_replicas
                       else INTERVAL_SECONDS)
            if set(primaries) != first_replicas:
                continue
        trials.append(run_trial(cluster, fault, primaries))
    return trials


def format_range(values: list[float], precision: int = 0) -> str:
    """Returns the median and the maximum."""
    return f"{statistics.median(values):.{precision}f}/{max(values):.{precision}f}"


def summarize_trials(
    trials: list[Trial], timeline: list[Any], start_time: float, arguments: argparse.Namespace
) -> list[object]:
    def select_latencies(
        group: str, quantile: str, first_time: float, seconds: float
    ) -> list[float]:
        first_index = max(0, int((first_time - start_time) / INTERVAL_SECONDS))
        rows = timeline[first_index:first_index + round(seconds / INTERVAL_SECONDS)]
        return [float(row[f"{group}update_latency_us"][quantile]) / 1000 for row in rows]

    # With one primary per host, the affected updates are those on the watched node.
    is_watched = arguments.nodes == 4 and not arguments.consecutive and not arguments.hits_leader
    group = "affected_" if is_watched else ""
    slowest, before, ratios = [], [], []
    for trial in trials:
        # An update that started in the previous interval may still be running.
        fault_time = trial.start_time - INTERVAL_SECONDS
        quiet_trial = trials[0] if arguments.consecutive else trial
        quiet_time = quiet_trial.start_time - INTERVAL_SECONDS - BASELINE_SECONDS
        slowest.append(max(select_latencies(group, "max", fault_time, FAULT_SECONDS)))
        before.append(max(select_latencies(group, "max", quiet_time, BASELINE_SECONDS)))
        ratios.append(
            max(select_latencies("unaffected_", "p99", fault_time, FAULT_SECONDS))
            / max(select_latencies("unaffected_", "p99", quiet_time, BASELINE_SECONDS)))
        if arguments.verbose:
            p99s = select_latencies("", "p99", quiet_time, TRIAL_SECONDS)
            print(f"slowest_ms={slowest[-1]:.0f} p99_ms:", *(round(p99) for p99 in p99s),
                  file=sys.stderr)
    return [
        len(trials), format_range([late - early for late, early in zip(slowest, before)]),
        format_range(slowest), format_range(before), format_range(ratios, 1) if is_watched else "-",
        sum(trial.needless_count for trial in trials),
    ]


def measure_fault(cluster: Cluster, fault: str, arguments: argparse.Namespace) -> list[object]:
    cluster.wait_until_healthy()
    start_epoch = cluster.get_status()["failure_epoch"]
    trial_seconds = CONSECUTIVE_TRIAL_SECONDS if arguments.consecutive else TRIAL_SECONDS
    seconds = round(arguments.trials * trial_seconds + 2 * BASELINE_SECONDS)
    start_time = time.time() + arguments.setup_seconds + WARM_UP_SECONDS
    command = [
        MINITX, "bench", "fs", "--cluster", str(cluster.cluster_file), "--json",
        "--watch-node", str(WATCHED_NODE_ID), "--duration", f"{seconds}s",
        "--warm-up", f"{WARM_UP_SECONDS}s", "--start-at", str(start_time - WARM_UP_SECONDS),
        "--clients", str(arguments.clients), "--rate", str(arguments.rate),
        *arguments.bench_arguments.split(),
    ]
    with tempfile.TemporaryFile() as output, (cluster.directory / "bench.log").open("w") as log:
        with subprocess.Popen(cluster.client_hosts[0].wrap_command(command), stdout=output,
                              stderr=log):
            time.sleep(start_time - time.time())
            trials = [] if fault == "none" else run_trials(
                cluster, fault, arguments, start_time + seconds)
        if output.tell() == 0:
            raise ChildProcessError(f"bench has no report: {Path(log.name).read_text()}")
        output.seek(0)
        report = json.load(output)
    result = (f"{report['updates_per_second']:.0f}/s,errors={report['error_count']},"
              f"rollbacks={report['counters'].get('rollback_notices', 0)},"
              f"verified={report['verified']}")
    if not trials:
        needless_count = cluster.get_status()["failure_epoch"] - start_epoch
        return [fault, 0, "-", "-", "-", "-", needless_count, result]
    arguments = argparse.Namespace(**vars(arguments), hits_leader=fault.endswith("_leader"))
    return [fault, *summarize_trials(trials, report["timeline"], start_time, arguments), result]


def print_row(row: list[Any]) -> None:
    names = ["stall_follower", *COLUMNS.split()[1:]]
    cells = [f"{value!s:>{max(len(name), 7) + 2}}" for value, name in zip(row, names)]
    # One write, so that the rows of concurrent clusters do not mix.
    print(" ".join(cells) + "\n", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", default=DEFAULT_FAULTS,
                        help=f"default: {' '.join(DEFAULT_FAULTS)}; also: {' '.join(OTHER_FAULTS)}")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--consecutive", action="store_true",
                        help="start each fault as soon as the last victim has caught up")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at once")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--rate", type=int, default=5000, help="updates per second")
    parser.add_argument("--bench-arguments", default="", help="further options of `bench fs`")
    parser.add_argument("--setup-seconds", type=float, default=4, help="before the load starts")
    parser.add_argument("--settings", type=json.loads, default={},
                        help='of cluster.toml, as JSON: {"primary_timeout": "100ms"}')
    parser.add_argument("--no-proxies", action="store_true", help="use direct connections")
    parser.add_argument("--output-directory", type=Path, help="an existing one, for the logs")
    parser.add_argument("--verbose", action="store_true", help="print each trial's p99 per 100 ms")
    arguments = parser.parse_args()
    if unknown_faults := set(arguments.faults) - set(DEFAULT_FAULTS + OTHER_FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_faults)}")
    if arguments.nodes <= WATCHED_NODE_ID or arguments.trials < 1:
        parser.error(f"--nodes must exceed {WATCHED_NODE_ID}, and --trials must be positive")

    def run_cluster(fault: str) -> None:
        options = ClusterOptions(
            3, "256MiB", node_count=arguments.nodes, manager_count=3,
            use_fault_disks=fault.startswith("stall"), use_proxies=not arguments.no_proxies,
            settings={"checkpoint_log_bytes": "128MiB", **arguments.settings},
        )
        with tempfile.TemporaryDirectory(dir=arguments.output_directory) as path:
            with Cluster(Path(path), options) as cluster:
                print_row(measure_fault(cluster, fault, arguments))
            if arguments.output_directory:
                for log in Path(path).glob("*.log"):
                    log.rename(arguments.output_directory / f"{fault}-{log.name}")

    print("Each pair is the median and the maximum over the trials.")
    print_row(COLUMNS.split())
    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(run_cluster, arguments.faults))


if __name__ == "__main__":
    main()
