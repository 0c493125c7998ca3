"""Checks of P4: what a rollback may undo, and what its notices say."""

import math
from collections.abc import Iterator

from promises.checks.violation import Violation
from promises.history import History, Operation, Session

MAX_ROLLBACK_AGE_SECONDS = 0.2


def check_notices(history: History) -> Iterator[Violation]:
    for session in history.sessions:
        previous_epoch = 1
        for notice in session.notices:
            context = f"session_id={session.session_id} failure_epoch={notice.failure_epoch}"
            if notice.failure_epoch < previous_epoch:
                yield Violation("exact_notice", f"{context} minimum_epoch={previous_epoch}")
            previous_epoch = notice.failure_epoch
            if notice.unmatched_transaction_ids:
                yield Violation(
                    "exact_notice",
                    f"{context} names unacknowledged transaction_ids="
                    f"{notice.unmatched_transaction_ids}",
                )
            for operation in notice.operations:
                if operation.is_applied or operation.is_durable:
                    yield Violation(
                        "exact_notice", f"{context} names an applied or durable result", [operation]
                    )


def iterate_rollbacks(session: Session) -> Iterator[tuple[Operation, float]]:
    """Yields the oldest operation of each rollback, with the time of its notice."""
    for notice in session.notices:
        if notice.operations:
            yield min(notice.operations, key=lambda operation: operation.sequence), notice.time
    # A client that died before its notice arrived.
    for operation in session.operations:
        if operation.notice is None and not operation.is_durable and operation.is_missing:
            yield operation, math.inf
            return


def get_rollback_age(history: History, operation: Operation, notice_time: float) -> float | None:
    """Returns the acknowledgment's age at the first crash that can explain its loss."""
    crash_times = [
        episode.crash_time
        for episode in history.episodes
        if episode.crash_time is not None
        and episode.crash_time - history.clock_uncertainty <= notice_time
        and episode.end_time + history.clock_uncertainty >= operation.request_time
    ]
    return min(crash_times) - operation.result_time if crash_times else None


def check_rollback_causes(history: History) -> Iterator[Violation]:
    for session in history.sessions:
        for operation, notice_time in iterate_rollbacks(session):
            age = get_rollback_age(history, operation, notice_time)
            if age is None:
                check, message = "rollback_without_crash", f"notice_time={notice_time:.4f}"
            elif age > MAX_ROLLBACK_AGE_SECONDS + history.clock_uncertainty:
                check, message = "rollback_age", f"age_ms={age * 1000:.1f}"
            else:
                continue
            episodes = [
                episode for episode in history.episodes if episode.end_time > operation.request_time
            ]
            yield Violation(check, message, [operation, *episodes[:2]])


def check_session_prefixes(history: History) -> Iterator[Violation]:
    """After a lost result, nothing of its session survives until the notice is acknowledged."""
    for session in history.sessions:
        lost: Operation | None = None
        blocked_until = 0.0
        for operation in session.operations:
            if operation.sequence < blocked_until and operation.is_valid:
                yield Violation(
                    "session_prefix", "an operation survived its predecessor", [lost, operation]
                )
                break
            if operation.is_late or not (operation.notice or operation.is_missing):
                continue
            limit = operation.notice.acknowledged_sequence if operation.notice else math.inf
            if limit > blocked_until:
                lost, blocked_until = operation, limit
