"""Counts that show how much a history exercised."""

from collections import Counter

from promises.checks.rollback import get_rollback_age, iterate_rollbacks
from promises.history import History

MAX_AGE_KEY = "max_rollback_age_ms"


def summarize_history(history: History) -> Counter[str]:
    totals: Counter[str] = Counter()
    for operation in history.iterate_operations():
        totals["operations"] += 1
        totals[operation.status] += 1
        if operation.wait:
            totals["changed_waits" if operation.wait.is_changed else "unchanged_waits"] += 1
        totals["late_outcomes"] += operation.is_late
        totals["named_in_notices"] += operation.notice is not None
    for session in history.sessions:
        for operation, notice_time in iterate_rollbacks(session):
            totals["rollbacks"] += 1
            age = get_rollback_age(history, operation, notice_time) or 0.0
            totals[MAX_AGE_KEY] = max(totals[MAX_AGE_KEY], round(age * 1000))
    return totals


def merge_totals(totals: Counter[str], other: Counter[str]) -> None:
    """Figures named max_* combine by maximum, and the others by sum."""
    for name, count in other.items():
        totals[name] = max(totals[name], count) if name.startswith("max_") else totals[name] + count


def format_counts(counts: Counter[str]) -> str:
    return " ".join(f"{name}={count}" for name, count in sorted(counts.items()))
