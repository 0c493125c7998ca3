"""Runs the programs of this repository for the benchmark scripts.

$MINITX_BUILD_DIRECTORY selects another build, and $MINITX only another `minitx` program.
"""

import os
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = Path(os.environ.get("MINITX_BUILD_DIRECTORY", REPOSITORY / "build"))
MINITX = os.environ.get("MINITX", str(BUILD_DIRECTORY / "bin" / "minitx"))
ECHO_PROBE = str(BUILD_DIRECTORY / "benchmarks" / "echo_probe")
FLOOR_PROBE = str(BUILD_DIRECTORY / "benchmarks" / "floor_probe")


def run_program(*command: object, check: bool = True) -> bytes:
    """Returns the standard output. With `check`, a nonzero exit code raises ChildProcessError."""
    result = subprocess.run(list(map(str, command)), capture_output=True)
    if check and result.returncode != 0:
        output = (result.stdout + result.stderr).decode(errors="replace")
        raise ChildProcessError(f"command={result.args} exit_code={result.returncode}\n{output}")
    return result.stdout


def run_minitx(*arguments: object, check: bool = True) -> bytes:
    return run_program(MINITX, *arguments, check=check)
