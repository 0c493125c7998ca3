"""The read, compare and retry loop of optimistic updates."""

from __future__ import annotations

import time
from collections.abc import Callable

from minitx._arguments import convert_timeout, create_argument_error
from minitx.client import DEFAULT_TIMEOUT, Acknowledgment, Session
from minitx.errors import AbortedError
from minitx.minitransaction import Minitransaction
from minitx.result import FailedCompare, Result

_MIN_ABORT_DELAY = 0.001
_MAX_ABORT_DELAY = 0.1


def execute_with_retry(
    session: Session,
    build_transaction: Callable[[list[FailedCompare]], Minitransaction],
    ack: Acknowledgment = "durable",
    timeout: float = DEFAULT_TIMEOUT,
) -> Result:
    """Builds and executes minitransactions until one commits.

    build_transaction gets the failed compares of the previous attempt, with their current bytes;
    the list is empty on the first attempt and after an abort. A failed compare is retried at once,
    because the node queues contenders, and AbortedError after a delay. A failed allocation is
    returned, and every other exception propagates. A retry has the rest of `timeout`, but at least
    an eighth; once that has passed in total, no attempt starts and AbortedError is raised. The
    result's attempt_count is the sum over all results.
    """
    if not callable(build_transaction):
        raise create_argument_error("build_transaction", build_transaction, "callable")
    deadline = time.monotonic() + convert_timeout(timeout) / 1e6
    failed_compares: list[FailedCompare] = []
    abort_delay = _MIN_ABORT_DELAY
    attempt_count = 0
    attempt_timeout = timeout
    while True:
        try:
            transaction = build_transaction(failed_compares)
            result = session.execute(transaction, ack, attempt_timeout)
            attempt_count += result.attempt_count
            if not result.failed_compares:
                return result._replace(attempt_count=attempt_count)
            failed_compares, reason = result.failed_compares, "a compare failed"
        except AbortedError as error:
            failed_compares, reason = [], str(error)
            time.sleep(max(min(abort_delay, deadline - time.monotonic()), 0))
            abort_delay = min(2 * abort_delay, _MAX_ABORT_DELAY)
        if time.monotonic() >= deadline:
            raise AbortedError(f"no attempt committed: timeout={timeout}: {reason}")
        # With more time, the attempt could get a reservation after the loop has ended.
        attempt_timeout = max(deadline - time.monotonic(), timeout / 8)
