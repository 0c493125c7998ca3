#!/usr/bin/python3
"""Runs peers and `minitx bench kv` alternately, and prints updates per server CPU-second."""

import argparse
import contextlib
import statistics
import tempfile
from collections.abc import Callable
from pathlib import Path

from peers.etcd import Etcd
from peers.programs import EchoProbe, Minitx
from peers.system import Load, System
from peers.valkey import Valkey
from peers.workload import KEYS_PER_CLIENT
from peers.zookeeper import ZooKeeper

# Each peer, and the number of minitx replicas that gives the same guarantee.
PEERS: dict[str, tuple[Callable[[Path], System], int]] = {
    "valkey": (lambda directory: Valkey(directory, "valkey-server"), 1),
    "redis": (lambda directory: Valkey(directory, "redis-server"), 1),
    "etcd": (Etcd, 3),
    "zookeeper": (ZooKeeper, 3),
    "echo": (lambda directory: EchoProbe(directory, 0), 1),
    "floor1": (lambda directory: EchoProbe(directory, 1), 1),
    "floor3": (lambda directory: EchoProbe(directory, 3), 3),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers", nargs="+", choices=PEERS)
    parser.add_argument("--clients", type=int, default=64, help="connections (default 64)")
    parser.add_argument("--depths", type=int, nargs="+", default=[1, 16], help="default 1 16")
    parser.add_argument("--duration", type=float, default=5, help="seconds per run (default 5)")
    parser.add_argument("--rounds", type=int, default=3, help="after one warm-up (default 3)")
    parser.add_argument("--directory", help="for temporary data, on the disk to measure")
    arguments = parser.parse_args()
    if min(arguments.clients, arguments.duration, arguments.rounds, *arguments.depths) <= 0:
        parser.error("--clients, --depths, --duration and --rounds must be positive")
    if max(arguments.depths) > KEYS_PER_CLIENT // 2:
        parser.error(f"--depths must be at most {KEYS_PER_CLIENT // 2}")
    return arguments


def format_range(values: list[float], digits: int) -> str:
    median, low, high = statistics.median(values), min(values), max(values)
    return f"{median:,.{digits}f} ({low:,.{digits}f} to {high:,.{digits}f})"


def measure_systems(systems: dict[str, System], load: Load, rounds: int) -> dict[str, list[float]]:
    efficiencies: dict[str, list[float]] = {name: [] for name in systems}
    for round_index in range(rounds + 1):
        for name, system in systems.items():
            result = system.run_load(load)
            print(
                f"depth={load.depth} round={round_index or 'warm-up'} system={name} "
                f"updates_per_second={result.updates_per_second:.0f} "
                f"updates_per_cpu_second={result.updates_per_cpu_second:.0f}",
                flush=True,
            )
            if round_index > 0:
                efficiencies[name].append(result.updates_per_cpu_second)
    return efficiencies


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        directory = directory.resolve()
        systems: dict[str, System] = {}
        counterparts = {}
        for peer in dict.fromkeys(arguments.peers):
            create_peer, replica_count = PEERS[peer]
            systems[peer] = create_peer(directory / peer)
            name = counterparts[peer] = f"minitx{replica_count}"
            if name not in systems:
                systems[name] = Minitx(directory / name, replica_count)
        for system in systems.values():
            stack.callback(system.stop)
            system.start()

        rows = ["", "| Peer | Depth | Peer per CPU-second | minitx per CPU-second | Ratio |"]
        rows.append("|---|---|---|---|---|")
        for depth in arguments.depths:
            load = Load(arguments.clients, depth, arguments.duration)
            efficiencies = measure_systems(systems, load, arguments.rounds)
            for peer, name in counterparts.items():
                ratios = [own / other for own, other in zip(efficiencies[name], efficiencies[peer])]
                rows.append(
                    f"| {peer} | {depth} | {format_range(efficiencies[peer], 0)} "
                    f"| {format_range(efficiencies[name], 0)} | {format_range(ratios, 2)} |"
                )
        print("\n".join(rows))


if __name__ == "__main__":
    main()
