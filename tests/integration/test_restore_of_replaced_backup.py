"""`minitx restore` from a path that is switched to a later backup during the copy."""

import os
import signal
import subprocess

from local_cluster import MINITX, reserve_ports_of_all_clusters, wait_until

# `restore` copies 8 replicas at a time.
NODE_COUNT = 12
FILLER_BYTES = 16 << 20


def write_backups(cluster):
    """Writes the backups A and B. Byte 0 of each node has the name of the backup."""
    for node_id in range(NODE_COUNT):
        cluster.run("write", node_id, 4096, "-", "--timeout", "60s",
                    input=os.urandom(FILLER_BYTES), text=False)
    for name in "AB":
        for node_id in range(NODE_COUNT):
            cluster.run("write", node_id, 0, name, "--timeout", "60s")
        cluster.run("backup", "--output", cluster.directory / name)


def test_restore_copies_one_backup_if_its_path_changes(start_cluster, allocate_cluster):
    source = start_cluster(node_count=NODE_COUNT, replica_count=1, node_size="20MiB")
    write_backups(source)
    source.stop("--kill")
    latest_link, next_link = source.directory / "latest", source.directory / "next"
    latest_link.symlink_to("A")
    next_link.symlink_to("B")

    target = allocate_cluster()
    command = [MINITX, "restore", "--from", latest_link, "--dir", target.directory,
               "--replicas", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(target.directory.glob("node-*")), "the first data directory")
        process.send_signal(signal.SIGSTOP)
        next_link.rename(latest_link)
        process.send_signal(signal.SIGCONT)
        error = process.stderr.read()
    if process.returncode != 0:
        assert "may have changed during the restore" in error
        assert not list(target.directory.glob("node-*/*"))
        return
    reserve_ports_of_all_clusters()
    target.start()
    reads = [f"read {node_id} 0 1" for node_id in range(NODE_COUNT)]
    values = target.run("exec", *reads, "--raw", "--timeout", "60s").stdout
    assert values == "A" * NODE_COUNT
