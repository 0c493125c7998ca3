"""Clients behind `minitx proxy`, while it and the servers fail."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from counter_load import CounterLoad
from local_cluster import (
    MINITX, kill_process, list_pids, run_in_background, run_minitx, wait_until,
)
from loopback_hosts import reserve_hosts

import minitx
from promises.network import has_unix_listener

NOBODY_USER_ID = 65534


def count_tcp_sockets(pid="self"):
    socket_count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        # Only an open socket has this attribute.
        with contextlib.suppress(OSError):
            socket_count += os.getxattr(link, "system.sockprotoname").startswith(b"TCP")
    return socket_count


def is_every_server_attached(cluster):
    return all(pid and count_rings(pid) > 0 for pid in list_pids(cluster.get_status()))


def count_rings(pid):
    return Path(f"/proc/{pid}/maps").read_text().count("minitx-rings")


@contextlib.contextmanager
def run_proxy(cluster):
    """Replaces the proxy that `minitx up` has started."""
    if pid := cluster.find_proxy_pid():
        kill_process(pid)
    if "always_relay" not in cluster.cluster_file.read_text():
        cluster.add_settings("always_relay_local_clients = true")
    command = [MINITX, "proxy", "--cluster", cluster.directory, "--threads", 2]
    with run_in_background(*command) as proxy:
        name = cluster.get_proxy_socket_name()
        wait_until(lambda: has_unix_listener(proxy.pid, name), "the proxy's socket")
        wait_until(lambda: is_every_server_attached(cluster), "the servers' move to the proxy")
        yield proxy


@pytest.fixture
def tls_cluster(allocate_cluster):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--nodes", 3, "--hosts", *reserve_hosts(1),
               "--tls", "--data-root", cluster.directory)
    cluster.start("--format")
    return cluster


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_clients_continue_directly_when_the_proxy_fails(tls_cluster, signal_number):
    initial_socket_count = count_tcp_sockets()
    with run_proxy(tls_cluster) as proxy, CounterLoad(tls_cluster) as load:
        load.wait_for_commits()
        assert count_tcp_sockets() <= initial_socket_count
        proxy.send_signal(signal_number)
        wait_until(lambda: count_tcp_sockets() >= initial_socket_count + 3, "direct sockets")
        load.wait_for_commits()
        # A resumed proxy delivers old requests, which must not commit again.
        proxy.send_signal(signal.SIGCONT)
        load.wait_for_commits()
        if signal_number == signal.SIGTERM:
            assert proxy.wait(timeout=60) == 0


def test_up_starts_the_proxy_and_down_stops_it_with_the_last_server(tls_cluster):
    pid = tls_cluster.find_proxy_pid()
    wait_until(lambda: is_every_server_attached(tls_cluster), "the servers' rings")
    tls_cluster.stop("--node", 0)
    tls_cluster.start()
    assert tls_cluster.find_proxy_pid() == pid is not None
    tls_cluster.stop()
    assert tls_cluster.find_proxy_pid() is None


def test_clients_return_to_a_restarted_proxy(tls_cluster):
    initial_socket_count = count_tcp_sockets()
    with run_proxy(tls_cluster) as proxy, CounterLoad(tls_cluster) as load:
        load.wait_for_commits()
        kill_process(proxy.pid)
        wait_until(lambda: count_tcp_sockets() >= initial_socket_count + 3, "direct sockets")
        with run_proxy(tls_cluster):
            wait_until(lambda: count_tcp_sockets() <= initial_socket_count, "the return")
            load.wait_for_commits()
            assert count_tcp_sockets() <= initial_socket_count


def test_new_client_connects_although_the_proxy_is_stopped(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    with run_proxy(cluster) as proxy:
        proxy.send_signal(signal.SIGSTOP)
        with CounterLoad(cluster, node_count=1) as load:
            load.wait_for_commits()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failover_keeps_clients_on_the_proxy(tls_cluster, signal_number):
    initial_socket_count = count_tcp_sockets()
    with run_proxy(tls_cluster), CounterLoad(tls_cluster) as load:
        load.wait_for_commits()
        old_pid = tls_cluster.get_primary(0)["pid"]
        os.kill(old_pid, signal_number)
        wait_until(lambda: tls_cluster.get_primary(0)["pid"] != old_pid, "a new primary")
        load.wait_for_commits()
        assert count_tcp_sockets() <= initial_socket_count


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_proxy_confirms_reads_before_and_after_a_failover(start_cluster, signal_number):
    cluster = start_cluster(node_count=1, replica_count=3)
    write, read = minitx.Minitransaction(), minitx.Minitransaction()
    write.write(0, 0, b"data")
    read.read(0, 0, 4)
    with minitx.connect(cluster.cluster_file) as client, client.create_session() as session:
        def is_read_confirmed_by_proxy():
            assert session.execute(read).reads == [b"data"]
            return cluster.get_primary(0)["statistics"]["proxy_confirmed_read_count"] > 0

        assert session.execute(write).committed
        wait_until(is_read_confirmed_by_proxy, "a read that the proxy confirms")
        old_pid = cluster.get_primary(0)["pid"]
        os.kill(old_pid, signal_number)
        wait_until(lambda: cluster.get_primary(0)["pid"] != old_pid, "a new primary")
        wait_until(is_read_confirmed_by_proxy, "such a read on the new primary")


def test_killed_clients_leave_no_locks(start_cluster):
    cluster = start_cluster(replica_count=1)
    with run_proxy(cluster):
        report = cluster.run_json("bench", "fs", "--clients", 8, "--depth", 4, "--duration", "1s",
                                  "--warm-up", "0s", "--kill-fraction", 0.5)
        assert report["verified"] and report["error_count"] == 0
        wait_until(lambda: not any(node["lock_count"] for node in cluster.get_status()["nodes"]),
                   "the release of every lock")


def test_largest_item_passes_through_the_proxy(tls_cluster):
    data = random.randbytes(16 << 20)
    with run_proxy(tls_cluster), minitx.connect(str(tls_cluster.cluster_file)) as client:
        session = client.create_session()
        write, read = minitx.Minitransaction(), minitx.Minitransaction()
        write.write(0, 0, data)
        read.read(0, 0, len(data))
        assert session.execute(write, timeout=60).committed
        assert session.execute(read, timeout=60).reads[0] == data


def test_random_bytes_close_only_their_connection(tls_cluster):
    with run_proxy(tls_cluster) as proxy, CounterLoad(tls_cluster) as load:
        with contextlib.ExitStack() as stack:
            peers = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(20)]
            for seed, peer in enumerate(peers):
                peer.settimeout(60)
                peer.connect("\0" + tls_cluster.get_proxy_socket_name())
                peer.sendall((100).to_bytes(4, "little") + random.Random(seed).randbytes(100))
            # The proxy must close them by itself, at the latest at its handshake timeout.
            for peer in peers:
                with contextlib.suppress(ConnectionResetError):
                    while peer.recv(4096):
                        pass
        load.wait_for_commits()
        assert proxy.poll() is None


def test_second_proxy_is_refused(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    with run_proxy(cluster) as proxy:
        result = cluster.run("proxy", check=False)
        assert result.returncode == 1 and "already running" in result.stderr
        kill_process(proxy.pid)
    with run_proxy(cluster):
        cluster.run("read", 0, 0, 8)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_client_sends_nothing_to_a_socket_of_another_user(tls_cluster):
    kill_process(tls_cluster.find_proxy_pid())
    program = f"""
import os, socket
os.setuid({NOBODY_USER_ID})
listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0{tls_cluster.get_proxy_socket_name()}")
listener.listen()
print("listening", flush=True)
listener.settimeout(60)
print(listener.accept()[0].recv(4096))
"""
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as listener:
        listener.stdout.readline()
        tls_cluster.run("read", 0, 0, 8)
        assert listener.communicate(timeout=60)[0] == b"b''\n"
