"""Test hosts: network namespaces on a private bridge, or loopback addresses without privileges."""

import contextlib
import errno
import itertools
import random
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

# The flags column of /proc/net/unix after listen(2).
LISTENING_FLAGS = "00010000"


@dataclass(frozen=True)
class Host:
    address: str
    namespace: str | None = None

    def wrap_command(self, command: list[str]) -> list[str]:
        """The result keeps its process id, and is killed when the calling thread exits."""
        prefix = ["nsenter", f"--net=/run/netns/{self.namespace}"] if self.namespace else []
        return [*prefix, "setpriv", "--pdeathsig", "KILL", *command]


def can_create_namespaces() -> bool:
    script = "ip link add bridge0 type bridge && nft add table bridge probe"
    probe = subprocess.run(["unshare", "--net", "--mount", "sh", "-c", script], capture_output=True)
    return probe.returncode == 0


def reserve_loopback_subnet() -> str:
    """Returns a prefix 127.X.Y that no other call returns until this process exits."""
    reservation = socket.socket(socket.AF_UNIX)
    while True:
        # 127.0.0 belongs to `minitx up`, and 127.210.1 to the archives of released data.
        prefix = f"127.{random.randint(1, 199)}.{random.randint(1, 254)}"
        try:
            reservation.bind(f"\0minitx-test-subnet-{prefix}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            reservation.detach()
            return prefix


def create_loopback_hosts(host_count: int) -> list[Host]:
    """Each call gets its own subnet, so that concurrent clusters can use the same ports."""
    prefix = reserve_loopback_subnet()
    return [Host(f"{prefix}.{index + 1}") for index in range(host_count)]


def has_unix_listener(pid: int | None, abstract_name: str) -> bool:
    """Whether a socket in the process's network namespace is bound to the name and listens."""
    rows = map(str.split, Path(f"/proc/{pid}/net/unix").read_text().splitlines())
    return any(row[3] == LISTENING_FLAGS and row[-1] == f"@{abstract_name}" for row in rows)


def run_ip_commands(commands: list[str], namespace: str | None = None) -> None:
    options = ["-netns", namespace] if namespace else []
    script = "\n".join(commands)
    subprocess.run(["ip", *options, "-batch", "-"], input=script, text=True, check=True)


class Network:
    """The bridge has a namespace of its own, so no packet can leave the test hosts."""

    def __init__(self, host_count: int) -> None:
        self._bridge_namespace = f"promises-{random.getrandbits(32):08x}"
        self._table_ids = itertools.count()
        self.hosts = [
            Host(f"10.213.0.{index + 1}", f"{self._bridge_namespace}-{index}")
            for index in range(host_count)
        ]
        self._namespaces = [self._bridge_namespace, *(host.namespace for host in self.hosts)]
        run_ip_commands([f"netns add {namespace}" for namespace in self._namespaces])
        commands = ["link add bridge0 up type bridge"]
        for index, host in enumerate(self.hosts):
            commands += [
                f"link add port{index} type veth peer name eth0 netns {host.namespace}",
                f"link set port{index} master bridge0 up",
            ]
        run_ip_commands(commands, self._bridge_namespace)
        for host in self.hosts:
            run_ip_commands(
                [f"address add {host.address}/24 dev eth0", "link set eth0 up", "link set lo up"],
                host.namespace,
            )

    def close(self) -> None:
        run_ip_commands([f"netns delete {namespace}" for namespace in self._namespaces])

    @contextlib.contextmanager
    def drop_packets(
        self, links: list[tuple[Host, Host]], percent: int = 100, port: int | None = None
    ) -> Iterator[None]:
        """Silently drops `percent` of the packets on each (source, destination) link.

        With `port`, it drops only packets to that TCP port.
        """
        table = f"bridge fault{next(self._table_ids)}"
        pairs = ", ".join(f"{source.address} . {target.address}" for source, target in links)
        condition = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        condition += f" tcp dport {port}" if port else ""
        self._run_nft(
            f"add table {table}\n"
            f"add chain {table} forward {{ type filter hook forward priority 0; }}\n"
            f"add rule {table} forward ip saddr . ip daddr {{ {pairs} }} {condition} drop\n"
        )
        try:
            yield
        finally:
            self._run_nft(f"delete table {table}\n")

    def block_ports(self, pairs: list[tuple[Host, Host]]) -> None:
        """Drops all frames between each pair, and replaces the pairs of the previous call.

        Unlike drop_packets, it distinguishes two hosts with one IP address.
        """
        script = (
            "add table bridge ports\nflush table bridge ports\n"
            "add chain bridge ports forward { type filter hook forward priority 0; }\n"
        )
        for pair in pairs:
            for source, target in itertools.permutations(map(self.hosts.index, pair)):
                script += (
                    f"add rule bridge ports forward iifname port{source} oifname port{target} "
                    "drop\n"
                )
        self._run_nft(script)
        for host in self.hosts:
            run_ip_commands(["neighbor flush all"], host.namespace)

    def _run_nft(self, script: str) -> None:
        command = Host("", self._bridge_namespace).wrap_command(["nft", "-f", "-"])
        subprocess.run(command, input=script, text=True, check=True)
