"""A log that ends between votes and their revocation commits no aborted update."""

import itertools
import json
import random
import shutil
from pathlib import Path
from typing import NamedTuple

import pytest
from local_cluster import LocalCluster, run_minitx, wait_until
from salvaged_clusters import describe_sources, salvage_cluster, start_from_backup
from threaded_workload import ThreadedWorkload

import minitx

NODE_IDS = (0, 1)
WRITER_COUNT = 16
MAX_UPDATE_COUNT = 4 << 20
MIN_TIMEOUT_SECONDS = 50e-6


class RevokingWorkload(ThreadedWorkload):
    """Update N sets byte N on both nodes, with a timeout near the time that its votes take."""

    def __init__(self, cluster):
        super().__init__(cluster, WRITER_COUNT)
        self.update_indexes = itertools.count()
        self.durable_indexes = []
        self.aborted_indexes = []

    def run_writer(self, writer_index):
        session = self.client.create_session()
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


def list_undecided_indexes(report):
    attempts = [attempt for attempt in report["attempts"] if attempt["kind"] == "undecided"]
    return {attempt["ranges"][0]["offset"] for attempt in attempts}


def read_restored_indexes(backup_directory, cluster):
    start_from_backup(backup_directory, cluster)
    return read_applied_indexes(cluster)


def salvage_backup(backup_directory, cluster, *options):
    """Returns the indexes of the applied updates, and of the updates that are undecided."""
    output_directory = cluster.directory / "converted"
    sources = describe_sources([backup_directory])
    result = run_minitx("salvage", "--from", backup_directory, "--output", output_directory,
                        "--json", *options)
    assert describe_sources([backup_directory]) == sources
    undecided_indexes = list_undecided_indexes(json.loads(result.stdout))
    return read_restored_indexes(output_directory, cluster), undecided_indexes


def test_salvage_of_a_backup_equals_its_restore(revoked_backup, allocate_cluster):
    expected_indexes = read_restored_indexes(revoked_backup.directory, allocate_cluster())
    assert salvage_backup(revoked_backup.directory, allocate_cluster()) == (expected_indexes, set())


def test_backup_without_outcomes_keeps_every_committed_update(start_cluster, allocate_cluster):
    source = start_cluster(node_count=2, replica_count=1)
    directory, old_format_directory = source.directory / "backup", source.directory / "old-format"

    def take_backup_with_undecided_commit():
        for path in [directory, old_format_directory]:
            shutil.rmtree(path, ignore_errors=True)
        source.run("backup", "--output", directory)
        remove_vote_outcomes(shutil.copytree(directory, old_format_directory))
        first, second = (node["open_votes"] for node in load_catalog(directory)["nodes"])
        aborted_count = sum(not vote["is_committed"] and vote in second for vote in first)
        report = json.loads(run_minitx("inspect", old_format_directory, "--json").stdout)
        return report["undecided_update_count"] > aborted_count

    with RevokingWorkload(source):
        wait_until(take_backup_with_undecided_commit, "a cut before a commit", timeout=120)
    expected_indexes = read_restored_indexes(directory, allocate_cluster())
    applied_indexes, undecided_indexes = salvage_backup(
        old_format_directory, allocate_cluster(), "--accept-data-loss"
    )
    assert expected_indexes <= applied_indexes <= expected_indexes | undecided_indexes


def test_backup_with_undecided_updates_needs_a_salvage(revoked_backup, allocate_cluster, tmp_path):
    directory, _, _, aborted_indexes = revoked_backup
    remove_vote_outcomes(directory)
    undecided_count = json.loads(run_minitx("inspect", directory, "--json").stdout)[
        "undecided_update_count"
    ]
    assert undecided_count > 0
    cluster = allocate_cluster()
    restore = ("restore", "--from", directory, "--dir", cluster.directory)
    result = run_minitx(*restore, "--replicas", 1, check=False)
    assert result.returncode == 1 and not cluster.directory.exists()
    assert f"of {undecided_count} update" in result.stderr and "minitx salvage" in result.stderr

    result = run_minitx("salvage", "--from", directory, "--output", cluster.directory, check=False)
    assert result.returncode == 1 and "--accept-data-loss" in result.stderr
    assert result.stdout.count("is undecided") == undecided_count
    applied_indexes, undecided_indexes = salvage_backup(
        directory, cluster, "--accept-data-loss", "--abort-undecided"
    )
    assert applied_indexes & aborted_indexes == set() and undecided_indexes & aborted_indexes

    # One node's votes cannot be decided without the other node's log.
    cluster.stop()
    shutil.rmtree(cluster.directory / "node-0-0")
    (directory / "node-1").rename(tmp_path / "node-1")
    error = run_minitx(*restore, "--node", 0, check=False).stderr
    assert "needs the directories of all its nodes" in error


@pytest.mark.parametrize("aborts", [True, False], ids=["abort-undecided", "default"])
def test_salvage_of_old_disks_hides_no_aborted_update(revoked_backup, allocate_cluster, aborts):
    directory, cluster, durable_indexes, aborted_indexes = revoked_backup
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
    result = cluster.run("resume", "--without", "127.0.0.1", "--disks-destroyed", check=False)
    assert result.returncode == 1
    target = allocate_cluster()
    report = salvage_cluster(cluster, target, *["--abort-undecided"] * aborts)
    applied_indexes = read_applied_indexes(target)
    assert durable_indexes <= applied_indexes
    allowed_indexes = set() if aborts else list_undecided_indexes(report)
    assert applied_indexes & aborted_indexes <= allowed_indexes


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
