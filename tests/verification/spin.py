"""Runs a model of the verification directory."""

import subprocess
from pathlib import Path

CHECK_MODEL = Path(__file__).resolve().parents[2] / "verification" / "check_model"


def check_model(model_name: str, macros: str) -> "subprocess.CompletedProcess[str]":
    """The exit code is 0 if every assertion holds, and 1 if one fails."""
    command = [str(CHECK_MODEL), model_name, *(f"-D{macro}" for macro in macros.split())]
    return subprocess.run(command, capture_output=True, text=True, check=False)
