"""A cluster made with `minitx init`, whose processes, disks and network the test controls."""

import contextlib
import dataclasses
import json
import re
import subprocess
import time
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from promises.disk import FaultDisk, can_mount_disks
from promises.environment import MINITX, wait_until
from promises.network import (
    Host, Network, can_create_namespaces, create_loopback_hosts, has_unix_listener,
)
from promises.server import Server

CLUSTER_SIZE = 4
REPLICA_HOST_COUNT = 4
CLIENT_HOST_COUNT = 3
PROXY_HOST_COUNT = 2
ETCD_GATEWAY_ADDRESS = "127.0.0.1:23790"
# Frequent checkpoints make faults coincide with checkpoints and log truncation.
DEFAULT_SETTINGS: dict[str, object] = {"checkpoint_log_bytes": "256KiB"}


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    replica_count: int
    node_size: str = "8MiB"
    use_etcd: bool = False
    # Without etcd. One manager has a host of its own; three share those of the replicas.
    manager_count: int = 1
    # Without namespaces the hosts are loopback addresses, which the calling process can reach.
    use_namespaces: bool = True
    use_fault_disks: bool = True
    # The replicas of a host share one disk, and so one host journal. Otherwise each has its own.
    share_host_disks: bool = False
    # Hosts in namespaces always use TLS.
    use_tls: bool = False
    # Runs a proxy on every server host, and on some of the client hosts.
    use_proxies: bool = False
    # Creates the cluster, and runs its managers and replicas.
    program: str = MINITX
    # Runs the administrative commands.
    tool_program: str = MINITX
    descriptor_limit: int | None = None
    settings: Mapping[str, object] = dataclasses.field(default_factory=dict)
    node_count: int = CLUSTER_SIZE


class Cluster:
    """Starts on entry. On exit, removes every process, mount and namespace, and keeps the files."""

    def __init__(self, directory: Path, options: ClusterOptions) -> None:
        self.directory = directory.resolve()
        self.cluster_file = self.directory / "cluster.toml"
        self.options = options
        self.replicas: list[Server] = []
        # With etcd, this includes the etcd processes.
        self.managers: list[Server] = []
        # Those of the client hosts come first.
        self.proxies: list[Server] = []
        self._use_namespaces = options.use_namespaces and can_create_namespaces()
        if options.use_etcd and not self._use_namespaces:
            raise PermissionError("use_etcd=True requires network namespaces")
        self._use_fault_disks = options.use_fault_disks and can_mount_disks()
        self._network: Network | None = None
        self._disks: dict[Path, FaultDisk] = {}  # By mount point.
        # Whether wait_until_healthy starts the replicas that `replace` and `add-nodes` have added.
        self.follows_membership = False

    def __enter__(self) -> "Cluster":
        with contextlib.ExitStack() as resources:
            self._resources = resources
            self._create_hosts()
            self._create_servers(self._create_cluster_file())
            for host in self.hosts[:REPLICA_HOST_COUNT]:
                self.run_command(
                    "format", "--host", host.address, host=host, program=self.options.program
                )
            self.start_proxies()
            self.start_servers()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def get_capabilities(self) -> set[str]:
        available = {
            "network": self._use_namespaces,
            "disk": self._use_fault_disks,
            "own_disks": not self.options.share_host_disks,
            "replicas": self.options.replica_count > 1,
            "managers": self.options.manager_count > 1 and not self.options.use_etcd,
            "manager_disks": not self.options.use_etcd,
        }
        return {name for name, is_available in available.items() if is_available}

    def get_network(self) -> Network:
        assert self._network, "the cluster has no namespaces"
        return self._network

    def get_servers(self) -> list[Server]:
        return self.managers + self.replicas

    def get_host_servers(self, host: Host) -> list[Server]:
        """Includes the host's proxy."""
        return [server for server in self.get_servers() + self.proxies if server.host == host]

    def get_power_domain(self, servers: list[Server]) -> list[Server]:
        """Returns `servers`, and with shared disks every process on the hosts of its replicas."""
        if not self.options.share_host_disks:
            return servers
        hosts = dict.fromkeys(server.host for server in servers if server.node_id is not None)
        neighbors = [server for host in hosts for server in self.get_host_servers(host)]
        return list(dict.fromkeys(servers + neighbors))

    def get_replicas(self, node_id: int) -> list[Server]:
        return [server for server in self.replicas if server.node_id == node_id]

    def get_node_count(self) -> int:
        return len(self.replicas) // self.options.replica_count

    def get_data_root(self) -> Path:
        return self.directory / ("mounts" if self._use_fault_disks else "disks")

    def start_servers(self) -> None:
        for server in self.get_servers():
            server.start_process()

    def start_proxies(self) -> None:
        """Returns when each proxy listens."""
        for proxy in self.proxies:
            proxy.start_process()

        def is_listening(proxy: Server) -> bool:
            proxy.check_process()
            return has_unix_listener(proxy.get_pid(), f"minitx-proxy-{self.cluster_id}")

        wait_until(lambda: all(map(is_listening, self.proxies)), "the sockets of the proxies")

    def upgrade_programs(self) -> None:
        """Selects the current build for all servers and commands, and creates the proxies."""
        for server in self.get_servers():
            server.upgrade_program(self.options.program)
        self.options = dataclasses.replace(self.options, program=MINITX, tool_program=MINITX)
        self._create_proxies()

    def add_managers(self) -> None:
        """Goes from one manager to three. The new ones do not start."""
        self.run_command("add-managers", "--no-start")
        text = self.cluster_file.read_text()
        for index, manager in list(enumerate(tomllib.loads(text)["managers"]))[1:]:
            directory = str(self.directory / "mounts" / f"manager-{index}" / "data")
            text = text.replace(f'"{manager["data_directory"]}"', f'"{directory}"')
            config = manager | {"data_directory": directory}
            self.managers.append(self._add_minitx_server(config, "manager", "--manager", index))
        self.cluster_file.write_text(text)
        self.options = dataclasses.replace(self.options, manager_count=len(self.managers))

    def execute_command(
        self, *arguments: object, host: Host | None = None, program: str | None = None
    ) -> "subprocess.CompletedProcess[str]":
        """Runs a minitx command, by default on the control host."""
        program = program or self.options.tool_program
        command = [program, *map(str, arguments), "--cluster", str(self.cluster_file)]
        return subprocess.run(
            (host or self.control_host).wrap_command(command),
            capture_output=True, text=True, timeout=120,
        )

    def run_command(
        self, *arguments: object, check: bool = True, host: Host | None = None,
        program: str | None = None,
    ) -> str:
        """Like execute_command, but returns the output."""
        result = self.execute_command(*arguments, host=host, program=program)
        if check and result.returncode != 0:
            raise ChildProcessError(f"command={result.args} output={result.stdout}{result.stderr}")
        return result.stdout

    def get_status(self) -> Any:
        output = self.run_command("status", "--json", check=False)
        return json.loads(output) if output else {"nodes": []}

    def get_node_status(self, node_id: int) -> Any:
        """Returns the node's entry in `status --json`, or an empty dictionary."""
        return next((node for node in self.get_status()["nodes"] if node["node_id"] == node_id), {})

    def get_replica_status(self, server: Server) -> Any:
        """Returns the server's entry in `status --json`, or an empty dictionary."""
        replicas = (replica for node in self.get_status()["nodes"] for replica in node["replicas"])
        return next((each for each in replicas if each["address"] == server.address), {})

    def wait_for_leading_manager(self) -> Server:
        servers = {server.address: server for server in self.managers}
        leaders: list[Server] = []

        def has_leader() -> bool:
            managers = self.get_status().get("managers", [])
            leaders[:] = [servers[each["address"]] for each in managers if each["role"] == "leader"]
            return bool(leaders)

        wait_until(has_leader, "a leading manager")
        return leaders[0]

    def wait_until_unlocked(self) -> None:
        def is_unlocked() -> bool:
            lock_counts = [node["lock_count"] for node in self.get_status()["nodes"]]
            return lock_counts == [0] * self.get_node_count()

        wait_until(is_unlocked, "lock_count=0 on every node")

    def wait_until_idle(self) -> None:
        """Waits until no node keeps an outcome, and no replica has written for a second."""

        def get_statistics(*names: str) -> list[int]:
            return [
                replica["statistics"].get(name, 0) for node in self.get_status()["nodes"]
                for replica in node["replicas"] for name in names
            ]

        def is_idle() -> bool:
            names = ("log_written_bytes", "checkpoint_written_bytes", "checkpoint_count")
            old_values = get_statistics(*names)
            time.sleep(1)
            return get_statistics(*names) == old_values

        wait_until(
            lambda: not any(get_statistics("kept_outcome_count", "client_count")),
            "kept_outcome_count=0 and client_count=0 on every node",
        )
        wait_until(is_idle, "a second without a write")

    def wait_until_healthy(self) -> list[Server]:
        """Waits until every replica serves, and returns the primary of each node."""
        primaries: list[Server] = []

        def is_healthy() -> bool:
            for server in self.get_servers() + self.proxies:
                server.check_process()
            status = self.get_status()
            (self.directory / "status.json").write_text(json.dumps(status, indent=1))
            if self.follows_membership:
                self._start_new_replicas()
            roles = {
                replica["pid"]: replica["role"]
                for node in status["nodes"] if node["available"] for replica in node["replicas"]
            }
            server_roles = [(server, roles.get(server.get_pid())) for server in self.replicas]
            primaries[:] = [server for server, role in server_roles if role == "primary"]
            return len(primaries) == self.get_node_count() and status["healthy"] and all(
                role in ("primary", "follower") for _, role in server_roles
            )

        wait_until(is_healthy, "a healthy cluster")
        return primaries

    def _start_new_replicas(self) -> None:
        """A replaced process leaves `replicas`, but is not stopped."""
        self.run_command("config", "--update", check=False)
        old_node_count = self.get_node_count()
        servers = {server.address: server for server in self.replicas}
        replicas = []
        for node_id, node in enumerate(tomllib.loads(self.cluster_file.read_text())["nodes"]):
            for index, config in enumerate(node["replicas"]):
                server = servers.get(config["address"])
                server = server or self.create_replica(config, node_id, index)
                replicas.append(server)
                if node_id >= old_node_count:
                    arguments = ("--node", node_id, "--replica", index)
                    self.run_command("format", *arguments, host=server.host)
        self.replicas = replicas
        for server in replicas:
            if server not in servers.values():
                server.start_process()

    def _create_hosts(self) -> None:
        host_count = REPLICA_HOST_COUNT + CLIENT_HOST_COUNT + 3
        if self._use_namespaces:
            self._network = self._resources.enter_context(contextlib.closing(Network(host_count)))
        self.hosts = self._network.hosts if self._network else create_loopback_hosts(host_count)
        hosts = self.hosts[REPLICA_HOST_COUNT:REPLICA_HOST_COUNT + CLIENT_HOST_COUNT]
        # One entry per client process. Two share the first host, and so its proxy.
        self.client_hosts = [*hosts, hosts[0]]
        self._manager_hosts = self.hosts[-3:-1] if self.options.use_etcd else [self.hosts[-3]]
        if self.options.manager_count > 1 and not self.options.use_etcd:
            self._manager_hosts = self.hosts[:self.options.manager_count]
        self.control_host = self.hosts[-1]

    def _create_cluster_file(self) -> dict[str, Any]:
        options = {
            "--dir": self.directory,
            "--hosts": ",".join(host.address for host in self.hosts[:REPLICA_HOST_COUNT]),
            "--manager-hosts": ",".join(host.address for host in self._manager_hosts),
            "--nodes": self.options.node_count,
            "--replicas": self.options.replica_count,
            "--node-size": self.options.node_size,
            "--data-root": self.get_data_root(),
        }
        if self.options.use_etcd:
            options["--etcd"] = f"http://{ETCD_GATEWAY_ADDRESS}"
        arguments = [str(word) for option in options.items() for word in option]
        if self.options.use_tls:
            arguments.append("--tls")
        command = [self.options.program, "init", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        lines = []
        for line in self.cluster_file.read_text().splitlines():
            # A data directory is a subdirectory of its disk, as in a deployment.
            if self.options.share_host_disks and "/node-" in line:
                lines.append(re.sub(r'(address = "([\d.]+):.*)/node-', r"\1/host-\2/node-", line))
            else:
                lines.append(re.sub(r'(data_directory = "[^"]+)', r"\1/data", line))
            if line == "[settings]":
                settings = {**DEFAULT_SETTINGS, **self.options.settings}
                if self.options.use_proxies and not self._network:
                    settings["always_relay_local_clients"] = True
                lines += [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        self.cluster_file.write_text("\n".join(lines) + "\n")
        return tomllib.loads(self.cluster_file.read_text())

    def _create_etcd_servers(self) -> None:
        """Managers accept plain HTTP only on loopback, so each host runs an etcd gateway."""
        client_url = f"http://{self.control_host.address}:2379"
        peer_url = f"http://{self.control_host.address}:2380"
        command = [
            "etcd", f"--data-dir={self.directory}/disks/etcd",
            f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        ]
        self.managers.append(self._add_server("etcd", self.control_host, command))
        command = [
            "etcd", "gateway", "start", f"--listen-addr={ETCD_GATEWAY_ADDRESS}",
            f"--endpoints={client_url}", "--retry-delay=200ms",
        ]
        for index, host in enumerate(self._manager_hosts):
            self.managers.append(self._add_server(f"etcd-gateway-{index}", host, command))

    def _create_proxies(self) -> None:
        """Loopback hosts share one network namespace, and so one proxy."""
        hosts = dict.fromkeys(
            self.client_hosts[:PROXY_HOST_COUNT] + self.hosts[:REPLICA_HOST_COUNT]
            + self._manager_hosts if self._network else self.client_hosts[:1]
        )
        for index, host in enumerate(hosts):
            thread_count = index % 2 + 1
            command = [
                MINITX, "proxy", f"--threads={thread_count}", f"--cluster={self.cluster_file}"
            ]
            self.proxies.append(self._add_server(f"proxy-{index}", host, command))

    def _create_servers(self, config: dict[str, Any]) -> None:
        self.cluster_id: str = config["cluster_id"]
        if self.options.use_proxies:
            self._create_proxies()
        if self.options.use_etcd:
            self._create_etcd_servers()
        for index, manager in enumerate(config["managers"]):
            self.managers.append(self._add_minitx_server(manager, "manager", "--manager", index))
        for node_id, node in enumerate(config["nodes"]):
            for index, replica in enumerate(node["replicas"]):
                self.replicas.append(self.create_replica(replica, node_id, index))

    def create_replica(self, config: dict[str, str], node_id: int, index: int) -> Server:
        server = self._add_minitx_server(config, "node", "--node", node_id, "--replica", index)
        server.node_id = node_id
        return server

    def _add_minitx_server(self, config: dict[str, str], *arguments: object) -> Server:
        address, _, port = config["address"].rpartition(":")
        host = next(host for host in self.hosts if host.address == address)
        command = [self.options.program, *map(str, arguments), "--cluster", str(self.cluster_file)]
        if self.options.descriptor_limit:
            command = ["prlimit", f"--nofile={self.options.descriptor_limit}", *command]
        # The directories that `add-nodes` chooses have no suffix.
        mount_point = self.directory / config["data_directory"].removesuffix("/data")
        server = self._add_server(mount_point.name, host, command)
        server.port = int(port)
        disk_directory = server.backing_directory
        if self.options.share_host_disks and server.name.startswith("node-"):
            mount_point = mount_point.parent
            disk_directory = disk_directory.with_name(mount_point.name)
            server.backing_directory = server.data_directory = disk_directory / server.name
        if self._use_fault_disks:
            if mount_point not in self._disks:
                self._disks[mount_point] = FaultDisk(disk_directory, mount_point)
            server.disk = self._disks[mount_point]
        return server

    def _add_server(self, name: str, host: Host, command: list[str]) -> Server:
        server = Server(name, host, command, self.directory)
        return self._resources.enter_context(contextlib.closing(server))
