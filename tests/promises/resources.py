"""Resource use of a process, measured from outside."""

import contextlib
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


def is_proxied(pid: int) -> bool:
    """Whether the process has a Unix socket, which a client opens only to reach a proxy."""
    with contextlib.suppress(OSError):  # The process exited.
        rows = Path(f"/proc/{pid}/net/unix").read_text().splitlines()[1:]
        sockets = {f"socket:[{row.split()[6]}]" for row in rows}
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if int(path.name) > 2 and os.readlink(path) in sockets:
                    return True
    return False


def get_disk_bytes(server: Server) -> int:
    total = 0
    for path in server.backing_directory.rglob("*"):
        try:
            total += path.stat().st_blocks * 512
        except FileNotFoundError:
            continue  # The server deleted the file after the listing.
    return total
