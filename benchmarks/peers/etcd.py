"""Three etcd members. Clients call Txn on the leader over gRPC, with python3-etcd3's stubs."""

import importlib
from pathlib import Path

from peers.system import find_free_ports, retry_until_ready
from peers.workload import Connection, Store, Transaction

MEMBER_COUNT = 3


class EtcdConnection(Connection):
    def __init__(self, port: int) -> None:
        grpc = importlib.import_module("grpc")
        self.rpc = importlib.import_module("etcd3.etcdrpc")
        self.channel = grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])
        self.stub = self.rpc.KVStub(self.channel)

    def is_leader(self) -> bool:
        status = self.rpc.MaintenanceStub(self.channel).Status(self.rpc.StatusRequest())
        return bool(status.leader == status.header.member_id)

    def create_key(self, key: bytes, value: bytes) -> None:
        self.stub.Put(self.rpc.PutRequest(key=key, value=value))

    def read_value(self, key: bytes) -> bytes:
        return bytes(self.stub.Range(self.rpc.RangeRequest(key=key)).kvs[0].value)

    def make_request(self, transaction: Transaction) -> object:
        request = self.rpc.TxnRequest()
        for change in transaction:
            request.compare.add(key=change.key, target="VALUE", value=change.expected_value)
            request.success.add(request_put={"key": change.key, "value": change.new_value})
        return request

    def execute_batch(self, transactions: list[Transaction]) -> list[bool]:
        futures = list(map(self.stub.Txn.future, map(self.make_request, transactions)))
        return [future.result().succeeded for future in futures]


class Etcd(Store):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        ports = find_free_ports(2 * MEMBER_COUNT)
        self.client_ports = ports[:MEMBER_COUNT]
        self.peer_urls = [f"http://127.0.0.1:{port}" for port in ports[MEMBER_COUNT:]]

    def start(self) -> None:
        members = ",".join(f"member{index}={url}" for index, url in enumerate(self.peer_urls))
        for index, peer_url in enumerate(self.peer_urls):
            client_url = f"http://127.0.0.1:{self.client_ports[index]}"
            self.start_process(
                "etcd", "--name", f"member{index}", "--data-dir", self.directory / str(index),
                "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url,
                "--initial-cluster", members,
            )
        self.leader_port = retry_until_ready(self.find_leader_port)

    def find_leader_port(self) -> int:
        return next(port for port in self.client_ports if EtcdConnection(port).is_leader())

    def connect(self) -> Connection:
        return EtcdConnection(self.leader_port)
