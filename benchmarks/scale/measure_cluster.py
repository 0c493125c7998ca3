#!/usr/bin/env python3
"""Measures one open-loop run over many machines. Run it on all of them, with the same arguments
except --index, and give the result files to summarize_cluster.py.

The first --server-machines indexes are servers, and only sample their usage. The others also run
their share of the clients. The benchmark and its own options come last:
    measure_cluster.py --index 17 --server-machines 16 --client-machines 32 --start-at 1800000000
        --output-directory results --cluster cluster.toml --rate 300000 fs --read-ratio 4
The benchmark `floor` runs the floor probe, on the servers too.
"""

import argparse
import contextlib
import gzip
import json
import os
import re
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import machine_usage

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import FLOOR_PROBE, MINITX, run_minitx  # noqa: E402

# The arguments that must be equal on all machines of a run.
SETTING_NAMES = ["server_machines", "client_machines", "clients", "rate", "start_at", "warm_up",
                 "duration", "benchmark", "benchmark_arguments"]
# Clients exit soon after the end, so the last snapshot starts this much earlier.
SNAPSHOT_LEAD_SECONDS = 0.1
# The status queries every replica, so it runs this long before the load.
STATUS_MARGIN_SECONDS = 1
PROXY_START_TIMEOUT_SECONDS = 10
FLOOR_DRAIN_SECONDS = 4
SYSTEM_CALL_SAMPLE_SECONDS = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--index", type=int, required=True, help="of this machine")
    parser.add_argument("--server-machines", type=int, required=True)
    parser.add_argument("--client-machines", type=int, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--start-at", type=float, required=True,
                        help="start of the warm-up, in seconds since the Unix epoch")
    parser.add_argument("--rate", type=float, required=True, help="updates/s over all machines")
    parser.add_argument("--clients", type=int, default=4000, help="over all machines")
    parser.add_argument("--warm-up", type=float, default=3, help="seconds")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--cluster", help="cluster.toml; required except for `floor`")
    parser.add_argument("--no-proxy", action="store_true",
                        help="do not start `minitx proxy` on a client machine that has none")
    parser.add_argument("--count-system-calls", action="store_true",
                        help="with `perf`, at the start of the measured time; needs root")
    parser.add_argument("benchmark", choices=["fs", "kv", "hot", "floor"])
    parser.add_argument("benchmark_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    machine_count = arguments.server_machines + arguments.client_machines
    if not 0 <= arguments.index < machine_count:
        parser.error(f"--index {arguments.index} is not from 0 to {machine_count - 1}")
    if not 0 < arguments.client_machines <= arguments.clients:
        parser.error(f"--client-machines must be from 1 to --clients {arguments.clients}")
    if arguments.start_at < time.time():
        parser.error(f"--start-at {arguments.start_at} is before the time {time.time():.0f}")
    if arguments.benchmark != "floor" and not arguments.cluster:
        parser.error(f"the benchmark {arguments.benchmark} requires --cluster")
    arguments.measure_at = arguments.start_at + arguments.warm_up
    arguments.end_at = arguments.measure_at + arguments.duration
    return arguments


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def list_server_hosts(arguments: argparse.Namespace) -> set[str]:
    if arguments.benchmark == "floor":
        parser = argparse.ArgumentParser(allow_abbrev=False)
        parser.add_argument("--servers", default="localhost")
        return set(parser.parse_known_args(arguments.benchmark_arguments)[0].servers.split(","))
    path = Path(arguments.cluster)
    text = (path / "cluster.toml" if path.is_dir() else path).read_text()
    return set(re.findall(r'address = "([^"]+):\d+"', text))


def measure_usage(arguments: argparse.Namespace) -> dict[str, dict[str, float]]:
    interface_names = machine_usage.find_interfaces(list_server_hosts(arguments))
    # On Linux this raises only the calling thread, so the clients do not inherit it.
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -20)
    sleep_until(arguments.measure_at)
    first = machine_usage.take_snapshot(interface_names)
    system_call_rates = {}
    if arguments.count_system_calls:
        system_call_rates["system_calls"] = machine_usage.measure_system_call_rate(
            min(SYSTEM_CALL_SAMPLE_SECONDS, arguments.duration / 2))
    sleep_until(arguments.end_at - SNAPSHOT_LEAD_SECONDS)
    usage = machine_usage.compute_rates(first, machine_usage.take_snapshot(interface_names))
    usage["machine"] |= system_call_rates
    return usage


def read_cluster_state(cluster: str) -> dict[str, Any]:
    status = json.loads(run_minitx("status", "--cluster", cluster, "--json"))
    statistics: Counter[str] = Counter()
    for node in status["nodes"]:
        for replica in node["replicas"]:
            statistics.update(replica["statistics"])
    return {"failure_epoch": status["failure_epoch"], "statistics": statistics,
            "ballots": [node["ballot"] for node in status["nodes"]],
            "problems": [f"{item['subject']}: {item['cause']}" for item in status["problems"]]}


def run_server(arguments: argparse.Namespace) -> dict[str, Any]:
    if arguments.benchmark == "floor":
        lifetime = arguments.end_at + FLOOR_DRAIN_SECONDS - time.time()
        subprocess.run([FLOOR_PROBE, "server", "--index", str(arguments.index), "--lifetime",
                        f"{1000 * lifetime:.0f}ms", *arguments.benchmark_arguments], check=True)
    elif arguments.index == 0:
        states = [read_cluster_state(arguments.cluster)]
        for unix_seconds in (arguments.start_at - STATUS_MARGIN_SECONDS, arguments.end_at):
            sleep_until(unix_seconds)
            states.append(read_cluster_state(arguments.cluster))
        return {"cluster_states": states}
    return {}


@contextlib.contextmanager
def run_proxy(cluster: str) -> Iterator[None]:
    # A session of its own, like each server: the scheduler may share the CPUs among sessions.
    with subprocess.Popen([MINITX, "proxy", "--cluster", cluster], start_new_session=True) as proxy:
        try:
            deadline = time.monotonic() + PROXY_START_TIMEOUT_SECONDS
            while "@minitx-proxy" not in Path("/proc/net/unix").read_text(errors="replace"):
                if proxy.poll() is not None or time.monotonic() > deadline:
                    raise ChildProcessError(f"the proxy does not listen: exit_code={proxy.poll()}")
                time.sleep(0.05)
            yield
        finally:
            proxy.kill()


def run_clients(arguments: argparse.Namespace) -> dict[str, Any]:
    share_index = arguments.index - arguments.server_machines
    first_client, end_client = (arguments.clients * index // arguments.client_machines
                                for index in (share_index, share_index + 1))
    is_floor = arguments.benchmark == "floor"
    command = [
        *([FLOOR_PROBE, "client"] if is_floor else
          [MINITX, "bench", arguments.benchmark, "--cluster", arguments.cluster]),
        *(["--overwrite"] if arguments.benchmark in ("kv", "hot") else []),
        "--json", "--clients", end_client - first_client, "--first-client", first_client,
        "--total-clients", arguments.clients, "--rate", arguments.rate,
        "--start-at", arguments.start_at, "--warm-up", f"{arguments.warm_up * 1000:.0f}ms",
        "--duration", f"{arguments.duration * 1000:.0f}ms", *arguments.benchmark_arguments]
    has_proxy = any(role == "proxy" for role, _ in machine_usage.list_processes())
    needs_proxy = not (is_floor or arguments.no_proxy or has_proxy)
    with run_proxy(arguments.cluster) if needs_proxy else contextlib.nullcontext():
        bench = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    (arguments.output_directory / f"machine-{arguments.index}.log").write_text(bench.stderr)
    if not bench.stdout:
        raise ChildProcessError(f"no report: exit_code={bench.returncode}: {bench.stderr[-400:]}")
    return {"measurements": json.loads(bench.stdout)["measurements"]}


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    result = {"index": arguments.index, "host": socket.gethostname(), "core_count": os.cpu_count(),
              "settings": {name: getattr(arguments, name) for name in SETTING_NAMES}}
    with ThreadPoolExecutor() as executor:
        usage = executor.submit(measure_usage, arguments)
        try:
            is_server = arguments.index < arguments.server_machines
            result |= run_server(arguments) if is_server else run_clients(arguments)
            result["usage"] = usage.result()
        except (OSError, subprocess.CalledProcessError) as error:
            result["error"] = str(error)
            print(error, file=sys.stderr)
    path = arguments.output_directory / f"machine-{arguments.index}.json.gz"
    path.write_bytes(gzip.compress(json.dumps(result, separators=(",", ":")).encode()))
    sys.exit(1 if "error" in result else 0)


if __name__ == "__main__":
    main()
