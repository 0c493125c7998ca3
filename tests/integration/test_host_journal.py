"""Updates that the followers have only in the journal of their host's proxy."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from counter_load import CounterLoad
from local_cluster import kill_process, run_minitx, wait_until
from loopback_hosts import reserve_hosts

import minitx

# Twice the time for which a follower waits for a heartbeat on a monitored connection.
READ_SECONDS = 4.0


def list_journal_links(replica):
    return list(Path(replica["data_directory"]).glob("journal-*"))


def start_journaled_cluster(allocate_cluster, *settings):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--nodes", 1, "--hosts", *reserve_hosts(1),
               "--data-root", cluster.directory)
    cluster.add_settings("\n".join(["always_relay_local_clients = true", *settings]))
    cluster.start("--format")
    wait_until(lambda: all(map(list_journal_links, cluster.get_replicas(0, "follower"))),
               "the followers' journal links")
    return cluster


@pytest.fixture
def cluster(allocate_cluster):
    return start_journaled_cluster(allocate_cluster)


def add_to_counter(cluster, count):
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        for _ in range(count):
            assert session.execute(minitx.Minitransaction().add(0, 0, 1)).committed
        result = session.execute(minitx.Minitransaction().read(0, 0, 8), timeout=60.0)
    return int.from_bytes(result.reads[0], "little")


def crash_with_updates_only_in_journals(cluster):
    """Returns the followers and the counter. The primary's data directory is lost."""
    primary, followers = cluster.get_primary(0), cluster.get_replicas(0, "follower")
    add_to_counter(cluster, 100)
    for follower in followers:
        os.kill(follower["pid"], signal.SIGSTOP)
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        for _ in range(5):
            assert session.execute(minitx.Minitransaction().add(0, 0, 1)).committed
    for pid in [cluster.find_proxy_pid(), *(replica["pid"] for replica in [primary, *followers])]:
        kill_process(pid)
    cluster.stop("--kill")
    shutil.rmtree(primary["data_directory"])
    return followers, 105


def test_followers_recover_without_the_proxys_files(cluster):
    followers, expected_counter = crash_with_updates_only_in_journals(cluster)
    assert len({path.stat().st_ino for replica in followers
                for path in list_journal_links(replica)}) == 2
    for directory in cluster.directory.glob("journal-*"):
        shutil.rmtree(directory)
    cluster.start()
    assert add_to_counter(cluster, 0) == expected_counter


@pytest.mark.parametrize("damage", ["missing", "zeroed"])
def test_one_lost_journal_loses_nothing(cluster, damage):
    followers, expected_counter = crash_with_updates_only_in_journals(cluster)
    for path in list_journal_links(followers[0]):
        if damage == "missing":
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))
    cluster.start()
    assert add_to_counter(cluster, 0) == expected_counter


@pytest.mark.parametrize("target", ["primary", "follower", "proxy"])
def test_journals_return_after_a_kill_under_load(cluster, target):
    with CounterLoad(cluster, node_count=1) as load:
        load.wait_for_commits()
        kill_process(cluster.find_proxy_pid() if target == "proxy"
                     else cluster.get_replicas(0, target)[0]["pid"])
        load.wait_for_commits()
        cluster.start()
        cluster.wait_until_healthy()
        wait_until(lambda: [len(list_journal_links(replica))
                            for replica in cluster.get_replicas(0, "follower")] == [1, 1],
                   "one journal link per follower")
        load.wait_for_commits()


def test_graceful_stop_leaves_no_journal(cluster):
    add_to_counter(cluster, 100)
    cluster.stop()
    assert list(cluster.directory.glob("*/journal-*")) == []


def test_reads_without_updates_cause_no_failover(allocate_cluster):
    """The proxy answers the reads, so the followers hear only heartbeats of the primary."""
    # With this timeout, a stall of a busy machine is no silence.
    cluster = start_journaled_cluster(allocate_cluster, 'primary_timeout = "2s"')
    add_to_counter(cluster, 1)
    failure_epoch = cluster.get_status()["failure_epoch"]
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        deadline = time.monotonic() + READ_SECONDS
        while time.monotonic() < deadline:
            assert session.execute(minitx.Minitransaction().read(0, 0, 1)).reads == [b"\x01"]
            time.sleep(0.05)
    assert cluster.get_status()["failure_epoch"] == failure_epoch
