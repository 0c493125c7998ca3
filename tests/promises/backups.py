"""Takes backups while faults are injected, and restores some of them afterwards."""

import json
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from promises.clients import start_command
from promises.cluster import Cluster
from promises.environment import MINITX
from promises.network import Host, create_loopback_hosts

BACKUP_INTERVAL_SECONDS = 0.3
BACKUP_TIMEOUT = "2s"
# What a backup may report while the cluster has a fault. Anything else is a violation.
EXPECTED_ERRORS = ("after timeout=", "no manager accepted", "failovers disturbed", "has restarted")
COMMAND_TIMEOUT_SECONDS = 120


@dataclass
class Backup:
    directory: Path
    start_time: float
    # The backups with the highest priority are restored.
    priority: tuple[int, int, float]


def get_priority(directory: Path) -> tuple[int, int, float]:
    """Prefers a cut with several open votes of an aborted update, then one with any open votes."""
    nodes = json.loads((directory / "backup.json").read_text())["nodes"]
    votes = [vote for node in nodes for vote in node.get("open_votes", ())]
    aborted_counts = Counter(str(vote["attempt_id"]) for vote in votes if not vote["is_committed"])
    return sum(count > 1 for count in aborted_counts.values()), len(votes), random.random()


class BackupSeries:
    def __init__(self, cluster: Cluster, max_kept_count: int, totals: Counter[str]) -> None:
        self.backups: list[Backup] = []
        self._cluster = cluster
        self._max_kept_count = max_kept_count
        self._totals = totals

    @contextmanager
    def run_in_background(self) -> Iterator[None]:
        """Takes one backup after another. On exit, takes a last one that must succeed."""
        stop = threading.Event()

        def take_backups() -> None:
            while not stop.wait(random.uniform(0, 2 * BACKUP_INTERVAL_SECONDS)):
                self._take_backup_under_faults()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(take_backups)
            try:
                yield
            finally:
                stop.set()
            future.result()
        self._take_backup()

    def _take_backup_under_faults(self) -> None:
        try:
            self._take_backup("--timeout", BACKUP_TIMEOUT)
        except ChildProcessError as error:
            if not any(text in str(error).partition("output=")[2] for text in EXPECTED_ERRORS):
                raise
            self._totals["failed_backups"] += 1

    def _take_backup(self, *arguments: str) -> None:
        directory = self._cluster.directory / "backup-in-progress"
        shutil.rmtree(directory, ignore_errors=True)
        start_time = time.monotonic()
        self._cluster.run_command("backup", "--output", directory, *arguments)
        self._totals["backups"] += 1
        directory = directory.rename(directory.with_name(f"backup-{self._totals['backups']}"))
        self.backups.append(Backup(directory, start_time, get_priority(directory)))
        self.backups.sort(key=lambda backup: backup.priority, reverse=True)
        if len(self.backups) > self._max_kept_count:
            shutil.rmtree(self.backups.pop().directory)


@contextmanager
def restore_cluster(backup_directory: Path) -> Iterator[Path]:
    """Runs a loopback cluster from the backup, and yields its cluster file."""
    directory = backup_directory.with_name(f"restored-{backup_directory.name}")

    def run_command(*arguments: object) -> None:
        command = [MINITX, *map(str, arguments), "--dir", str(directory)]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )
        if result.returncode != 0:
            raise ChildProcessError(f"command={command} output={result.stdout}{result.stderr}")

    run_command("restore", "--from", backup_directory, "--replicas", 1)
    # On 127.0.0.1, a concurrent test could take the chosen ports before `up` binds them.
    (host,) = create_loopback_hosts(1)
    cluster_file = directory / "cluster.toml"
    cluster_file.write_text(cluster_file.read_text().replace('"127.0.0.1:', f'"{host.address}:'))
    try:
        run_command("up")
        yield cluster_file
    finally:
        run_command("down", "--kill")


def save_restored_state(backup_directory: Path) -> Path:
    """Returns a file with the state of a cluster that is restored from the backup."""
    with restore_cluster(backup_directory) as cluster_file:
        state_file = cluster_file.with_name("state.json")
        arguments = ("snapshot", "--cluster", cluster_file, "--output", state_file)
        if exit_code := start_command(Host("127.0.0.1"), *arguments).wait():
            raise TimeoutError(f"reading a restored cluster failed: exit_code={exit_code}")
    return state_file
