"""The result of a failed check."""

from collections.abc import Sequence
from dataclasses import dataclass


@dataclass
class Violation:
    # A name from the table in docs/promise-check.md.
    check: str
    message: str
    counterexample: Sequence[object] = ()

    def __str__(self) -> str:
        lines = [f"VIOLATION {self.check}: {self.message}"]
        return "\n    ".join(lines + [str(step) for step in self.counterexample])
