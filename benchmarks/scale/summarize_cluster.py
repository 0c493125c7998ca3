#!/usr/bin/env python3
"""Prints one summary of the result files that measure_cluster.py wrote on all machines of a run.

Exits with 1 if a machine is missing, an operation failed, or an answer was wrong.
"""

import argparse
import gzip
import json
import sys
import tempfile
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import run_minitx  # noqa: E402

INFINITE_LATENCY_US = 1e308
INTERVALS_PER_SECOND = 10
PER_UPDATE_NAMES = ["sent_packets", "sent_bytes", "received_packets", "received_bytes",
                    "tcp_segments", "tcp_retransmissions", "disk_flushes", "disk_writes",
                    "disk_bytes", "system_calls"]


def read_results(directories: list[Path]) -> list[Any]:
    """Returns the result of each machine in index order. Exits unless they are one whole run."""
    paths = [path for directory in directories for path in directory.rglob("machine-*.json.gz")]
    results = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
    results.sort(key=lambda result: int(result["index"]))
    if not results:
        sys.exit(f"no machine-*.json.gz under {' '.join(map(str, directories))}")
    settings = results[0]["settings"]
    problems = [f"machine {result['index']} has other settings: {result['settings']}"
                for result in results if result["settings"] != settings]
    indexes = [result["index"] for result in results]
    problems += [f"machine {index} has {indexes.count(index)} result files, expected 1"
                 for index in range(settings["server_machines"] + settings["client_machines"])
                 if indexes.count(index) != 1]
    problems += [f"machine {result['index']} failed: {result['error']}"
                 for result in results if "error" in result]
    if problems:
        sys.exit("\n".join([f"incomplete run: {settings}", *problems]))
    return results


def merge_reports(clients: list[Any]) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{client['index']}.json") for client in clients]
        for path, client in zip(paths, clients):
            path.write_text(json.dumps({"measurements": client["measurements"]}))
        # A report that is not verified comes with the exit code 1.
        return json.loads(run_minitx("bench", "merge", "--json", *paths, check=False))


def format_milliseconds(latency_us: float) -> str:
    return "inf" if latency_us >= INFINITE_LATENCY_US else f"{latency_us / 1000:.1f}"


def print_latencies(report: Any) -> None:
    for kind in ["update", "read"]:
        latencies = report[f"{kind}_latency_us"]
        if latencies["count"] > 0:
            print(f"{kind}s/s={report[f'{kind}s_per_second']:.0f}",
                  *(f"{name}_ms={format_milliseconds(latencies[name])}"
                    for name in ["p50", "p99", "p999", "max"]),
                  f"errors={latencies['error_count']}")
    if first_create := report["operation_latency_us"].get("first_create"):
        print("a cold client's first update:",
              *(f"{name}_ms={format_milliseconds(first_create[name])}"
                for name in ["p50", "p99", "max"]))
    for name in ["p99", "max"]:
        values = [interval["update_latency_us"][name] for interval in report["timeline"]]
        print(f"per second, highest update {name}_ms of its 100 ms intervals:",
              *(format_milliseconds(max(values[index:index + INTERVALS_PER_SECOND])).split(".")[0]
                for index in range(0, len(values), INTERVALS_PER_SECOND)))
    print(f"verified={report['verified']} killed_clients={report['killed_client_count']}",
          f"attempts_per_commit={report['attempts_per_commit']:.3f}",
          "node_mix=" + ",".join(f"{100 * share:.0f}" for share in report["node_mix"].values()),
          *(f"{name}={count}" for name, count in report["counters"].items() if count > 0))


def print_cluster_changes(states: list[Any], offered_update_count: float) -> None:
    launch, start, end = states
    changed_count = sum(before != after for before, after in zip(start["ballots"], end["ballots"]))
    print(f"failovers={end['failure_epoch'] - start['failure_epoch']}",
          f"nodes_with_new_ballot={changed_count}",
          f"failovers_during_set_up={start['failure_epoch'] - launch['failure_epoch']}",
          f"problems_at_end={len(end['problems'])}", *end["problems"][:2])
    changes = {name: (count - start["statistics"].get(name, 0)) / offered_update_count
               for name, count in end["statistics"].items() if name.endswith("_count")}
    print("replica events per offered update:",
          *(f"{name.removesuffix('_count')}={change:.3f}"
            for name, change in changes.items() if change >= 0.0005))


def print_usage(side: str, machines: list[Any], report: Any) -> None:
    update_rate = max(1, report["updates_per_second"])
    operation_rate = update_rate + report["reads_per_second"]

    def list_rates(role: str, name: str) -> list[float]:
        return [machine["usage"].get(role, {}).get(name, 0) for machine in machines]

    def sum_rates(role: str, name: str) -> float:
        return sum(list_rates(role, name))

    def format_busiest(role: str, name: str, scale: float) -> str:
        rate, index = max(zip(list_rates(role, name), (machine["index"] for machine in machines)))
        return f"{rate * scale:.1f}@{index}"

    print(f"{side}: machines={len(machines)}",
          f"cores={sum(machine['core_count'] for machine in machines)}",
          f"stolen_cores={sum_rates('machine', 'steal_seconds'):.1f}; highest@machine:",
          f"busy_cores={format_busiest('machine', 'cpu_seconds', 1)}",
          f"stolen_cores={format_busiest('machine', 'steal_seconds', 1)}",
          f"sent_mbit/s={format_busiest('machine', 'sent_bytes', 8e-6)}")
    print("  per update:", *(f"{name}={sum_rates('machine', name) / update_rate:.3f}"
                             for name in PER_UPDATE_NAMES
                             if name in machines[0]["usage"]["machine"]))
    print("  role     processes  cores  us/update  us/operation  kernel%  switches/update"
          "  top_thread%")
    for role in sorted({role for machine in machines for role in machine["usage"]}):
        cores = sum_rates(role, "cpu_seconds")
        print(f"  {role:8} {sum_rates(role, 'process_count'):9.0f} {cores:6.1f}",
              f"{1e6 * cores / update_rate:10.1f} {1e6 * cores / operation_rate:13.1f}",
              f"{100 * sum_rates(role, 'system_seconds') / max(cores, 1e-9):8.0f}",
              f"{sum_rates(role, 'context_switches') / update_rate:16.2f}",
              f"{format_busiest(role, 'max_thread_load', 100):>12}" if role != "machine" else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="searched recursively")
    parser.add_argument("--report", type=Path, help="also write the merged JSON report here")
    arguments = parser.parse_args()
    results = read_results(arguments.directories)
    settings = results[0]["settings"]
    servers, clients = results[:settings["server_machines"]], results[settings["server_machines"]:]
    report = merge_reports(clients)
    if arguments.report:
        arguments.report.write_text(json.dumps(report))

    print(settings["benchmark"], *settings["benchmark_arguments"],
          f"offered={settings['rate']:.0f}/s clients={report['client_count']}",
          f"duration={settings['duration']:g}s")
    print_latencies(report)
    if "cluster_states" in results[0]:
        print_cluster_changes(results[0]["cluster_states"],
                              settings["rate"] * (settings["warm_up"] + settings["duration"]))
    if servers:
        print_usage("servers", servers, report)
    print_usage("clients", clients, report)
    sys.exit(0 if report["verified"] and report["error_count"] == 0 else 1)


if __name__ == "__main__":
    main()
