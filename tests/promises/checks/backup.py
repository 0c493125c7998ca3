"""Checks the state of a restored backup against the history of the cluster that was backed up."""

import copy
import dataclasses
import math
from collections.abc import Iterator

from promises.checks import commuting, outcomes, serial_order
from promises.checks.violation import Violation
from promises.history import History, NodeState, Session

# These hold for the restored state as they do for a final state.
STATE_CHECK_FUNCTIONS = (
    outcomes.check_atomicity,
    outcomes.check_markers,
    serial_order.check_serial_order,
    commuting.check_final_accounts,
    commuting.check_allocations,
)


def create_restored_history(history: History, nodes: list[NodeState]) -> History:
    """Returns a history that ends in `nodes`, with results only for the updates that they hold."""
    sessions = [
        Session(session.session_id, [copy.copy(operation) for operation in session.operations])
        for session in history.sessions
    ]
    restored = History(sessions, [], nodes, history.clock_uncertainty)
    for operation in restored.iterate_operations():
        if not operation.is_applied:
            operation.status, operation.durable_time = "unknown", math.inf
    return restored


def check_restored_updates(
    session: Session, restored_session: Session, start_time: float
) -> Iterator[Violation]:
    omitted = None
    for operation, restored in zip(session.operations, restored_session.operations):
        if restored.is_applied and not operation.is_applied:
            yield Violation("backup_uncommitted", "the cluster never kept this update", [operation])
        elif restored.is_applied and omitted:
            yield Violation("backup_dependency", "the first is omitted", [omitted, operation])
        elif operation.is_applied and not restored.is_applied:
            if operation.durable_time < start_time:
                message = f"a durable update is omitted: start_time={start_time:.4f}"
                yield Violation("backup_durable", message, [operation])
            if operation.is_acknowledged and not operation.is_late:
                omitted = operation


def check_backup(
    history: History, nodes: list[NodeState], start_time: float
) -> Iterator[Violation]:
    """`nodes` is the restored state of a backup whose command began at `start_time`."""
    restored = create_restored_history(history, nodes)
    for session, restored_session in zip(history.sessions, restored.sessions):
        yield from check_restored_updates(session, restored_session, start_time)
    for check in STATE_CHECK_FUNCTIONS:
        for violation in check(restored):
            yield dataclasses.replace(violation, check=f"backup_{violation.check}")
