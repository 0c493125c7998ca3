"""Renames the ancestors of a file through one mount, and resolves its paths through others."""

import os
import random
import threading
import time
from collections import Counter
from pathlib import Path

from promises.checks.violation import Violation


def get_directory(version: int) -> Path:
    """Consecutive versions differ in one ancestor, and no path recurs."""
    return Path("probe", f"a{(version + 1) // 2}", f"b{version // 2}")


def get_file(version: int) -> Path:
    return get_directory(version) / "c" / "d" / "file"


class PathProbe:
    def __init__(self, writer_mount: Path, stop: threading.Event, totals: Counter[str]) -> None:
        """Precondition: `writer_mount` has the option --sync."""
        self._mount = writer_mount
        self._stop = stop
        self._totals = totals
        self._started_version = self._finished_version = 0
        (writer_mount / get_file(0)).parent.mkdir(parents=True)
        (writer_mount / get_file(0)).touch()
        os.utime((writer_mount / get_file(0)).parent, (0, 0))

    def rename_ancestors(self) -> None:
        """Also stores each version as the modification time of the file's directory."""
        # The pauses let the readers register the directories again.
        while not self._stop.wait(random.choice([0, 0.02, 0.3])):
            version = self._started_version = self._finished_version + 1
            source, target = get_directory(version - 1), get_directory(version)
            if source.parent != target.parent:
                source, target = source.parent, target.parent
            (self._mount / source).rename(self._mount / target)
            os.utime((self._mount / get_file(version)).parent, (version, version))
            self._finished_version = version
            self._totals["renames"] += 1

    def resolve_paths(self, mount: Path) -> Violation | None:
        while not self._stop.is_set():
            version = self._finished_version
            if version > 0 and (mount / get_file(version - 1)).exists():
                return Violation("stale_path", f"mount={mount} removed_version={version - 1}")
            try:
                (mount / get_file(version)).stat()
                actual_version = (mount / get_file(version)).parent.stat().st_mtime
                if actual_version < version:
                    message = f"mount={mount} version={version} st_mtime={actual_version}"
                    return Violation("stale_path", message)
            except FileNotFoundError:
                if self._started_version == version:
                    return Violation("stale_path", f"mount={mount} missing_version={version}")
            self._totals["resolved_paths"] += 1
            time.sleep(0.002)
        return None
