"""Locations of the programs under test, and a polling helper."""

import os
import time
from collections.abc import Callable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("MINITX_BUILD_DIRECTORY", REPOSITORY / "build"))
MINITX = str(BUILD_DIRECTORY / "bin" / "minitx")
FAULT_DISK = str(BUILD_DIRECTORY / "tests" / "fault_disk")
FAULT_CLOCK = str(BUILD_DIRECTORY / "tests" / "libfault_clock.so")
PYTHON_PATH = f"{REPOSITORY / 'python'}:{REPOSITORY / 'tests'}"


def get_release_program(release_directory: Path) -> str:
    """`release_directory` is a built checkout of an earlier release."""
    return str(release_directory / "build" / "bin" / "minitx")


def wait_until(
    is_done: Callable[[], object], description: str, timeout: float = 60.0, interval: float = 0.1
) -> None:
    deadline = time.monotonic() + timeout
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout}s expired waiting for {description}")
        time.sleep(interval)
