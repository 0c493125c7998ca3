"""The state of an episode, and the steps that most faults share."""

import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from promises.checks.violation import Violation
from promises.clients import ClientPool
from promises.cluster import Cluster
from promises.server import Server, power_off_servers

# A fault yields a description of its targets.
Steps = Iterator[str]


@dataclass
class FaultContext:
    """The state of one episode."""

    cluster: Cluster
    pool: ClientPool
    generator: random.Random
    primaries: list[Server]
    # Most faults of an episode hit this node, so that they interact.
    focus_node_id: int
    crashed: set[Server] = field(default_factory=set)
    # When the failure began: the first crash, or the first fault that can stop a majority sync.
    failure_time: float | None = None
    failed_proxies: list[Server] = field(default_factory=list)
    damaged_replicas: list[Server] = field(default_factory=list)
    violations: list[Violation] = field(default_factory=list)
    # How often the faults reached the state that they aim at.
    coverage: Counter[str] = field(default_factory=Counter)

    def choose_replica(self) -> Server:
        if self.generator.random() < 0.25:
            return self.generator.choice(self.cluster.replicas)
        if self.generator.random() < 0.5:
            return self.primaries[self.focus_node_id]
        return self.generator.choice(self.cluster.get_replicas(self.focus_node_id))

    def record_failure(self) -> None:
        self.failure_time = self.failure_time or time.monotonic()

    def record_crash(self, servers: list[Server]) -> None:
        for server in servers:
            if server.node_id is not None:
                self.crashed.add(server)
                self.record_failure()

    def get_crash_time(self) -> float | None:
        """Only the crash of a majority of one node's replicas may undo anything."""
        counts = Counter(server.node_id for server in self.crashed)
        is_majority = 2 * max(counts.values(), default=0) > self.cluster.options.replica_count
        return self.failure_time if is_majority else None


@dataclass(frozen=True)
class Fault:
    function: Callable[[FaultContext], Steps]
    # Any of "network", "disk", "own_disks", "replicas", "managers" and "manager_disks".
    requirements: tuple[str, ...] = ()
    # Destroys a disk, or waits for the cluster. Only the first fault of an episode may.
    must_be_first: bool = False

    @property
    def name(self) -> str:
        return self.function.__name__

    def inject(self, context: FaultContext) -> contextlib.AbstractContextManager[str]:
        return contextlib.contextmanager(self.function)(context)


def get_names(servers: list[Server]) -> str:
    return ",".join(server.name for server in servers)


def kill_servers(context: FaultContext, servers: list[Server]) -> None:
    context.record_crash(servers)
    for server in servers:
        server.kill_process()


def cut_power(context: FaultContext, servers: list[Server]) -> None:
    """Freezes the disks first, so that no process can react to an I/O error."""
    disks = {server.disk for server in servers} - {None}
    omitted = [each for each in set(context.cluster.replicas) - set(servers) if each.disk in disks]
    assert not omitted, f"replicas share a disk that loses power: {get_names(omitted)}"
    context.record_crash(servers)
    for server in servers:
        server.send_disk_command("freeze")
    # Early acknowledgments continue briefly, as they would during one slow sync.
    time.sleep(context.generator.choice([0, 0.01, 0.03]))
    power_off_servers(servers)


def start_servers(context: FaultContext, servers: list[Server]) -> None:
    for server in context.generator.sample(servers, len(servers)):
        server.start_process()
        time.sleep(context.generator.choice([0, 0, 0, 0.1]))


def stop_servers(servers: list[Server]) -> None:
    for server in servers:
        server.request_stop()
    for server in servers:
        server.wait_for_exit()


def crash_servers(
    context: FaultContext, servers: list[Server],
    crash: Callable[[FaultContext, list[Server]], None],
) -> Steps:
    crash(context, servers)
    yield get_names(servers)
    start_servers(context, servers)
