"""Loads libminitx.so and declares the functions of minitx/c.h and minitx/c_packed.h."""

from __future__ import annotations

import ctypes
import functools
import os
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from minitx.errors import Error, create_error


class Call(ctypes.Structure):
    _fields_ = [("reply", c_void_p), ("reply_length", c_size_t)]


RollbackCallback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)
OverdueCallback = ctypes.CFUNCTYPE(None, c_void_p, c_uint64)

# MINITX_MIN_INDIRECT_LENGTH: requests and replies hold the address of data that is this long.
MIN_INDIRECT_LENGTH = 32768

_SONAME = "libminitx.so.0.6"
_OUTPUT = c_void_p
# The result type, then the parameter types.
_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "minitx_free": (None, c_void_p),
    "minitx_client_connect": (c_int, c_char_p, c_uint64, _OUTPUT, _OUTPUT),
    "minitx_client_close": (None, c_void_p),
    "minitx_client_destroy": (None, c_void_p),
    "minitx_client_get_node_count": (c_int, c_void_p, _OUTPUT, _OUTPUT),
    "minitx_client_get_node_size": (c_int, c_void_p, c_uint32, _OUTPUT, _OUTPUT),
    "minitx_client_get_failure_epoch": (c_int, c_void_p, _OUTPUT, _OUTPUT),
    "minitx_session_create": (c_int, c_void_p, c_void_p, c_void_p, c_void_p, _OUTPUT, _OUTPUT),
    "minitx_session_close": (None, c_void_p),
    "minitx_session_destroy": (None, c_void_p),
    "minitx_session_get_rollback_notice": (c_void_p, c_void_p),
    "minitx_session_acknowledge_rollback": (c_int, c_void_p, c_uint32, _OUTPUT),
    "minitx_notice_destroy": (None, c_void_p),
    "minitx_notice_get_failure_epoch": (c_uint32, c_void_p),
    "minitx_notice_get_transaction_ids": (POINTER(c_uint64), c_void_p, _OUTPUT),
    "minitx_call_start_indirect": (c_void_p, c_void_p, c_char_p, c_size_t, c_uint64),
    "minitx_call_wait": (None, c_void_p, c_uint64),
    "minitx_call_destroy": (None, c_void_p),
}


@functools.lru_cache(maxsize=None)
def load_library() -> ctypes.CDLL:
    """Uses $MINITX_LIBRARY, else the build of this checkout, else the installed library."""
    built_library = Path(__file__).resolve().parents[2] / "build" / "lib" / _SONAME
    path = os.environ.get("MINITX_LIBRARY") or str(
        built_library if built_library.exists() else _SONAME
    )
    try:
        library = ctypes.CDLL(path)
    except OSError as error:
        raise Error(f"{error}; run scripts/build, or set MINITX_LIBRARY to its path") from None
    for name, (result_type, *parameter_types) in _SIGNATURES.items():
        function = getattr(library, name, None)
        if function is None:
            raise Error(f"the library is older than this package: path={path} function={name}")
        function.restype = result_type
        function.argtypes = parameter_types
    return library


def call_checked(function: Any, *arguments: object) -> None:
    """Calls a function whose last parameter is `char** error`, and raises its error."""
    message = c_void_p()
    code = function(*arguments, ctypes.byref(message))
    if code != 0:
        error = create_error(code, ctypes.string_at(message))
        load_library().minitx_free(message)
        raise error
