"""Builds the items of a minitransaction in the format of minitx/c_packed.h."""

from __future__ import annotations

import ctypes
import struct
from collections.abc import Iterable
from typing import Any, NamedTuple, Union

from minitx._arguments import (
    INT64,
    UINT8,
    UINT32,
    UINT64,
    check_integer,
    copy_bytes,
    create_argument_error,
)
from minitx._library import MIN_INDIRECT_LENGTH

BytesLike = Union[bytes, bytearray, memoryview]

_COMPARE, _READ, _WRITE, _ADD, _MAXIMIZE, _ALLOCATE, _INDIRECT_READ = range(7)
_INTEGER_RANGES = {"B": UINT8, "I": UINT32, "Q": UINT64, "q": INT64}


class AllocationReference(NamedTuple):
    """Stores one result of an allocate item in the data of a write item.

    The `width` bytes at `data_offset` become the little-endian integer base + bit_index * scale.
    `allocate_index` counts the allocate items, and `result_index` the bits of that item.
    """

    allocate_index: int = 0
    result_index: int = 0
    data_offset: int = 0
    width: int = 8
    base: int = 0
    scale: int = 1


class ReadPointer(NamedTuple):
    """A pointer in Result.reads[read_index], which an earlier item returns.

    Its value is the little-endian integer at `data_offset`, without the bits outside `mask`. It is
    null if that is 0. Otherwise it points to the offset base + value * scale, modulo 2**64.
    """

    read_index: int = 0
    data_offset: int = 0
    mask: int = UINT64[-1]
    base: int = 0
    scale: int = 1


class _Layout:
    """Packs named integers, and names the one that does not fit."""

    def __init__(self, **formats: str) -> None:
        self._formats = formats
        self._struct = struct.Struct("<" + "".join(formats.values()))

    def pack(self, *values: int) -> bytes:
        try:
            return self._struct.pack(*values)
        except (struct.error, TypeError, OverflowError):
            for (name, format), value in zip(self._formats.items(), values):
                check_integer(name, value, _INTEGER_RANGES[format])
            raise


def _create_item_layout(**formats: str) -> _Layout:
    return _Layout(kind="B", node_id="I", offset="Q", **formats)


_DATA_ITEM = _create_item_layout(length="I")
_READ_ITEM = _create_item_layout(length="Q")
_ADD_ITEM = _create_item_layout(delta="q")
_MAXIMIZE_ITEM = _create_item_layout(value="Q")
_ALLOCATE_ITEM = _create_item_layout(length="Q", count="Q")
_REFERENCE = _Layout(**dict(zip(AllocationReference._fields, "IIIBQQ")))
_POINTER = _Layout(**dict(zip(ReadPointer._fields, "IIQQQ")))
_COUNT = _Layout(count="I")
_EMPTY_SEQUENCE = _COUNT.pack(0)


class _IndirectData(NamedTuple):
    """Data that a request holds by its address."""

    data: bytes

    def pack_address(self) -> bytes:
        return bytes(ctypes.c_char_p(self.data)).ljust(8, b"\0")


def pack_request(parts: list[Any]) -> bytes:
    """Joins bytes and _IndirectData. The result is valid only while `parts` is unchanged."""
    try:
        return b"".join(parts)
    except TypeError:
        return b"".join(part if type(part) is bytes else part.pack_address() for part in parts)


def _pack_mask(mask: BytesLike, data_length: int) -> bytes:
    mask_bytes = copy_bytes("mask", mask)
    if len(mask_bytes) != data_length:
        raise create_argument_error("mask", mask, f"{data_length} bytes long, as the item is")
    return _COUNT.pack(data_length) + mask_bytes


def _pack_tuples(
    name: str, values: object, tuple_type: type[tuple[int, ...]], layout: _Layout
) -> bytes:
    elements: list[object] = list(values) if isinstance(values, Iterable) else [None]
    packed = [layout.pack(*item) for item in elements if isinstance(item, tuple_type)]
    if len(packed) != len(elements):
        raise create_argument_error(name, values, f"a list of {tuple_type.__name__}")
    return _COUNT.pack(len(packed)) + b"".join(packed)


def _pack_references(references: Iterable[AllocationReference]) -> bytes:
    return _pack_tuples("references", references, AllocationReference, _REFERENCE)


class Minitransaction:
    """Items that execute atomically. It can be executed many times, but is not thread-safe.

    Compare, read and allocate items observe the bytes as they were before the minitransaction.
    Modifications apply in item order. Each method copies its arguments and returns self.
    """

    __slots__ = ("_parts",)

    def __init__(self) -> None:
        self._parts: list[bytes | _IndirectData] = []

    def compare(
        self, node_id: int, offset: int, expected: BytesLike, mask: BytesLike | None = None
    ) -> Minitransaction:
        """Commits only if the bytes at `offset` equal `expected` in the bits of `mask`."""
        if type(expected) is not bytes:
            expected = copy_bytes("expected", expected)
        self._parts += (
            _DATA_ITEM.pack(_COMPARE, node_id, offset, len(expected)),
            expected if len(expected) < MIN_INDIRECT_LENGTH else _IndirectData(expected),
            _EMPTY_SEQUENCE if mask is None else _pack_mask(mask, len(expected)),
        )
        return self

    def read(self, node_id: int, offset: int, length: int) -> Minitransaction:
        """Returns `length` bytes in Result.reads."""
        self._parts.append(_READ_ITEM.pack(_READ, node_id, offset, length))
        return self

    def read_indirect(
        self, node_id: int, pointers: ReadPointer | Iterable[ReadPointer], length: int
    ) -> Minitransaction:
        """Returns in Result.reads the `length` bytes at the first of `pointers` that is not null.

        The result is empty if all are null, or if that range is not inside the node. The
        minitransaction must modify nothing, and have items on `node_id` only.
        """
        pointer_list = [pointers] if isinstance(pointers, ReadPointer) else pointers
        self._parts += (
            _READ_ITEM.pack(_INDIRECT_READ, node_id, 0, length),
            _pack_tuples("pointers", pointer_list, ReadPointer, _POINTER),
        )
        return self

    def write(
        self,
        node_id: int,
        offset: int,
        data: BytesLike,
        mask: BytesLike | None = None,
        references: Iterable[AllocationReference] | None = None,
    ) -> Minitransaction:
        """Writes the bits of `data` that `mask` selects, with `references` filled in."""
        if type(data) is not bytes:
            data = copy_bytes("data", data)
        self._parts += (
            _DATA_ITEM.pack(_WRITE, node_id, offset, len(data)),
            data if len(data) < MIN_INDIRECT_LENGTH else _IndirectData(data),
            _EMPTY_SEQUENCE if mask is None else _pack_mask(mask, len(data)),
            _EMPTY_SEQUENCE if references is None else _pack_references(references),
        )
        return self

    def add(self, node_id: int, offset: int, delta: int) -> Minitransaction:
        """Adds `delta` to a little-endian 64-bit integer, wrapping. Its adds never conflict."""
        self._parts.append(_ADD_ITEM.pack(_ADD, node_id, offset, delta))
        return self

    def maximize(self, node_id: int, offset: int, value: int) -> Minitransaction:
        """Raises an unsigned little-endian 64-bit integer to at least `value`."""
        self._parts.append(_MAXIMIZE_ITEM.pack(_MAXIMIZE, node_id, offset, value))
        return self

    def allocate(self, node_id: int, offset: int, length: int, count: int = 1) -> Minitransaction:
        """Sets any `count` clear bits in `length` bytes, and returns them in Result.allocations."""
        self._parts.append(_ALLOCATE_ITEM.pack(_ALLOCATE, node_id, offset, length, count))
        return self

    def clear(self) -> None:
        """Removes every item."""
        self._parts.clear()
