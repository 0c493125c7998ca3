"""Controls the clocks of a process that preloads fault_clock.cc."""

import contextlib
import mmap
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from promises.environment import FAULT_CLOCK, wait_until


class FaultClock:
    def __init__(self, path: Path) -> None:
        path.write_bytes(bytes(16))
        self.environment = {"LD_PRELOAD": FAULT_CLOCK, "FAULT_CLOCK_FILE": str(path)}
        with path.open("r+b") as file:
            # The fields of ClockOffsets.
            self._offsets = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def set_wall_offset(self, seconds: int) -> None:
        self._offsets[0] = seconds

    @contextlib.contextmanager
    def freeze_process(self, process: "subprocess.Popen[bytes]") -> Iterator[None]:
        """Stops the process and its clock, as a hypervisor does. Nothing else may resume it."""
        process.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: process.poll() is not None or is_stopped(process.pid),
            f"the stop of pid={process.pid}", interval=0.001,
        )
        start_time_ns = time.monotonic_ns()
        try:
            yield
        finally:
            self._offsets[1] += time.monotonic_ns() - start_time_ns
            process.send_signal(signal.SIGCONT)


def is_stopped(pid: int) -> bool:
    """Whether no thread runs. One that waits for a disk stops before it returns to user space."""
    try:
        statistics = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all(line.rpartition(") ")[2][0] != "R" for line in statistics)
