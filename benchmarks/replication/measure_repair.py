"""Measures `minitx bench fs` while a link is cut, and while the cluster repairs itself.

Usage, as root: PYTHONPATH=python:tests python3 benchmarks/replication/measure_repair.py [EVENT...]
Each of four server hosts and one client host is a network namespace with its own proxy. Each event
gets a new cluster and one row. The results are in docs/performance-scenarios.md.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from promises.environment import wait_until
from promises.up_cluster import UpCluster

HOST_COUNT = 4
INTERVAL_SECONDS = 0.1  # Of the timeline of `bench`.
WARM_UP_SECONDS = 2
CUT_SECONDS = 1.5
# Includes the return of the streams to the direct link, 5 s after it answers again.
CUT_TRIAL_SECONDS = 10.0
BASELINE_SECONDS = 4.0
# The benchmark uses this much at the start of each node, and the filler the rest.
REGION_MIB = 64


@dataclasses.dataclass
class Load:
    start_time: float  # Of the timeline, in seconds since the Unix epoch.
    report: Any = None

    def select_latencies(self, quantile: str, first_time: float, last_time: float) -> list[float]:
        """Returns one value in milliseconds for each interval."""
        first, last = (int((each - self.start_time) / INTERVAL_SECONDS)
                       for each in (first_time, last_time))
        rows = self.report["timeline"][max(first, 0):last + 1]
        return [row["update_latency_us"][quantile] / 1000 for row in rows]


@contextlib.contextmanager
def run_load(cluster: UpCluster, arguments: argparse.Namespace, seconds: float) -> Iterator[Load]:
    workload = ["fs", "--read-ratio", "0"]
    if arguments.filler_mib:
        workload = ["kv", "--spread", "--region-size", f"{REGION_MIB}MiB"]
    start_time = time.time() + 5
    with cluster.start_command(
        "bench", *workload, "--rate", arguments.rate, "--duration", f"{seconds:.0f}s", "--json",
        "--warm-up", f"{WARM_UP_SECONDS}s", "--start-at", start_time, "--depth", 2048,
    ) as process:
        load = Load(start_time + WARM_UP_SECONDS)
        time.sleep(load.start_time - time.time())
        yield load
        if time.time() > load.start_time + seconds:
            raise TimeoutError(f"the event outlasted the load: seconds={seconds}")
        output, errors = process.communicate()
    if process.returncode != 0:
        raise ChildProcessError(f"exit_code={process.returncode} {errors}")
    load.report = json.loads(output)


def describe_result(load: Load) -> str:
    return " ".join(f"{key}={load.report[key]}" for key in ("verified", "error_count"))


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.1f}/{max(values):.1f}"


def measure_cuts(cluster: UpCluster, arguments: argparse.Namespace, is_client: bool) -> str:
    """Rotates through the hosts, and through both directions and either one."""
    cut_times = []
    with run_load(cluster, arguments, 3 + arguments.trials * CUT_TRIAL_SECONDS) as load:
        for index in range(arguments.trials):
            time.sleep(max(0.0, load.start_time + 2 + index * CUT_TRIAL_SECONDS - time.time()))
            host = cluster.hosts[index % HOST_COUNT]
            peer = cluster.client_host if is_client else cluster.hosts[(index + 1) % HOST_COUNT]
            links = [(host, peer), (peer, host)]
            cut_times.append(time.time())
            with cluster.network.drop_packets([links, links[:1], links[1:]][index % 3]):
                time.sleep(CUT_SECONDS)
    before = [max(load.select_latencies("max", each - 1.2, each - 0.2)) for each in cut_times]
    slowest = [max(load.select_latencies("max", each - 0.1, each + CUT_SECONDS))
               for each in cut_times]
    returns = [max(load.select_latencies("max", each + CUT_SECONDS, each + CUT_TRIAL_SECONDS - 1.2))
               for each in cut_times]
    added = [late - early for late, early in zip(slowest, before)]
    return (f"added_ms={format_range(added)} slowest_ms={format_range(slowest)} "
            f"before_ms={format_range(before)} return_ms={format_range(returns)} "
            f"{describe_result(load)}")


def wait_until_failed_back(cluster: UpCluster) -> None:
    def is_failed_back() -> bool:
        time.sleep(0.3)
        status = cluster.get_status()
        return bool(status["healthy"]) and all(
            node["replicas"][0]["role"] == "primary" for node in status["nodes"])

    wait_until(is_failed_back, "the failback of every node")


def rebuild_host(cluster: UpCluster) -> None:
    cluster.wait_until_rebuilt(cluster.hosts[-1], poll_seconds=0.3)
    wait_until_failed_back(cluster)


def return_host(cluster: UpCluster) -> None:
    cluster.run_command("up", host=cluster.hosts[-1])
    wait_until_failed_back(cluster)


def restart_hosts(cluster: UpCluster) -> None:
    for host in cluster.hosts:
        cluster.run_command("down", host=host)
        cluster.run_command("up", host=host)
        wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0,
                   "a healthy cluster")
    wait_until_failed_back(cluster)


def measure_event(
    cluster: UpCluster, arguments: argparse.Namespace, event: Callable[[UpCluster], None]
) -> str:
    """The last host, which has no manager, is lost before the baseline unless all restart."""
    with run_load(cluster, arguments, arguments.seconds) as load:
        if event is not restart_hosts:
            cluster.run_command("down", "--kill", host=cluster.hosts[-1])
        time.sleep(1)
        baseline_time = time.time()
        time.sleep(BASELINE_SECONDS)
        start_time = time.time()
        event(cluster)
        end_time = time.time()
    normal = load.select_latencies("p99", baseline_time, start_time)
    during = load.select_latencies("p99", start_time, end_time)
    return (f"seconds={end_time - start_time:.1f} normal_p99_ms={format_range(normal)} "
            f"p99_ms={format_range(during)} "
            f"mean_ratio={statistics.mean(during) / statistics.mean(normal):.2f} "
            f"{describe_result(load)}")


def fill_nodes(cluster: UpCluster, mib_count: int) -> None:
    filler_file = cluster.directory / "filler"
    filler_file.write_bytes(os.urandom(mib_count << 20))
    for node_id in range(HOST_COUNT):
        cluster.run_command("load", node_id, f"{REGION_MIB}MiB", filler_file)


def main() -> None:
    events = {"rebuild": rebuild_host, "failback": return_host, "restart": restart_hosts}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", nargs="*", default=["cut_servers", "cut_client", *events])
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--trials", type=int, default=21, help="of each cut")
    parser.add_argument("--seconds", type=int, default=35, help="of the load of another event")
    parser.add_argument("--filler-mib", type=int, default=0,
                        help="of other data in each node; selects `bench kv`")
    parser.add_argument("--directory", default="/var/tmp", help="for the data of the clusters")
    arguments = parser.parse_args()
    for name in arguments.events:
        settings = {"rebuild_delay": f"{1 + BASELINE_SECONDS:.0f}s"} if name == "rebuild" else {}
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            UpCluster(Path(directory), HOST_COUNT, HOST_COUNT, settings,
                      f"{REGION_MIB + arguments.filler_mib}MiB") as cluster,
        ):
            if arguments.filler_mib:
                fill_nodes(cluster, arguments.filler_mib)
            if name in events:
                print(name, measure_event(cluster, arguments, events[name]), flush=True)
            else:
                print(name, measure_cuts(cluster, arguments, name == "cut_client"), flush=True)


if __name__ == "__main__":
    main()
