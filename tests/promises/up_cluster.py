"""A cluster in network namespaces whose hosts are started with `minitx up`."""

import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from promises.environment import MINITX, wait_until
from promises.network import Host, Network


class UpCluster:
    """Starts on entry, and kills every process on exit. Each host has its own cluster.toml."""

    def __init__(
        self, directory: Path, host_count: int, node_count: int, settings: Mapping[str, object],
        node_size: str = "64MiB",
    ) -> None:
        self.directory = directory
        self._host_count = host_count
        self._node_options = ["--nodes", str(node_count), "--node-size", node_size]
        self._settings = settings

    def __enter__(self) -> "UpCluster":
        with contextlib.ExitStack() as resources:
            self.network = resources.enter_context(
                contextlib.closing(Network(self._host_count + 1)))
            *self.hosts, self.client_host = self.network.hosts
            self._create_cluster_files()
            for host in self.hosts:
                resources.callback(self.run_command, "down", "--kill", host=host)
            proxy = resources.enter_context(self.start_command(
                "proxy", "--threads", 1, "--log-file", self.directory / "client-proxy.log"))
            resources.callback(proxy.kill)
            with ThreadPoolExecutor() as executor:
                list(executor.map(
                    lambda host: self.run_command("up", "--format", host=host), self.hosts))
            self.wait_until_healthy()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def get_cluster_file(self, host: Host) -> Path:
        return self.directory / host.address / "cluster.toml"

    def start_command(
        self, *arguments: object, host: Host | None = None
    ) -> "subprocess.Popen[str]":
        """Starts a minitx command, by default on the client host."""
        host = host or self.client_host
        command = [MINITX, *map(str, arguments), "--cluster", str(self.get_cluster_file(host))]
        return subprocess.Popen(
            host.wrap_command(command), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run_command(
        self, *arguments: object, host: Host | None = None, check: bool = True
    ) -> "subprocess.CompletedProcess[str]":
        process = self.start_command(*arguments, host=host)
        output, errors = process.communicate(timeout=120)
        if check and process.returncode != 0:
            raise ChildProcessError(f"command={process.args!r} output={output}{errors}")
        return subprocess.CompletedProcess(process.args, process.returncode, output, errors)

    def get_status(self, host: Host | None = None) -> Any:
        return json.loads(self.run_command("status", "--json", host=host, check=False).stdout)

    def list_replicas(self) -> list[Any]:
        """Adds `host` and `node_id` to the entries of `status --json`."""
        hosts = {host.address: host for host in self.network.hosts}
        return [
            replica | {"host": hosts[replica["address"].split(":")[0]], "node_id": node["node_id"]}
            for node in self.get_status()["nodes"] for replica in node["replicas"]
        ]

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.get_status()["healthy"], "a healthy cluster")

    def wait_until_rebuilt(self, lost_host: Host, poll_seconds: float = 0.1) -> None:
        wait_until(
            lambda: all(
                replica["host"] != lost_host and replica["role"] in ("primary", "follower")
                for replica in self.list_replicas()),
            f"the rebuild of every replica of {lost_host.address}", interval=poll_seconds)

    def throttle_replicas(self, host: Host, stop_event: threading.Event) -> None:
        """Stops the host's replicas for nine tenths of the time, each time for about 0.3 s."""
        pids = [replica["pid"] for replica in self.list_replicas() if replica["host"] == host]
        while not stop_event.wait(0.03):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(random.uniform(0.25, 0.35))
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def _create_cluster_files(self) -> None:
        subprocess.run(
            [MINITX, "init", "--dir", self.directory, "--data-root", self.directory / "data",
             "--hosts", ",".join(host.address for host in self.hosts), *self._node_options],
            check=True, stdout=subprocess.DEVNULL)
        settings = [f"{key} = {json.dumps(value)}" for key, value in self._settings.items()]
        text = (self.directory / "cluster.toml").read_text()
        text = text.replace("[settings]", "\n".join(["[settings]", *settings]))
        text = text.replace('"credentials"', '"../credentials"')
        for host in self.network.hosts:
            self.get_cluster_file(host).parent.mkdir()
            self.get_cluster_file(host).write_text(text)
