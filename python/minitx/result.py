"""The result of a minitransaction, decoded from a reply of minitx/c_packed.h."""

from __future__ import annotations

import ctypes
import struct
from typing import NamedTuple

from minitx._library import MIN_INDIRECT_LENGTH
from minitx.errors import RollbackError, create_error

# The fixed part of a reply, and the length or count that always follows it.
_HEADER = struct.Struct("<BQ??II")
_unpack_count = struct.Struct("<I").unpack_from
_unpack_address = struct.Struct("<Q").unpack_from
_unpack_two_counts = struct.Struct("<II").unpack_from


class FailedCompare(NamedTuple):
    """`index` counts the compare items. `actual` has the current bytes, whatever the mask."""

    index: int  # type: ignore[assignment]  # Hides tuple.index.
    actual: bytes


class Result(NamedTuple):
    # False if a compare or an allocation failed.
    committed: bool
    transaction_id: int
    # False if a rollback notice can still name this minitransaction.
    durable: bool
    attempt_count: int
    # If committed: the bytes of each read item, and the bit indexes of each allocate item.
    reads: list[bytes]
    allocations: list[list[int]]
    # If not committed: the failures on at least one participant, all from one point in time.
    failed_compares: list[FailedCompare]
    failed_allocations: list[int]


def decode_reply(reply: bytes) -> Result:
    """Raises the reply's error, if it has one. The reply's call must not be destroyed yet."""
    code, transaction_id, committed, durable, attempt_count, count = _HEADER.unpack_from(reply)
    if code != 0:
        raise _decode_error(reply, code, count, transaction_id)
    result = Result(committed, transaction_id, durable, attempt_count, [], [], [], [])
    (_decode_commit if committed else _decode_failure)(reply, count, result)
    return result


def _decode_error(reply: bytes, code: int, message_length: int, transaction_id: int) -> Exception:
    end = _HEADER.size + message_length
    error = create_error(code, reply[_HEADER.size:end], transaction_id)
    if isinstance(error, RollbackError):
        error.failure_epoch, id_count = _unpack_two_counts(reply, end)
        error.transaction_ids = list(struct.unpack_from(f"<{id_count}Q", reply, end + 8))
    return error


def _decode_commit(reply: bytes, read_count: int, result: Result) -> None:
    end = _HEADER.size
    for _ in range(read_count):
        start = end + 4
        (length,) = _unpack_count(reply, end)
        if length < MIN_INDIRECT_LENGTH:
            end = start + length
            result.reads.append(reply[start:end])
        else:
            end = start + 8
            result.reads.append(ctypes.string_at(_unpack_address(reply, start)[0], length))
    (allocation_count,) = _unpack_count(reply, end)
    end += 4
    for _ in range(allocation_count):
        (bit_count,) = _unpack_count(reply, end)
        result.allocations.append(list(struct.unpack_from(f"<{bit_count}Q", reply, end + 4)))
        end += 4 + 8 * bit_count


def _decode_failure(reply: bytes, compare_count: int, result: Result) -> None:
    end = _HEADER.size
    for _ in range(compare_count):
        index, length = _unpack_two_counts(reply, end)
        start = end + 8
        end = start + length
        result.failed_compares.append(FailedCompare(index, reply[start:end]))
    (allocation_count,) = _unpack_count(reply, end)
    result.failed_allocations.extend(struct.unpack_from(f"<{allocation_count}I", reply, end + 4))
