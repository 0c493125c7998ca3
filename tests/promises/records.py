"""The files of a history directory, one JSON object per line.

session-<id>.jsonl  requests, results and notices of one session, in program order
faults*.jsonl       fault episodes
final-state.json    the contents of every node after the run

Each record is one write(2), so a killed client loses at most the record that it was writing.
"""

import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1
# Only the wall clock is comparable between hosts.
CLOCKS = {"monotonic": time.CLOCK_MONOTONIC, "wall": time.CLOCK_REALTIME}

Record = dict[str, Any]


class RecordWriter:
    """Appends timestamped records to a new file. Thread-safe."""

    def __init__(self, path: Path, clock: str) -> None:
        self._clock_id = CLOCKS[clock]
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        self.append_record("header", format_version=FORMAT_VERSION)

    def get_time(self) -> float:
        return time.clock_gettime(self._clock_id)

    def append_record(self, event: str, **fields: Any) -> None:
        record = {"event": event, "time": self.get_time(), **fields}
        os.write(self._descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")

    def close(self) -> None:
        os.close(self._descriptor)


def read_records(path: Path) -> Iterator[Record]:
    """Yields the complete records after the header."""
    with path.open() as lines:
        for line in lines:
            if not line.endswith("\n"):
                return
            record = json.loads(line)
            if record["event"] != "header":
                yield record
            elif record["format_version"] != FORMAT_VERSION:
                raise ValueError(
                    f"unsupported history: path={path} format_version={record['format_version']}"
                )
