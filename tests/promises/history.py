"""A recorded run in memory: operations, rollback notices, fault episodes and the final state."""

import json
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from promises import layout
from promises.records import Record, read_records


class Item(NamedTuple):
    """One step of an operation. encoding.py translates it into minitransaction items.

    kind      key           value
    read      register
    follow    register      (reads register key + v, where v is the version that the previous item
                            read, modulo 4; reads nothing if v is 0)
    compare   register      expected version (`tag` is the expected tag)
    replace   register      new version; always paired with a compare
    write     register      (increments the version with an add item)
    transfer                balance delta
    maximize                value
    audit                   (reads the account)
    allocate                bit count
    record    record index  bit count; stores the result of the allocate item
    free      bit index     (`tag` is the operation that allocated the bit)
    """

    kind: str
    node_id: int
    key: int = 0
    value: int = 0
    tag: int = 0


OBSERVING_KINDS = ("read", "follow", "compare", "audit")


def get_modified_nodes(items: Iterable[Item]) -> list[int]:
    return sorted({item.node_id for item in items if item.kind not in OBSERVING_KINDS})


@dataclass(slots=True, eq=False)
class Operation:
    session_id: int
    sequence: int
    items: list[Item]
    request_time: float
    # The request had ack="early".
    allows_early_result: bool = False
    # committed, failed (a compare or an allocation), aborted, rollback or unknown.
    status: str = "unknown"
    result_time: float = math.inf
    # When the client learned that the result is durable.
    durable_time: float = math.inf
    # The result came from get_outcome, so later operations of the session need not depend on it.
    is_late: bool = False
    registers: Sequence[Sequence[int]] = ()  # (node_id, key, version, tag)
    accounts: Sequence[Sequence[int]] = ()  # (node_id, balance, transfer_count, maximum)
    bits: Sequence[int] = ()
    notice: "Notice | None" = None
    # The nodes whose final state has this operation's marker.
    marked_nodes: Sequence[int] = ()

    @property
    def tag(self) -> int:
        return layout.get_tag(self.session_id, self.sequence)

    @property
    def is_acknowledged(self) -> bool:
        return self.status in ("committed", "failed")

    @property
    def is_durable(self) -> bool:
        return self.durable_time < math.inf

    @property
    def is_applied(self) -> bool:
        return bool(self.marked_nodes)

    @property
    def is_valid(self) -> bool:
        """Whether the operation must have a position in the serial order."""
        return self.is_applied or (self.is_durable and self.notice is None)

    @property
    def is_missing(self) -> bool:
        """Whether the client saw a commit whose modifications the final state lacks."""
        return (
            self.status == "committed"
            and not self.is_applied
            and bool(get_modified_nodes(self.items))
        )

    def __str__(self) -> str:
        items = " ".join(f"{item.kind}{tuple(item[1:])}" for item in self.items)
        return (
            f"tag={self.tag} session_id={self.session_id} sequence={self.sequence} "
            f"request_time={self.request_time:.4f} result_time={self.result_time:.4f} "
            f"durable_time={self.durable_time:.4f} status={self.status} "
            f"in_notice={self.notice is not None} marked_nodes={list(self.marked_nodes)} "
            f"items=[{items}] registers={list(self.registers)} accounts={list(self.accounts)} "
            f"bits={list(self.bits)}"
        )


@dataclass(eq=False)
class Notice:
    """The operations that one notice record named for the first time."""

    time: float
    failure_epoch: int
    operations: list[Operation] = field(default_factory=list)
    unmatched_transaction_ids: list[int] = field(default_factory=list)
    # Sequence of the session's first request after it acknowledged the notice.
    acknowledged_sequence: float = math.inf


@dataclass
class Session:
    session_id: int
    operations: list[Operation] = field(default_factory=list)
    notices: list[Notice] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)


@dataclass
class Episode:
    """Overlapping faults, from the first injection until the cluster is healthy again."""

    faults: list[str]
    start_time: float
    end_time: float
    # Start of the failure that may undo early acknowledgments; None if nothing may be undone.
    crash_time: float | None


@dataclass
class NodeState:
    account: list[int]
    bitmap: str  # Hexadecimal, like the slots.
    registers: list[list[int]]
    slots: dict[str, str]  # By session_id, without trailing zero bytes.

    def get_slot(self, session_id: int) -> bytes:
        return bytes.fromhex(self.slots.get(str(session_id), "")).ljust(layout.SLOT_BYTES, b"\0")


@dataclass
class History:
    sessions: list[Session]
    episodes: list[Episode]
    nodes: list[NodeState]
    # Upper bound on the difference between the clocks of two hosts, in seconds.
    clock_uncertainty: float = 0.0
    # Earlier sessions ran on release 0.2.1, which could fail any request with an early result.
    first_upgraded_session_id: int = 0

    def __post_init__(self) -> None:
        for session in self.sessions:
            slots = [node.get_slot(session.session_id) for node in self.nodes]
            for operation in session.operations:
                byte_index, bit_index = divmod(operation.sequence, 8)
                operation.marked_nodes = tuple(
                    node_id for node_id, slot in enumerate(slots)
                    if slot[byte_index] >> bit_index & 1
                )

    def iterate_operations(self) -> Iterator[Operation]:
        for session in self.sessions:
            yield from session.operations

    def iterate_applied_items(self, *kinds: str) -> Iterator[tuple[Operation, Item]]:
        for operation in self.iterate_operations():
            if operation.marked_nodes:
                yield from ((operation, item) for item in operation.items if item.kind in kinds)


class SessionParser:
    """Replays the records of one session."""

    def __init__(self, session_id: int) -> None:
        self._session = Session(session_id)
        self._by_transaction_id: dict[int, Operation] = {}
        self._undurable: list[Operation] = []

    def parse_records(self, records: Iterable[Record]) -> Session:
        session = self._session
        for record in records:
            match record["event"]:
                case "request":
                    items = [Item(*item) for item in record["items"]]
                    operation = Operation(
                        session.session_id, record["sequence"], items, record["time"],
                        record["early"],
                    )
                    session.operations.append(operation)
                case "result" | "outcome":
                    self._add_result(record)
                case "durable":
                    self._mark_durable(record["time"])
                case "notice":
                    self._add_notice(record)
                case "acknowledge":
                    for notice in session.notices:
                        notice.acknowledged_sequence = min(
                            notice.acknowledged_sequence, len(session.operations)
                        )
                case "error":
                    session.errors.append(record["message"])
        return session

    def _add_result(self, record: Record) -> None:
        operation = self._session.operations[record["sequence"]]
        operation.status = record["status"]
        if not operation.is_acknowledged:
            return
        self._by_transaction_id[record["transaction_id"]] = operation
        operation.result_time = record["time"]
        operation.is_late = record["event"] == "outcome"
        operation.registers = record.get("registers", ())
        operation.accounts = record.get("accounts", ())
        operation.bits = record.get("bits", ())
        if not record["durable"]:
            self._undurable.append(operation)
            return
        operation.durable_time = record["time"]
        if not operation.is_late:
            self._mark_durable(record["time"])

    def _mark_durable(self, time: float) -> None:
        for operation in self._undurable:
            if operation.notice is None:
                operation.durable_time = time
        self._undurable.clear()

    def _add_notice(self, record: Record) -> None:
        notice = Notice(record["time"], record["failure_epoch"])
        self._session.notices.append(notice)
        for transaction_id in record["transaction_ids"]:
            operation = self._by_transaction_id.get(transaction_id)
            if operation is None:
                notice.unmatched_transaction_ids.append(transaction_id)
            elif operation.notice is None:
                operation.notice = notice
                notice.operations.append(operation)


def load_node_states(path: Path) -> list[NodeState]:
    return [NodeState(**node) for node in json.loads(path.read_text())["nodes"]]


def load_history(directory: Path, clock_uncertainty: float = 0.0) -> History:
    """Loads the history files anywhere under `directory`, such as one subdirectory per host."""
    sessions = [
        SessionParser(int(path.stem.removeprefix("session-"))).parse_records(read_records(path))
        for path in sorted(directory.rglob("session-*.jsonl"))
    ]
    episodes = [
        Episode(record["faults"], record["start_time"], record["time"], record["crash_time"])
        for path in sorted(directory.rglob("faults*.jsonl"))
        for record in read_records(path)
        if record["event"] == "episode"
    ]
    state_paths = list(directory.rglob("final-state.json"))
    if len(state_paths) != 1:
        raise ValueError(
            f"expected one final-state.json: directory={directory} count={len(state_paths)}"
        )
    return History(sessions, episodes, load_node_states(state_paths[0]), clock_uncertainty)
