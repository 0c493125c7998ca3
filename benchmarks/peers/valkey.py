"""One Valkey or Redis 7 server that syncs every write, with the transaction as a function."""

import socket
from pathlib import Path

from peers.system import find_free_ports, wait_until_listening
from peers.workload import Connection, Store, Transaction

LIBRARY = b"""#!lua name=bench
redis.register_function('swap', function(keys, values)
  local current = redis.call('MGET', keys[1], keys[2])
  if current[1] ~= values[1] or current[2] ~= values[2] then return 0 end
  redis.call('MSET', keys[1], values[3], keys[2], values[4])
  return 1
end)"""


def encode_command(*words: bytes) -> bytes:
    body = b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in words)
    return b"*%d\r\n%b" % (len(words), body)


class ValkeyConnection(Connection):
    """Speaks RESP directly, because a client library would be slower than the server."""

    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies = self.socket.makefile("rb")

    def read_reply(self) -> bytes:
        line = self.replies.readline()
        if line.startswith(b"$"):
            return self.replies.read(int(line[1:]) + 2)[:-2]
        assert line.startswith((b"+", b":")), f"unexpected reply: line={line!r}"
        return line[1:-2]

    def run_command(self, *words: bytes) -> bytes:
        self.socket.sendall(encode_command(*words))
        return self.read_reply()

    def create_key(self, key: bytes, value: bytes) -> None:
        self.run_command(b"SET", key, value)

    def read_value(self, key: bytes) -> bytes:
        return self.run_command(b"GET", key)

    def execute_batch(self, transactions: list[Transaction]) -> list[bool]:
        commands = (
            encode_command(
                b"FCALL", b"swap", b"2", first.key, second.key,
                first.expected_value, second.expected_value, first.new_value, second.new_value,
            )
            for first, second in transactions
        )
        self.socket.sendall(b"".join(commands))
        return [self.read_reply() == b"1" for _ in transactions]


class Valkey(Store):
    def __init__(self, directory: Path, program: str) -> None:
        super().__init__(directory)
        self.program = program
        (self.port,) = find_free_ports(1)

    def start(self) -> None:
        # Without rewrites the server does less work, all of it in the measured process.
        self.start_process(
            self.program, "--bind", "127.0.0.1", "--port", self.port, "--dir", self.directory,
            "--appendonly", "yes", "--appendfsync", "always", "--save", "",
            "--auto-aof-rewrite-percentage", 0,
        )
        wait_until_listening(self.port)
        self.connect().run_command(b"FUNCTION", b"LOAD", LIBRARY)

    def connect(self) -> ValkeyConnection:
        return ValkeyConnection(self.port)
