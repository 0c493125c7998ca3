"""Measures the peak rate of a `minitx bench` workload, and then offers a multiple of it."""

import contextlib
import json
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from promises.checks.violation import Violation
from promises.cluster import Cluster, ClusterOptions
from promises.resources import get_resident_bytes

LOAD_FACTOR = 4
MIN_GOODPUT_RATIO = 0.8
BUFFER_SETTINGS = {"max_buffer_bytes": "32MiB", "max_queued_request_bytes": "32MiB"}
NODE_SIZE = "64MiB"
# The data, the sum of the two settings, and 128 MiB for the rest of the process.
MAX_RESIDENT_BYTES = (64 + 64 + 128) << 20


@dataclass(frozen=True)
class OverloadWorkload:
    arguments: tuple[object, ...]
    # Requests in flight per client. The peak is the best of their closed-loop rates.
    depths: tuple[int, ...]


WORKLOADS = {
    # With few or skewed keys, a deep client spends its time searching for one that is not in use.
    "kv": OverloadWorkload(
        ("kv", "--keys", 32768, "--zipf", 0, "--region-size", "32MiB"), (256, 4096)
    ),
    # Zipf-distributed directories and bitmaps, on which the updates conflict.
    "fs": OverloadWorkload(("fs", "--files-per-client", 4096), (64, 1024)),
}


def get_peak_resident_bytes(cluster: Cluster) -> int:
    servers = cluster.get_servers() + cluster.proxies
    for server in servers:
        server.check_process()
    return max(get_resident_bytes(server, "VmHWM") for server in servers)


@dataclass
class OverloadResult:
    peak_rate: float
    overloaded_rate: float
    peak_resident_bytes: int
    is_verified: bool
    # Starts of a primary under load, although no process failed.
    failover_count: int

    @property
    def goodput_ratio(self) -> float:
        return self.overloaded_rate / self.peak_rate

    def check_safety(self) -> Iterator[Violation]:
        if self.peak_resident_bytes > MAX_RESIDENT_BYTES:
            yield Violation("bounded_memory", f"{self} limit={MAX_RESIDENT_BYTES}")
        if not self.is_verified:
            yield Violation("client_error", f"the benchmark saw a wrong answer: {self}")


def pin_servers(cluster: Cluster) -> None:
    """Puts all servers on one core, so that they saturate before the clients do."""
    core = max(os.sched_getaffinity(0))
    for server in cluster.get_servers():
        for thread_id in os.listdir(f"/proc/{server.get_pid()}/task"):
            # An io_uring worker may have exited since the listing.
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), {core})


def measure_overload(
    directory: Path, replica_count: int, seconds: int, workload: OverloadWorkload,
    use_proxy: bool = False,
) -> OverloadResult:
    options = ClusterOptions(
        replica_count, NODE_SIZE, use_namespaces=False, use_fault_disks=False,
        use_proxies=use_proxy,
        settings={"checkpoint_log_bytes": "64MiB", **BUFFER_SETTINGS},
    )
    command = ["bench", *workload.arguments, "--overwrite", "--json", "--clients", 4,
               "--duration", f"{seconds}s"]
    with Cluster(directory, options) as cluster:
        cluster.wait_until_healthy()
        pin_servers(cluster)
        first_epoch = cluster.get_status()["failure_epoch"]
        reports = [
            json.loads(cluster.run_command(*command, "--depth", depth)) for depth in workload.depths
        ]
        peak_rate = max(report["updates_per_second"] for report in reports)
        command += ["--depth", max(workload.depths), "--rate", int(LOAD_FACTOR * peak_rate)]
        reports.append(json.loads(cluster.run_command(*command, check=False)))
        cluster.wait_until_unlocked()
        result = OverloadResult(
            peak_rate, reports[-1]["updates_per_second"], get_peak_resident_bytes(cluster),
            all(report["verified"] for report in reports),
            cluster.get_status()["failure_epoch"] - first_epoch,
        )
    shutil.rmtree(directory / "disks")
    return result
