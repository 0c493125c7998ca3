"""A node whose replicas all return with old copies of their data directories."""

import shutil
import subprocess
import time

import minitx
import pytest
from local_cluster import MINITX, wait_until
from loopback_hosts import reserve_hosts
from mounts import pause_process
from pausable_client import PausableClient
from salvaged_clusters import list_incomplete_nodes, salvage_cluster
from witness_wait import start_without_peer

WRITE_COUNT = 20


def copy_directories(cluster, name, *patterns):
    """Copies data directories, whose servers must be idle or stopped."""
    for pattern in patterns:
        for directory in cluster.directory.glob(pattern):
            shutil.copytree(directory, cluster.directory / name / directory.name)


def restore_directories(cluster, name):
    for directory in (cluster.directory / name).iterdir():
        shutil.rmtree(cluster.directory / directory.name)
        shutil.copytree(directory, cluster.directory / directory.name)


@pytest.fixture
def cluster(start_cluster, replica_count):
    """Two nodes whose counters are 1, and the copy "old" of node 0 from its current ballot."""
    cluster = start_cluster(node_count=2, replica_count=replica_count, node_size="8MiB")
    # Separately, so that node 1 has no reason to ask node 0 for its persisted LSN later.
    for node_id in (0, 1):
        cluster.run("exec", f"add {node_id} 0 1")
    # A copy of a running node misses no ballot, so only a persisted LSN can expose it.
    wait_until(lambda: is_synced(cluster), "the syncs of node 0")
    copy_directories(cluster, "old", "node-0-?")
    return cluster


def is_synced(cluster):
    replicas = cluster.get_replicas(0)
    lsns = {replica[key] for replica in replicas for key in ("last_lsn", "synced_lsn")}
    return len(lsns) == 1 and not any(
        replica["statistics"].get("client_count") for replica in replicas
    )


def increment_counters(session, *node_ids):
    for _ in range(WRITE_COUNT):
        transaction = minitx.Minitransaction()
        for node_id in node_ids:
            transaction.add(node_id, 0, 1)
        assert session.execute(transaction).durable


def read_counter(session, node_id):
    result = session.execute(minitx.Minitransaction().read(node_id, 0, 8), timeout=30)
    return int.from_bytes(result.reads[0], "little")


def read_counter_as_new_client(cluster, node_id):
    with minitx.connect(cluster.cluster_file) as client:
        return read_counter(client.create_session(), node_id)


def connect_without_manager(cluster):
    """No manager learns of any record that the client causes."""
    cluster.stop("--kill", "--manager", 0)
    return minitx.connect(cluster.cluster_file)


def write_both_nodes_without_manager(cluster):
    """Afterwards only node 1 knows that node 0 has persisted the updates."""
    with connect_without_manager(cluster) as client:
        increment_counters(client.create_session(), 0, 1)
    wait_until(
        lambda: cluster.get_primary(1)["statistics"]["speculative_commit_count"] == 0,
        "node 1 to see that the updates are persisted",
    )


def sync_peer_log(cluster):
    cluster.run("write", 1, 8, "sync")


def wait_until_peer_has_asked_node(cluster):
    """Node 1 releases the updates' outcomes once node 0 itself has sent its persisted LSN."""
    wait_until(
        lambda: cluster.get_primary(1)["statistics"]["kept_outcome_count"] == 0,
        "the release of the outcomes on node 1",
    )
    # The record with that LSN follows 20 ms later.
    time.sleep(0.2)
    sync_peer_log(cluster)


def replace_with_old_copy(cluster):
    cluster.stop("--kill", "--node", 0)
    copy_directories(cluster, "current", "node-0-?")
    restore_directories(cluster, "old")


def start_processes(cluster, *arguments):
    """`up` fails if node 0 does not become available."""
    cluster.run("up", "--timeout", "100ms", *arguments, check=False)


def start_processes_without_client(cluster, client_pid):
    """The paused client misses the manager's poll, so node 0 serves before it sends its proof."""
    with pause_process(client_pid):
        cluster.start()


def expect_waiting_node(cluster, reason="the data directory is old"):
    def get_wait_reason():
        nodes = cluster.get_status().get("nodes")
        return nodes[0]["wait_reason"] if nodes and nodes[0]["needs_operator"] else ""

    wait_until(lambda: reason in get_wait_reason(), f"wait_reason={reason!r}")
    status = cluster.get_status()
    assert not status["healthy"] and not status["nodes"][0]["available"]
    problem = next(problem for problem in status["problems"] if problem["subject"] == "node 0")
    assert reason in problem["cause"] and "minitx salvage" in problem["next_step"]
    result = cluster.run("read", 0, 0, 8, "--timeout", "300ms", check=False)
    assert result.returncode == 1 and result.stdout == ""


def expect_recovery_on_current_copy(cluster):
    cluster.stop("--node", 0)
    restore_directories(cluster, "current")
    cluster.start()
    assert read_counter_as_new_client(cluster, 0) == 1 + WRITE_COUNT


def salvage_old_copy(cluster, target):
    """Asserts that the cluster cannot resume, and returns `target`, which serves the old bytes."""
    result = cluster.run("resume", "--without", "127.0.0.1", "--disks-destroyed", check=False)
    assert result.returncode == 1 and "minitx salvage" in result.stdout + result.stderr
    report = salvage_cluster(cluster, target, replica_count=len(cluster.get_replicas(0)))
    assert 0 in list_incomplete_nodes(report)
    target.wait_until_healthy()
    assert read_counter_as_new_client(target, 0) == 1
    return target


def test_manager_stores_persisted_lsns_while_replicas_run(cluster):
    state_file = cluster.directory / "manager-0" / "manager-state.0"
    with minitx.connect(cluster.cluster_file) as client:
        increment_counters(client.create_session(), 0)
    wait_until(lambda: is_synced(cluster), "the syncs of node 0")
    # persisted_lsn can still lag, and the manager does not store each of its values.
    last_lsn = cluster.get_primary(0)["last_lsn"].to_bytes(8, "little")
    wait_until(
        lambda: any(last_lsn in path.read_bytes() for path in state_file.parent.iterdir()),
        "the persisted LSN in the manager's state",
    )
    cluster.stop("--kill", "--manager", 0)
    replace_with_old_copy(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster)
    expect_recovery_on_current_copy(cluster)


def test_graceful_stop_stores_the_last_persisted_lsn(cluster):
    with minitx.connect(cluster.cluster_file) as client:
        increment_counters(client.create_session(), 0)
    cluster.stop()
    replace_with_old_copy(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster)


def test_running_peer_exposes_old_disks(cluster):
    write_both_nodes_without_manager(cluster)
    replace_with_old_copy(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster)
    assert read_counter_as_new_client(cluster, 1) == 1 + WRITE_COUNT
    expect_recovery_on_current_copy(cluster)


def test_log_of_restarted_peer_exposes_old_disks(cluster, replica_count):
    write_both_nodes_without_manager(cluster)
    sync_peer_log(cluster)
    cluster.stop("--kill")
    replace_with_old_copy(cluster)
    # With three replicas, node 1 has no quorum and no primary, and only its followers' logs answer.
    for index in range(replica_count // 2, replica_count):
        start_processes(cluster, "--node", 1, "--replica", index)
    start_processes(cluster, "--node", 0)
    start_processes(cluster, "--manager", 0)
    expect_waiting_node(cluster)
    expect_recovery_on_current_copy(cluster)


def test_returning_peer_stops_node_until_it_is_salvaged(cluster, allocate_cluster):
    write_both_nodes_without_manager(cluster)
    wait_until_peer_has_asked_node(cluster)
    cluster.stop("--kill")
    replace_with_old_copy(cluster)
    cluster.start("--manager", 0)
    start_without_peer(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster, "durable updates are lost")
    cluster = salvage_old_copy(cluster, allocate_cluster())
    # No evidence of the loss returns with a restart.
    cluster.stop("--kill")
    cluster.start()
    cluster.wait_until_healthy()
    assert read_counter_as_new_client(cluster, 0) == 1


def test_salvage_overrides_manager_and_peer_and_fences_the_client(cluster, allocate_cluster):
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        increment_counters(session, 0, 1)
        cluster.get_status()
        replace_with_old_copy(cluster)
        start_processes(cluster)
        expect_waiting_node(cluster)
        target = salvage_old_copy(cluster, allocate_cluster())
        with pytest.raises(minitx.AbortedError):
            session.execute(minitx.Minitransaction().read(0, 0, 8), timeout=0.3)
    assert read_counter_as_new_client(target, 1) == 1 + WRITE_COUNT


def test_running_client_keeps_old_disks_from_serving(cluster):
    with connect_without_manager(cluster) as client:
        session = client.create_session()
        increment_counters(session, 0)
        replace_with_old_copy(cluster)
        start_processes(cluster)
        expect_waiting_node(cluster)
        expect_recovery_on_current_copy(cluster)
        assert read_counter(session, 0) == 1 + WRITE_COUNT


def test_client_that_has_seen_more_gets_an_error_and_stops_the_node(cluster, allocate_cluster):
    cluster.stop("--kill", "--manager", 0)
    with PausableClient(cluster) as client:
        increment_counters(client, 0)
        replace_with_old_copy(cluster)
        start_processes_without_client(cluster, client.pid)
        for transaction in (
            minitx.Minitransaction().read(0, 0, 8),
            minitx.Minitransaction().compare(0, 0, bytes(8)),
            minitx.Minitransaction().add(0, 0, 1).add(1, 0, 1),
        ):
            with pytest.raises(minitx.DataLossError, match="minitx salvage"):
                client.execute(transaction, timeout=30)
        assert read_counter(client, 1) == 1

        expect_waiting_node(cluster, "durable updates are lost")
        salvage_old_copy(cluster, allocate_cluster())


def test_running_command_reports_the_loss(cluster):
    cluster.stop("--kill", "--manager", 0)
    command = [
        MINITX, "load", "0", "64", "-", "--chunk-size", "4", "--depth", "1",
        "--cluster", cluster.cluster_file,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        # The second chunk is sent after the first one's result.
        process.stdin.write(b"one two ")
        process.stdin.flush()
        wait_until(lambda: cluster.run("read", 0, 68, 4, "--raw").stdout == "two ", "two chunks")
        replace_with_old_copy(cluster)
        start_processes_without_client(cluster, process.pid)
        _, errors = process.communicate(b"more", timeout=60)
    assert process.returncode == 1 and b"data loss" in errors


@pytest.mark.parametrize("is_loss_in_first_ballot", [True, False])
def test_client_detects_a_reverted_cluster_that_reuses_a_ballot(
    cluster, allocate_cluster, is_loss_in_first_ballot
):
    """Otherwise the copy is taken at the end of the first ballot, so the failure entries match."""
    with PausableClient(cluster) as client:
        if not is_loss_in_first_ballot:
            cluster.stop("--kill")
        copy_directories(cluster, "all", "node-?-?", "manager-?")
        if is_loss_in_first_ballot:
            increment_counters(client, 0)
            cluster.stop("--kill")
        cluster.start()
        increment_counters(client, 0)
        cluster.stop("--kill")
        restore_directories(cluster, "all")
        start_processes_without_client(cluster, client.pid)
        with pytest.raises(minitx.DataLossError):
            read_counter(client, 0)
        expect_waiting_node(cluster, "durable updates are lost")
        salvage_old_copy(cluster, allocate_cluster())


def start_old_majority(cluster):
    """Restarts the manager and two reverted replicas of node 0, which must not serve."""
    cluster.run("exec", "add 0 0 1")
    wait_until(lambda: is_synced(cluster), "the syncs of node 0")
    copy_directories(cluster, "old", "node-0-[01]")
    with minitx.connect(cluster.cluster_file) as client:
        increment_counters(client.create_session(), 0)
    wait_until(lambda: is_synced(cluster), "the syncs of node 0")
    cluster.stop()
    restore_directories(cluster, "old")
    for arguments in [("--manager", 0), ("--replica", 0), ("--replica", 1)]:
        start_processes(cluster, *arguments)
    assert cluster.run("read", 0, 0, 8, "--timeout", "1s", check=False).returncode == 1


def test_old_majority_waits_for_the_current_replica(start_cluster):
    cluster = start_cluster(node_count=1, node_size="8MiB")
    # This node shows that the reverted replicas have not moved the manager.
    cluster.run("add-nodes", "--nodes", 1, "--hosts", ",".join(reserve_hosts()))
    cluster.wait_until_healthy()
    start_old_majority(cluster)
    cluster.start()
    assert read_counter_as_new_client(cluster, 0) == 1 + WRITE_COUNT


@pytest.mark.parametrize("node_count", [1, 2])
def test_old_majority_on_the_only_host_needs_a_salvage(start_cluster, allocate_cluster, node_count):
    cluster = start_cluster(node_count=node_count, node_size="8MiB")
    start_old_majority(cluster)
    # Only a node on other hosts could show that the reverted replicas have not moved the manager.
    start_processes(cluster)
    expect_waiting_node(cluster)
    target = allocate_cluster()
    salvage_cluster(cluster, target)
    assert read_counter_as_new_client(target, 0) == 1 + WRITE_COUNT


def test_peer_exposes_old_disks_to_a_manager_without_state(cluster):
    write_both_nodes_without_manager(cluster)
    sync_peer_log(cluster)
    cluster.stop("--kill")
    replace_with_old_copy(cluster)
    shutil.rmtree(cluster.directory / "manager-0")
    start_processes(cluster)
    expect_waiting_node(cluster)
    assert cluster.run(
        "backup", "--output", cluster.directory / "backup", "--timeout", "300ms", check=False
    ).returncode == 1
    expect_recovery_on_current_copy(cluster)


def test_client_that_has_only_failed_a_compare_gets_an_error(cluster):
    with connect_without_manager(cluster) as writer:
        increment_counters(writer.create_session(), 0)
    with PausableClient(cluster) as client:
        assert not client.execute(minitx.Minitransaction().compare(0, 0, bytes(8))).committed
        replace_with_old_copy(cluster)
        start_processes_without_client(cluster, client.pid)
        with pytest.raises(minitx.DataLossError):
            read_counter(client, 0)


def test_salvaged_cluster_outlasts_the_loss_of_the_manager_state(cluster, allocate_cluster):
    write_both_nodes_without_manager(cluster)
    replace_with_old_copy(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster)
    cluster = salvage_old_copy(cluster, allocate_cluster())
    cluster.stop("--kill")
    shutil.rmtree(cluster.directory / "manager-0")
    cluster.start()
    cluster.wait_until_healthy()
    assert read_counter_as_new_client(cluster, 0) == 1


def test_second_revert_is_not_covered_by_an_earlier_salvage(cluster, allocate_cluster):
    write_both_nodes_without_manager(cluster)
    replace_with_old_copy(cluster)
    start_processes(cluster)
    expect_waiting_node(cluster)
    cluster = salvage_old_copy(cluster, allocate_cluster())
    wait_until(lambda: is_synced(cluster), "the syncs of node 0")
    copy_directories(cluster, "old", "node-0-?")
    write_both_nodes_without_manager(cluster)
    cluster.stop("--kill", "--node", 0)
    restore_directories(cluster, "old")
    start_processes(cluster)
    expect_waiting_node(cluster)


@pytest.mark.parametrize("stops", [[[]], [["--node", 0], ["--kill"]]], ids=["cluster", "node"])
def test_graceful_stop_exposes_a_revert_of_every_node(cluster, stops):
    """The update precedes the stop by milliseconds, and no peer or client remembers it."""
    copy_directories(cluster, "old", "node-1-?")
    cluster.run("exec", "add 0 0 1")
    for arguments in stops:
        cluster.stop(*arguments)
    restore_directories(cluster, "old")
    start_processes(cluster)
    expect_waiting_node(cluster)
