"""Resource use of a server, measured from outside."""

import os
import re
from pathlib import Path

from promises.server import Server


def get_resident_bytes(server: Server, field: str = "VmRSS") -> int:
    """`field` is a line of /proc/<pid>/status; VmHWM gives the peak."""
    match = re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{server.get_pid()}/status").read_text())
    assert match, f"server={server.name} field={field}"
    return int(match[1]) * 1024


def get_descriptor_count(server: Server) -> int:
    return len(os.listdir(f"/proc/{server.get_pid()}/fd"))


def get_disk_bytes(server: Server) -> int:
    total = 0
    for path in server.backing_directory.rglob("*"):
        try:
            total += path.stat().st_blocks * 512
        except FileNotFoundError:
            continue  # The server deleted the file after the listing.
    return total
