"""Runs the minitx program, and clusters of real processes on loopback."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
import tomllib
import weakref
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("MINITX_BUILD_DIRECTORY", REPOSITORY / "build"))
MINITX = BUILD_DIRECTORY / "bin" / "minitx"
RESERVATION_HOST = "127.255.255.254"

_clusters = weakref.WeakSet()


def reserve_ports_of_all_clusters():
    """A command such as `restore --dir` chooses ports, and exits before a server binds them."""
    for cluster in list(_clusters):
        cluster.reserve_ports()


def run_minitx(*arguments, check=True, input=None, text=True, timeout=120):
    """Returns the CompletedProcess. With check=True, asserts that the exit code is 0."""
    command = [str(MINITX), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, input=input, text=text, timeout=timeout)
    reserve_ports_of_all_clusters()
    assert not check or result.returncode == 0, (
        f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    )
    return result


def run_program(*command, directory=None, timeout=120, **variables):
    """Asserts that the exit code is 0, and returns the output. Adds `variables` to os.environ."""
    environment = {**os.environ, **{name: str(value) for name, value in variables.items()}}
    result = subprocess.run(
        list(map(str, command)), cwd=directory, env=environment, capture_output=True, text=True,
        timeout=timeout,
    )
    reserve_ports_of_all_clusters()
    assert result.returncode == 0, f"{command}:\n{result.stdout}{result.stderr}"
    return result.stdout


@contextlib.contextmanager
def run_in_background(*command):
    """Yields the Popen, and kills the process on exit."""
    with subprocess.Popen(list(map(str, command))) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until(predicate, description, timeout=60.0):
    """Polls predicate() and returns its first true value."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"timeout={timeout}s expired waiting for {description}"
        time.sleep(0.02)
    return value


def is_process_running(pid):
    """A zombie counts as running until its other threads have released their files."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def list_children(pid):
    return [int(word) for word in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def kill_process(pid, signal_number=signal.SIGKILL):
    """Sends the signal and waits for the exit."""
    os.kill(pid, signal_number)
    wait_until(lambda: not is_process_running(pid), f"the exit of pid={pid}")


def get_resident_bytes(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def list_replicas(status):
    return [replica for node in status["nodes"] for replica in node["replicas"]]


def list_pids(status):
    return [process["pid"] for process in status["managers"] + list_replicas(status)]


class LocalCluster:
    """The cluster of `minitx up --dir directory`."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cluster.toml"
        self._port_reservations = {}
        _clusters.add(self)

    def reserve_ports(self):
        """Keeps a concurrent `minitx up` from choosing the port of a stopped process.

        It avoids each port that is bound on any address, and no server uses RESERVATION_HOST.
        """
        text = self.cluster_file.read_text(errors="replace") if self.cluster_file.is_file() else ""
        ports = set(map(int, re.findall(r'"127\.0\.0\.1:(\d+)"', text)))
        for port in ports - self._port_reservations.keys():
            # Threads of one test may get here together.
            reservation = self._port_reservations.setdefault(port, socket.socket())
            # Another test may hold the same fixed port.
            with contextlib.suppress(OSError, OverflowError):
                reservation.bind((RESERVATION_HOST, port))

    def release_ports(self):
        _clusters.discard(self)
        while self._port_reservations:
            self._port_reservations.popitem()[1].close()

    def start(self, *arguments):
        """Creates the cluster, or starts its stopped processes."""
        run_minitx("up", "--dir", self.directory, *arguments)

    def stop(self, *arguments):
        run_minitx("down", "--dir", self.directory, *arguments)

    def add_settings(self, *lines):
        """Affects the processes and clients that start later."""
        text = self.cluster_file.read_text()
        assert "[settings]" in text
        self.cluster_file.write_text(text.replace("[settings]", "\n".join(["[settings]", *lines])))

    def run(self, *arguments, **options):
        """Runs a command with --cluster; takes the options of run_minitx."""
        return run_minitx(*arguments, "--cluster", self.cluster_file, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def get_proxy_socket_name(self):
        return f"minitx-proxy-{tomllib.loads(self.cluster_file.read_text())['cluster_id']}"

    def find_proxy_pid(self):
        """Returns None if no proxy runs."""
        with socket.socket(socket.AF_UNIX) as peer:
            if peer.connect_ex("\0" + self.get_proxy_socket_name()) != 0:
                return None
            return peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)

    def get_status(self):
        return self.run_json("status", check=False)

    def get_replicas(self, node_id, role=None):
        replicas = self.get_status()["nodes"][node_id]["replicas"]
        return [replica for replica in replicas if role in (None, replica["role"])]

    def get_primary(self, node_id):
        """Waits until the node has a primary."""
        return wait_until(
            lambda: self.get_replicas(node_id, "primary"), f"a primary of node_id={node_id}"
        )[0]

    def wait_until_healthy(self):
        wait_until(lambda: self.get_status()["healthy"], "a healthy cluster")
