"""Power losses while a host journal holds a follower's only copy of a durable update."""

import json
import os
import signal
import subprocess
from dataclasses import dataclass

import minitx
import pytest

from promises.backups import restore_cluster
from promises.cluster import Cluster
from promises.environment import wait_until
from promises.faults.damage import erase_disk
from promises.faults.waits import wait_until_refused
from promises.journals import get_journal_link, remove_journal_mirrors
from promises.probes import read_bytes
from promises.server import Server, power_off_servers

TIMEOUT_SECONDS = 60.0


@dataclass
class JournaledUpdate:
    """The cluster is stopped. The disk of the primary is empty, and one follower lags."""

    cluster: Cluster
    # Its journal has the update, and its log does not.
    follower: Server
    # The bytes that the update wrote at offset 0.
    data: bytes

    def restart_and_read(self):
        self.cluster.start_servers()
        self.cluster.wait_until_healthy()
        arguments = ("read", 0, 0, len(self.data), "--raw", "--timeout", "60s")
        return self.cluster.run_command(*arguments).encode()


def write_behind_paused_follower(session, follower, data):
    """Returns True, and leaves `follower` paused, if its proxy has acknowledged `data`."""
    # The proxy sends receipts once the follower has synced a journaled batch itself.
    session.execute(minitx.Minitransaction().add(0, 64, 1), timeout=TIMEOUT_SECONDS)
    follower.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, follower.get_pid(), os.WSTOPPED)
    try:
        return session.execute(minitx.Minitransaction().write(0, 0, data), timeout=1).committed
    except (minitx.AbortedError, minitx.OutcomeUnknownError):
        follower.send_signal(signal.SIGCONT)
        return False


@pytest.fixture
def update(start_cluster):
    cluster = start_cluster(
        3, use_fault_disks=True, use_proxies=True, node_count=2,
        settings={"always_relay_local_replicas": True, "primary_timeout": "120s"},
    )
    primary = cluster.wait_until_healthy()[0]
    follower, lagging_follower = (each for each in cluster.get_replicas(0) if each != primary)
    lagging_follower.kill_process()
    lagging_follower.wait_for_exit()
    values = []
    with minitx.connect(cluster.cluster_file, timeout=TIMEOUT_SECONDS) as client:
        session = client.create_session()

        def write_next_value():
            values.append(b"update %08d" % len(values))
            return write_behind_paused_follower(session, follower, values[-1])

        wait_until(write_next_value, "a commit with a receipt of the proxy")
        for server in cluster.get_servers():
            server.send_disk_command("freeze")
        power_off_servers(cluster.proxies + cluster.get_servers())
    erase_disk(primary)
    return JournaledUpdate(cluster, follower, values[-1])


def test_restart_recovers_the_update_from_the_journal(update):
    assert update.restart_and_read() == update.data


def test_copy_of_the_directory_has_the_update(update):
    directory = update.follower.data_directory
    copy = update.cluster.directory / "copy"
    subprocess.run(["cp", "-r", directory, copy], check=True)
    erase_disk(update.follower)
    copy.rename(directory)
    assert update.restart_and_read() == update.data


DAMAGES = {
    "missing": lambda path: path.unlink(),
    "truncated": lambda path: os.truncate(path, 4096),
    "zeroed": lambda path: path.write_bytes(bytes(path.stat().st_size)),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_node_waits_until_a_damaged_journal_returns(update, damage):
    path = get_journal_link(update.follower)
    original_bytes = path.read_bytes()
    DAMAGES[damage](path)
    remove_journal_mirrors(update.follower)
    update.cluster.start_servers()
    wait_until_refused(update.cluster, 0, "lost_copies")
    update.follower.kill_process()
    update.follower.wait_for_exit()
    path.write_bytes(original_bytes)
    assert update.restart_and_read() == update.data


@pytest.mark.parametrize("damage", ["truncated", "zeroed"])
def test_mirror_of_a_damaged_journal_survives_the_power_loss(update, damage):
    DAMAGES[damage](get_journal_link(update.follower))
    assert update.restart_and_read() == update.data


def run_salvage(cluster, output_directory):
    for server in cluster.get_servers():
        server.send_disk_command("heal")
    return cluster.execute_command("salvage", "--output", output_directory, "--json")


def test_salvage_exports_the_update(update, tmp_path):
    result = run_salvage(update.cluster, tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["is_lossless"]
    with (
        restore_cluster(tmp_path / "backup") as cluster_file,
        minitx.connect(cluster_file, timeout=TIMEOUT_SECONDS) as client,
    ):
        assert read_bytes(client.create_session(), 0, len(update.data)) == update.data


def test_salvage_reports_a_missing_journal(update, tmp_path):
    get_journal_link(update.follower).unlink()
    result = run_salvage(update.cluster, tmp_path / "backup")
    assert result.returncode == 1
    assert "--accept-data-loss" in result.stderr
