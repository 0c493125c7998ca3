"""Checks of a recorded history. Each takes O(n log n) time in the number of operations."""

import itertools

from promises.checks import commuting, outcomes, rollback, serial_order
from promises.checks.violation import Violation
from promises.history import History

MAX_VIOLATIONS_PER_FUNCTION = 3

CHECK_FUNCTIONS = (
    outcomes.check_client_errors,
    outcomes.check_atomicity,
    outcomes.check_markers,
    outcomes.check_rejected_operations,
    outcomes.check_failed_compares,
    outcomes.check_early_results,
    outcomes.check_waits,
    outcomes.check_survival,
    rollback.check_notices,
    rollback.check_rollback_causes,
    rollback.check_session_prefixes,
    serial_order.check_serial_order,
    commuting.check_final_accounts,
    commuting.check_audits,
    commuting.check_allocations,
)


def check_history(history: History) -> list[Violation]:
    return [
        violation
        for check in CHECK_FUNCTIONS
        for violation in itertools.islice(check(history), MAX_VIOLATIONS_PER_FUNCTION)
    ]
