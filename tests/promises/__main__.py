"""The command line of scripts/check-promises."""

import argparse
import concurrent.futures
import contextlib
import gc
import itertools
import random
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from promises.campaign import Run, RunOptions, execute_run
from promises.checks import check_history
from promises.checks.violation import Violation
from promises.clients import ClientPool
from promises.faults.catalog import ALL_FAULTS
from promises.final_state import save_final_state
from promises.history import load_history
from promises.images import ImageOptions, check_images
from promises.network import Host
from promises.overload import MIN_GOODPUT_RATIO, WORKLOADS, measure_overload
from promises.recorder import run_client
from promises.records import CLOCKS, RecordWriter
from promises.scenarios import RELEASE_SCENARIOS, SCENARIOS, grow_cluster, upgrade_stopped_cluster
from promises.soak import run_soak
from promises.summary import format_counts, merge_totals, summarize_history


def report_violations(violations: list[Violation]) -> int:
    """Returns the exit code."""
    for violation in violations:
        print(violation, flush=True)
    print(f"violation_count={len(violations)}", flush=True)
    return 1 if violations else 0


def get_output_directory(arguments: argparse.Namespace) -> Path:
    return Path(arguments.directory or tempfile.mkdtemp(prefix="minitx-promises-")).resolve()


def run_campaign(arguments: argparse.Namespace) -> int:
    directory = get_output_directory(arguments)
    first_faults = range(0, arguments.faults, arguments.faults_per_run)
    runs = [
        RunOptions(
            directory / f"seed-{seed}", replica_count,
            min(arguments.faults_per_run, arguments.faults - first_fault), seed,
            tuple(arguments.only), arguments.max_overlap, arguments.rate, arguments.etcd,
            arguments.keep, restore_count=arguments.restores,
            share_host_disks=replica_count > 1 and random.Random(f"disks-{seed}").random() < 0.5,
        )
        for first_fault, seed, replica_count in zip(
            first_faults, itertools.count(arguments.seed), itertools.cycle(arguments.replicas)
        )
    ]
    scenario = Run.inject_faults_during_backups
    return execute_runs([(options, scenario) for options in runs], arguments.jobs)


def run_scenarios(arguments: argparse.Namespace) -> int:
    directory = get_output_directory(arguments)
    release = arguments.release.resolve() if arguments.release else None
    scenarios = RELEASE_SCENARIOS if release else SCENARIOS
    if unknown := set(arguments.only) - scenarios.keys():
        sys.exit(f"unknown scenarios={sorted(unknown)} release={release} expected={[*scenarios]}")
    pairs = itertools.product(arguments.only or scenarios, arguments.replicas)
    runs = [
        (RunOptions(
            directory / f"{name}-{seed}", replica_count, arguments.faults, seed,
            rate=arguments.rate, use_etcd=arguments.etcd, keep_files=arguments.keep,
            release_directory=release, fault_names=tuple(arguments.only_faults),
            uses_only_release=scenarios[name] is upgrade_stopped_cluster,
            has_one_manager=scenarios[name] is grow_cluster,
        ), scenarios[name])
        for seed, (name, replica_count) in enumerate(pairs, arguments.seed)
    ]
    return execute_runs(runs, arguments.jobs)


def execute_runs(runs: list[tuple[RunOptions, Callable[[Run], None]]], job_count: int) -> int:
    """Prints the reports, and returns the exit code."""
    fault_counts: Counter[str] = Counter()
    totals: Counter[str] = Counter()
    violation_count = 0
    with concurrent.futures.ProcessPoolExecutor(job_count) as executor:
        futures = [executor.submit(execute_run, *run) for run in runs]
        for future in concurrent.futures.as_completed(futures):
            report = future.result()
            print(
                f"directory={report.options.directory} replicas={report.options.replica_count} "
                f"faults={report.fault_counts.total()} {format_counts(report.totals)}"
            )
            if report.skipped_faults:
                print(f"SKIPPED for lack of privileges: {' '.join(report.skipped_faults)}")
            report_violations(report.violations)
            violation_count += len(report.violations)
            fault_counts += report.fault_counts
            merge_totals(totals, report.totals)
    print(f"faults: {format_counts(fault_counts)}\nhistory: {format_counts(totals)}")
    print(f"total: fault_count={fault_counts.total()} violation_count={violation_count}")
    return 1 if violation_count else 0


def run_soak_command(arguments: argparse.Namespace) -> int:
    return report_violations(
        run_soak(get_output_directory(arguments), arguments.replicas, arguments.seconds)
    )


def run_images_command(arguments: argparse.Namespace) -> int:
    release = arguments.release.resolve() if arguments.release else None
    options = ImageOptions(arguments.replicas, arguments.rounds, arguments.seed, release)
    violations, totals = check_images(get_output_directory(arguments), options)
    print(f"{options} {format_counts(totals)}")
    return report_violations(violations)


def run_overload_command(arguments: argparse.Namespace) -> int:
    directory = get_output_directory(arguments)
    result = measure_overload(
        directory, arguments.replicas, arguments.seconds, WORKLOADS[arguments.workload],
        arguments.proxy,
    )
    print(f"{result} goodput_ratio={result.goodput_ratio:.2f}")
    violations = list(result.check_safety())
    if result.goodput_ratio < MIN_GOODPUT_RATIO:
        violations.append(Violation("goodput", f"minimum_ratio={MIN_GOODPUT_RATIO}"))
    return report_violations(violations)


def record_history(arguments: argparse.Namespace) -> int:
    pool = ClientPool(
        arguments.cluster, arguments.history, [Host("127.0.0.1")] * arguments.clients,
        arguments.rate, arguments.clock, arguments.first_client_id,
    )
    with contextlib.closing(pool):
        deadline = time.monotonic() + arguments.seconds
        while time.monotonic() < deadline:
            pool.replace_exited_clients()
            time.sleep(0.1)
        pool.drain_clients()
    return 0


def record_episode(arguments: argparse.Namespace) -> int:
    path = arguments.history / f"faults-{uuid.uuid4()}.jsonl"
    with contextlib.closing(RecordWriter(path, "wall")) as writer:
        writer.append_record(
            "episode", faults=[arguments.description], start_time=arguments.start_time,
            time=arguments.end_time, crash_time=arguments.crash_time,
        )
    return 0


def check_recorded_history(arguments: argparse.Namespace) -> int:
    history = load_history(arguments.history, arguments.clock_uncertainty_ms / 1000)
    print(f"episodes={len(history.episodes)} {format_counts(summarize_history(history))}")
    return report_violations(check_history(history))


def add_local_commands(commands: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    run = commands.add_parser("run", help="inject faults into new local clusters and check them")
    run.set_defaults(handler=run_campaign)
    run.add_argument("--faults", type=int, default=100, help="total number of faults")
    run.add_argument("--faults-per-run", type=int, default=50, help="faults per cluster")
    run.add_argument("--only", nargs="+", default=[], metavar="FAULT",
                     choices=[fault.name for fault in ALL_FAULTS], help="inject only these faults")
    run.add_argument("--restores", type=int, default=5, help="backups to check per cluster")
    run.add_argument("--max-overlap", type=int, choices=[1, 2, 3], default=3)

    scenarios = commands.add_parser("scenarios", help="run scripted events under recorded load")
    scenarios.set_defaults(handler=run_scenarios)
    scenarios.add_argument("--only", nargs="+", default=[], metavar="SCENARIO")
    scenarios.add_argument("--faults", type=int, default=30, help="in a scenario that has faults")
    scenarios.add_argument("--only-faults", nargs="+", default=[], metavar="FAULT",
                           choices=[fault.name for fault in ALL_FAULTS])
    scenarios.add_argument("--release", type=Path, metavar="DIRECTORY",
                           help="a built checkout of an earlier release; selects the upgrades")

    for command in (run, scenarios):
        command.add_argument("--jobs", type=int, default=2, help="clusters at a time")
        command.add_argument("--replicas", type=int, nargs="+", choices=[1, 3], default=[1, 3])
        command.add_argument("--rate", type=float, default=400, help="per second and client")
        command.add_argument("--seed", type=int, default=random.randrange(10**6))
        command.add_argument("--etcd", action="store_true", help="run two managers on etcd")
        command.add_argument("--keep", action="store_true", help="keep the files of passing runs")

    soak = commands.add_parser("soak", help="track resource use under client churn")
    soak.set_defaults(handler=run_soak_command)
    soak.add_argument("--seconds", type=float, default=1800)

    overload = commands.add_parser("overload", help="offer 4 times the sustainable load")
    overload.set_defaults(handler=run_overload_command)
    overload.add_argument("--seconds", type=int, default=10, help="duration of each load")
    overload.add_argument("--workload", choices=WORKLOADS, default="kv")
    overload.add_argument("--proxy", action="store_true", help="connect through a proxy")

    images = commands.add_parser("images", help="compare every byte after checkpoints and crashes")
    images.set_defaults(handler=run_images_command)
    images.add_argument("--rounds", type=int, default=30, help="each ends with a comparison")
    images.add_argument("--seed", type=int, default=random.randrange(10**6))
    images.add_argument("--release", type=Path, metavar="DIRECTORY",
                        help="a built checkout of an earlier release; runs the first third")

    for command in (soak, overload, images):
        command.add_argument("--replicas", type=int, choices=[1, 3], default=3)
    for command in (run, scenarios, soak, overload, images):
        command.add_argument("--directory", help="output directory; default: a temporary one")


def add_remote_commands(commands: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    record = commands.add_parser("record", help="run recording clients on an existing cluster")
    record.set_defaults(handler=record_history)
    record.add_argument("--seconds", type=float, default=60)
    record.add_argument("--clients", type=int, default=2, help="number of processes")
    record.add_argument("--first-client-id", type=int, default=0,
                        help="each process start takes the next id; ids must be unique")

    client = commands.add_parser("client", help="run one recording client until SIGTERM")
    client.set_defaults(handler=lambda arguments: run_client(
        arguments.cluster, arguments.history, arguments.client_id, arguments.rate, arguments.clock,
        arguments.read_node_id,
    ))
    client.add_argument("--client-id", type=int, required=True)
    client.add_argument("--read-node-id", type=int, help="only read, and only this node")

    episode = commands.add_parser("episode", help="record an externally injected fault")
    episode.set_defaults(handler=record_episode)
    episode.add_argument("description")
    episode.add_argument("--start-time", type=float, required=True, help="Unix time")
    episode.add_argument("--end-time", type=float, required=True, help="Unix time of recovery")
    episode.add_argument("--crash-time", type=float, help="Unix time; permits rollbacks")

    snapshot = commands.add_parser("snapshot", help="save the final state of a cluster")
    snapshot.set_defaults(
        handler=lambda arguments: save_final_state(arguments.cluster, arguments.output)
    )
    snapshot.add_argument("--output", type=Path, default="final-state.json")

    check = commands.add_parser("check", help="check a history directory")
    check.set_defaults(handler=check_recorded_history)
    check.add_argument("--clock-uncertainty-ms", type=float, default=0)

    for command in (record, client):
        command.add_argument("--rate", type=float, default=400, help="per second and client")
        command.add_argument("--clock", choices=CLOCKS, default="wall")
    for command in (record, client, snapshot):
        command.add_argument("--cluster", type=Path, required=True)
    for command in (record, client, episode, check):
        command.add_argument("--history", type=Path, required=True, help="directory")


def main() -> int:
    # With the default threshold, collections dominate the time to check a large history.
    gc.set_threshold(1_000_000)
    parser = argparse.ArgumentParser(prog="check-promises")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    add_local_commands(commands)
    add_remote_commands(commands)
    arguments = parser.parse_args(sys.argv[1:] or ["run"])
    return arguments.handler(arguments) or 0


if __name__ == "__main__":
    sys.exit(main())
