"""Serializability and real-time order, as cycles in the dependency graph of valid operations.

Every write increments its register's version, so any observation of a tag gives that write's
position in the version order.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from promises import layout
from promises.checks.graph import Graph
from promises.checks.violation import Violation
from promises.history import History, Operation


@dataclass
class Register:
    writers: dict[int, Operation] = field(default_factory=dict)  # By tag.
    # (version, tag, reader); the reader of the final state is None.
    observations: list[tuple[int, int, Operation | None]] = field(default_factory=list)
    # Versions that follow from what the writer itself compared or read.
    declared_versions: list[tuple[int, Operation]] = field(default_factory=list)


def collect_registers(history: History) -> dict[tuple[int, int], Register]:
    registers: dict[tuple[int, int], Register] = defaultdict(Register)
    for operation in history.iterate_operations():
        if not operation.is_valid:
            continue
        observed = {(node_id, key): (version, tag)
                    for node_id, key, version, tag in operation.registers}
        if operation.is_applied or operation.status == "committed":
            for item in operation.items:
                if item.kind == "compare":
                    observed[item.node_id, item.key] = (item.value, item.tag)
        for address, (version, tag) in observed.items():
            registers[address].observations.append((version, tag, operation))
        for item in operation.items if operation.is_applied else ():
            if item.kind in ("write", "replace"):
                address = (item.node_id, item.key)
                registers[address].writers[operation.tag] = operation
                if address in observed:
                    version = observed[address][0] + 1
                    registers[address].declared_versions.append((version, operation))
    for node_id, node in enumerate(history.nodes):
        for key, (version, tag) in enumerate(node.registers):
            registers[node_id, key].observations.append((version, tag, None))
    return registers


def order_versions(
    name: str, register: Register, by_version: dict[int, Operation]
) -> Iterator[Violation]:
    """Fills `by_version` with the writers whose version is known."""
    known_versions = list(register.declared_versions)
    for version, tag, reader in register.observations:
        context = f"{name} version={version} tag={tag} writer_count={len(register.writers)}"
        if tag == layout.TORN_TAG:
            yield Violation("partial_read", f"torn value: {context}", [reader or "final state"])
        elif tag in register.writers:
            known_versions.append((version, register.writers[tag]))
        elif (version, tag) != (0, 0):
            yield Violation(
                "dirty_read", f"no surviving writer: {context}", [reader or "final state"]
            )
        if reader is None and version != len(register.writers):
            yield Violation("lost_update", f"final version differs from writer_count: {context}")
    versions: dict[Operation, int] = {}
    for version, writer in known_versions:
        other = by_version.setdefault(version, writer)
        if other is not writer:
            message = f"two writers: {name} version={version}"
            yield Violation("lost_update", message, [other, writer])
        if versions.setdefault(writer, version) != version:
            message = f"one write has two versions: {name} versions={versions[writer]},{version}"
            yield Violation("lost_update", message, [writer])


def add_register_edges(
    graph: Graph, name: str, register: Register, by_version: dict[int, Operation]
) -> None:
    write_write, write_read, read_write = (
        f"{dependency} {name}" for dependency in ("write-write", "write-read", "read-write")
    )
    versions = sorted(by_version)
    for version, next_version in zip(versions, versions[1:]):
        graph.add_edge(by_version[version], by_version[next_version], write_write)
    for version, _, reader in register.observations:
        if reader is None:
            continue
        if version in by_version:
            graph.add_edge(by_version[version], reader, write_read)
        next_index = bisect.bisect_right(versions, version)
        if next_index < len(versions):
            graph.add_edge(reader, by_version[versions[next_index]], read_write)


def add_session_edges(graph: Graph, history: History) -> None:
    for session in history.sessions:
        previous = None
        for operation in session.operations:
            if not operation.is_valid:
                continue
            if previous is not None:
                graph.add_edge(previous, operation, "session order")
            if operation.is_acknowledged and not operation.is_late:
                previous = operation


def add_real_time_edges(graph: Graph, history: History) -> None:
    """Orders each durable result before all later requests, through a chain of integer vertices."""
    valid = [operation for operation in history.iterate_operations() if operation.is_valid]
    durable = sorted(
        (operation for operation in valid if operation.is_durable),
        key=lambda operation: operation.durable_time,
    )
    times = [operation.durable_time for operation in durable]
    for index, operation in enumerate(durable):
        graph.add_edge(operation, index, "real time")
        graph.add_edge(index, index + 1, "real time")
    for operation in valid:
        index = bisect.bisect_left(times, operation.request_time - history.clock_uncertainty)
        if index > 0:
            graph.add_edge(index - 1, operation, "real time")


def describe_cycle(graph: Graph) -> list[str]:
    """Omits the vertices in the middle of a run of edges with one label."""
    cycle = [step for step in graph.find_cycle() if isinstance(step[0], Operation)]
    steps = [step for index, step in enumerate(cycle) if step[1] != cycle[index - 1][1]]
    return [f"{operation}\n      precedes by {label}:" for operation, label in steps or cycle]


def check_serial_order(history: History) -> Iterator[Violation]:
    graph = Graph()
    for (node_id, key), register in collect_registers(history).items():
        name = f"node_id={node_id} key={key}"
        by_version: dict[int, Operation] = {}
        yield from order_versions(name, register, by_version)
        add_register_edges(graph, name, register, by_version)
    add_session_edges(graph, history)
    if steps := describe_cycle(graph):
        yield Violation("serializability", "dependency cycle", steps + ["the first operation"])
        return
    add_real_time_edges(graph, history)
    if steps := describe_cycle(graph):
        yield Violation("real_time_order", "dependency cycle", steps + ["the first operation"])
