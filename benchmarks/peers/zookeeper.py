"""Three ZooKeeper members. Clients call multi on the leader, with python3-kazoo.

ZooKeeper cannot compare values, so each write names the expected version instead.
"""

import importlib
import socket
from pathlib import Path

from peers.system import find_free_ports, retry_until_ready
from peers.workload import Connection, Store, Transaction

MEMBER_COUNT = 3
CLASS_PATH = "/usr/share/java/zookeeper.jar"


class ZooKeeperConnection(Connection):
    def __init__(self, port: int) -> None:
        self.client = importlib.import_module("kazoo.client").KazooClient(f"127.0.0.1:{port}", 30)
        self.client.start(timeout=60)

    def create_key(self, key: bytes, value: bytes) -> None:
        self.client.create(key.decode(), value)

    def read_value(self, key: bytes) -> bytes:
        return bytes(self.client.get(key.decode())[0])

    def execute_batch(self, transactions: list[Transaction]) -> list[bool]:
        futures = []
        for transaction in transactions:
            request = self.client.transaction()
            for change in transaction:
                request.set_data(change.key.decode(), change.new_value, change.version)
            futures.append(request.commit_async())
        return [not any(isinstance(part, Exception) for part in future.get()) for future in futures]


def is_leader(port: int) -> bool:
    with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
        connection.sendall(b"srvr")
        return b"Mode: leader" in connection.makefile("rb").read()


class ZooKeeper(Store):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.ports = find_free_ports(3 * MEMBER_COUNT)

    def start(self) -> None:
        client_ports, quorum_ports, election_ports = (self.ports[index::3] for index in range(3))
        members = "".join(
            f"server.{index + 1}=127.0.0.1:{quorum_ports[index]}:{election_ports[index]}\n"
            for index in range(MEMBER_COUNT)
        )
        for index, port in enumerate(client_ports):
            directory = self.directory / str(index)
            directory.mkdir()
            (directory / "myid").write_text(str(index + 1))
            (directory / "zoo.cfg").write_text(
                "tickTime=2000\ninitLimit=10\nsyncLimit=5\nmaxClientCnxns=0\n"
                f"admin.enableServer=false\ndataDir={directory}\n"
                f"clientPortAddress=127.0.0.1\nclientPort={port}\n{members}"
            )
            self.start_process(
                "java", "-Xmx2g", "-cp", CLASS_PATH,
                "org.apache.zookeeper.server.quorum.QuorumPeerMain", directory / "zoo.cfg",
            )
        self.leader_port = retry_until_ready(lambda: next(filter(is_leader, client_ports)))

    def connect(self) -> Connection:
        return ZooKeeperConnection(self.leader_port)
