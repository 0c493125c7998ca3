"""Faults under file-system load: an external pool, cached paths, and the online `fs check`."""

import contextlib
import dataclasses
import json
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.backups import EXPECTED_ERRORS
from promises.campaign import Run, RunOptions, RunReport, choose_cluster_options
from promises.checks.violation import Violation
from promises.clients import ClientPool
from promises.cluster import Cluster
from promises.environment import MINITX, wait_until
from promises.network import Host
from promises.path_probe import PathProbe
from promises.schedules import ALL_FAULTS

NODE_SIZE = "128MiB"
# Each of these needs the recording clients, whose slots would overwrite the file system.
EXCLUDED_FAULT_NAMES = {
    "kill_client", "pause_client", "isolate_client", "isolate_primary_with_client",
    "freeze_primary_with_client", "step_wall_clock", "load_image_slowly",
}
FAULT_NAMES = tuple(fault.name for fault in ALL_FAULTS if fault.name not in EXCLUDED_FAULT_NAMES)


@contextlib.contextmanager
def mount_file_system(cluster: Cluster, host: Host, name: str, *options: str) -> Iterator[Path]:
    mount_point = cluster.directory / name
    mount_point.mkdir()
    command = [MINITX, "fs", "mount", f"--cluster={cluster.cluster_file}", "--timeout=100s"]
    with subprocess.Popen(host.wrap_command([*command, *options, str(mount_point)])) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point), f"the mount at {mount_point}")
            yield mount_point
        finally:
            process.kill()
            subprocess.run(["fusermount3", "-q", "-u", "-z", mount_point])


def run_benchmarks(cluster: Cluster, stop: threading.Event, report: RunReport) -> Violation | None:
    """Each run verifies its answers, and `fs check` its acknowledged updates."""
    journal = cluster.directory / "benchmark-journal"
    while not stop.is_set():
        result = json.loads(cluster.run_command(
            "bench", "fs", "--json", "--clients=4", "--rate=300", "--read-ratio=1", "--warm-up=0s",
            "--duration=10s", "--timeout=100s", "--kill-fraction=0.25", "--pool-size=8GiB",
            "--files-per-client=32", "--directories-per-node=4", f"--journal={journal}",
            f"--ack={random.choice(['durable', 'early'])}", host=cluster.client_hosts[0],
        ))
        if not result["verified"]:
            return Violation("file_system", f"benchmark={result}")
        report.totals["benchmark_runs"] += 1
        if violation := check_snapshot(cluster, report, f"--journal={journal}"):
            return violation
    return None


def check_snapshot(cluster: Cluster, report: RunReport, *options: str) -> Violation | None:
    """Repeats a check whose snapshot a fault has prevented."""
    while True:
        try:
            output = cluster.run_command("fs", "check", "--json", *options)
        except ChildProcessError as error:
            if not any(text in str(error).partition("output=")[2] for text in EXPECTED_ERRORS):
                return Violation("file_system", str(error))
            report.totals["failed_snapshots"] += 1
        else:
            report.totals["checked_snapshots"] += 1
            return None if json.loads(output)["consistent"] else Violation("file_system", output)


def check_snapshots(cluster: Cluster, stop: threading.Event, report: RunReport) -> Violation | None:
    while not stop.wait(random.uniform(0, 1)):
        if violation := check_snapshot(cluster, report):
            return violation
    return None


def inject_faults_under_load(run: Run, stack: contextlib.ExitStack) -> None:
    cluster, report, stop = run.cluster, run.report, threading.Event()
    run.wait_for_recovery()
    cluster.run_command("fs", "format")
    writer, *readers = (
        stack.enter_context(mount_file_system(cluster, host, f"mount-{index}", option))
        for index, (host, option) in enumerate(
            zip(cluster.client_hosts, ["--sync", "--read-only", "--client-timeout=10s"])
        )
    )
    probe = PathProbe(writer, stop, report.totals)
    with ThreadPoolExecutor(len(readers) + 3) as executor:
        renames = executor.submit(probe.rename_ancestors)
        checks = [executor.submit(probe.resolve_paths, reader) for reader in readers] + [
            executor.submit(function, cluster, stop, report)
            for function in (run_benchmarks, check_snapshots)
        ]
        try:
            run.inject_faults()
        finally:
            stop.set()
    renames.result()
    report.violations += filter(None, (check.result() for check in checks))


def check_file_system(options: RunOptions) -> RunReport:
    """Deletes the directory unless it is evidence of a violation."""
    options = dataclasses.replace(options, fault_names=options.fault_names or FAULT_NAMES)
    report = RunReport(options)
    cluster_options = dataclasses.replace(choose_cluster_options(options), node_size=NODE_SIZE)
    try:
        with contextlib.ExitStack() as stack:
            cluster = stack.enter_context(Cluster(options.directory, cluster_options))
            pool = ClientPool(cluster.cluster_file, options.directory / "history", [], options.rate)
            run = stack.enter_context(contextlib.closing(Run(cluster, pool, report)))
            inject_faults_under_load(run, stack)
    except (OSError, subprocess.TimeoutExpired) as error:
        report.violations.append(Violation("file_system", f"{type(error).__name__}: {error}"))
    if not report.violations and not options.keep_files:
        shutil.rmtree(options.directory)
    return report
