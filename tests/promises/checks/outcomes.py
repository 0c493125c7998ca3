"""Compares each operation's reported outcome with the markers in the final state."""

from collections.abc import Iterator

from promises import layout
from promises.checks.violation import Violation
from promises.history import History, get_modified_nodes


def check_client_errors(history: History) -> Iterator[Violation]:
    for session in history.sessions:
        for message in session.errors:
            yield Violation("client_error", f"session_id={session.session_id} {message}")


def check_atomicity(history: History) -> Iterator[Violation]:
    for operation in history.iterate_operations():
        if operation.is_applied:
            expected_nodes = get_modified_nodes(operation.items)
            if list(operation.marked_nodes) != expected_nodes:
                yield Violation("atomicity", f"expected_nodes={expected_nodes}", [operation])


def check_markers(history: History) -> Iterator[Violation]:
    """Rejects markers without a request, which also reveals a missing session file."""
    request_counts = {session.session_id: len(session.operations) for session in history.sessions}
    for node_id, node in enumerate(history.nodes):
        for session_id in map(int, node.slots):
            markers = int.from_bytes(node.get_slot(session_id)[:layout.MARKER_BYTES], "little")
            request_count = request_counts.get(session_id, 0)
            if markers >> request_count:
                yield Violation(
                    "unrequested_write",
                    f"node_id={node_id} session_id={session_id} request_count={request_count} "
                    f"marker_sequence={markers.bit_length() - 1}",
                )


def check_rejected_operations(history: History) -> Iterator[Violation]:
    for operation in history.iterate_operations():
        if operation.is_applied and operation.status in ("failed", "aborted", "rollback"):
            yield Violation("aborted_applied", "a rejected operation took effect", [operation])


def check_failed_compares(history: History) -> Iterator[Violation]:
    for operation in history.iterate_operations():
        if operation.status != "failed":
            continue
        expected = [list(item[1:]) for item in operation.items if item.kind == "compare"]
        if any(list(actual) in expected for actual in operation.registers):
            yield Violation("failed_compare", "actual equals expected", [operation])
        if not operation.registers and all(item.kind != "allocate" for item in operation.items):
            yield Violation("failed_compare", "the result names no failed item", [operation])


def check_early_results(history: History) -> Iterator[Violation]:
    """Only execute with ack="early" may return a result that is not durable; get_outcome never.

    The other checks then reject a durable result that shows undone bytes or enters a notice.
    """
    for operation in history.iterate_operations():
        is_before_upgrade = operation.session_id < history.first_upgraded_session_id
        if is_before_upgrade and operation.status == "failed":
            continue
        was_early = operation.is_acknowledged and operation.durable_time > operation.result_time
        if was_early and (operation.is_late or not operation.allows_early_result):
            yield Violation("unrequested_early_result", "the result was not durable", [operation])


def check_waits(history: History) -> Iterator[Violation]:
    """The request_time of a wait that reports no change is the end of its timeout."""
    for operation in history.iterate_operations():
        if operation.wait is None:
            continue
        if operation.wait.is_changed != operation.wait.is_different:
            yield Violation("wait_result", str(operation.wait), [operation])
        elif operation.result_time < operation.request_time:
            yield Violation("wait_result", "unchanged before the timeout", [operation])


def check_survival(history: History) -> Iterator[Violation]:
    """An early acknowledgment counts as durable once its session is told so without a notice."""
    for operation in history.iterate_operations():
        if operation.is_durable and operation.is_missing:
            was_early = operation.durable_time > operation.result_time
            yield Violation(
                "silent_loss" if was_early else "durable_survival",
                "the final state lacks a commit that was reported durable",
                [operation],
            )
