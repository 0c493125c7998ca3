"""One client process: runs the workload in several sessions and records all that they see."""

import contextlib
import random
import signal
import threading
import time
import traceback
from pathlib import Path

import minitx

from promises import layout
from promises.encoding import build_transaction, decode_result
from promises.history import Item
from promises.records import RecordWriter
from promises.workload import Workload

# Per session of a client, the share of operations that ask for an early result.
MIXED_EARLY_RATIOS = (0.3, 0.9, 0.9, 1.0)
# One more session asks only for durable results, and retries each failed compare at once.
EARLY_RATIOS = (*MIXED_EARLY_RATIOS, 0.0)
SESSIONS_PER_CLIENT = len(EARLY_RATIOS)
# Short timeouts produce unknown outcomes; long ones keep requests in flight across a fault.
TIMEOUTS_SECONDS = (0.003, 0.05, 0.05, 0.2, 0.2, 0.2, 1.0, 3.0)
DRAIN_TIMEOUT_SECONDS = 60.0
MAX_UNKNOWN_COUNT = 8


class RecordingSession:
    def __init__(
        self, client: minitx.Client, session_id: int, path: Path, clock: str,
        read_node_id: int | None = None,
    ) -> None:
        self._session_id = session_id
        self._writer = RecordWriter(path, clock)
        self._random = random.Random()
        self._workload = Workload(client.get_node_count(), self._random, read_node_id)
        self._early_ratio = EARLY_RATIOS[session_id % SESSIONS_PER_CLIENT]
        self._sequence = 0
        self._tags: dict[int, int] = {}  # By transaction_id.
        self._unknown: dict[int, tuple[int, list[Item]]] = {}  # By transaction_id.
        self._session = client.create_session(
            on_rollback=lambda notice: self._writer.append_record(
                "callback", failure_epoch=notice.failure_epoch
            ),
            on_durability_overdue=lambda transaction_id: self._writer.append_record(
                "overdue", transaction_id=transaction_id
            ),
        )

    def run_workload(self, stop: threading.Event, rate: float) -> None:
        try:
            while not stop.wait(self._random.expovariate(rate)) and self._has_capacity():
                # Bursts leave several early acknowledgments undurable at once.
                for _ in range(self._random.choice([1, 1, 1, 5])):
                    self._run_step()
                while self._early_ratio == 0 and self._has_capacity() and not stop.is_set():
                    if not self._workload.schedule_compare_retry():
                        break
                    self._run_step()
            self._drain_session()
        except Exception:
            self._writer.append_record("error", message=traceback.format_exc())
        stop.set()

    def _has_capacity(self) -> bool:
        return (
            self._sequence + 8 < layout.MAX_OPERATIONS_PER_SESSION
            and self._workload.allocation_count + 8 < layout.MAX_ALLOCATIONS_PER_SESSION
        )

    def _run_step(self) -> None:
        timeout = self._random.choice(TIMEOUTS_SECONDS)
        choice = self._random.random()
        try:
            if self._unknown and (choice < 0.2 or len(self._unknown) >= MAX_UNKNOWN_COUNT):
                self._resolve_outcome(timeout)
            elif choice > 0.98:
                self._wait_until_durable(timeout)
            else:
                self._execute_operation(timeout)
        except minitx.RollbackError as notice:
            self._acknowledge_notice(notice)

    def _drain_session(self) -> None:
        deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if self._unknown:
                    self._resolve_outcome(1.0)
                elif self._wait_until_durable(1.0):
                    return
            except minitx.RollbackError as notice:
                self._acknowledge_notice(notice)
        raise TimeoutError(f"session did not drain: unknown={self._unknown}")

    def _execute_operation(self, timeout: float) -> None:
        sequence, items = self._sequence, self._workload.generate_items()
        self._sequence += 1
        transaction = build_transaction(self._session_id, sequence, items)
        is_early = self._random.random() < self._early_ratio
        self._writer.append_record(
            "request", sequence=sequence, early=is_early, timeout=timeout, items=items
        )
        try:
            result = self._session.execute(
                transaction, ack="early" if is_early else "durable", timeout=timeout
            )
        except minitx.AbortedError as error:
            self._writer.append_record(
                "result", sequence=sequence, status="aborted", message=str(error)
            )
        except minitx.OutcomeUnknownError as error:
            self._writer.append_record(
                "result", sequence=sequence, status="unknown", transaction_id=error.transaction_id
            )
            self._unknown[error.transaction_id] = (sequence, items)
        except minitx.RollbackError:
            self._writer.append_record("result", sequence=sequence, status="rollback")
            raise
        else:
            self._record_result("result", sequence, items, result)

    def _resolve_outcome(self, timeout: float) -> None:
        transaction_id, (sequence, items) = next(iter(self._unknown.items()))
        try:
            result = self._session.get_outcome(transaction_id, timeout=timeout)
        except minitx.OutcomeUnknownError:
            return
        except minitx.AbortedError as error:
            self._writer.append_record(
                "outcome", sequence=sequence, status="aborted", message=str(error)
            )
        else:
            self._record_result("outcome", sequence, items, result)
        del self._unknown[transaction_id]

    def _record_result(
        self, event: str, sequence: int, items: list[Item], result: minitx.Result
    ) -> None:
        fields = decode_result(items, result)
        self._writer.append_record(event, sequence=sequence, **fields)
        tag = self._tags[result.transaction_id] = layout.get_tag(self._session_id, sequence)
        self._workload.observe_result(tag, items, fields["registers"], fields["bits"])

    def _wait_until_durable(self, timeout: float) -> bool:
        try:
            self._session.wait_until_durable(timeout=timeout)
        except minitx.WaitTimeoutError:
            return False
        self._writer.append_record("durable")
        return True

    def _acknowledge_notice(self, notice: minitx.RollbackError) -> None:
        transaction_ids = list(notice.transaction_ids)
        self._writer.append_record(
            "notice", failure_epoch=notice.failure_epoch, transaction_ids=transaction_ids
        )
        self._workload.discard_allocations({self._tags.get(each, 0) for each in transaction_ids})
        # If the notice has grown, the session's next call raises it again.
        with contextlib.suppress(minitx.RollbackError):
            self._session.acknowledge_rollback(notice.failure_epoch)
            self._writer.append_record("acknowledge", failure_epoch=notice.failure_epoch)


def get_session_files(directory: Path, client_id: int) -> dict[int, Path]:
    session_ids = range(client_id * SESSIONS_PER_CLIENT, (client_id + 1) * SESSIONS_PER_CLIENT)
    return {session_id: directory / f"session-{session_id}.jsonl" for session_id in session_ids}


def run_client(
    cluster_file: Path, directory: Path, client_id: int, rate: float, clock: str,
    read_node_id: int | None = None,
) -> None:
    """Returns after SIGTERM, or once a session has filled its slot.

    `rate` is the operations per second of the sessions that ask for early results.
    """
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    try:
        client = minitx.connect(str(cluster_file))
    except minitx.UnavailableError:
        return
    with client:
        burst_rate = rate / len(MIXED_EARLY_RATIOS) / 2
        threads = [
            threading.Thread(
                target=RecordingSession(client, session_id, path, clock, read_node_id).run_workload,
                args=(stop, burst_rate),
            )
            for session_id, path in get_session_files(directory, client_id).items()
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
