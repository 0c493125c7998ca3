"""Updates that the followers have only in the journal of their host's proxy."""

import contextlib
import os
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest
from counter_load import CounterLoad
from local_cluster import is_process_running, kill_process, run_minitx, run_program, wait_until
from loopback_hosts import reserve_hosts
from salvaged_clusters import salvage_cluster

import minitx

# With this timeout, a stall of a busy machine causes no failover.
SETTINGS = ["always_relay_local_replicas = true", 'primary_timeout = "2s"']
UPDATE_TIMEOUT_SECONDS = 60.0
OTHER_USER_ID = 65532


def get_journal_link(replica):
    directory = Path(replica["data_directory"])
    return max(directory.glob("host.journal.*"), default=directory / "host.journal")


def wait_for_journals(cluster, node_count=1):
    def count_granted_followers():
        return sum(
            replica["statistics"].get("uses_host_journal", 0)
            for node in cluster.get_status()["nodes"] for replica in node["replicas"]
        )

    wait_until(lambda: count_granted_followers() == 2 * node_count, "the followers' grants")


def wait_until_journal_is_refused(cluster, log_pattern):
    with CounterLoad(cluster, node_count=1) as load:
        wait_until(
            lambda: any(
                re.search("syncs? each batch", path.read_text())
                for path in cluster.directory.glob(log_pattern)
            ),
            f"the reason in {log_pattern}",
        )
        load.wait_for_commits()
    assert not any(get_journal_link(replica).exists() for replica in cluster.get_replicas(0))


def create_cluster(allocate_cluster, node_count=1):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--nodes", node_count, "--node-size", "16MiB",
               "--hosts", *reserve_hosts(1), "--data-root", cluster.directory)
    cluster.add_settings(*SETTINGS)
    return cluster


@pytest.fixture
def cluster(allocate_cluster):
    cluster = create_cluster(allocate_cluster)
    cluster.start("--format")
    wait_for_journals(cluster)
    return cluster


def increment_counter(session, timeout=UPDATE_TIMEOUT_SECONDS):
    assert session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=timeout).committed


def read_counter(cluster):
    with minitx.connect(str(cluster.cluster_file)) as client:
        transaction = minitx.Minitransaction().read(0, 0, 8)
        result = client.create_session().execute(transaction, timeout=UPDATE_TIMEOUT_SECONDS)
    return int.from_bytes(result.reads[0], "little")


def commit_through_journals(cluster):
    """Pauses both followers, and returns them with the counter, which only the proxy has synced."""
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        # The receipts start once a follower has synced a journaled batch itself.
        for _ in range(3):
            increment_counter(session)
            wait_until(
                lambda: len({replica["synced_lsn"] for replica in cluster.get_replicas(0)}) == 1,
                "equal synced LSNs",
            )
        followers = cluster.get_replicas(0, "follower")
        for follower in followers:
            os.kill(follower["pid"], signal.SIGSTOP)
        for _ in range(3):
            increment_counter(session)
    return followers, 6


def crash_after_journaled_updates(cluster):
    """Returns the primary, the followers and the counter."""
    primary = cluster.get_primary(0)
    followers, counter = commit_through_journals(cluster)
    for pid in [cluster.find_proxy_pid(), *(replica["pid"] for replica in [primary, *followers])]:
        kill_process(pid)
    cluster.stop("--kill")
    return primary, followers, counter


def test_followers_recover_without_the_files_of_the_proxy_and_the_primary(cluster):
    primary, followers, expected_counter = crash_after_journaled_updates(cluster)
    assert len({get_journal_link(replica).stat().st_ino for replica in followers}) == 2
    shutil.rmtree(primary["data_directory"])
    for path in cluster.directory.glob("host.journal-*"):
        path.unlink()
    cluster.start()
    assert read_counter(cluster) == expected_counter


def test_copy_of_a_data_directory_includes_the_journal(cluster):
    primary, followers, expected_counter = crash_after_journaled_updates(cluster)
    shutil.rmtree(primary["data_directory"])
    for follower in followers:
        directory = Path(follower["data_directory"])
        shutil.copytree(directory, cluster.directory / "copy")
        shutil.rmtree(directory)
        (cluster.directory / "copy").rename(directory)
    cluster.add_settings("use_proxy = false")
    cluster.start()
    assert read_counter(cluster) == expected_counter


def copy_over_crashed_follower(cluster, follower, copy):
    """Returns whether the copy has left the file unchanged that other followers may link."""
    shared_file = cluster.directory / "shared"
    os.link(get_journal_link(follower), shared_file)
    contents = shared_file.read_bytes()
    run_program("cp", "-r", f"{copy}/.", follower["data_directory"])
    return shared_file.read_bytes() == contents


def test_copy_from_an_earlier_run_overwrites_no_journal(cluster, tmp_path):
    _, followers, _ = crash_after_journaled_updates(cluster)
    for follower in followers:
        shutil.copytree(follower["data_directory"], tmp_path / follower["address"])
    cluster.start()
    wait_for_journals(cluster)
    cluster.stop("--kill")
    linked_followers = [each for each in followers if get_journal_link(each).exists()]
    follower = linked_followers[0]
    assert copy_over_crashed_follower(cluster, follower, tmp_path / follower["address"])


def link_journal(follower, path):
    """Fails if the follower has just renamed its link."""
    with contextlib.suppress(FileNotFoundError):
        os.link(get_journal_link(follower), path)
        return True


def copy_paused_follower(follower, destination):
    os.kill(follower["pid"], signal.SIGSTOP)

    def copy_directory():
        """Fails if a rename was in flight."""
        with contextlib.suppress(shutil.Error):
            return shutil.copytree(follower["data_directory"], destination, dirs_exist_ok=True)

    return wait_until(copy_directory, "a copy of the directory")


def test_copy_of_a_running_follower_overwrites_no_journal_later(cluster, tmp_path):
    follower = cluster.get_replicas(0, "follower")[0]
    copy = copy_paused_follower(follower, tmp_path / "copy")
    os.kill(follower["pid"], signal.SIGCONT)
    with CounterLoad(cluster, node_count=1) as load:
        load.wait_for_commits()
        wait_until(lambda: not (copy / get_journal_link(follower).name).exists(), "a new name")
    wait_for_journals(cluster)
    cluster.stop("--kill")
    assert copy_over_crashed_follower(cluster, follower, copy)


@pytest.mark.parametrize("recovery", ["restart", "salvage"])
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_copy_over_a_link_of_the_journal_loses_no_update(
    cluster, allocate_cluster, tmp_path, recovery, is_interrupted
):
    """Each `other` directory stands for the follower of another node that shares the file."""
    directories = {}
    for follower in cluster.get_replicas(0, "follower"):
        other = directories[follower["address"]] = tmp_path / follower["address"]
        (other / "live").mkdir(parents=True)
        wait_until(lambda: link_journal(follower, other / "live" / "link"), "the link")
        shutil.copytree(other / "live", other / "old")
        if is_interrupted:
            os.truncate(other / "old" / "link", 4096)
    primary, _, expected_counter = crash_after_journaled_updates(cluster)
    # The primary may have synced none of the last updates.
    shutil.rmtree(primary["data_directory"])
    for other in directories.values():
        run_program("cp", "-r", f"{other}/old/.", other / "live")
    if recovery == "salvage":
        source, cluster = cluster, allocate_cluster()
        assert salvage_cluster(source, cluster)["is_lossless"]
    else:
        cluster.start()
    assert read_counter(cluster) == expected_counter


def test_mirror_stays_as_long_as_a_directory_links_its_file(cluster):
    follower = cluster.get_replicas(0, "follower")[0]
    kill_process(follower["pid"])
    wait_until(lambda: not is_process_running(follower["pid"]), "the follower's exit")
    link = get_journal_link(follower)
    cluster.stop()
    path, mirror_path = sorted(cluster.directory.glob("host.journal-*"))
    assert path.samefile(link) and mirror_path.name == f"{path.name}.mirror"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_proxy_that_stops_before_its_followers_leaves_no_journal(cluster, signal_number):
    proxy_pid = cluster.find_proxy_pid()
    with contextlib.ExitStack() as stack:
        # A running follower may remove its link before the proxy has counted the links.
        for follower in cluster.get_replicas(0, "follower"):
            os.kill(follower["pid"], signal.SIGSTOP)
            stack.callback(os.kill, follower["pid"], signal.SIGCONT)
        kill_process(proxy_pid, signal_number)
    cluster.stop()
    assert not list(cluster.directory.glob("*/host.journal*"))
    assert not list(cluster.directory.glob("host.journal-*"))


def list_journal_files(cluster):
    """Omits the mirrors."""
    return [path for path in cluster.directory.glob("host.journal-*") if path.suffix != ".mirror"]


def test_deletion_of_the_files_of_a_killed_proxy_keeps_their_mirrors(cluster):
    _, _, expected_counter = crash_after_journaled_updates(cluster)
    for path in list_journal_files(cluster):
        path.unlink()
    mirror_paths = list(cluster.directory.glob("host.journal-*"))
    cluster.start()
    assert read_counter(cluster) == expected_counter
    # The new proxy ends the earlier files when it creates its own. A follower that has not
    # restarted by then may need a mirror.
    wait_for_journals(cluster)
    cluster.stop()
    assert mirror_paths and all(path.exists() for path in mirror_paths)


def test_old_copy_of_an_idle_follower_overwrites_no_journal(cluster, tmp_path):
    follower = cluster.get_replicas(0, "follower")[0]
    copy = copy_paused_follower(follower, tmp_path / "copy")
    os.kill(follower["pid"], signal.SIGCONT)
    wait_until(lambda: not (copy / get_journal_link(follower).name).exists(), "a new name")
    os.kill(follower["pid"], signal.SIGSTOP)
    cluster.run("exec", "add 0 0 1", "--timeout", "60s")
    kill_process(cluster.find_proxy_pid())
    cluster.stop("--kill")
    assert copy_over_crashed_follower(cluster, follower, copy)


def test_replacement_and_backup_get_the_journaled_updates(cluster, allocate_cluster, tmp_path):
    primary, _, expected_counter = crash_after_journaled_updates(cluster)
    shutil.rmtree(primary["data_directory"])
    cluster.start()
    cluster.run("replace", "--node", 0, "--replica", 0, "--with", *reserve_hosts(1),
                "--data-directory", cluster.directory / "replacement")
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("backup", "--output", tmp_path / "backup")
    restored = allocate_cluster()
    run_minitx("restore", "--from", tmp_path / "backup", "--dir", restored.directory)
    restored.start()
    assert read_counter(restored) == expected_counter


@pytest.mark.parametrize("damage", ["missing", "zeroed", "truncated"])
def test_damaged_journal_is_reported_and_loses_nothing(cluster, damage):
    _, followers, expected_counter = crash_after_journaled_updates(cluster)
    path = get_journal_link(followers[0])
    data = path.read_bytes()
    path.unlink()
    if damage != "missing":
        path.write_bytes(bytes(len(data)) if damage == "zeroed" else data[:4096])
    cluster.start()
    cluster.wait_until_healthy()
    assert read_counter(cluster) == expected_counter
    log = (cluster.directory / f"{path.parent.name}.log").read_text()
    # The metadata has the grant of a missing link, but not its serial.
    expected_path = str(path).rpartition("-")[0] + "-*" if damage == "missing" else str(path)
    assert expected_path in log


@pytest.mark.parametrize("target", ["primary", "follower", "proxy"])
def test_journals_return_after_a_kill_under_load(cluster, target):
    with CounterLoad(cluster, node_count=1) as load:
        load.wait_for_commits()
        kill_process(
            cluster.find_proxy_pid() if target == "proxy"
            else cluster.get_replicas(0, target)[0]["pid"]
        )
        load.wait_for_commits()
        cluster.start()
        cluster.wait_until_healthy()
        wait_for_journals(cluster)
        load.wait_for_commits()


def test_followers_of_different_nodes_share_a_file(allocate_cluster):
    cluster = create_cluster(allocate_cluster, node_count=20)
    cluster.start("--format")
    wait_for_journals(cluster, node_count=20)
    cluster.stop("--kill")
    links = list(cluster.directory.glob("*/host.journal.*"))
    # Two files for each of at most eight threads.
    assert len({link.stat().st_ino for link in links}) <= 16 < len(links)


def test_data_directories_on_another_mount_work_without_a_journal(allocate_cluster):
    cluster = create_cluster(allocate_cluster)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_mount:
        for index in range(3):
            directory = Path(other_mount) / str(index)
            directory.mkdir()
            (cluster.directory / f"node-0-{index}").symlink_to(directory)
        cluster.start("--format")
        wait_until_journal_is_refused(cluster, "node-0-*.log")
        cluster.stop()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the owner requires root")
def test_proxy_creates_no_file_in_the_directory_of_another_user(allocate_cluster):
    cluster = create_cluster(allocate_cluster)
    cluster.start("--format")
    cluster.stop()
    os.chown(cluster.directory, OTHER_USER_ID, OTHER_USER_ID)
    cluster.start()
    wait_until_journal_is_refused(cluster, "proxy*.log")
    assert list(cluster.directory.glob("host.journal*")) == []


def test_graceful_stop_leaves_no_journal(cluster):
    with CounterLoad(cluster, node_count=1) as load:
        load.wait_for_commits()
    cluster.stop()
    assert list(cluster.directory.rglob("host.journal*")) == []


def test_reads_without_updates_cause_no_failover(cluster):
    """The proxy answers the reads, so the followers hear only heartbeats of the primary."""
    failure_epoch = cluster.get_status()["failure_epoch"]
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        increment_counter(session)
        deadline = time.monotonic() + 5.0
        while time.monotonic() < deadline:
            assert session.execute(minitx.Minitransaction().read(0, 0, 1)).reads == [b"\x01"]
            time.sleep(0.05)
    assert cluster.get_status()["failure_epoch"] == failure_epoch
