"""The exceptions of the package, one for each status code that a caller can act on."""

from __future__ import annotations

from collections.abc import Sequence


class Error(Exception):
    """Base class of all minitx errors."""


class InvalidArgumentError(Error, ValueError):
    """An argument has the wrong type or is out of range. Nothing was applied."""


class AbortedError(Error):
    """The minitransaction certainly did not commit."""


class OutcomeUnknownError(Error):
    """The timeout expired first. Session.get_outcome(transaction_id) gives the answer later."""

    def __init__(self, message: str, transaction_id: int = 0) -> None:
        super().__init__(message)
        self.transaction_id = transaction_id


class RollbackError(Error):
    """A rollback notice: a crash undid or invalidated the acknowledged transaction_ids.

    The session refuses new work until Session.acknowledge_rollback(failure_epoch).
    """

    def __init__(
        self, message: str, failure_epoch: int = 0, transaction_ids: Sequence[int] = ()
    ) -> None:
        super().__init__(message)
        self.failure_epoch = failure_epoch
        self.transaction_ids = list(transaction_ids)


class WaitTimeoutError(Error, TimeoutError):
    """The timeout of Session.wait_until_durable expired."""


class UnavailableError(Error):
    """The cluster is unreachable."""


class NotFoundError(Error):
    """The cluster file does not exist."""


class PermissionDeniedError(Error):
    """The cluster refused the credentials."""


class FailedPreconditionError(Error):
    """The call is not allowed now: after close or fork, or inside a callback."""


class DataLossError(Error):
    """A node has lost durable updates, or may lack an early result, because of an old disk.

    The request that raises this has no effect.
    """


# Keyed by minitx_code_t.
_ERROR_TYPES: dict[int, type[Error]] = {
    1: InvalidArgumentError,
    2: AbortedError,
    3: OutcomeUnknownError,
    4: RollbackError,
    5: WaitTimeoutError,
    6: UnavailableError,
    7: NotFoundError,
    8: PermissionDeniedError,
    12: FailedPreconditionError,
    13: DataLossError,
}


def create_error(code: int, message: bytes, transaction_id: int = 0) -> Error:
    """Returns the exception for a non-zero minitx_code_t."""
    error = _ERROR_TYPES.get(code, Error)(message.decode(errors="replace"))
    if isinstance(error, OutcomeUnknownError):
        error.transaction_id = transaction_id
    return error
