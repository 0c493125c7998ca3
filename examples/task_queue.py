"""A bounded first-in, first-out task queue that many processes can share.

The head and tail positions are on node 0, and the slots are spread over all nodes. A task and its
position change in one minitransaction, so no task is lost or delivered twice. A thread that
finds the queue full or empty waits for a change of the other position.

Usage: PYTHONPATH=python python3 examples/task_queue.py CLUSTER_FILE [TASK_COUNT]
"""

from __future__ import annotations

import struct
import sys
from concurrent.futures import ThreadPoolExecutor

import minitx

WORD = struct.Struct("<Q")
SLOT = struct.Struct("<128p")
HEAD_OFFSET, TAIL_OFFSET, FIRST_SLOT_OFFSET = 0, 8, 16
CAPACITY = 64
THREAD_COUNT = 4


class TaskQueue:
    """One thread's handle on the queue. A task is at most 127 bytes."""

    def __init__(self, client: minitx.Client) -> None:
        self._session = client.create_session()
        self._node_count = client.get_node_count()
        # The last known positions. Both only grow, so a stale value errs toward full and empty.
        self._positions = {HEAD_OFFSET: 0, TAIL_OFFSET: 0}

    def clear(self) -> None:
        self._session.execute(minitx.Minitransaction().write(0, 0, bytes(FIRST_SLOT_OFFSET)))

    def push_task(self, task: bytes) -> None:
        """Blocks while the queue is full."""
        if len(task) >= SLOT.size:
            raise ValueError(f"task too long: length={len(task)} limit={SLOT.size - 1}")
        while True:
            tail = self._positions[TAIL_OFFSET]
            self._wait_for_position_above(HEAD_OFFSET, tail - CAPACITY)
            write = minitx.Minitransaction().write(*self._locate_slot(tail), SLOT.pack(task))
            if self._advance_position(TAIL_OFFSET, write).committed:
                return

    def pop_task(self) -> bytes:
        """Blocks while the queue is empty."""
        while True:
            head = self._positions[HEAD_OFFSET]
            self._wait_for_position_above(TAIL_OFFSET, head)
            read = minitx.Minitransaction().read(*self._locate_slot(head), SLOT.size)
            result = self._advance_position(HEAD_OFFSET, read)
            if result.committed:
                return bytes(SLOT.unpack(result.reads[0])[0])

    def _advance_position(self, offset: int, transaction: minitx.Minitransaction) -> minitx.Result:
        """Executes `transaction` and increments a position, unless another thread has done so."""
        position = self._positions[offset]
        transaction.compare(0, offset, WORD.pack(position))
        result = self._session.execute(transaction.write(0, offset, WORD.pack(position + 1)))
        if result.committed:
            self._positions[offset] = position + 1
        else:
            (self._positions[offset],) = WORD.unpack(result.failed_compares[0].actual)
        return result

    def _wait_for_position_above(self, offset: int, bound: int) -> None:
        while self._positions[offset] <= bound:
            result = self._session.wait_for_change(0, offset, WORD.pack(self._positions[offset]))
            (self._positions[offset],) = WORD.unpack(result.reads[0])

    def _locate_slot(self, position: int) -> tuple[int, int]:
        row, node_id = divmod(position % CAPACITY, self._node_count)
        return node_id, FIRST_SLOT_OFFSET + row * SLOT.size


def produce_tasks(queue: TaskQueue, tasks: list[bytes]) -> None:
    for task in tasks:
        queue.push_task(task)


def consume_tasks(queue: TaskQueue, task_count: int) -> list[bytes]:
    return [queue.pop_task() for _ in range(task_count)]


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
