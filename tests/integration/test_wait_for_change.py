"""Waits for a change on real processes, from Python and from the command line."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import minitx
import pytest
from local_cluster import MINITX, kill_process, list_replicas, wait_until

ZERO = bytes(8)

INTERRUPTED_SCRIPT = """
import sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
try:
    session.wait_for_change(0, 0, bytes(8), timeout=600)
except KeyboardInterrupt:
    print("interrupted", flush=True)
    sys.stdin.read()
"""


def wait_for_watches(cluster, expected_count):
    def count_watches():
        replicas = list_replicas(cluster.get_status())
        return sum(each.get("statistics", {}).get("change_watch_count", 0) for each in replicas)

    wait_until(lambda: count_watches() == expected_count, f"change_watch_count={expected_count}")


def start_wait(pool, client, *arguments, **options):
    return pool.submit(client.create_session().wait_for_change, *arguments, timeout=600, **options)


def test_change_timeout_and_bad_arguments(cluster):
    with ThreadPoolExecutor(3) as pool, minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        result = session.wait_for_change(1, 64, ZERO, timeout=0.01)
        assert (result.changed, result.durable, result.reads) == (False, True, [ZERO])
        plain = start_wait(pool, client, 1, 64, bytearray(8))
        masked = start_wait(pool, client, 1, 64, b"\0", mask=b"\2")
        large = start_wait(pool, client, 1, 0, bytes(65536))
        wait_for_watches(cluster, 3)
        session.execute(minitx.Minitransaction().add(1, 64, 1).add(2, 64, 1))
        assert plain.result(60).changed and plain.result().reads == [b"\1" + bytes(7)]
        assert large.result(60).changed and large.result().reads[0][64] == 1
        wait_for_watches(cluster, 1)
        session.execute(minitx.Minitransaction().add(1, 64, 1))
        assert masked.result(60).reads == [b"\2"]
        for arguments, text in [
            ((0, 0, b""), "min_length=1"),
            ((0, 0, bytes(65537)), "max_length=65536"),
            ((0, 64 << 20, ZERO), "address_space_bytes"),
            ((3, 0, ZERO), "node_id=3"),
            ((0, -1, ZERO), "offset=-1"),
            ((0, 0, "text"), "bytes-like"),
            ((0, 0, ZERO, b"\1"), "mask must be 8 bytes"),
        ]:
            with pytest.raises(minitx.InvalidArgumentError, match=text):
                session.wait_for_change(*arguments)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_change_is_missed_across_a_failover(start_cluster, signal_number):
    cluster = start_cluster(node_count=1)
    with ThreadPoolExecutor(20) as pool, minitx.connect(cluster.cluster_file) as client:
        waits = [start_wait(pool, client, 0, index % 2 * 8, ZERO) for index in range(20)]
        wait_for_watches(cluster, 20)
        os.kill(cluster.get_primary(0)["pid"], signal_number)
        cluster.run("write", 0, 0, "first...", "--timeout", "60s")
        assert [wait.result(60).reads for wait in waits[::2]] == [[b"first..."]] * 10
        assert not any(wait.done() for wait in waits[1::2])
        cluster.run("write", 0, 8, "second..")
        assert [wait.result(60).reads for wait in waits[1::2]] == [[b"second.."]] * 10


def test_a_wait_outlasts_a_restart_and_ends_at_close(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    with ThreadPoolExecutor(2) as pool, minitx.connect(cluster.cluster_file) as client:
        changed, closed = (start_wait(pool, client, 0, offset, ZERO) for offset in (0, 8))
        wait_for_watches(cluster, 2)
        kill_process(cluster.get_primary(0)["pid"])
        cluster.start()
        cluster.run("write", 0, 0, "x")
        assert changed.result(60).changed
        client.close()
        assert isinstance(closed.exception(60), minitx.OutcomeUnknownError)
    wait_for_watches(cluster, 0)


def test_a_signal_ends_a_wait_and_its_watch(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    command = [sys.executable, "-c", INTERRUPTED_SCRIPT, cluster.cluster_file]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        env={**os.environ, "PYTHONPATH": os.path.dirname(minitx.__path__[0])},
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        try:
            wait_for_watches(cluster, 1)
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n"
            wait_for_watches(cluster, 0)
        finally:
            process.kill()


def test_wait_command(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    result = cluster.run("wait", 0, 0, "u16:0", "--timeout", "10ms", check=False)
    assert (result.returncode, result.stdout) == (6, "0000\n")
    assert cluster.run_json("wait", 0, 0, "u16:1") == {"changed": True, "reads": ["0000"]}
    assert cluster.run("wait", 0, 0, "ab", "--mask", "a", check=False).returncode == 2
    command = [MINITX, "wait", "0", "0", "u16:0", "--mask", "hex:00ff", "--raw", "--timeout", "60s"]
    command += ["--cluster", cluster.cluster_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        wait_for_watches(cluster, 1)
        cluster.run("write", 0, 0, "a")
        cluster.run("write", 0, 1, "b")
        assert (process.communicate()[0], process.returncode) == (b"ab", 0)
