"""The systems of this repository, which have their own load generators."""

import json
from pathlib import Path

from commands import ECHO_PROBE, run_minitx, run_program
from peers.system import Load, Result, System, find_free_ports, wait_until_listening


class Minitx(System):
    """One memory node. The CPU time of its proxy counts as the server's."""

    def __init__(self, directory: Path, replica_count: int) -> None:
        super().__init__(directory)
        self.replica_count = replica_count

    def start(self) -> None:
        run_minitx("up", "--dir", self.directory, "--nodes", 1, "--replicas", self.replica_count)

    def stop(self) -> None:
        super().stop()
        if (self.directory / "cluster.toml").exists():
            run_minitx("down", "--dir", self.directory)

    def run_load(self, load: Load) -> Result:
        output = run_minitx(
            "bench", "kv", "--overwrite", "--cluster", self.directory / "cluster.toml", "--json",
            "--clients", load.client_count, "--depth", load.depth,
            "--duration", f"{round(1000 * load.duration_seconds)}ms",
        )
        report = json.loads(output)
        assert report["verified"] and report["error_count"] == 0, f"bench kv failed: {report}"
        return Result(report["updates_per_second"], report["updates_per_server_cpu_second"])


class EchoProbe(System):
    """An echo server. With replica_count > 0, it syncs each request on a majority first."""

    def __init__(self, directory: Path, replica_count: int) -> None:
        super().__init__(directory)
        self.is_syncing = replica_count > 0
        self.ports = find_free_ports(max(replica_count, 1))
        self.follower_options = [f"--followers=127.0.0.1:{port}" for port in self.ports[:-1]]

    def start(self) -> None:
        for port in self.ports:
            options = [f"--sync-directory={self.directory}/{port}"] if self.is_syncing else []
            if port == self.ports[-1]:
                options += self.follower_options
            self.start_process(
                ECHO_PROBE, "server", f"--listen=127.0.0.1:{port}", "--lifetime=86400", *options
            )
            wait_until_listening(port)

    def run_load(self, load: Load) -> Result:
        output = run_program(
            ECHO_PROBE, "client", f"--servers=127.0.0.1:{self.ports[-1]}", *self.follower_options,
            "--connections", load.client_count, "--threads", load.client_count,
            "--depth", load.depth, "--duration", load.duration_seconds,
        )
        report = json.loads(output)
        return Result(report["requests_per_second"], report["requests_per_server_cpu_second"])
