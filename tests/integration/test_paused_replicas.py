"""An early result does not depend on a further step of a replica's process."""

import concurrent.futures
import contextlib
import os
import select
import signal
import socket
import threading
import time
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import is_process_running, list_replicas, wait_until

import minitx
from promises.disk import FaultDisk, can_mount_disks

WRITER_COUNT = 4
# Longer than the 200 ms in which a crash may undo an early result.
PAUSE_SECONDS = 0.5


def is_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def run_writer(client, offset, early_results, is_stopping):
    """Raises RollbackError if a result is undone."""
    with client.create_session() as session:
        while not is_stopping.is_set():
            result = session.execute(minitx.Minitransaction().add(0, offset, 1), ack="early",
                                     timeout=120)
            if not result.durable:
                early_results.append(result)
        session.wait_until_durable(timeout=120)


@contextlib.contextmanager
def pause_under_load(cluster):
    """Yields the ids of the paused replicas. On exit, checks that no early result is undone."""
    pids = [replica["pid"] for replica in list_replicas(cluster.get_status())]
    early_results, is_stopping = [], threading.Event()
    with (minitx.connect(cluster.cluster_file) as client,
          concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor):
        writers = [executor.submit(run_writer, client, 64 * index, early_results, is_stopping)
                   for index in range(WRITER_COUNT)]
        try:
            wait_until(lambda: len(early_results) > 200, "early results")
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: all(map(is_stopped, pids)), "the pause")
        finally:
            is_stopping.set()
        time.sleep(PAUSE_SECONDS)
        yield pids
        for writer in writers:
            writer.result()


def kill_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), f"the exit of pids={pids}")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_kill_after_a_pause_undoes_no_early_result(start_cluster, replica_count):
    cluster = start_cluster(node_count=1, replica_count=replica_count)
    for _ in range(3):
        with pause_under_load(cluster) as pids:
            kill_processes(pids)
            cluster.start()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_power_loss_after_a_pause_undoes_no_early_result(start_cluster, replica_count):
    if not can_mount_disks():
        pytest.skip("cannot mount a FUSE file system")
    cluster = start_cluster(node_count=1, replica_count=replica_count)
    cluster.stop()
    paths = [(cluster.directory / f"disk-{index}", cluster.directory / f"node-0-{index}")
             for index in range(replica_count)]
    for backing_directory, mount_point in paths:
        mount_point.rename(backing_directory)
    with contextlib.ExitStack() as stack:
        def start_replicas():
            disks = [stack.enter_context(contextlib.closing(FaultDisk(*each))) for each in paths]
            for disk in disks:
                disk.send_command("latency 10000")
            cluster.start()
            return disks

        disks = start_replicas()
        with pause_under_load(cluster) as pids:
            for disk in disks:
                disk.send_command("power_off")
            kill_processes(pids)
            stack.close()
            start_replicas()
        cluster.stop()


def test_connections_close_soon_after_a_kill(start_cluster):
    """Without a proxy, the failover starts only then."""
    cluster = start_cluster(node_count=1, replica_count=1)
    primary = cluster.get_primary(0)
    host, _, port = primary["address"].rpartition(":")
    with socket.create_connection((host, int(port))) as connection:
        for _ in range(3):
            cluster.run("write", 0, 0, "x", "--ack", "early")
        start_time = time.monotonic()
        os.kill(primary["pid"], signal.SIGKILL)
        assert select.select([connection], [], [], 60)[0]
        close_seconds = time.monotonic() - start_time
    with expect_known_bug("LZ1", is_race=True):
        assert close_seconds < 0.02
