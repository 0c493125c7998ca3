"""Calls the Python callbacks of sessions from the library.

The C function pointers are never freed, and their `context` is a key of `_callbacks_by_key`. A
callback usually refers to its session, which the table thus keeps alive until the key is removed.
"""

from __future__ import annotations

import ctypes
import itertools
from collections.abc import Callable
from typing import Any, NamedTuple

from minitx._arguments import create_argument_error
from minitx._library import OverdueCallback, RollbackCallback, load_library
from minitx.errors import RollbackError


class SessionCallbacks(NamedTuple):
    on_rollback: Callable[[RollbackError], object] | None = None
    on_durability_overdue: Callable[[int], object] | None = None


_callbacks_by_key: dict[int, SessionCallbacks] = {}
_keys = itertools.count(1)


def convert_notice(handle: int) -> RollbackError:
    library = load_library()
    failure_epoch = library.minitx_notice_get_failure_epoch(handle)
    count = ctypes.c_size_t()
    ids = library.minitx_notice_get_transaction_ids(handle, ctypes.byref(count))[:count.value]
    message = f"rolled back: failure_epoch={failure_epoch} transaction_count={count.value}"
    return RollbackError(message, failure_epoch, ids)


def _dispatch_rollback(key: int, notice: int) -> None:
    callback = _callbacks_by_key.get(key, SessionCallbacks()).on_rollback
    if callback is not None:
        callback(convert_notice(notice))


def _dispatch_overdue(key: int, transaction_id: int) -> None:
    callback = _callbacks_by_key.get(key, SessionCallbacks()).on_durability_overdue
    if callback is not None:
        callback(transaction_id)


_FUNCTION_POINTERS = (RollbackCallback(_dispatch_rollback), OverdueCallback(_dispatch_overdue))


class CallbackRegistry:
    """The callbacks of one client's sessions. Thread-safe."""

    def __init__(self) -> None:
        self._keys: set[int] = set()

    def add_callbacks(self, callbacks: SessionCallbacks) -> tuple[list[Any], int]:
        """Returns the function pointers and the context for minitx_session_create."""
        pointers = []
        for name, callback, pointer in zip(callbacks._fields, callbacks, _FUNCTION_POINTERS):
            if callback is not None and not callable(callback):
                raise create_argument_error(name, callback, "callable")
            pointers.append(None if callback is None else pointer)
        key = next(_keys)
        _callbacks_by_key[key] = callbacks
        self._keys.add(key)
        return pointers, key

    def remove_callbacks(self, key: int) -> None:
        self._keys.discard(key)
        _callbacks_by_key.pop(key, None)

    def remove_all_callbacks(self) -> None:
        for key in self._keys.copy():
            self.remove_callbacks(key)
