"""Checks the state that `salvage --accept-data-loss` has produced against its report."""

from collections.abc import Iterator
from typing import Any

from promises import layout
from promises.checks.violation import Violation
from promises.history import History, Operation, get_modified_nodes


def is_listed(operation: Operation, attempts: list[Any]) -> bool:
    """Whether one of the attempts writes the byte with the operation's marker."""
    offset = layout.get_slot_offset(operation.session_id) + operation.sequence // 8
    return any(
        0 <= offset - each["offset"] < each["length"]
        for attempt in attempts for each in attempt["ranges"]
    )


def check_lossy_salvage(history: History, report: Any, copy_time: float) -> Iterator[Violation]:
    """`history` ends in the salvaged state. No source disk is older than `copy_time`."""
    complete_ids = {node["node_id"] for node in report["nodes"] if node["is_complete"]}
    # A participant that has dropped a commit looks like one that never voted.
    undecidable_attempts = [
        attempt for attempt in report["attempts"]
        if attempt["kind"] == "undecided" and attempt["missing_node_ids"]
    ]
    for operation in history.iterate_operations():
        marked_ids = set(operation.marked_nodes)
        missing_ids = set(get_modified_nodes(operation.items)) - marked_ids
        is_durable = operation.status == "committed" and operation.is_durable
        is_stored = is_durable and operation.durable_time < copy_time
        if is_stored and missing_ids and not is_listed(operation, undecidable_attempts):
            yield Violation("salvage_durable", "the disks hold this update in full", [operation])
        if is_listed(operation, report["attempts"]):
            continue
        if missing_ids & complete_ids and (is_durable or marked_ids):
            yield Violation("salvage_unlisted", "a complete node lacks this update", [operation])
        elif marked_ids and (operation.notice or operation.status not in ("committed", "unknown")):
            yield Violation("salvage_unlisted", "a rejected operation took effect", [operation])
