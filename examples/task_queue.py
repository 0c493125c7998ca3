"""A bounded first-in, first-out task queue that many processes can share.

The head and tail positions are on node 0, and the slots are spread over the nodes that existed at
the queue's first use. A task and its position change in one minitransaction, so no task is lost or
delivered twice.

Usage: PYTHONPATH=python python3 examples/task_queue.py CLUSTER_FILE [TASK_COUNT]
"""

from __future__ import annotations

import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from queue import Empty, Full

import minitx

WORD = struct.Struct("<Q")
SLOT = struct.Struct("<128p")
HEAD_OFFSET, TAIL_OFFSET, FIRST_SLOT_OFFSET = 0, 8, 16
CAPACITY = 64
NODE_COUNT_OFFSET = FIRST_SLOT_OFFSET + CAPACITY * SLOT.size
THREAD_COUNT = 4


class TaskQueue:
    """One thread's handle on the queue. A task is at most 127 bytes."""

    def __init__(self, client: minitx.Client) -> None:
        self._session = client.create_session()
        self._node_count = self._agree_on_node_count(client.get_node_count())
        # The last known positions. Both only grow, so a stale value errs toward full and empty.
        self._positions = {HEAD_OFFSET: 0, TAIL_OFFSET: 0}

    def clear(self) -> None:
        """Raises both positions to the higher one, because other handles rely on their growth."""

        def build_transaction(_: list[minitx.FailedCompare]) -> minitx.Minitransaction:
            read = minitx.Minitransaction().read(0, HEAD_OFFSET, 2 * WORD.size)
            positions = self._session.execute(read).reads[0]
            transaction = minitx.Minitransaction().compare(0, HEAD_OFFSET, positions)
            (highest,) = max(WORD.iter_unpack(positions))
            return transaction.write(0, HEAD_OFFSET, 2 * WORD.pack(highest))

        self._commit_update(build_transaction)

    def push_task(self, task: bytes) -> None:
        """Raises queue.Full."""
        if len(task) >= SLOT.size:
            raise ValueError(f"task too long: length={len(task)} limit={SLOT.size - 1}")

        def build_transaction(failures: list[minitx.FailedCompare]) -> minitx.Minitransaction:
            transaction, tail = self._advance_position(TAIL_OFFSET, failures)
            if not self._is_position_above(HEAD_OFFSET, tail - CAPACITY):
                raise Full
            return transaction.write(*self._locate_slot(tail), SLOT.pack(task))

        self._commit_update(build_transaction)
        self._positions[TAIL_OFFSET] += 1

    def pop_task(self) -> bytes:
        """Raises queue.Empty."""

        def build_transaction(failures: list[minitx.FailedCompare]) -> minitx.Minitransaction:
            transaction, head = self._advance_position(HEAD_OFFSET, failures)
            if not self._is_position_above(TAIL_OFFSET, head):
                raise Empty
            return transaction.read(*self._locate_slot(head), SLOT.size)

        result = self._commit_update(build_transaction)
        self._positions[HEAD_OFFSET] += 1
        return bytes(SLOT.unpack(result.reads[0])[0])

    def _agree_on_node_count(self, node_count: int) -> int:
        """Returns the count that the first handle stored. The cluster may have grown since."""
        transaction = minitx.Minitransaction().compare(0, NODE_COUNT_OFFSET, WORD.pack(0))
        transaction.write(0, NODE_COUNT_OFFSET, WORD.pack(node_count))
        for failure in self._session.execute(transaction).failed_compares:
            (node_count,) = WORD.unpack(failure.actual)
        return node_count

    def _commit_update(
        self, build_transaction: Callable[[list[minitx.FailedCompare]], minitx.Minitransaction]
    ) -> minitx.Result:
        """Waits for an unknown outcome: a pop that has committed holds its task's only copy."""
        while True:
            try:
                return minitx.execute_with_retry(self._session, build_transaction)
            except minitx.OutcomeUnknownError as error:
                result = self._session.get_outcome(error.transaction_id, timeout=float("inf"))
                if result.committed:
                    return result

    def _advance_position(
        self, offset: int, failures: list[minitx.FailedCompare]
    ) -> tuple[minitx.Minitransaction, int]:
        """Returns the items that increment a position, and the value that they expect."""
        if failures:
            (self._positions[offset],) = WORD.unpack(failures[0].actual)
        position = self._positions[offset]
        transaction = minitx.Minitransaction().compare(0, offset, WORD.pack(position))
        return transaction.write(0, offset, WORD.pack(position + 1)), position

    def _is_position_above(self, offset: int, bound: int) -> bool:
        if self._positions[offset] <= bound:
            result = self._session.execute(minitx.Minitransaction().read(0, offset, WORD.size))
            (self._positions[offset],) = WORD.unpack(result.reads[0])
        return self._positions[offset] > bound

    def _locate_slot(self, position: int) -> tuple[int, int]:
        row, node_id = divmod(position % CAPACITY, self._node_count)
        return node_id, FIRST_SLOT_OFFSET + row * SLOT.size


def produce_tasks(queue: TaskQueue, tasks: list[bytes]) -> None:
    while tasks:
        try:
            queue.push_task(tasks[-1])
            tasks.pop()
        except Full:
            time.sleep(0.001)


def consume_tasks(queue: TaskQueue, task_count: int) -> list[bytes]:
    tasks: list[bytes] = []
    while len(tasks) < task_count:
        try:
            tasks.append(queue.pop_task())
        except Empty:
            time.sleep(0.001)
    return tasks


def run_example(cluster_file: str, task_count: int) -> None:
    tasks = [b"render frame %d" % index for index in range(task_count)]
    shares = [tasks[index::THREAD_COUNT] for index in range(THREAD_COUNT)]
    # The client closes first, which ends the threads after an error or Ctrl-C.
    with ThreadPoolExecutor(2 * THREAD_COUNT) as pool, minitx.connect(cluster_file) as client:
        TaskQueue(client).clear()
        consumers = [pool.submit(consume_tasks, TaskQueue(client), len(share)) for share in shares]
        producers = [pool.submit(produce_tasks, TaskQueue(client), share) for share in shares]
        for producer in producers:
            producer.result()
        received_tasks = [task for consumer in consumers for task in consumer.result()]
    if sorted(received_tasks) != sorted(tasks):
        sys.exit("a task was lost or delivered twice")
    print(f"each of {task_count} tasks was delivered once")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    run_example(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 1000)
