"""Argument checks. ctypes would truncate an integer that is out of range without an error."""

from __future__ import annotations

import operator
import reprlib
from typing import Any

from minitx.errors import InvalidArgumentError

UINT8 = range(1 << 8)
UINT32 = range(1 << 32)
UINT64 = range(1 << 64)
INT64 = range(-(1 << 63), 1 << 63)

# The library caps a timeout at one year as well.
_MAX_TIMEOUT_SECONDS = 365 * 24 * 3600


def create_argument_error(name: str, value: object, requirement: str) -> InvalidArgumentError:
    return InvalidArgumentError(f"{name} must be {requirement}: {name}={reprlib.repr(value)}")


def check_integer(name: str, value: Any, allowed: range) -> int:
    try:
        integer = operator.index(value)
        if integer in allowed:
            return integer
    except TypeError:
        pass
    raise create_argument_error(name, value, f"an integer from {allowed[0]} to {allowed[-1]}")


def copy_bytes(name: str, value: Any) -> bytes:
    try:
        return memoryview(value).tobytes()
    except (TypeError, ValueError):
        raise create_argument_error(name, value, "a bytes-like object") from None


def convert_timeout(timeout: object) -> int:
    """Converts seconds to microseconds."""
    if isinstance(timeout, (int, float)) and timeout >= 0:
        return int(min(timeout, _MAX_TIMEOUT_SECONDS) * 1_000_000)
    raise create_argument_error("timeout", timeout, "a non-negative number of seconds")
