"""One run: a new cluster, recording clients, a sequence of fault episodes, and the checks."""

import contextlib
import itertools
import random
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from promises.backups import BackupSeries, save_restored_state
from promises.checks import MAX_VIOLATIONS_PER_FUNCTION, check_history
from promises.checks.backup import check_backup
from promises.checks.violation import Violation
from promises.clients import ClientPool, start_command
from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX, get_release_program, wait_until
from promises.faults.catalog import ALL_FAULTS
from promises.faults.context import Fault, FaultContext, cut_power, start_servers
from promises.faults.damage import wait_for_repair
from promises.faults.promotions import force_promotion, get_last_follower
from promises.faults.waits import wait_for_successor
from promises.history import History, load_history, load_node_states
from promises.journals import count_journal_links, count_journal_recoveries
from promises.recorder import SESSIONS_PER_CLIENT
from promises.records import RecordWriter
from promises.summary import summarize_history

# Time from one injection to the next step: shorter and longer than the failure detector's timeout.
FAULT_SECONDS = (0.0, 0.03, 0.15, 0.5, 1.2, 6.0)
FAULT_SECONDS_WEIGHTS = (6, 6, 6, 6, 6, 1)
NODE_SIZE = "12MiB"
# Each applies to half of the runs. The first puts both followers on disk, and the others make this
# small load reach the node's overload queue and its refusals.
OPTIONAL_SETTINGS = {
    "in_memory_replica_count": 1, "max_requests_per_pass": 1, "max_queued_request_bytes": "64KiB",
}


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
    # A built checkout of an earlier release, on which the servers and half of the clients start.
    release_directory: Path | None = None
    # The release has another wire protocol, so all clients and commands start on it too.
    uses_only_release: bool = False
    # How many of the backups that accompany the faults are restored and checked.
    restore_count: int = 1
    # Otherwise the seed selects the number of managers.
    has_one_manager: bool = False
    # See ClusterOptions.
    share_host_disks: bool = False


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
        self.cluster = cluster
        self.pool = pool
        self.report = report
        self._options = report.options
        self.generator = random.Random(self._options.seed)
        self._writer = RecordWriter(self._options.directory / "faults.jsonl", "monotonic")
        self._backup_series = BackupSeries(cluster, self._options.restore_count, report.totals)
        names = self._options.fault_names
        self._faults = [
            fault for fault in ALL_FAULTS
            if (fault.name in names or not names) and self.check_requirements(fault)
        ]

    def check_requirements(self, fault: Fault) -> bool:
        """Returns whether `fault` can run. One that lacks only privileges counts as skipped."""
        missing = set(fault.requirements) - self.cluster.get_capabilities()
        if missing and missing <= {"network", "disk"}:
            self.report.skipped_faults.append(fault.name)
        return not missing

    def inject_faults(self, share: float = 1.0) -> None:
        """Continues until the run has had `share` of its faults."""
        while self._faults and self.report.fault_counts.total() < share * self._options.fault_count:
            self.run_episode(self._choose_faults())

    def inject_faults_during_backups(self) -> None:
        with self._backup_series.run_in_background():
            self.inject_faults()

    def check_backups(self, history: History) -> None:
        for backup in self._backup_series.backups:
            nodes = load_node_states(save_restored_state(backup.directory))
            violations = check_backup(history, nodes, backup.start_time)
            self.report.violations += itertools.islice(violations, MAX_VIOLATIONS_PER_FUNCTION)
            self.report.totals["restores"] += 1

    def close(self) -> None:
        self._writer.close()

    def _choose_faults(self) -> list[Fault]:
        """Prefers the least used first fault, so that short runs cover many kinds."""
        counts = self.report.fault_counts
        first = min(self._faults, key=lambda fault: (counts[fault.name], self.generator.random()))
        others = [fault for fault in self._faults if not fault.must_be_first]
        count = min(self.generator.choice([1, 1, 2, 2, 3]), self._options.max_overlap)
        return [first, *self.generator.choices(others, k=count - 1 if others else 0)]

    def run_episode(self, faults: list[Fault]) -> None:
        context = create_context(self.cluster, self.pool, self.generator)
        start_time = time.monotonic()
        proxied_count = self.pool.get_proxied_count()
        context.coverage["proxied_client_episodes"] += proxied_count
        context.coverage["direct_client_episodes"] += len(self.pool.clients) - proxied_count
        link_counts = count_journal_links(self.cluster.replicas).values()
        context.coverage["journaled_follower_episodes"] += sum(link_counts)
        context.coverage["shared_journal_episodes"] += sum(count > 1 for count in link_counts)
        descriptions = []
        active = []
        for fault in faults:
            self._writer.append_record("inject", fault=fault.name)
            active.append(contextlib.ExitStack())
            descriptions.append(f"{fault.name}({active[-1].enter_context(fault.inject(context))})")
            self._writer.append_record("injected", fault=descriptions[-1])
            self.report.fault_counts[fault.name] += 1
            self._run_load(self.generator.choices(FAULT_SECONDS, FAULT_SECONDS_WEIGHTS)[0])
        for index in self.generator.sample(range(len(active)), len(active)):
            active[index].close()
            self._writer.append_record("healed", fault=descriptions[index])
            self._run_load(self.generator.choice([0.0, 0.1, 0.5]))
        try:
            self.wait_for_recovery()
        except (TimeoutError, ChildProcessError) as error:
            raise type(error)(f"{error} faults={descriptions}") from error
        self.report.violations += context.violations
        self._writer.append_record(
            "episode", faults=descriptions, start_time=start_time,
            crash_time=context.get_crash_time(),
        )
        self.report.totals.update(context.coverage)
        self._prepare_next_episode(context)

    def _prepare_next_episode(self, context: FaultContext) -> None:
        for server in context.damaged_replicas:
            if wait_for_repair(server):
                self.report.totals["latent_damages"] += 1
                self.wait_for_recovery()
        # A client returns to its proxy only after seconds, so most are replaced.
        for proxy in context.failed_proxies:
            if self.generator.random() < 0.7:
                self.cluster.start_proxies()
                self.pool.restart_clients(proxy.host)
                self.pool.wait_for_progress()

    def _run_load(self, seconds: float) -> None:
        self.pool.replace_exited_clients()
        time.sleep(seconds)

    def wait_for_recovery(self) -> None:
        self.cluster.wait_until_healthy()
        self.pool.wait_for_progress()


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


def compare_state(cluster: Cluster, name: str, expected: bytes, report: RunReport) -> None:
    if read_state(cluster, report.options.directory / name) != expected:
        message = f"final-state.json differs from {name}"
        report.violations.append(Violation("durable_survival", message))


def promote_last_followers(context: FaultContext) -> None:
    pairs = [
        (primary, get_last_follower(context, node_id))
        for node_id, primary in enumerate(context.primaries)
    ]
    for primary, follower in pairs:
        with force_promotion(context, primary, follower):
            wait_for_successor(context.cluster, primary)
        role = context.cluster.get_replica_status(follower).get("role")
        context.coverage["compared_follower_images"] += role == "primary"


def check_final_state(cluster: Cluster, pool: ClientPool, report: RunReport) -> History:
    """Checks the history, then that the followers and the disks hold what the primaries served."""
    directory = report.options.directory
    state = read_state(cluster, directory / "final-state.json")
    history = load_history(directory)
    history.first_upgraded_session_id = pool.first_upgraded_client_id * SESSIONS_PER_CLIENT
    report.violations += check_history(history)
    report.totals.update(summarize_history(history))
    report.totals["journal_recoveries"] = count_journal_recoveries(cluster.replicas)
    cluster.wait_until_unlocked()
    context = create_context(cluster, pool, random.Random(report.options.seed))
    if {"replicas", "network"} <= cluster.get_capabilities():
        promote_last_followers(context)
        compare_state(cluster, "follower-state.json", state, report)
        report.totals.update(context.coverage)
    cut_power(context, cluster.get_servers())
    start_servers(context, cluster.get_servers())
    cluster.wait_until_healthy()
    compare_state(cluster, "restarted-state.json", state, report)
    return history


def choose_cluster_options(options: RunOptions) -> ClusterOptions:
    generator = random.Random(f"settings-{options.seed}")
    settings = {key: value for key, value in OPTIONAL_SETTINGS.items() if generator.random() < 0.5}
    release = options.release_directory
    program = get_release_program(release) if release else MINITX
    return ClusterOptions(
        options.replica_count, NODE_SIZE, options.use_etcd,
        use_proxies=not options.uses_only_release, share_host_disks=options.share_host_disks,
        manager_count=1 if release or options.has_one_manager or options.seed % 4 == 3 else 3,
        program=program, tool_program=program if options.uses_only_release else MINITX,
        settings={} if release else settings,
    )


def execute_run(
    options: RunOptions, scenario: Callable[[Run], None] = Run.inject_faults_during_backups
) -> RunReport:
    """Deletes the directory unless it is evidence of a violation."""
    report = RunReport(options)
    try:
        with (
            Cluster(options.directory, choose_cluster_options(options)) as cluster,
            contextlib.closing(ClientPool(
                cluster.cluster_file, options.directory / "history", cluster.client_hosts,
                options.rate, release_directory=options.release_directory,
                uses_only_release=options.uses_only_release,
            )) as pool,
            contextlib.closing(Run(cluster, pool, report)) as run,
        ):
            run.wait_for_recovery()
            if not options.release_directory:
                wait_until(pool.get_proxied_count, "a client without a direct connection")
            scenario(run)
            pool.drain_clients()
            run.check_backups(check_final_state(cluster, pool, report))
    except (TimeoutError, subprocess.TimeoutExpired) as error:
        report.violations.append(Violation("progress", str(error)))
    except ChildProcessError as error:
        report.violations.append(Violation("unexpected_exit", str(error)))
    if not report.violations and not options.keep_files:
        shutil.rmtree(options.directory)
    return report
