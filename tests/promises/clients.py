"""Keeps a number of recording client processes running, replacing those that exit."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from promises.clock import FaultClock
from promises.environment import PYTHON_PATH, wait_until
from promises.network import Host
from promises.recorder import DRAIN_TIMEOUT_SECONDS, get_session_files
from promises.resources import is_proxied


@dataclass
class ClientProcess:
    client_id: int
    host: Host
    process: "subprocess.Popen[bytes]"
    clock: FaultClock | None


def start_command(
    host: Host, *arguments: object, release_directory: Path | None = None,
    clock: FaultClock | None = None,
) -> "subprocess.Popen[bytes]":
    """Starts a subcommand of this package on `host`, optionally with a release's library."""
    environment = os.environ | {"PYTHONPATH": PYTHON_PATH} | (clock.environment if clock else {})
    if release_directory:
        environment["PYTHONPATH"] = f"{release_directory / 'python'}:{PYTHON_PATH}"
        environment["MINITX_LIBRARY"] = str(release_directory / "build" / "lib" / "libminitx.so")
    return subprocess.Popen(
        host.wrap_command([sys.executable, "-m", "promises", *map(str, arguments)]),
        env=environment,
    )


def has_commit(session_file: Path, start_offset: int) -> bool:
    if not session_file.exists():
        return False
    with session_file.open("rb") as file:
        file.seek(start_offset)
        return b'"committed"' in file.read()


class ClientPool:
    def __init__(
        self, cluster_file: Path, directory: Path, hosts: list[Host], rate: float,
        clock: str = "monotonic", first_client_id: int = 0,
        release_directory: Path | None = None, uses_only_release: bool = False,
    ) -> None:
        """Runs one client per entry of `hosts`, each at up to `rate` operations per second.

        With `release_directory`, the clients with an odd id use that release, or all of them.
        """
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._arguments = [
            "client", "--cluster", cluster_file, "--history", directory, "--rate", rate,
            "--clock", clock,
        ]
        self._release_directory = release_directory
        self._uses_only_release = uses_only_release
        # The clients with a lower id ran before upgrade_library.
        self.first_upgraded_client_id = 0
        self._next_client_id = first_client_id
        self.clients = [self._start_client(host) for host in hosts]

    def replace_exited_clients(self) -> None:
        for index, client in enumerate(self.clients):
            if client.process.poll() is not None:
                self._check_exit_code(client)
                self.clients[index] = self._start_client(client.host)

    def upgrade_library(self) -> None:
        """Later clients use the current build."""
        self._release_directory = None
        self.first_upgraded_client_id = self._next_client_id

    def get_proxied_count(self) -> int:
        return sum(is_proxied(client.process.pid) for client in self.clients)

    def restart_clients(self, host: Host) -> None:
        self._drain_clients([client for client in self.clients if client.host == host])
        self.replace_exited_clients()

    @contextlib.contextmanager
    def run_reader(self, host: Host, node_id: int) -> Iterator[ClientProcess]:
        """Records one more client, which only reads `node_id`, and so never waits for an update.

        Enters once each of its sessions has committed.
        """
        reader = self._start_client(host, "--read-node-id", node_id)
        try:
            paths = get_session_files(self._directory, reader.client_id).values()
            wait_until(
                lambda: all(has_commit(path, 0) for path in paths),
                f"a read in every session of client-{reader.client_id}",
            )
            yield reader
        finally:
            reader.process.kill()
            reader.process.wait()
        self._check_exit_code(reader)

    def wait_for_progress(self) -> None:
        history_sizes = self._get_history_sizes()
        wait_until(lambda: self._has_progress_since(history_sizes), "a commit in every session")

    def _get_history_sizes(self) -> dict[Path, int]:
        return {path: path.stat().st_size for path in self._get_session_files() if path.exists()}

    def _has_progress_since(self, history_sizes: dict[Path, int]) -> bool:
        """Whether each running session has recorded a commit beyond its size in the argument."""
        self.replace_exited_clients()
        paths = self._get_session_files()
        return all(has_commit(path, history_sizes.get(path, 0)) for path in paths)

    def drain_clients(self) -> None:
        """Stops each client after it has learned the durable outcome of all its operations."""
        self._drain_clients(self.clients)

    def _drain_clients(self, clients: list[ClientProcess]) -> None:
        for client in clients:
            client.process.terminate()
        for client in clients:
            client.process.wait(DRAIN_TIMEOUT_SECONDS + 15)
            self._check_exit_code(client)

    def close(self) -> None:
        for client in self.clients:
            client.process.kill()
            client.process.wait()

    def _get_session_files(self) -> list[Path]:
        return [
            path
            for client in self.clients
            for path in get_session_files(self._directory, client.client_id).values()
        ]

    def _start_client(self, host: Host, *arguments: object) -> ClientProcess:
        client_id = self._next_client_id
        self._next_client_id += 1
        # Only faults that also drop packets stop a client's clock.
        clock_file = self._directory.parent / f"client-{client_id}.clock"
        clock = FaultClock(clock_file) if host.namespace else None
        uses_release = self._uses_only_release or client_id % 2
        process = start_command(
            host, *self._arguments, "--client-id", client_id, *arguments, clock=clock,
            release_directory=self._release_directory if uses_release else None,
        )
        return ClientProcess(client_id, host, process, clock)

    @staticmethod
    def _check_exit_code(client: ClientProcess) -> None:
        # SIGTERM kills a client that has not installed its handler yet.
        if client.process.returncode not in (0, -signal.SIGKILL, -signal.SIGTERM):
            raise ChildProcessError(
                f"client_id={client.client_id} exit_code={client.process.returncode}"
            )
