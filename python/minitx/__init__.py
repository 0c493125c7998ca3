"""Client of minitx, a distributed memory store with minitransactions. See docs/api.md."""

from minitx.client import Client, Session, connect
from minitx.errors import (
    AbortedError,
    DataLossError,
    Error,
    FailedPreconditionError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    RollbackError,
    UnavailableError,
    WaitTimeoutError,
)
from minitx.minitransaction import AllocationReference, Minitransaction, ReadPointer
from minitx.result import FailedCompare, Result
from minitx.retry import execute_with_retry

__all__ = [
    "AbortedError",
    "AllocationReference",
    "Client",
    "DataLossError",
    "Error",
    "FailedCompare",
    "FailedPreconditionError",
    "InvalidArgumentError",
    "Minitransaction",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "ReadPointer",
    "Result",
    "RollbackError",
    "Session",
    "UnavailableError",
    "WaitTimeoutError",
    "connect",
    "execute_with_retry",
]
