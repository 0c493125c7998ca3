"""Invalid requests and malformed byte streams get an error and disturb nobody else."""

import contextlib
import os
import random
import re
import select
import subprocess
import sys

import minitx
import pytest

from promises.environment import PYTHON_PATH
from promises.probes import check_service, read_bytes

NODE_BYTES = 64 << 20
MAX_OFFSET = 2**64 - 1
FRAME_HEADER_BYTES = 4
WELCOME_TYPE = 17
# Of Hello::sender_id, in its frame.
CLIENT_ID_OFFSET = 24
PURPOSE_OFFSET = 19
CLIENT_PURPOSE = 0


def add_reference(transaction, **fields):
    reference = minitx.AllocationReference(**fields)
    return transaction.allocate(1, 64, 8).write(2, 64, bytes(8), references=[reference])


def add_reads(transaction, count):
    for index in range(count):
        transaction.read(1, index, 1)


# Each entry appends an invalid item; its error message must contain the offending value.
INVALID_ITEMS = [
    (lambda transaction: transaction.read(77, 0, 8), "77"),
    (lambda transaction: transaction.read(2**32 - 1, 0, 8), str(2**32 - 1)),
    (lambda transaction: transaction.read(1, NODE_BYTES, 1), str(NODE_BYTES)),
    (lambda transaction: transaction.read(1, MAX_OFFSET, 2), str(MAX_OFFSET)),
    (lambda transaction: transaction.read(1, 8, MAX_OFFSET), str(MAX_OFFSET)),
    (lambda transaction: transaction.read(1, -5, 8), "-5"),
    (lambda transaction: transaction.read(1, 8, 0), "length=0"),
    (lambda transaction: transaction.read(1, 0, 48 << 20), str(32 << 20)),
    (lambda transaction: transaction.write(1, 0, bytes(48 << 20)), str(32 << 20)),
    (lambda transaction: transaction.write(1, NODE_BYTES - 3, b"four"), str(NODE_BYTES - 3)),
    (lambda transaction: transaction.write(1, 0, b"four", mask=b"x"), "mask"),
    (lambda transaction: transaction.compare(1, MAX_OFFSET - 1, b"four"), str(MAX_OFFSET - 1)),
    (lambda transaction: transaction.add(1, NODE_BYTES - 7, 1), str(NODE_BYTES - 7)),
    (lambda transaction: transaction.add(1, 0, 2**64), str(2**64)),
    (lambda transaction: transaction.maximize(1, MAX_OFFSET - 3, 1), str(MAX_OFFSET - 3)),
    (lambda transaction: transaction.allocate(1, 0, 8, count=0), "count"),
    (lambda transaction: transaction.allocate(1, 0, 1 << 20, count=70000), "70000"),
    (lambda transaction: add_reference(transaction, allocate_index=55), "55"),
    (lambda transaction: add_reference(transaction, result_index=55), "55"),
    (lambda transaction: add_reference(transaction, data_offset=2**32 - 1), str(2**32 - 1)),
    (lambda transaction: add_reference(transaction, width=55), "55"),
    (lambda transaction: add_reads(transaction, 70000), "65536"),
]


@pytest.mark.parametrize("replica_count", [1, 3])
def test_invalid_request_is_named_and_applies_nothing(start_cluster, replica_count):
    cluster = start_cluster(replica_count, node_size="64MiB")
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        data = check_service(session)
        for append_item, expected_text in INVALID_ITEMS:
            transaction = minitx.Minitransaction().write(0, 0, b"must not apply")
            with pytest.raises(minitx.InvalidArgumentError, match=expected_text):
                append_item(transaction)
                session.execute(transaction)
        cluster.wait_until_unlocked()
        assert read_bytes(session, 0, len(data)) == data


def test_node_rejects_a_range_that_an_edited_cluster_file_allows(start_cluster):
    cluster = start_cluster()
    edited_file = cluster.directory / "edited.toml"
    edited_file.write_text(cluster.cluster_file.read_text().replace('"8MiB"', '"64MiB"'))
    with minitx.connect(edited_file) as client:
        session = client.create_session()
        data = check_service(session)
        transaction = minitx.Minitransaction().write(0, 0, b"no").write(1, 32 << 20, b"no")
        with pytest.raises(minitx.InvalidArgumentError, match=str(32 << 20)):
            session.execute(transaction)
        cluster.wait_until_unlocked()
        assert read_bytes(session, 0, len(data)) == data


@pytest.mark.parametrize("replica_count", [1, 3])
def test_documented_minimum_limits_are_accepted(start_cluster, replica_count):
    cluster = start_cluster(replica_count, node_size="64MiB")
    data = random.randbytes(16 << 20)
    transaction = minitx.Minitransaction()
    for offset in range(0, len(data), 1024):
        transaction.write(0, offset, data[offset:offset + 1024])
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        assert session.execute(transaction, timeout=60.0).committed
        assert read_bytes(session, 0, len(data)) == data


SAMPLE_CLIENT = """
import sys, minitx
with minitx.connect(sys.argv[1]) as client:
    session = client.create_session()
    for last_node_id, ack in ((0, "early"), (1, "early"), (2, "durable"), (0, "durable")):
        transaction = minitx.Minitransaction().compare(0, 128, bytes(8), mask=b"\\x0f" * 8)
        transaction.read(0, 0, 64).add(0, 256, 1).maximize(0, 264, 1).allocate(0, 512, 64)
        transaction.write(last_node_id, 0, bytes(8), references=[minitx.AllocationReference()])
        session.execute(transaction.write(0, 32, b"sample"), ack=ack)
    session.execute(minitx.Minitransaction().read(0, 0, 8).read(1, 0, 8))
"""


def capture_connection(cluster):
    """Returns the messages that a real client sends to node 0, and the bytes that it receives."""
    server = cluster.replicas[0]
    calls = "trace=read,recvfrom,recvmsg,write,sendto,sendmsg"
    tracer = ["strace", "-f", "-z", "-yy", "-xx", "-s", "65536", "-e", calls]
    trace = subprocess.run(
        [*tracer, sys.executable, "-c", SAMPLE_CLIENT, cluster.cluster_file],
        env=os.environ | {"PYTHONPATH": PYTHON_PATH}, capture_output=True, text=True,
    )
    if "PTRACE" in trace.stderr:
        pytest.skip("tracing a child process is not permitted")
    connections = {}
    for line in trace.stderr.splitlines():
        data = bytes.fromhex("".join(re.findall(r"\\x(..)", line)))
        endpoints = re.search(rf":(\d+)->{re.escape(server.host.address)}:{server.port}]", line)
        if data and endpoints:
            sent, received = connections.setdefault(endpoints[1], ([], []))
            (sent if re.search("send|write", line) else received).append(data)
    # A client whose manager answers late also opens connections of other purposes to this server.
    return next(
        (sent, received) for sent, received in connections.values()
        if sent[0][PURPOSE_OFFSET] == CLIENT_PURPOSE
    )


def parse_token(answer):
    """Returns the encoded token of the Welcome in `answer`; base/codec.h has the format."""
    while answer[FRAME_HEADER_BYTES] != WELCOME_TYPE:
        frame_bytes = FRAME_HEADER_BYTES + int.from_bytes(answer[:FRAME_HEADER_BYTES], "little")
        answer = answer[frame_bytes:]
    varints = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", answer[FRAME_HEADER_BYTES + 1:])
    # The envelope is a field mask and its fields. The Welcome's mask precedes index and ballot.
    token_index = 1 + varints[0][0].bit_count() + 1
    return b"".join(varints[token_index:token_index + 2])


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_client_id(greeting):
    """Returns the compact encoding of the client's identifier in `greeting`."""
    high, low = divmod(int.from_bytes(greeting[CLIENT_ID_OFFSET:][:8], "little"), 1 << 44)
    return encode_varint(2 * low + 1) + encode_varint(high) if high else encode_varint(2 * low)


class Replayer:
    """Replays a captured connection as a new client, with that client's identifier and token."""

    def __init__(self, cluster):
        self._server = cluster.replicas[0]
        (other_greeting, *_), _ = capture_connection(cluster)
        # The tokens of connections 64 to 8191 have equal sizes, so that frame lengths stay valid.
        for _ in range(64):
            with self._server.connect_socket() as connection:
                connection.sendall(other_greeting)
                connection.recv(1 << 16)
        (self._greeting, *requests), answers = capture_connection(cluster)
        self._requests = b"".join(requests)
        self._client_id = encode_client_id(self._greeting)
        self._token = parse_token(b"".join(answers))
        assert self._token in self._requests and self._client_id in self._requests

    def replay_mutated(self, generator):
        # The high bytes stay, because they determine the size of the encoding.
        greeting = bytearray(self._greeting)
        greeting[CLIENT_ID_OFFSET:CLIENT_ID_OFFSET + 4] = generator.randbytes(4)
        client_id = encode_client_id(greeting)
        if generator.random() < 0.1:
            send_stream(self._server.connect_socket(), mutate_stream(greeting, generator))
            return
        connection = self._server.connect_socket()
        connection.sendall(greeting)
        token = parse_token(connection.recv(1 << 16))
        assert len(token) == len(self._token)
        requests = self._requests.replace(self._client_id, client_id).replace(self._token, token)
        send_stream(connection, mutate_stream(requests, generator))


def mutate_stream(stream, generator):
    mutated = bytearray(stream[:generator.choice([len(stream), generator.randrange(len(stream))])])
    for _ in range(generator.choice([0, 1, 1, 2, 8]) if mutated else 0):
        offset = generator.randrange(len(mutated))
        patch = generator.choice([b"\xff" * 4, b"\xff" * 8, bytes(4), generator.randbytes(1)])
        mutated[offset:offset + len(patch)] = patch
    return mutated


def send_stream(connection, stream):
    with connection, contextlib.suppress(ConnectionError):
        connection.sendall(stream)
        select.select([connection], [], [], 0.005)


def check_undisturbed(cluster, session):
    cluster.wait_until_healthy()
    cluster.wait_until_unlocked()
    check_service(session)


def test_mutated_requests_leave_no_lock_and_no_crash(start_cluster):
    cluster = start_cluster()
    replayer = Replayer(cluster)
    generator = random.Random(1)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for _ in range(2000):
            replayer.replay_mutated(generator)
            cluster.replicas[0].check_process()
        check_undisturbed(cluster, session)
    statistics = cluster.get_status()["nodes"][0]["replicas"][0]["statistics"]
    assert statistics["commit_count"] > 100, "the replays did not get past the handshake"


@pytest.mark.parametrize("use_tls", [False, True], ids=["plain", "tls"])
def test_random_bytes_disturb_no_server(start_cluster, use_tls):
    cluster = start_cluster(3, use_tls=use_tls)
    generator = random.Random(1)
    streams = [b"\xff" * 65536, bytes(65536), b"GET / HTTP/1.1\r\n\r\n"]
    streams += [generator.randbytes(generator.choice([1, 7, 64, 4096])) for _ in range(30)]
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for server in cluster.get_servers():
            for stream in streams:
                send_stream(server.connect_socket(), stream)
        check_undisturbed(cluster, session)
