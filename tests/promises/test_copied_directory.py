"""A power loss after a start on files that a copy has left unsynced."""

import shutil
import subprocess

from promises.faults.damage import is_directory_intact
from promises.server import power_off_servers


def test_sole_replica_syncs_its_copied_directory_before_it_serves(start_cluster, tmp_path):
    cluster = start_cluster(1, use_fault_disks=True, settings={"checkpoint_log_bytes": "16MiB"})
    (replica,) = cluster.get_replicas(0)
    cluster.run_command("write", 0, 0, "old")
    # A start after a crash of the process needs to sync only the last of several log segments.
    for offset in range(4096, 1_500_000, 100_000):
        cluster.run_command("write", 0, offset, "x" * 100_000)
    # Unlike replica.data_directory, this path is on the fault disk.
    directory = cluster.directory / cluster.get_replica_status(replica)["data_directory"]
    replica.kill_process()
    replica.wait_for_exit()
    shutil.move(directory, tmp_path / "source")
    replica.send_disk_command("sync")
    subprocess.run(["cp", "-r", tmp_path / "source", directory], check=True)
    replica.start_process()
    cluster.run_command("write", 0, 3, "new", "--timeout", "60s")
    replica.send_disk_command("freeze")
    power_off_servers([replica])
    replica.send_disk_command("heal")
    assert is_directory_intact(replica)
    replica.start_process()
    assert cluster.run_command("read", 0, 0, 6, "--raw", "--timeout", "60s") == "oldnew"
