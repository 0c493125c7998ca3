"""One run: a new cluster, recording clients, a sequence of fault episodes, and the checks."""

import contextlib
import random
import shutil
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from promises.checks import check_history
from promises.checks.violation import Violation
from promises.clients import ClientPool, start_command
from promises.cluster import Cluster, ClusterOptions
from promises.environment import wait_until
from promises.faults import FAULTS, Fault, FaultContext, cut_power, start_servers
from promises.history import load_history
from promises.records import RecordWriter
from promises.summary import summarize_history

# Time from one injection to the next step: shorter and longer than the failure detector's timeout.
FAULT_SECONDS = (0.0, 0.03, 0.15, 0.5, 1.2, 6.0)
FAULT_SECONDS_WEIGHTS = (6, 6, 6, 6, 6, 1)


@dataclass(frozen=True)
class RunOptions:
    directory: Path
    replica_count: int
    fault_count: int
    # Selects the faults and their targets. Timing and the workload still vary.
    seed: int
    fault_names: tuple[str, ...] = ()  # Empty selects all.
    max_overlap: int = 3
    rate: float = 400.0
    use_etcd: bool = False
    keep_files: bool = False


@dataclass
class RunReport:
    options: RunOptions
    violations: list[Violation] = field(default_factory=list)
    fault_counts: Counter[str] = field(default_factory=Counter)
    totals: Counter[str] = field(default_factory=Counter)
    # Faults that need a privilege which this process lacks.
    skipped_faults: list[str] = field(default_factory=list)


class Run:
    def __init__(self, cluster: Cluster, pool: ClientPool, report: RunReport) -> None:
        self._cluster = cluster
        self._pool = pool
        self._report = report
        self._options = report.options
        self._random = random.Random(self._options.seed)
        self._writer = RecordWriter(self._options.directory / "faults.jsonl", "monotonic")
        self._faults = []
        for fault in FAULTS:
            missing = set(fault.requirements) - cluster.get_capabilities()
            is_selected = fault.name in self._options.fault_names or not self._options.fault_names
            if "replicas" in missing or not is_selected:
                continue
            if missing:
                report.skipped_faults.append(fault.name)
            else:
                self._faults.append(fault)

    def inject_faults(self) -> None:
        self._wait_for_recovery()
        while self._faults and self._report.fault_counts.total() < self._options.fault_count:
            self._run_episode(self._choose_faults())
        self._pool.drain_clients()
        self._writer.close()

    def _choose_faults(self) -> list[Fault]:
        """Prefers the least used first fault, so that short runs cover many kinds."""
        counts = self._report.fault_counts
        first = min(self._faults, key=lambda fault: (counts[fault.name], self._random.random()))
        others = [fault for fault in self._faults if not fault.must_be_first]
        count = min(self._random.choice([1, 1, 2, 2, 3]), self._options.max_overlap)
        return [first, *self._random.choices(others, k=count - 1 if others else 0)]

    def _run_episode(self, faults: list[Fault]) -> None:
        context = create_context(self._cluster, self._pool, self._random)
        start_time = time.monotonic()
        descriptions = []
        active = []
        for fault in faults:
            self._writer.append_record("inject", fault=fault.name)
            active.append(contextlib.ExitStack())
            descriptions.append(f"{fault.name}({active[-1].enter_context(fault.inject(context))})")
            self._writer.append_record("injected", fault=descriptions[-1])
            self._report.fault_counts[fault.name] += 1
            self._run_load(self._random.choices(FAULT_SECONDS, FAULT_SECONDS_WEIGHTS)[0])
        for index in self._random.sample(range(len(active)), len(active)):
            active[index].close()
            self._writer.append_record("healed", fault=descriptions[index])
            self._run_load(self._random.choice([0.0, 0.1, 0.5]))
        try:
            self._wait_for_recovery()
        except (TimeoutError, ChildProcessError) as error:
            raise type(error)(f"{error} faults={descriptions}") from error
        self._writer.append_record(
            "episode", faults=descriptions, start_time=start_time,
            crash_time=context.get_crash_time(),
        )

    def _run_load(self, seconds: float) -> None:
        self._pool.replace_exited_clients()
        time.sleep(seconds)

    def _wait_for_recovery(self) -> None:
        self._cluster.wait_until_healthy()
        history_sizes = self._pool.get_history_sizes()
        wait_until(
            lambda: self._pool.has_progress_since(history_sizes), "a commit in every session"
        )


def create_context(cluster: Cluster, pool: ClientPool, generator: random.Random) -> FaultContext:
    primaries = cluster.wait_until_healthy()
    return FaultContext(cluster, pool, generator, primaries, generator.randrange(len(primaries)))


def read_state(cluster: Cluster, output_file: Path) -> bytes:
    process = start_command(
        cluster.control_host, "snapshot", "--cluster", cluster.cluster_file, "--output", output_file
    )
    if process.wait() != 0:
        raise TimeoutError(f"reading the state failed: exit_code={process.returncode}")
    return output_file.read_bytes()


def check_final_state(cluster: Cluster, pool: ClientPool, report: RunReport) -> None:
    """Checks the history, then that the disks hold what the primaries served."""
    directory = report.options.directory
    state = read_state(cluster, directory / "final-state.json")
    history = load_history(directory)
    report.violations += check_history(history)
    report.totals = summarize_history(history)
    cluster.wait_until_unlocked()
    context = create_context(cluster, pool, random.Random(report.options.seed))
    cut_power(context, cluster.get_servers())
    start_servers(context, cluster.get_servers())
    cluster.wait_until_healthy()
    if read_state(cluster, directory / "restarted-state.json") != state:
        message = "final-state.json differs from restarted-state.json"
        report.violations.append(Violation("durable_survival", message))


def execute_run(options: RunOptions) -> RunReport:
    """Deletes the directory unless it is evidence of a violation."""
    report = RunReport(options)
    cluster_options = ClusterOptions(options.replica_count, use_etcd=options.use_etcd)
    try:
        with (
            Cluster(options.directory, cluster_options) as cluster,
            contextlib.closing(ClientPool(
                cluster.cluster_file, options.directory / "history", cluster.client_hosts,
                options.rate,
            )) as pool,
        ):
            Run(cluster, pool, report).inject_faults()
            check_final_state(cluster, pool, report)
    except (TimeoutError, subprocess.TimeoutExpired) as error:
        report.violations.append(Violation("progress", str(error)))
    except ChildProcessError as error:
        report.violations.append(Violation("unexpected_exit", str(error)))
    if not report.violations and not options.keep_files:
        shutil.rmtree(options.directory)
    return report
