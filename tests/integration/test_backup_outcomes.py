"""A log that ends between votes and their revocation commits no aborted update."""

import itertools
import json
import random
import shutil
from pathlib import Path
from typing import NamedTuple

import pytest
from local_cluster import LocalCluster, run_minitx, wait_until
from threaded_load import ThreadedLoad

import minitx

NODE_IDS = (0, 1)
WRITER_COUNT = 16
MAX_UPDATE_COUNT = 4 << 20
MIN_TIMEOUT_SECONDS = 50e-6


class RevokingWorkload(ThreadedLoad):
    """Update N sets byte N on both nodes, with a timeout near the time that its votes take."""

    def __init__(self, cluster):
        super().__init__(cluster, WRITER_COUNT)
        self.update_indexes = itertools.count()
        self.durable_indexes = []
        self.aborted_indexes = []

    def run_session(self, session, thread_index):
        timeout = 0.002
        while not self.is_stopping and (index := next(self.update_indexes)) < MAX_UPDATE_COUNT:
            transaction = minitx.Minitransaction()
            for node_id in NODE_IDS:
                transaction.write(node_id, index, b"\1")
            is_committed = self.execute_update(session, transaction, timeout * random.uniform(1, 2))
            (self.durable_indexes if is_committed else self.aborted_indexes).append(index)
            # About two of three updates abort, whatever the speed of the machine.
            timeout = max(timeout * (0.8 if is_committed else 1.12), MIN_TIMEOUT_SECONDS)

    @staticmethod
    def execute_update(session, transaction, timeout):
        try:
            try:
                return session.execute(transaction, timeout=timeout).committed
            except minitx.OutcomeUnknownError as error:
                is_committed = session.get_outcome(error.transaction_id, timeout=60.0).committed
                session.wait_until_durable(timeout=60.0)
                return is_committed
        except minitx.AbortedError:
            return False


class RevokedBackup(NamedTuple):
    """A backup that holds all the votes of an update that was aborted after the cut."""

    directory: Path
    # Stopped.
    cluster: LocalCluster
    # The updates that were durable before the backup started.
    durable_indexes: set[int]
    aborted_indexes: set[int]


def load_catalog(backup_directory):
    return json.loads((backup_directory / "backup.json").read_text())


def has_revoked_update(backup_directory):
    """Returns whether all the votes of an aborted update are open at the cut."""
    first, second = (node["open_votes"] for node in load_catalog(backup_directory)["nodes"])
    return any(not vote["is_committed"] and vote in second for vote in first)


def remove_vote_outcomes(backup_directory):
    """Converts the backup to the format of release 0.2.1, which differs only in backup.json."""
    catalog = load_catalog(backup_directory)
    catalog["version"] = 1
    for node in catalog["nodes"]:
        del node["open_votes"]
    (backup_directory / "backup.json").write_text(json.dumps(catalog))


@pytest.fixture
def revoked_backup(start_cluster, replica_count, tmp_path):
    """Yields a RevokedBackup."""
    cluster = start_cluster(node_count=len(NODE_IDS), replica_count=replica_count)
    directory = tmp_path / "backup"
    durable_indexes = []

    def take_backup():
        shutil.rmtree(directory, ignore_errors=True)
        durable_indexes[:] = workload.durable_indexes
        cluster.run("backup", "--output", directory)
        return has_revoked_update(directory)

    with RevokingWorkload(cluster) as workload:
        wait_until(lambda: workload.durable_indexes, "a durable update")
        wait_until(take_backup, "a backup whose cut precedes a revocation", timeout=120)
    cluster.stop()
    yield RevokedBackup(directory, cluster, set(durable_indexes), set(workload.aborted_indexes))
    shutil.rmtree(directory)


def read_applied_indexes(cluster):
    """Asserts that no update is on one node only."""
    transaction = minitx.Minitransaction()
    for node_id in NODE_IDS:
        transaction.read(node_id, 0, MAX_UPDATE_COUNT)
    with minitx.connect(str(cluster.cluster_file)) as client:
        first, second = client.create_session().execute(transaction, timeout=60.0).reads
    assert first == second
    return {index for index, byte in enumerate(first.rstrip(b"\0")) if byte}


def test_restore_omits_the_updates_that_were_aborted_after_the_cut(
    revoked_backup, allocate_cluster, replica_count
):
    directory, _, durable_indexes, aborted_indexes = revoked_backup
    cluster = allocate_cluster()
    result = run_minitx(
        "restore", "--from", directory, "--dir", cluster.directory, "--replicas", replica_count
    )
    assert "warning" not in result.stderr
    cluster.start()
    applied_indexes = read_applied_indexes(cluster)
    assert applied_indexes & aborted_indexes == set()
    assert durable_indexes - applied_indexes == set()

    catalog = load_catalog(directory)
    catalog["nodes"][1]["open_votes"].pop()
    (directory / "backup.json").write_text(json.dumps(catalog))
    assert "its open votes differ" in run_minitx("inspect", directory, check=False).stderr


def test_backup_without_outcomes_omits_and_reports_its_undecided_updates(
    revoked_backup, allocate_cluster, tmp_path
):
    directory, _, _, aborted_indexes = revoked_backup
    remove_vote_outcomes(directory)
    undecided_count = json.loads(run_minitx("inspect", directory, "--json").stdout)[
        "undecided_update_count"
    ]
    assert undecided_count > 0
    cluster = allocate_cluster()
    restore = ("restore", "--from", directory, "--dir", cluster.directory)
    assert f"omits {undecided_count} update" in run_minitx(*restore, "--replicas", 1).stderr
    cluster.start()
    assert read_applied_indexes(cluster) & aborted_indexes == set()

    # One node's votes cannot be decided without the other node's log.
    cluster.stop()
    shutil.rmtree(cluster.directory / "node-0-0")
    (directory / "node-1").rename(tmp_path / "node-1")
    error = run_minitx(*restore, "--node", 0, check=False).stderr
    assert "needs the directories of all its nodes" in error


def test_forced_recovery_from_old_disks_commits_no_aborted_update(revoked_backup):
    directory, cluster, _, aborted_indexes = revoked_backup
    # The new ballots prove to the manager that the disks below are old.
    cluster.start()
    cluster.stop()
    # A node's copy in the backup is what its disks held at the cut.
    for node_id in NODE_IDS:
        for data_directory in filter(Path.is_dir, cluster.directory.glob(f"node-{node_id}-*")):
            shutil.rmtree(data_directory)
            shutil.copytree(directory / f"node-{node_id}", data_directory)
    run_minitx("up", "--dir", cluster.directory, "--timeout", "1s", check=False)
    for node_id in NODE_IDS:
        wait_until(
            lambda: cluster.get_status()["nodes"][node_id]["needs_operator"],
            f"node_id={node_id} to wait for an operator",
        )
        cluster.run("force-recovery", "--node", node_id, "--accept-data-loss")
    assert read_applied_indexes(cluster) & aborted_indexes == set()


def test_backup_of_a_restored_cluster_has_no_aborted_update(revoked_backup, allocate_cluster):
    directory, _, durable_indexes, aborted_indexes = revoked_backup
    for _ in range(2):
        cluster = allocate_cluster()
        run_minitx("restore", "--from", directory, "--dir", cluster.directory, "--replicas", 1)
        # The restored nodes and their manager crash at once.
        cluster.start()
        cluster.stop("--kill")
        shutil.rmtree(cluster.directory / "manager-0")
        cluster.start()
        directory = cluster.directory / "backup"
        cluster.run("backup", "--output", directory)
    applied_indexes = read_applied_indexes(cluster)
    assert applied_indexes & aborted_indexes == set() and durable_indexes <= applied_indexes
