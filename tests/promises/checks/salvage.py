"""Checks the state that `salvage --accept-data-loss` has produced against its report."""

from collections.abc import Iterator
from typing import Any

from promises import layout
from promises.checks.violation import Violation
from promises.history import History, Operation, get_modified_nodes


def get_marker_nodes(operation: Operation, attempt: Any) -> set[int]:
    """Returns the nodes on which the attempt writes the byte with the operation's marker."""
    offset = layout.get_slot_offset(operation.session_id) + operation.sequence // 8
    return {
        each["node_id"] for each in attempt["ranges"]
        if 0 <= offset - each["offset"] < each["length"]
    }


def matches_operation(operation: Operation, attempt: Any) -> bool:
    """Eight operations share a marker byte, and only their nodes can distinguish them here."""
    marker_ids = get_marker_nodes(operation, attempt)
    return (
        bool(marker_ids) and marker_ids.issubset(get_modified_nodes(operation.items))
        and {item.node_id for item in operation.items}.issuperset(attempt["missing_node_ids"])
    )


def is_undecidable(operation: Operation, attempt: Any, missing_ids: set[int]) -> bool:
    """A participant that has dropped a commit looks like one that never voted.

    It still holds its part, so `missing_ids` may only name nodes whose vote the attempt lists.
    """
    return (
        attempt["kind"] == "undecided" and bool(attempt["missing_node_ids"])
        and missing_ids.isdisjoint(attempt["missing_node_ids"])
        and missing_ids <= get_marker_nodes(operation, attempt)
    )


def assign_attempt(
    indexes: list[int], alternatives: dict[int, list[int]], visited_indexes: set[int]
) -> bool:
    """Assigns one of the attempts at `indexes` to an operation, by bipartite matching.

    `alternatives` maps each assigned attempt to the `indexes` of its operation.
    """
    for index in indexes:
        if index in visited_indexes:
            continue
        visited_indexes.add(index)
        if index not in alternatives or assign_attempt(
            alternatives[index], alternatives, visited_indexes
        ):
            alternatives[index] = indexes
            return True
    return False


def check_lossy_salvage(history: History, report: Any, copy_time: float) -> Iterator[Violation]:
    """`history` ends in the salvaged state. No source disk is older than `copy_time`.

    Each attempt of `report` explains at most one operation.
    """
    complete_ids = {node["node_id"] for node in report["nodes"] if node["is_complete"]}
    attempts = report["attempts"]
    alternatives: dict[int, list[int]] = {}
    for operation in history.iterate_operations():
        marked_ids = set(operation.marked_nodes)
        missing_ids = set(get_modified_nodes(operation.items)) - marked_ids
        is_durable = operation.status == "committed" and operation.is_durable
        is_stored = is_durable and operation.durable_time < copy_time
        indexes = [
            index for index, each in enumerate(attempts) if matches_operation(operation, each)
        ]
        if is_stored and missing_ids:
            indexes = [
                index for index in indexes
                if is_undecidable(operation, attempts[index], missing_ids)
            ]
            check, message = "salvage_durable", "the disks hold this update in full"
        elif missing_ids & complete_ids and (is_durable or marked_ids):
            check, message = "salvage_unlisted", "a complete node lacks this update"
        elif marked_ids and (operation.notice or operation.status not in ("committed", "unknown")):
            check, message = "salvage_unlisted", "a rejected operation took effect"
        else:
            continue
        if not assign_attempt(indexes, alternatives, set()):
            yield Violation(check, message, [operation])
