"""Resource use of a process, measured from outside."""

import contextlib
import ipaddress
import os
import re
import socket
from pathlib import Path

from promises.server import Server

# The st column of /proc/net/tcp.
TCP_ESTABLISHED_STATE = "01"


def get_resident_bytes(server: Server, field: str = "VmRSS") -> int:
    """`field` is a line of /proc/<pid>/status; VmHWM gives the peak."""
    match = re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{server.get_pid()}/status").read_text())
    assert match, f"server={server.name} field={field}"
    return int(match[1]) * 1024


def get_descriptor_count(server: Server) -> int:
    return len(os.listdir(f"/proc/{server.get_pid()}/fd"))


def has_rings(pid: int | None) -> bool:
    """Whether the process shares memory with a proxy."""
    with contextlib.suppress(OSError):  # The process exited.
        return "minitx-rings" in Path(f"/proc/{pid}/maps").read_text()
    return False


def list_tcp_peers(pid: int | None) -> list[str]:
    """Returns the peer's host:port for each established IPv4 connection of the process."""
    sockets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(path))
    peers = []
    for row in map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]):
        if row[3] == TCP_ESTABLISHED_STATE and f"socket:[{row[9]}]" in sockets:
            host, port = (int(field, 16) for field in row[2].split(":"))
            peers.append(f"{ipaddress.IPv4Address(socket.ntohl(host))}:{port}")
    return peers


def is_proxied(pid: int) -> bool:
    """Whether the process has a proxy, and no direct connection."""
    with contextlib.suppress(OSError):  # The process exited.
        return has_rings(pid) and not list_tcp_peers(pid)
    return False


def get_disk_bytes(server: Server) -> int:
    total = 0
    for path in server.backing_directory.rglob("*"):
        try:
            total += path.stat().st_blocks * 512
        except FileNotFoundError:
            continue  # The server deleted the file after the listing.
    return total
