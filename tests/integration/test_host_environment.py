"""Servers whose log pipe, HTTP peers or network settings misbehave."""

import contextlib
import gzip
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest
from local_cluster import MINITX, run_in_background, run_minitx, wait_until
from loopback_hosts import reserve_hosts

from promises.network import can_create_namespaces


def fill_pipe(descriptor):
    """Opens the pipe again, because the server shares the flags of `descriptor`."""
    with open(f"/proc/self/fd/{descriptor}", "wb", buffering=0) as pipe:
        os.set_blocking(pipe.fileno(), False)
        while pipe.write(b"\n"):
            pass


@pytest.mark.parametrize("fault", ["full", "closed"])
@pytest.mark.parametrize("options", [[], ["--log-file", "/dev/stderr"]], ids=["stderr", "file"])
def test_replica_serves_although_nobody_reads_its_log(start_cluster, fault, options):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop("--node", 0)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb") as writer:
        fill_pipe(write_descriptor)
        if fault == "closed":
            reader.close()
        command = [MINITX, "node", "--node", "0", "--cluster", cluster.cluster_file, *options]
        with subprocess.Popen(command, stderr=writer) as replica:
            try:
                cluster.run("write", 0, 0, "served", "--timeout", "30s")
                replica.terminate()
                assert replica.wait(timeout=60) == 0
            finally:
                replica.kill()


def get_peak_resident_bytes(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def send_http_request(host, request):
    with contextlib.suppress(ConnectionError), socket.create_connection((host, 9740), 60) as peer:
        peer.sendall(request)
        return peer.recv(4096)


@pytest.mark.parametrize("kind", ["compressed body", "long line", "long range"])
def test_request_does_not_grow_the_exporter(start_cluster, kind):
    cluster, (host,) = start_cluster(node_count=1, replica_count=1), reserve_hosts(1)
    data = b"x" * (64 << 20)
    request = b"GET /" + data + b" HTTP/1.1\r\n\r\n"
    if kind == "compressed body":
        body = gzip.compress(data)
        request = (b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Encoding: gzip\r\n"
                   b"\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
    if kind == "long range":
        request = b"GET /ready HTTP/1.1\r\nRange: bytes=" + b"0-0," * 2000 + b"0-0\r\n\r\n"
    command = [MINITX, "exporter", "--cluster", cluster.directory, "--listen", f"{host}:9740"]
    with run_in_background("prlimit", f"--stack={2 << 20}", *command) as exporter:
        probe = b"GET /ready HTTP/1.1\r\n\r\n"
        wait_until(lambda: send_http_request(host, probe), "the exporter")
        initial_bytes = get_peak_resident_bytes(exporter.pid)
        send_http_request(host, request)
        assert get_peak_resident_bytes(exporter.pid) - initial_bytes < 16 << 20
        assert send_http_request(host, probe).startswith(b"HTTP/1.1 200")


def test_slow_requests_do_not_block_the_exporter(start_cluster):
    cluster, (host,) = start_cluster(node_count=1, replica_count=1), reserve_hosts(1)
    probe = b"GET /ready HTTP/1.1\r\n\r\n"
    command = [MINITX, "exporter", "--cluster", cluster.directory, "--listen", f"{host}:9740"]
    with run_in_background(*command), contextlib.ExitStack() as stack:
        wait_until(lambda: send_http_request(host, probe), "the exporter")
        *slow_peers, peer = [
            stack.enter_context(socket.create_connection((host, 9740))) for _ in range(513)
        ]
        peer.sendall(probe)
        peer.setblocking(False)

        def receive_answer():
            for slow_peer in slow_peers:
                with contextlib.suppress(ConnectionError):
                    slow_peer.send(b"x")
            with contextlib.suppress(BlockingIOError):
                return peer.recv(4096)

        assert wait_until(receive_answer, "the answer", 30).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("assignment", ["address add", "route add local"])
def test_address_of_another_host_is_not_local_with_nonlocal_bind(tmp_path, assignment):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    run_minitx("init", "--dir", tmp_path, "--data-root", tmp_path, "--nodes", 1, "--replicas", 1,
               "--hosts", "192.0.2.1")
    script = f"""
        ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind || exit
        "$@"; echo "exit_code=$?"
        ip {assignment} 192.0.2.1/32 dev lo && "$@"
    """
    result = subprocess.run(
        ["unshare", "--net", "sh", "-c", script, "sh", MINITX, "config", "--units",
         "--cluster", tmp_path], capture_output=True, text=True, timeout=60,
    )
    assert result.stdout.startswith("exit_code=1\n") and "minitx-node@0" in result.stdout
