"""Makes a cluster of one replica acknowledge updates early and then lose them."""

import os
import signal

from local_cluster import is_process_running, wait_until

from promises.disk import FaultDisk


class UnsyncedUpdates:
    """Early results end 100 ms after the first unsynced record, which a busy machine can miss."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._mount_point = cluster.directory / "node-0-0"
        self._backing_directory = cluster.directory / "disk"
        cluster.stop()
        self._mount_point.rename(self._backing_directory)
        self._start_replica()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._cut_power()

    def freeze_disk(self):
        self._disk.send_command("freeze")

    def heal_disk(self):
        self._disk.send_command("heal")

    def restart_after_power_loss(self, outage_callback=lambda: None):
        """Undoes every update since freeze_disk. Calls outage_callback before the restart."""
        self._cut_power()
        outage_callback()
        self._start_replica()

    def _start_replica(self):
        self._disk = FaultDisk(self._backing_directory, self._mount_point)
        self._cluster.start()
        self._pid = self._cluster.get_primary(0)["pid"]

    def _cut_power(self):
        os.kill(self._pid, signal.SIGKILL)
        self._disk.send_command("power_off")
        wait_until(lambda: not is_process_running(self._pid), f"the exit of pid={self._pid}")
        self._disk.close()
