"""Measures the effect of repeated faults on node 0 of a filled cluster under `minitx bench fs`.

Usage, as root: PYTHONPATH=python:tests python3 benchmarks/replication/measure_failover.py
Each host is a network namespace. Prints one row per trial, and then the medians and maxima.
The results are in docs/performance-scenarios.md.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX, wait_until
from promises.server import Server

FAULTS = [
    "kill", "kill_proxy", "kill_host", "stop", "pause", "pause_host", "cut", "cut_inbound",
    "cut_outbound", "restart_all", "rolling_restart", "lagging_successor",
]
DISK_FAULTS = ["stall_primary", "stall_follower"]
# These hit every server of the primary's host, which also runs the leader of three managers.
LEADER_FAULTS = ["kill_leader", "pause_leader", "cut_leader"]
ALL_FAULTS = FAULTS + DISK_FAULTS + LEADER_FAULTS
WARM_UP_SECONDS = 1.0
BASELINE_SECONDS = 2.0
FAULT_SECONDS = 1.0
LONG_FAULT_SECONDS = {"restart_all": 5.0, "lagging_successor": 5.0} | dict.fromkeys(
    ["rolling_restart", *DISK_FAULTS], 10.0
)
# After this pause of the second replica, only the third one has the primary's whole log.
LAG_SECONDS = 2.5
# The repaired servers catch up and take their primaries back within this time.
RETURN_SECONDS = 8.0
# A restarted manager is the last choice in an election for this long.
SETTLE_SECONDS = 2.5
FILL_BLOCK_BYTES = 64 << 20
COLUMNS = "fault added_ms gap_ms late_p99_ms return_p99_ms normal_p99_ms elections errors"

Samples = list[list[float]]


@contextlib.contextmanager
def inject_fault(cluster: Cluster, fault: str, primary: Server) -> Iterator[None]:
    outbound = [(primary.host, host) for host in cluster.hosts if host != primary.host]
    inbound = [(target, source) for source, target in outbound]
    links = {"cut": inbound + outbound, "cut_inbound": inbound, "cut_outbound": outbound}
    servers = [primary]
    action, _, scope = fault.partition("_")
    if scope in ("leader", "host", "proxy"):
        fault = action
        servers = [
            server for server in cluster.get_host_servers(primary.host)
            if scope != "proxy" or server in cluster.proxies
        ]
    with contextlib.ExitStack() as repairs:
        if fault in links:
            repairs.enter_context(cluster.get_network().drop_packets(links[fault]))
        elif fault == "kill":
            for server in servers:
                server.kill_process()
        elif fault == "lagging_successor":
            successor = cluster.get_replicas(0)[1]
            successor.send_signal(signal.SIGSTOP)
            time.sleep(LAG_SECONDS)
            primary.send_signal(signal.SIGKILL)
            successor.send_signal(signal.SIGCONT)
            primary.kill_process()
        elif fault == "stop":
            primary.request_stop()
        elif fault == "restart_all":
            for server in cluster.get_servers():
                server.kill_process()
            cluster.start_servers()
        elif fault == "rolling_restart":
            for server in cluster.get_replicas(0):
                server.request_stop()
                server.wait_for_exit()
                server.start_process()
                cluster.wait_until_healthy()
        elif fault == "pause":
            for server in servers:
                server.send_signal(signal.SIGSTOP)
                repairs.callback(server.send_signal, signal.SIGCONT)
        else:
            follower = next(server for server in cluster.get_replicas(0) if server is not primary)
            target = primary if fault == "stall_primary" else follower
            target.send_disk_command("stall")
            repairs.callback(target.send_disk_command, "heal")
        yield
    cluster.start_proxies()
    cluster.start_servers()


def list_latencies_ms(samples: Samples, start_time: float, seconds: float) -> list[float]:
    return sorted(
        1000 * (end - start) for start, end in samples if 0 <= start - start_time < seconds
    )


def compute_p99_ms(samples: Samples, start_time: float, seconds: float) -> float:
    latencies = list_latencies_ms(samples, start_time, seconds)
    return latencies[len(latencies) * 99 // 100] if latencies else float("inf")


def find_longest_gap(samples: Samples, start_time: float, end_time: float) -> tuple[float, float]:
    times = itertools.pairwise(sorted(end for _, end in samples))
    gaps = (gap for gap in times if gap[1] > start_time and gap[0] < end_time)
    return max(gaps, key=lambda gap: gap[1] - gap[0])


def start_client(cluster: Cluster, host_index: int, command: list[str]) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        cluster.client_hosts[host_index].wrap_command(command),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
    )


def move_leadership(cluster: Cluster, primary: Server, shares_host: bool) -> None:
    """Restarts the leader until `shares_host` tells whether it runs on the host of `primary`."""
    while ((leader := cluster.wait_for_leading_manager()).host == primary.host) != shares_host:
        print(f"restarting {leader.name}", file=sys.stderr)
        leader.kill_process()
        leader.start_process()
        time.sleep(SETTLE_SECONDS)


def is_settled(cluster: Cluster) -> bool:
    """Whether each node's first replica is its primary, and its second one has the image."""
    cluster.wait_until_healthy()
    count = cluster.options.settings["in_memory_replica_count"]
    assert isinstance(count, int)
    return all(
        node["replicas"][0]["role"] == "primary"
        and not any(each["statistics"]["unloaded_bytes"] for each in node["replicas"][:count])
        for node in cluster.get_status()["nodes"]
    )


def has_evicted_image(cluster: Cluster, server: Server) -> bool:
    counters = cluster.get_replica_status(server).get("statistics")
    return bool(counters and counters["unloaded_bytes"] > 0.9 * counters["checkpoint_stored_bytes"])


def list_load_options(arguments: argparse.Namespace) -> list[str]:
    if arguments.raw_gib:
        options = f"kv --overwrite --nodes 1 --spread --region-size {arguments.raw_gib}GiB"
        return f"{options} --keys 4096 --zipf 0 --rate {arguments.rate}".split()
    return f"fs --scenario populated --rate {arguments.rate * arguments.nodes}".split()


def run_trial(cluster: Cluster, fault: str, load_options: list[str]) -> list[float]:
    primary = cluster.get_replicas(0)[0]
    move_leadership(cluster, primary, shares_host=fault in LEADER_FAULTS)
    # The delay of a failback doubles with each one, unless the preferred replica restarts.
    for node_id, server in enumerate(cluster.wait_until_healthy()):
        if server is not (preferred := cluster.get_replicas(node_id)[0]):
            preferred.kill_process()
            preferred.start_process()
    wait_until(lambda: is_settled(cluster), "the failbacks", timeout=300)
    if fault == "lagging_successor":
        third_replica = cluster.get_replicas(0)[2]
        wait_until(lambda: has_evicted_image(cluster, third_replica), "an eviction", timeout=300)
    fault_seconds = LONG_FAULT_SECONDS.get(fault, FAULT_SECONDS)
    duration = f"{BASELINE_SECONDS + fault_seconds + RETURN_SECONDS}s"
    cluster_file = str(cluster.cluster_file)
    load = start_client(cluster, 0, [
        MINITX, "bench", *load_options, "--cluster", cluster_file, "--json", "--duration", duration,
    ])
    probe_program = str(Path(__file__).with_name("probe_nodes.py"))
    probe = start_client(cluster, 1, [sys.executable, probe_program, cluster_file])
    assert probe.stdout and probe.stdout.readline() == "ready\n", "the probe did not start"
    start_ballot = cluster.get_node_status(0)["ballot"]
    time.sleep(WARM_UP_SECONDS + BASELINE_SECONDS)

    start_time = time.monotonic()
    with inject_fault(cluster, fault, primary):
        time.sleep(max(0.0, start_time + fault_seconds - time.monotonic()))
        end_time = time.monotonic()
    time.sleep(RETURN_SECONDS)
    samples = json.loads(probe.communicate()[0])[0]
    report = json.loads(load.communicate()[0])
    assert report["verified"], f"the load has found a wrong result: report={report}"
    gap_start, gap_end = find_longest_gap(samples, start_time, end_time)
    earlier = [sample for sample in samples if sample[1] < start_time]
    affected = [sample for sample in samples if sample[1] >= start_time]
    return [
        list_latencies_ms(affected, 0, end_time)[-1]
        - list_latencies_ms(earlier, start_time - 1, 1)[-1],
        1000 * (gap_end - gap_start),
        compute_p99_ms(samples, gap_end + 1, 1),
        max(compute_p99_ms(samples, end_time + second, 1) for second in range(int(RETURN_SECONDS))),
        compute_p99_ms(earlier, start_time - BASELINE_SECONDS, BASELINE_SECONDS),
        cluster.get_node_status(0)["ballot"] - start_ballot,
        report["error_count"],
    ]


def print_row(name: str, values: Iterable[float]) -> None:
    print(f"{name:>22}", *(f"{value:>13.1f}" for value in values), flush=True)


def fill_cluster(cluster: Cluster, arguments: argparse.Namespace) -> None:
    options = "load 0 0 -" if arguments.raw_gib else f"bench populate --fill {arguments.fill}"
    command = [MINITX, *options.split(), "--cluster", str(cluster.cluster_file)]
    with subprocess.Popen(
        cluster.client_hosts[0].wrap_command(command), stdin=subprocess.PIPE, stdout=sys.stderr
    ) as process:
        assert process.stdin
        block_count = (arguments.raw_gib << 30) // FILL_BLOCK_BYTES
        process.stdin.writelines([os.urandom(FILL_BLOCK_BYTES)] * block_count)
    assert process.returncode == 0, f"the fill has failed: exit_code={process.returncode}"


@contextlib.contextmanager
def create_cluster(arguments: argparse.Namespace, use_fault_disks: bool) -> Iterator[Cluster]:
    node_size = f"{arguments.raw_gib}GiB" if arguments.raw_gib else arguments.node_size
    options = ClusterOptions(
        3, node_size, node_count=arguments.nodes, manager_count=3,
        use_fault_disks=use_fault_disks, use_proxies=not arguments.no_proxies,
        settings={"checkpoint_log_bytes": "128MiB", "in_memory_replica_count": arguments.in_memory},
    )
    with tempfile.TemporaryDirectory() as path, Cluster(Path(path), options) as cluster:
        try:
            cluster.wait_until_healthy()
            fill_cluster(cluster, arguments)
            yield cluster
        finally:
            for log_file in Path(path).glob("*.log") if arguments.log_directory else []:
                shutil.copy(log_file, arguments.log_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", help=f"default: {' '.join(ALL_FAULTS)}")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--node-size", default="1GiB")
    parser.add_argument("--fill", type=float, default=0.8, help="fraction of the inodes in use")
    parser.add_argument(
        "--raw-gib", type=int, default=0,
        help="fills only node 0, with this many GiB of random bytes, and runs `bench kv` on it",
    )
    parser.add_argument("--rate", type=int, default=1500, help="updates per second and node")
    parser.add_argument("--in-memory", type=int, default=2, help="in_memory_replica_count")
    parser.add_argument("--no-proxies", action="store_true", help="use direct connections")
    parser.add_argument("--log-directory", type=Path, help="receives the servers' logs")
    arguments = parser.parse_args()
    if unknown_faults := set(arguments.faults) - set(ALL_FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_faults)}")
    if arguments.log_directory:
        arguments.log_directory.mkdir(parents=True, exist_ok=True)

    print(" " * 8, *(f"{name:>13}" for name in COLUMNS.split()))
    rows: dict[str, list[list[float]]] = {fault: [] for fault in arguments.faults or ALL_FAULTS}
    for use_fault_disks, faults in itertools.groupby(rows, DISK_FAULTS.__contains__):
        with create_cluster(arguments, use_fault_disks) as cluster:
            for fault, _ in itertools.product(faults, range(arguments.trials)):
                rows[fault].append(run_trial(cluster, fault, list_load_options(arguments)))
                print_row(fault, rows[fault][-1])
    for fault, trials in rows.items():
        print_row(f"{fault} median", map(statistics.median, zip(*trials)))
        print_row(f"{fault} max", map(max, zip(*trials)))


if __name__ == "__main__":
    main()
