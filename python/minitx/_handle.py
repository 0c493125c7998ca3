"""Owns a pointer of the C interface."""

from __future__ import annotations

import ctypes
import sys
import weakref
from collections.abc import Callable

from minitx.errors import FailedPreconditionError


def _destroy_pointer(pointer: ctypes.c_void_p, destroy: Callable[[int | None], object]) -> None:
    value, pointer.value = pointer.value, None
    destroy(value)


class Handle:
    """Calls `destroy` once no thread can be using `pointer`."""

    def __init__(self, destroy: Callable[[int | None], object]) -> None:
        self.pointer = ctypes.c_void_p()
        self._destroy = destroy

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # In cyclic garbage, the callbacks of older weak references run before the finalizers of the
        # application, which may use the pointer. That of this one runs after them.
        if not is_finalizing():
            weakref.finalize(self, _destroy_pointer, self.pointer, self._destroy).atexit = False

    def get_address(self) -> int:
        """Can fail only in an object that a finalizer has resurrected."""
        if self.pointer.value is None:
            raise FailedPreconditionError("the garbage collector has closed this client or session")
        return self.pointer.value
