"""Power failures after which `salvage` runs on copies of the disks, while the cluster goes on."""

import contextlib
import dataclasses
import functools
import hashlib
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from promises.backups import COMMAND_TIMEOUT_SECONDS, save_restored_state
from promises.checks import MAX_VIOLATIONS_PER_FUNCTION, check_history
from promises.checks.salvage import check_lossy_salvage
from promises.checks.violation import Violation
from promises.cluster import Cluster
from promises.environment import MINITX
from promises.faults.context import FaultContext, Steps, cut_power, get_names, start_servers
from promises.faults.damage import copy_disk
from promises.faults.old_disks import inform_managers
from promises.history import History, load_history
from promises.network import Host
from promises.records import RecordWriter


def hash_files(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def copy_cluster_after_power_failure(context: FaultContext) -> Path:
    """Returns a directory with the disks, and with the history up to the failure."""
    cluster = context.cluster
    start_time = time.monotonic()
    cut_power(context, cluster.get_servers())
    # A subdirectory would become part of the cluster's own history.
    directory = Path(tempfile.mkdtemp(prefix="salvage-", dir=cluster.directory.parent))
    shutil.copytree(cluster.directory / "history", directory / "history")
    shutil.copy(cluster.directory / "faults.jsonl", directory)
    with contextlib.closing(RecordWriter(directory / "faults-last.jsonl", "monotonic")) as writer:
        crash_time = context.get_crash_time()
        writer.append_record(
            "episode", faults=["salvage"], start_time=min(start_time, crash_time or start_time),
            crash_time=crash_time,
        )
    shutil.copytree(cluster.directory / "disks", directory / "mounts")
    text = cluster.cluster_file.read_text()
    text = text.replace(str(cluster.get_data_root()), str(directory / "mounts"))
    (directory / "cluster.toml").write_text(text)
    start_servers(context, cluster.get_servers())
    return directory


def run_step(
    host: Host, directory: Path, *arguments: object, check: bool = True
) -> "subprocess.CompletedProcess[str]":
    command = [MINITX, "salvage", *map(str, arguments), "--cluster", str(directory)]
    result = subprocess.run(
        host.wrap_command(command), capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
    if check and result.returncode != 0:
        raise ChildProcessError(str(result))
    return result


def create_plan(
    cluster: Cluster, directory: Path, *arguments: str, check: bool = True
) -> "subprocess.CompletedProcess[str]":
    hosts = {server.host for server in cluster.get_servers() if server.port}
    summary_files = [directory / f"summary-{host.address}" for host in hosts]
    for host, summary_file in zip(hosts, summary_files):
        if not summary_file.exists():
            run_step(host, directory, "summarize", "--output", summary_file)
    return run_step(
        cluster.control_host, directory, "plan", *summary_files, "--output", directory / "plan",
        "--json", *arguments, check=check,
    )


def check_salvage(
    context: FaultContext, directory: Path, check: Callable[[History, Any], Iterable[Violation]],
    *arguments: str,
) -> None:
    """`check` gets the history that ends in the salvaged state, and the report."""
    source_hashes = hash_files(directory / "mounts")
    result = create_plan(context.cluster, directory, *arguments)
    for host in {server.host for server in context.cluster.replicas}:
        files = ("--plan", directory / "plan", "--output", directory / "backup")
        run_step(host, directory, "export", *files)
    save_restored_state(directory / "backup").rename(directory / "final-state.json")
    violations = list(check(load_history(directory), json.loads(result.stdout)))
    if changes := source_hashes.items() - hash_files(directory / "mounts").items():
        violations.append(Violation("salvage_source", f"paths={[path for path, _ in changes]}"))
    context.violations += [
        dataclasses.replace(each, message=f"{each.message} directory={directory}")
        for each in violations[:MAX_VIOLATIONS_PER_FUNCTION]
    ]
    if not violations:
        shutil.rmtree(directory)


def salvage_sound_disks(context: FaultContext) -> Steps:
    """With a majority of each node's disks, the result must pass every check of a restart."""
    cluster = context.cluster
    directory = copy_cluster_after_power_failure(context)
    for node_id in range(cluster.get_node_count() if cluster.options.replica_count > 1 else 0):
        for server in context.generator.sample(cluster.get_replicas(node_id), node_id % 2):
            shutil.rmtree(directory / "mounts" / server.name)
            (directory / "mounts" / server.name / "data").mkdir(parents=True)
    check_salvage(context, directory, lambda history, _: check_history(history))
    context.coverage["lossless_salvages"] += 1
    yield directory.name


def salvage_old_disks(context: FaultContext) -> Steps:
    """Only old copies of one node remain. The report must explain every lost or partial update."""
    replicas = context.cluster.get_replicas(context.focus_node_id)
    context.record_failure()
    copy_time = time.monotonic()
    for server in replicas:
        copy_disk(server, ".old")
    inform_managers(context)
    directory = copy_cluster_after_power_failure(context)
    for server in replicas:
        shutil.rmtree(directory / "mounts" / server.name)
        server.backing_directory.with_suffix(".old").rename(directory / "mounts" / server.name)
    result = create_plan(context.cluster, directory, check=False)
    if result.returncode != 1 or "--accept-data-loss" not in result.stderr:
        context.violations.append(Violation("salvage_silent_loss", str(result)))
    check = functools.partial(check_lossy_salvage, copy_time=copy_time)
    check_salvage(context, directory, check, "--accept-data-loss")
    context.coverage["lossy_salvages"] += 1
    yield f"{get_names(replicas)} {directory.name}"
