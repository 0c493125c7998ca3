"""Makes node 0, of three replicas, acknowledge updates early and then lose them."""

import os
import signal
from pathlib import Path

from local_cluster import kill_process, wait_until


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), f"the stop of pid={pid}")


class UnsyncedUpdates:
    """Early results end 100 ms after the first unsynced update, which a busy machine can miss."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._replicas = []

    def pause_followers(self):
        def list_current_replicas():
            status = self._cluster.get_status()
            return status["healthy"] and status["nodes"][0]["replicas"]

        self._replicas = wait_until(list_current_replicas, "a healthy cluster")
        for replica in self._replicas:
            if replica["role"] != "primary":
                pause_process(replica["pid"])

    def restart_without_primary(self):
        """Undoes every update since pause_followers, and then starts the old primary too."""
        for replica in self._replicas:
            kill_process(replica["pid"])
        for index, replica in enumerate(self._replicas):
            if replica["role"] != "primary":
                self._cluster.start("--node", 0, "--replica", index)
        self._cluster.run("read", 0, 0, 1, "--timeout", "60s")
        self._cluster.start()
