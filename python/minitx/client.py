"""Clients and sessions. Both are thread-safe, and release the GIL while they wait."""

from __future__ import annotations

import atexit
import ctypes
import gc
import os
import struct
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from itertools import starmap
from typing import Any, Literal

from minitx._arguments import UINT32, UINT64, check_integer, convert_timeout, create_argument_error
from minitx._callbacks import CallbackRegistry, SessionCallbacks, convert_notice
from minitx._handle import Handle
from minitx._library import Call, call_checked, load_library
from minitx.errors import RollbackError
from minitx.minitransaction import Minitransaction, pack_request
from minitx.result import Result, decode_reply

Acknowledgment = Literal["durable", "early"]
DEFAULT_TIMEOUT = 10.0

# A wait returns to the interpreter this often, so that signal handlers run.
_WAIT_INTERVAL_US = 50_000
_EXECUTE, _WAIT_UNTIL_DURABLE, _GET_OUTCOME = range(3)
_pack_execute_header = struct.Struct("<BQB").pack
_ACKNOWLEDGMENTS = ("durable", "early")

_live_clients: weakref.WeakSet[Client] = weakref.WeakSet()


class _ExitHandler:
    """Stops the callbacks before the interpreter shuts down.

    atexit releases its handlers once all have run, so even the older ones find the clients open.
    """

    _has_run = False

    def __call__(self) -> None:
        self._has_run = True

    def __del__(self) -> None:
        if not self._has_run:
            return
        gc.collect()  # Otherwise the finalizers of cyclic garbage would find their clients closed.
        for client in list(_live_clients):
            client.close()


atexit.register(_ExitHandler())


def connect(cluster_file: str | os.PathLike[str], timeout: float = DEFAULT_TIMEOUT) -> Client:
    """Connects to the cluster that `cluster_file` (a cluster.toml, or its directory) describes."""
    is_path = isinstance(cluster_file, (str, os.PathLike))
    if not is_path or b"\0" in os.fsencode(cluster_file):
        raise create_argument_error("cluster_file", cluster_file, "a path")
    timeout_us = convert_timeout(timeout)
    library = load_library()
    future: Future[Client] = Future()

    def run_connect() -> None:
        handle = Handle(library.minitx_client_destroy)
        try:
            path, output = os.fsencode(cluster_file), ctypes.byref(handle.pointer)
            call_checked(library.minitx_client_connect, path, timeout_us, output)
            future.set_result(Client(handle))
        except Exception as error:
            future.set_exception(error)

    # The foreign call cannot be interrupted, but the wait for its thread can.
    threading.Thread(target=run_connect, name="minitx-connect", daemon=True).start()
    return future.result()


class Client:
    """The connections of this process to one cluster. Create it with minitx.connect."""

    def __init__(self, handle: Handle) -> None:
        self._library = load_library()
        self._handle = handle
        self._callback_registry = CallbackRegistry()
        _live_clients.add(self)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> Any:
        raise TypeError("a minitx.Client cannot be copied or pickled; call minitx.connect again")

    def close(self) -> None:
        """Closes the client and its sessions. Idempotent."""
        if self._handle.pointer:
            self._library.minitx_client_close(self._handle.pointer)
        self._callback_registry.remove_all_callbacks()

    def create_session(
        self,
        on_rollback: Callable[[RollbackError], object] | None = None,
        on_durability_overdue: Callable[[int], object] | None = None,
    ) -> Session:
        """Creates an ordered stream of minitransactions.

        on_rollback gets each rollback notice. on_durability_overdue gets the transaction_id of
        each early acknowledgment that is not durable after 200 ms. Both run on the client's
        thread; they may call acknowledge_rollback, but no method that has a timeout. A session
        that its own callback refers to stays open until it or its client is closed.
        """
        return Session(self, SessionCallbacks(on_rollback, on_durability_overdue))

    def get_node_count(self) -> int:
        return self._get_integer(self._library.minitx_client_get_node_count, ctypes.c_uint32())

    def get_node_size(self, node_id: int) -> int:
        """Returns the size of the node's address space in bytes."""
        node_id = check_integer("node_id", node_id, UINT32)
        function = self._library.minitx_client_get_node_size
        return self._get_integer(function, ctypes.c_uint64(), node_id)

    def get_failure_epoch(self) -> int:
        return self._get_integer(self._library.minitx_client_get_failure_epoch, ctypes.c_uint32())

    def _get_integer(self, function: Any, output: Any, *arguments: int) -> int:
        call_checked(function, self._handle.get_address(), *arguments, ctypes.byref(output))
        return int(output.value)


class Session:
    """Each minitransaction depends on every result that its session received before it."""

    def __init__(self, client: Client, callbacks: SessionCallbacks) -> None:
        self._client = client
        self._library = library = load_library()
        registry = client._callback_registry
        pointers, key = registry.add_callbacks(callbacks)
        self._callback_key = key

        def destroy_session(address: int | None) -> None:
            library.minitx_session_destroy(address)
            registry.remove_callbacks(key)

        self._handle = Handle(destroy_session)
        create, output = library.minitx_session_create, ctypes.byref(self._handle.pointer)
        call_checked(create, client._handle.get_address(), *pointers, key, output)

    def __enter__(self) -> Session:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> Any:
        raise TypeError("a minitx.Session cannot be copied or pickled")

    def close(self) -> None:
        """Minitransactions in flight run to completion. Idempotent."""
        if self._handle.pointer:
            self._library.minitx_session_close(self._handle.pointer)
        self._client._callback_registry.remove_callbacks(self._callback_key)

    def execute(
        self,
        transaction: Minitransaction,
        ack: Acknowledgment = "durable",
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Result:
        """Executes `transaction`. After KeyboardInterrupt it may still commit.

        Raises InvalidArgumentError, AbortedError, OutcomeUnknownError, RollbackError or
        DataLossError.
        """
        if not isinstance(transaction, Minitransaction):
            raise create_argument_error("transaction", transaction, "a Minitransaction")
        if ack not in _ACKNOWLEDGMENTS:
            raise create_argument_error("ack", ack, "'durable' or 'early'")
        header = _pack_execute_header(_EXECUTE, convert_timeout(timeout), ack == "early")
        parts = [header, *transaction._parts]
        return self._run_request(pack_request(parts))

    def wait_until_durable(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Waits until every result so far is durable. Raises WaitTimeoutError or RollbackError."""
        self._run_request(struct.pack("<BQ", _WAIT_UNTIL_DURABLE, convert_timeout(timeout)))

    def get_outcome(self, transaction_id: int, timeout: float = DEFAULT_TIMEOUT) -> Result:
        """Returns or raises the durable outcome of an execute that raised OutcomeUnknownError."""
        transaction_id = check_integer("transaction_id", transaction_id, UINT64)
        request = struct.pack("<BQQ", _GET_OUTCOME, convert_timeout(timeout), transaction_id)
        return self._run_request(request)

    def get_rollback_notice(self) -> RollbackError | None:
        """Returns the unacknowledged notice, if there is one."""
        handle = self._library.minitx_session_get_rollback_notice(self._handle.get_address())
        try:
            return convert_notice(handle) if handle else None
        finally:
            self._library.minitx_notice_destroy(handle)

    def acknowledge_rollback(self, failure_epoch: int) -> None:
        """Raises RollbackError if the notice has grown past `failure_epoch`."""
        failure_epoch = check_integer("failure_epoch", failure_epoch, UINT32)
        try:
            function = self._library.minitx_session_acknowledge_rollback
            call_checked(function, self._handle.get_address(), failure_epoch)
        except RollbackError:
            # Without a notice, another thread has acknowledged the later epoch meanwhile.
            if notice := self.get_rollback_notice():
                raise notice from None

    def _run_request(self, request: bytes) -> Result:
        library = self._library
        arguments = (self._handle.get_address(), request, len(request), _WAIT_INTERVAL_US)
        handles: list[int] = []
        try:
            # With an assignment, a signal handler could raise before the handle is stored.
            handles.extend(starmap(library.minitx_call_start_indirect, [arguments]))
            handle = handles[0]
            call = Call.from_address(handle)
            while not call.reply:
                library.minitx_call_wait(handle, _WAIT_INTERVAL_US)
            return decode_reply(ctypes.string_at(call.reply, call.reply_length))
        finally:
            if handles:
                library.minitx_call_destroy(handles[0])
