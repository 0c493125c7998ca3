"""Disk faults whose expected result a history cannot express."""

import contextlib
import queue
import random
import subprocess

import minitx
import pytest

from promises.disk import FaultDisk, flip_bits
from promises.environment import MINITX, wait_until
from promises.faults.damage import erase_disk
from promises.probes import check_service, read_bytes, wait_until_results_are_early
from promises.server import power_off_servers

NO_ANSWER = (minitx.AbortedError, minitx.OutcomeUnknownError)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_full_disk_is_reported_and_service_resumes(start_cluster, replica_count):
    cluster = start_cluster(replica_count, use_fault_disks=True)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        data = check_service(session)
        for server in cluster.get_replicas(0):
            server.send_disk_command("full")
        with pytest.raises(NO_ANSWER):
            session.execute(minitx.Minitransaction().write(0, 4096, b"data"), timeout=1.0)
        wait_until(
            lambda: "no space" in cluster.run_command("status", check=False).lower(),
            "status to name the full disk", timeout=20,
        )
        for server in cluster.get_replicas(0):
            server.send_disk_command("heal")
        cluster.wait_until_healthy()
        assert read_bytes(session, 0, len(data)) == data
        check_service(session)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("fault", ["full", "freeze"])
def test_backup_times_out_while_a_node_cannot_sync(start_cluster, replica_count, fault, tmp_path):
    cluster = start_cluster(replica_count, use_fault_disks=True)
    for server in cluster.get_replicas(0):
        server.send_disk_command(fault)
    with pytest.raises(ChildProcessError, match="node 0.* after timeout=1s"):
        cluster.run_command("backup", "--output", tmp_path / "failed", "--timeout", "1s")
    assert not (tmp_path / "failed" / "backup.json").exists()
    for server in cluster.get_replicas(0):
        server.send_disk_command("heal")
    cluster.run_command("backup", "--output", tmp_path / "complete")


def test_backup_and_restore_fail_if_their_output_disk_is_full(start_cluster, tmp_path):
    cluster = start_cluster(use_fault_disks=True)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    mount_point = tmp_path / "mount"
    with contextlib.closing(FaultDisk(tmp_path / "backing", mount_point)) as disk:
        for name in ["backup", "new"]:
            (mount_point / name).mkdir()
        disk.send_command("full")
        with pytest.raises(ChildProcessError, match="No space"):
            cluster.run_command("backup", "--output", mount_point / "backup")
        command = [MINITX, "restore", "--from", tmp_path / "backup", "--dir", mount_point / "new"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1 and "No space" in result.stderr


@pytest.mark.parametrize("seed", range(4))
def test_only_replica_never_serves_a_damaged_or_empty_disk(start_cluster, seed):
    cluster = start_cluster()
    server = cluster.replicas[0]
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        data = check_service(session, length=100_000 * (seed + 1))
        server.request_stop()
        server.wait_for_exit()
        if seed == 0:
            erase_disk(server)
        else:
            assert flip_bits(server.backing_directory, random.Random(seed), count=4 * seed)
        server.start_process()
        try:
            assert read_bytes(session, 0, len(data), timeout=2.0) == data
        except NO_ANSWER:
            server.is_exit_expected = True
            server.check_process()


def write_early_to_frozen_disks(cluster, session, attempt_count=5):
    """Returns the durable bytes of node 0, and the early result of a write over them.

    A slow last sync or a failover rightly withholds that result, so the setup then repeats.
    """
    for _ in range(attempt_count):
        data = check_service(session)
        wait_until_results_are_early(session)
        for server in cluster.get_replicas(0):
            server.send_disk_command("freeze")
        try:
            return data, session.execute(minitx.Minitransaction().write(0, 0, b"lost"), ack="early")
        except NO_ANSWER as error:
            for server in cluster.get_replicas(0):
                server.send_disk_command("heal")
            if isinstance(error, minitx.OutcomeUnknownError):
                with contextlib.suppress(minitx.AbortedError):
                    session.get_outcome(error.transaction_id, timeout=60)
            cluster.wait_until_healthy()
    pytest.fail(f"no early result: attempt_count={attempt_count}")


@pytest.mark.parametrize("replica_count", [1, 3])
def test_idle_session_is_told_of_a_stalled_disk_and_of_the_rollback(start_cluster, replica_count):
    cluster = start_cluster(replica_count, use_fault_disks=True)
    notices, overdue_ids = queue.Queue(), queue.Queue()
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session(
            on_rollback=notices.put, on_durability_overdue=overdue_ids.put
        )
        data, result = write_early_to_frozen_disks(cluster, session)
        assert overdue_ids.get(timeout=60) == result.transaction_id
        # More than 100 ms after the syncs stopped, the node gives no early acknowledgment.
        with pytest.raises(NO_ANSWER):
            transaction = minitx.Minitransaction().write(0, 4096, b"withheld")
            client.create_session().execute(transaction, ack="early", timeout=0.5)
        power_off_servers(cluster.get_replicas(0))
        cluster.start_servers()
        notice = notices.get(timeout=60)
        assert notice.transaction_ids == [result.transaction_id]
        session.acknowledge_rollback(notice.failure_epoch)
        assert read_bytes(session, 0, len(data)) == data
