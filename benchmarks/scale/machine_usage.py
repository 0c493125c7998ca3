"""What this machine and its processes consume during an interval, from /proc."""

import contextlib
import json
import os
import socket
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
ROLE_BY_SUBCOMMAND = {"node": "replica", "manager": "manager", "proxy": "proxy", "bench": "client"}
# The floor probe names each of its processes after the role that it models.
FLOOR_PREFIX = "floor-"


@dataclass
class Snapshot:
    time: float
    machine: dict[str, float]
    # By (role, pid), and by (role, thread id).
    processes: dict[tuple[str, int], dict[str, float]] = field(default_factory=dict)
    threads: dict[tuple[str, int], dict[str, float]] = field(default_factory=dict)


def get_role(process: Path) -> str | None:
    name = (process / "comm").read_text().strip()
    if name.startswith(FLOOR_PREFIX):
        return name.removeprefix(FLOOR_PREFIX)
    if name == "minitx-bench":
        return "client"
    arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    if name.startswith("minitx") and len(arguments) > 1:
        return ROLE_BY_SUBCOMMAND.get(arguments[1])
    return None


def list_processes() -> Iterator[tuple[str, Path]]:
    """Yields the role and the /proc directory of each known process in this network namespace."""
    namespace = os.readlink("/proc/self/ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            role = get_role(process)
            if role and os.readlink(process / "ns/net") == namespace:
                yield role, process


def read_cpu_times(task: Path) -> dict[str, float]:
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    user, system = (int(ticks) / TICKS_PER_SECOND for ticks in fields[11:13])
    return {"cpu_seconds": user + system, "system_seconds": system}


def read_context_switch_count(thread: Path) -> int:
    lines = (thread / "status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if "ctxt_switches:" in line)


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def find_interfaces(hosts: set[str]) -> set[str]:
    """Returns the interfaces that lead to `hosts`. Others may carry the same packets in tunnels."""
    routes = (subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(host)])
              for host in hosts)
    return {json.loads(route)[0]["dev"] for route in routes} - {"lo"}


def read_machine_counters(interface_names: set[str]) -> dict[str, float]:
    statistics = {name: values for name, *values in read_rows("/proc/stat")}
    user, nice, system, _, _, interrupt, soft_interrupt, steal = (
        int(ticks) / TICKS_PER_SECOND for ticks in statistics["cpu"][:8])
    interfaces = [row for row in read_rows("/proc/net/dev")[2:] if row[0] in interface_names]
    tcp_names, tcp_values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp")
    tcp = dict(zip(tcp_names, tcp_values))
    # Partitions and virtual devices have no `device`, and would count a write twice.
    disks = [row for row in read_rows("/proc/diskstats")
             if Path("/sys/block", row[2], "device").exists()]
    return {
        "cpu_seconds": user + nice + system + interrupt + soft_interrupt,
        "system_seconds": system + interrupt + soft_interrupt,
        "steal_seconds": steal,
        "context_switches": int(statistics["ctxt"][0]),
        "sent_packets": sum(int(row[10]) for row in interfaces),
        "sent_bytes": sum(int(row[9]) for row in interfaces),
        "received_packets": sum(int(row[2]) for row in interfaces),
        "received_bytes": sum(int(row[1]) for row in interfaces),
        "tcp_segments": int(tcp["OutSegs"]),
        "tcp_retransmissions": int(tcp["RetransSegs"]),
        "disk_writes": sum(int(row[7]) for row in disks),
        "disk_bytes": sum(int(row[9]) for row in disks) * SECTOR_BYTES,
        "disk_flushes": sum(int(row[18]) for row in disks),
    }


def measure_system_call_rate(seconds: float) -> float:
    """Returns the machine's system calls per second. Needs root, and slows each call a little."""
    command = ["perf", "stat", "--all-cpus", "--field-separator=,", "--log-fd=1",
               "--event=raw_syscalls:sys_enter", "sleep", str(seconds)]
    return int(subprocess.check_output(command, text=True).split(",")[0]) / seconds


def take_snapshot(interface_names: set[str]) -> Snapshot:
    snapshot = Snapshot(time.monotonic(), read_machine_counters(interface_names))
    for role, process in list_processes():
        with contextlib.suppress(OSError):  # The process has exited.
            snapshot.processes[role, int(process.name)] = read_cpu_times(process)
            for thread in (process / "task").iterdir():
                snapshot.threads[role, int(thread.name)] = {
                    "cpu_seconds": read_cpu_times(thread)["cpu_seconds"],
                    "context_switches": read_context_switch_count(thread),
                }
    return snapshot


def compute_rates(first: Snapshot, last: Snapshot) -> dict[str, dict[str, float]]:
    """Returns the counters' increase per second, for "machine" and for each role.

    A process that exited between the snapshots counts only toward "machine".
    """
    def subtract(after: dict[str, float], before: dict[str, float]) -> dict[str, float]:
        seconds = last.time - first.time
        return {name: (value - before.get(name, 0)) / seconds for name, value in after.items()}

    usage: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    usage["machine"] = subtract(last.machine, first.machine)
    for (role, pid), times in last.processes.items():
        usage[role]["process_count"] += 1
        for name, rate in subtract(times, first.processes.get((role, pid), {})).items():
            usage[role][name] += rate
    for (role, thread_id), counters in last.threads.items():
        rates = subtract(counters, first.threads.get((role, thread_id), {}))
        usage[role]["context_switches"] += rates["context_switches"]
        usage[role]["max_thread_load"] = max(usage[role]["max_thread_load"], rates["cpu_seconds"])
    return usage
