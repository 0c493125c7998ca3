"""A long run with client churn, in which resource use must stay flat.

All nodes run for the first third; one node is down for the rest. Each of the two phases is judged
by itself, and the history is checked at the end.
"""

import contextlib
import random
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

from promises import resources
from promises.campaign import RunOptions, RunReport, check_final_state
from promises.checks.violation import Violation
from promises.clients import ClientPool
from promises.cluster import CLUSTER_SIZE, Cluster, ClusterOptions
from promises.records import RecordWriter
from promises.summary import format_counts

CHURN_INTERVAL_SECONDS = 4.0
# Nodes drop outcomes in a cycle of 4 s too, which one sample per interval would alias to minutes.
SAMPLES_PER_INTERVAL = 8
OPERATIONS_PER_SECOND = 300.0
# A figure is flat if it grows by no more than this ratio plus its absolute allowance. Each new
# session touches one more slot, so the data itself grows by a few MiB.
MAX_GROWTH_RATIO = 1.2
ALLOWANCES = {"resident_bytes": 8 << 20, "disk_bytes": 16 << 20, "descriptor_count": 8}
TABLE_FIELDS = {
    "lock_count", "waiter_count", "open_vote_count", "speculative_commit_count",
    "kept_outcome_count", "client_count",
}
TABLE_ALLOWANCE = 50

# By "<server or node> <figure>".
Sample = dict[str, float]


def take_sample(cluster: Cluster) -> Sample:
    sample: Sample = {}
    for server in cluster.get_servers() + cluster.proxies:
        server.check_process()
        if server.get_pid():
            sample[f"{server.name} resident_bytes"] = resources.get_resident_bytes(server)
            sample[f"{server.name} disk_bytes"] = resources.get_disk_bytes(server)
            sample[f"{server.name} descriptor_count"] = resources.get_descriptor_count(server)
    for node in cluster.get_status()["nodes"]:
        for replica in node["replicas"]:
            # Only a serving primary has these tables.
            for name in TABLE_FIELDS & replica.get("statistics", {}).keys():
                sample[f"node-{node['node_id']} {name}"] = replica["statistics"][name]
    return sample


def check_growth(phase: str, samples: list[Sample]) -> Iterator[Violation]:
    """Compares the second quarter with the last; the first is warm-up."""
    quarter = max(len(samples) // 4, 1)
    for key in samples[-1]:
        before, after = (
            statistics.median([sample[key] for sample in window if key in sample] or [0])
            for window in (samples[quarter:2 * quarter], samples[-quarter:])
        )
        message = f"phase={phase} {key} before={before:.0f} after={after:.0f}"
        print(message)
        if after > before * MAX_GROWTH_RATIO + ALLOWANCES.get(key.split()[1], TABLE_ALLOWANCE):
            yield Violation("flat_resources", message)


def run_phase(
    cluster: Cluster, pool: ClientPool, writer: RecordWriter, seconds: float
) -> list[Sample]:
    samples = []
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        random.choice(pool.clients).process.kill()
        time.sleep(0.1)
        pool.replace_exited_clients()
        start_time = time.monotonic()
        for index in range(1, SAMPLES_PER_INTERVAL + 1):
            sample_time = start_time + CHURN_INTERVAL_SECONDS * index / SAMPLES_PER_INTERVAL
            time.sleep(max(sample_time - time.monotonic(), 0))
            samples.append(take_sample(cluster))
            writer.append_record("sample", proxied_count=pool.get_proxied_count(), **samples[-1])
    return samples


def run_soak(directory: Path, replica_count: int, seconds: float) -> list[Violation]:
    report = RunReport(RunOptions(directory, replica_count, fault_count=1, seed=0))
    node_size = f"{12 + int(seconds / CHURN_INTERVAL_SECONDS) // 24}MiB"
    options = ClusterOptions(replica_count, node_size, use_proxies=True)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(directory, options))
        cluster.wait_until_healthy()
        pool = stack.enter_context(contextlib.closing(ClientPool(
            cluster.cluster_file, directory / "history", cluster.client_hosts, OPERATIONS_PER_SECOND
        )))
        writer = RecordWriter(directory / "faults.jsonl", "monotonic")
        report.violations += check_growth("healthy", run_phase(cluster, pool, writer, seconds / 3))
        crash_time = time.monotonic()
        for server in cluster.get_replicas(CLUSTER_SIZE - 1):
            server.kill_process()
        samples = run_phase(cluster, pool, writer, seconds * 2 / 3)
        report.violations += check_growth("node_down", samples)
        cluster.start_servers()
        cluster.wait_until_healthy()
        writer.append_record(
            "episode", faults=["kill_node"], start_time=crash_time, crash_time=crash_time
        )
        pool.drain_clients()
        check_final_state(cluster, pool, report)
    print(f"directory={directory} {format_counts(report.totals)}")
    return report.violations
