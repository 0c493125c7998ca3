"""One manager, replica, proxy or etcd process, with its host, disk and clocks."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from promises.clock import FaultClock
from promises.disk import FaultDisk
from promises.environment import MINITX
from promises.network import Host

STOP_TIMEOUT_SECONDS = 60.0


class Server:
    def __init__(self, name: str, host: Host, command: list[str], directory: Path) -> None:
        self.name = name
        self.host = host
        self.node_id: int | None = None
        self.port = 0
        # The real location of the files, also when `disk` mirrors them elsewhere.
        self.backing_directory = directory / "disks" / name
        # Inside `backing_directory`, or the same on a disk that several replicas share.
        self.data_directory = self.backing_directory / "data"
        self.disk: FaultDisk | None = None
        self.log_file = directory / f"{name}.log"
        # Whether a fault explains an exit of the current process.
        self.is_exit_expected = False
        self.command = command
        self.clock = FaultClock(directory / f"{name}.clock")
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def address(self) -> str:
        return f"{self.host.address}:{self.port}"

    def get_pid(self) -> int | None:
        return self._process.pid if self._process and self._process.poll() is None else None

    def start_process(self) -> None:
        """Heals the disk and starts the process, unless a healthy one is running."""
        self.send_disk_command("heal")
        if self._process and not self.is_exit_expected:
            self.check_process()
            return
        self.kill_process()
        self.wait_for_exit()
        self.is_exit_expected = False
        environment = os.environ | self.clock.environment
        with self.log_file.open("a") as log:
            print(f"--- start: monotonic_time={time.monotonic():.4f}", file=log, flush=True)
            self._process = subprocess.Popen(
                self.host.wrap_command(self.command),
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment,
            )

    def check_process(self) -> None:
        """Raises ChildProcessError if the process exited without a fault, or crashed under one."""
        exit_code = self._process.poll() if self._process else None
        if exit_code is None:
            return
        if not self.is_exit_expected or -exit_code in (signal.SIGSEGV, signal.SIGBUS):
            last_lines = self.log_file.read_text(errors="replace").splitlines()[-5:]
            raise ChildProcessError(f"server={self.name} exit_code={exit_code} log={last_lines}")

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)

    def kill_process(self) -> None:
        self.check_process()
        self.is_exit_expected = True
        self.send_signal(signal.SIGKILL)

    def request_stop(self) -> None:
        self.check_process()
        self.is_exit_expected = True
        self.send_signal(signal.SIGTERM)

    def wait_for_exit(self) -> None:
        """A killed process exits only after the disk has answered its requests."""
        if self._process:
            self._process.wait(STOP_TIMEOUT_SECONDS)

    def upgrade_program(self, old_program: str) -> None:
        """The next start runs the current build."""
        self.command[self.command.index(old_program)] = MINITX

    def connect_socket(self) -> socket.socket:
        assert self.host.namespace is None, f"only loopback hosts are reachable: host={self.host}"
        return socket.create_connection((self.host.address, self.port), timeout=30)

    def send_disk_command(self, command: str) -> None:
        if self.disk:
            self.disk.send_command(command)

    def freeze_process(self) -> contextlib.AbstractContextManager[None]:
        assert self._process, f"the server has never started: name={self.name}"
        return self.clock.freeze_process(self._process)

    def close(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self.disk:
            self.disk.close()
        self.wait_for_exit()


def power_off_servers(servers: list[Server]) -> None:
    """Kills the processes, and reverts their unsynced writes. Precondition: frozen disks."""
    for server in servers:
        server.kill_process()
    for server in servers:
        server.send_disk_command("power_off")
    for server in servers:
        server.wait_for_exit()
