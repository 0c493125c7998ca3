"""The workload of `minitx bench kv` for any store: two compares and two writes of 128 bytes.

Each client process has one connection and owns its keys, so it knows every value.
"""

import abc
import itertools
import multiprocessing
import random
import time
import traceback
from collections.abc import Iterator
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from typing import NamedTuple

from peers.system import Load, Result, System, read_cpu_seconds

KEYS_PER_CLIENT = 256
VALUE_BYTES = 128
ZIPF_EXPONENT = 0.8
BARRIER_TIMEOUT_SECONDS = 300


class Change(NamedTuple):
    key: bytes
    version: int  # The number of earlier changes.
    expected_value: bytes
    new_value: bytes


Transaction = tuple[Change, Change]


class Connection(abc.ABC):
    @abc.abstractmethod
    def create_key(self, key: bytes, value: bytes) -> None:
        """The key does not exist yet."""

    @abc.abstractmethod
    def read_value(self, key: bytes) -> bytes:
        """Returns the latest committed value."""

    @abc.abstractmethod
    def execute_batch(self, transactions: list[Transaction]) -> list[bool]:
        """Has all transactions in flight at once. Returns whether each one committed."""


class Client:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        prefix = random.randbytes(5).hex()
        self.keys = [f"/{prefix}{index:03}".encode() for index in range(KEYS_PER_CLIENT)]
        self.values = [random.randbytes(VALUE_BYTES) for _ in self.keys]
        self.versions = [0] * KEYS_PER_CLIENT
        weights = [rank**-ZIPF_EXPONENT for rank in range(1, KEYS_PER_CLIENT + 1)]
        self.key_indexes: Iterator[int] = itertools.cycle(
            random.choices(range(KEYS_PER_CLIENT), weights, k=100_000)
        )
        for key, value in zip(self.keys, self.values):
            connection.create_key(key, value)

    def make_change(self, used_indexes: set[int]) -> Change:
        index = next(self.key_indexes)
        while index in used_indexes:
            index = (index + 1) % KEYS_PER_CLIENT
        used_indexes.add(index)
        new_value = random.randbytes(VALUE_BYTES)
        change = Change(self.keys[index], self.versions[index], self.values[index], new_value)
        self.values[index] = new_value
        self.versions[index] += 1
        return change

    def run_updates(self, load: Load) -> int:
        """Returns the number of updates."""
        update_count = 0
        deadline = time.monotonic() + load.duration_seconds
        while time.monotonic() < deadline:
            used: set[int] = set()
            batch = [(self.make_change(used), self.make_change(used)) for _ in range(load.depth)]
            outcomes = self.connection.execute_batch(batch)
            assert outcomes == [True] * load.depth, f"a compare failed: outcomes={outcomes}"
            update_count += load.depth
        return update_count

    def check_final_state(self) -> None:
        # The store must really compare: one stale change aborts the whole transaction.
        current = Change(self.keys[0], self.versions[0], self.values[0], b"unexpected")
        stale = Change(self.keys[1], self.versions[1] + 1, b"stale", b"unexpected")
        assert self.connection.execute_batch([(current, stale)]) == [False]
        for key, value in zip(self.keys, self.values):
            assert self.connection.read_value(key) == value, f"wrong value: key={key!r}"


class Store(System):
    """A system that is driven by Client processes."""

    @abc.abstractmethod
    def connect(self) -> Connection:
        """Runs in a client process."""

    def run_load(self, load: Load) -> Result:
        if 2 * load.depth > KEYS_PER_CLIENT:
            raise ValueError(f"too few keys: depth={load.depth} max_depth={KEYS_PER_CLIENT // 2}")
        context = multiprocessing.get_context("spawn")  # gRPC does not survive a fork.
        barrier = context.Barrier(load.client_count + 1, timeout=BARRIER_TIMEOUT_SECONDS)
        counts: SimpleQueue[int] = context.SimpleQueue()
        clients = [
            context.Process(target=self.run_client, args=(load, barrier, counts), daemon=True)
            for _ in range(load.client_count)
        ]
        for client in clients:
            client.start()
        start_time, start_cpu_seconds = self.sample_at_barrier(barrier)
        end_time, end_cpu_seconds = self.sample_at_barrier(barrier)
        barrier.wait()
        update_count = sum(counts.get() for _ in clients)
        for client in clients:
            client.join()
        return Result(
            update_count / (end_time - start_time),
            update_count / (end_cpu_seconds - start_cpu_seconds),
        )

    def sample_at_barrier(self, barrier: Barrier) -> tuple[float, float]:
        """Returns the time and the servers' CPU time while all clients wait."""
        barrier.wait()
        sample = time.monotonic(), sum(read_cpu_seconds(server.pid) for server in self.processes)
        barrier.wait()
        return sample

    def run_client(self, load: Load, barrier: Barrier, counts: "SimpleQueue[int]") -> None:
        try:
            client = Client(self.connect())
            barrier.wait()
            barrier.wait()
            update_count = client.run_updates(load)
            barrier.wait()
            barrier.wait()
            client.check_final_state()
            barrier.wait()
            counts.put(update_count)
        except Exception:
            if not barrier.broken:
                traceback.print_exc()
            barrier.abort()

    def __getstate__(self) -> dict[str, object]:
        """Client processes get everything but the process handles."""
        return {**vars(self), "processes": []}
