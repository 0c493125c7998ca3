"""The interface of a system under test, and control of its server processes."""

import abc
import contextlib
import ctypes
import dataclasses
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

STARTUP_TIMEOUT_SECONDS = 60
Value = TypeVar("Value")


@dataclasses.dataclass(frozen=True)
class Load:
    client_count: int
    depth: int
    duration_seconds: float


@dataclasses.dataclass(frozen=True)
class Result:
    updates_per_second: float
    updates_per_cpu_second: float


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = (socket.create_server(("127.0.0.1", 0)) for _ in range(count))
        ports = [stack.enter_context(listener).getsockname()[1] for listener in listeners]
    return ports


def retry_until_ready(function: Callable[[], Value]) -> Value:
    """Returns the first result of function() that is not an exception."""
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        try:
            return function()
        except Exception:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def wait_until_listening(port: int) -> None:
    retry_until_ready(lambda: socket.create_connection(("127.0.0.1", port))).close()


def read_cpu_seconds(pid: int) -> float:
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id)) != 0:
        raise ProcessLookupError(f"the server has exited: pid={pid}")
    return time.clock_gettime(clock_id.value)


class System(abc.ABC):
    """Servers on loopback, with their files in one directory."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []

    @abc.abstractmethod
    def start(self) -> None:
        """Returns once the servers accept requests."""

    @abc.abstractmethod
    def run_load(self, load: Load) -> Result:
        """Raises an exception if any answer is wrong."""

    def stop(self) -> None:
        for process in reversed(self.processes):
            process.kill()
            process.wait()

    def start_process(self, *command: object) -> None:
        with open(self.directory / f"server{len(self.processes)}.log", "wb") as log:
            arguments = list(map(str, command))
            self.processes.append(subprocess.Popen(arguments, stdout=log, stderr=log))
