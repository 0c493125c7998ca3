"""What the data directories and the logs show of the host journals."""

import contextlib
from collections import Counter
from pathlib import Path

from promises.server import Server

RECOVERY_MESSAGE = "records are recovered from the host journal"


def get_journal_link(server: Server) -> Path:
    """Returns a missing path if there is no link. A running follower renames its link."""
    directory = server.data_directory
    return max(directory.glob("host.journal.*"), default=directory / "host.journal")


def remove_journal_mirrors(server: Server) -> None:
    """Leaves the linked file as the only copy of the server's journal."""
    for path in server.data_directory.parent.glob("host.journal-*.mirror"):
        path.unlink(missing_ok=True)


def count_journal_links(replicas: list[Server]) -> Counter[int]:
    """Returns how many of `replicas` link to each journal, by its inode."""
    counts: Counter[int] = Counter()
    for server in replicas:
        with contextlib.suppress(FileNotFoundError):
            counts[get_journal_link(server).stat().st_ino] += 1
    return counts


def count_journal_recoveries(replicas: list[Server]) -> int:
    """Returns how often a replica has found records in a journal that its log lacked."""
    logs = (server.log_file.read_text(errors="replace") for server in replicas)
    return sum(log.count(RECOVERY_MESSAGE) for log in logs)
