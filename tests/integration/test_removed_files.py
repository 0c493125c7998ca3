"""Files that are removed from the data directory of a running replica."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import time

import pytest
from local_cluster import MINITX, is_process_running, wait_until
from loopback_hosts import reserve_hosts
from promises.disk import FaultDisk, can_mount_disks

MAX_REWRITE_SECONDS = 60.0


def list_missing_files(cluster, names):
    """Waits for the files, for at most MAX_REWRITE_SECONDS."""
    paths = [cluster.directory / "node-0-0" / name for name in names]
    deadline = time.monotonic() + MAX_REWRITE_SECONDS
    wait_until(
        lambda: all(path.exists() for path in paths) or time.monotonic() > deadline, "the deadline"
    )
    return [path.name for path in paths if not path.exists()]


def test_recreated_directory_has_its_membership(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    assert list_missing_files(cluster, ["membership.0", "membership.1"]) == []
    shutil.rmtree(cluster.directory / "node-0-0", ignore_errors=True)
    cluster.run("write", 0, 4, "more", "--timeout", "60s")
    assert list_missing_files(cluster, ["metadata.0", "manifest.0"]) == []
    missing_names = list_missing_files(cluster, ["membership.0", "membership.1"])
    assert missing_names == []


@pytest.mark.parametrize("scenario", ["reachable", "unreachable", "signaled_twice"])
def test_down_waits_beyond_its_timeout_for_a_repair_from_memory(allocate_cluster, scenario):
    cluster = allocate_cluster()
    cluster.start("--nodes", 1, "--replicas", 1, "--node-size", "256MiB")
    cluster.stop()
    cluster.add_settings('checkpoint_log_bytes = "16MiB"')
    cluster.start()
    data = os.urandom(1 << 20) * 128
    cluster.run("load", 0, 0, "-", input=data, text=False)
    pid = cluster.get_primary(0)["pid"]
    (cluster.directory / "node-0-0" / "extents").unlink()
    log_path = cluster.directory / "node-0-0.log"
    wait_until(lambda: "from memory" in log_path.read_text(), "the start of the repair")
    log_length = log_path.read_text().index("from memory")
    cluster_text = cluster.cluster_file.read_text()
    if scenario == "signaled_twice":
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: "stopping on signal" in log_path.read_text()[log_length:], "the stop")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    elif scenario == "unreachable":
        # `down` finds the processes by their lock files, and none listens at these addresses.
        (other_host,) = reserve_hosts(1)
        cluster.cluster_file.write_text(cluster_text.replace("127.0.0.1:", f"{other_host}:"))
    # The timeout may end the replica after its repair, and the manager, so `down` may fail.
    cluster.run("down", "--timeout", "1ms", check=False)
    cluster.cluster_file.write_text(cluster_text)
    cluster.stop()
    report = cluster.run_json("salvage", "--dry-run", "--verify")
    assert report["nodes"][0]["damaged_ranges"] == [] and report["is_lossless"]
    cluster.start()
    for offset in range(0, len(data), 8 << 20):
        result = cluster.run("read", 0, offset, 8 << 20, "--raw", text=False)
        assert result.stdout == data[:8 << 20]


def test_down_does_not_interrupt_a_stop_that_has_begun(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=3)
    cluster.wait_until_healthy()
    pids = [replica["pid"] for replica in cluster.get_replicas(0)]
    pid = pids.pop(1)
    pids += [manager["pid"] for manager in cluster.get_status()["managers"]]
    log_path = cluster.directory / "node-0-1.log"
    with contextlib.ExitStack() as stack:
        # While all other servers are paused, the replica waits 10 s for its permission to exit.
        for paused_pid in pids:
            os.kill(paused_pid, signal.SIGSTOP)
            stack.callback(os.kill, paused_pid, signal.SIGCONT)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: "stopping on signal" in log_path.read_text(), "the start of the stop")
        result = cluster.run("down", "--node", 0, "--replica", 1, check=False)
    assert "stopped 1 process" in result.stdout
    assert log_path.read_text().count("stopping on signal") == 1


def test_down_lets_a_sole_replica_verify_its_files_beyond_the_timeout(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    for path in cluster.directory.glob("node-0-0/log-*"):
        os.truncate(path, 0)
    result = cluster.run("down", "--node", 0, "--timeout", "1ms", check=False)
    assert "SIGKILL" not in result.stderr
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_down_fails_if_a_stop_does_not_complete(start_cluster, signal_number):
    cluster = start_cluster(node_count=1, replica_count=3)
    cluster.wait_until_healthy()
    pids = [replica["pid"] for replica in cluster.get_replicas(0)]
    pid = pids.pop(1)
    pids += [manager["pid"] for manager in cluster.get_status()["managers"]]
    command = [MINITX, "down", "--dir", cluster.directory, "--node", "0", "--replica", "1"]
    log_path = cluster.directory / "node-0-1.log"
    with contextlib.ExitStack() as stack:
        # The replica then waits for its permission to exit.
        for paused_pid in pids:
            os.kill(paused_pid, signal.SIGSTOP)
            stack.callback(os.kill, paused_pid, signal.SIGCONT)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as down:
            wait_until(lambda: "stopping on signal" in log_path.read_text(), "the stop")
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
            assert "the graceful stop failed for node 0 replica 1" in down.stderr.read()
    assert down.returncode == 1
    cluster.start()
    cluster.wait_until_healthy()
    cluster.stop()


def test_down_fails_if_a_server_can_write_no_file(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=3)
    cluster.wait_until_healthy()
    pid = cluster.get_replicas(0)[1]["pid"]
    os.kill(pid, signal.SIGSTOP)
    # The replica must sync this update, or log its stop, and cannot.
    cluster.run("write", 0, 0, "new", "--timeout", "60s")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, 0))
    result = cluster.run("down", "--node", 0, "--replica", 1, check=False)
    assert result.returncode == 1 and "the graceful stop failed" in result.stderr


@pytest.mark.skipif(not can_mount_disks(), reason="cannot mount a FUSE file system")
def test_second_signal_skips_no_verification_of_a_sole_replica(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("write", 0, 0, "kept")
    cluster.stop()
    directory, log_path = cluster.directory / "node-0-0", cluster.directory / "node-0-0.log"
    backing_directory = directory.rename(tmp_path / "backing")
    with contextlib.ExitStack() as stack:
        disk = FaultDisk(backing_directory, directory)
        stack.callback(disk.close)
        stack.callback(cluster.stop, "--kill")
        stack.callback(disk.send_command, "heal")
        cluster.start()
        pid = cluster.get_primary(0)["pid"]
        disk.send_command("stall")
        # The stop first waits for this update.
        cluster.run("write", 0, 8, "pending", "--timeout", "1s", check=False)
        for path in backing_directory.glob("log-*"):
            with path.open("r+b") as file:
                file.write(bytes(8192))
        for signal_number in (signal.SIGSTOP, signal.SIGINT, signal.SIGTERM, signal.SIGCONT):
            os.kill(pid, signal_number)
        wait_until(lambda: log_path.read_text().count("stopping on signal") == 3, "both signals")
        disk.send_command("heal")
        wait_until(lambda: not is_process_running(pid), "the replica's exit")
        cluster.start()
        assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"
