"""Sessions with several minitransactions in flight, across power losses."""

import contextlib
import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import minitx
import pytest

from promises.cluster import CLUSTER_SIZE
from promises.environment import wait_until
from promises.probes import read_bytes
from promises.server import power_off_servers

SESSION_COUNT = 2
THREADS_PER_SESSION = 6
POWER_LOSS_COUNT = 4
TIMEOUT_SECONDS = 60.0


@dataclass
class Update:
    """Adds 1 to the integer number `index` on each of `node_ids`."""

    index: int
    node_ids: list[int]
    request_time: float
    result_time: float = math.inf
    result: minitx.Result | None = None


class SharedSession:
    def __init__(self, client, indexes):
        self.session = client.create_session()
        self.updates = []
        # By transaction_id: when the first acknowledgment of a notice that names it began.
        self.notice_times = {}
        self._indexes = indexes
        self._notice_lock = threading.Lock()

    def run_updates(self, stop):
        while not stop.wait(0.001):
            node_ids = random.sample(range(CLUSTER_SIZE), random.randint(1, 3))
            update = Update(next(self._indexes), node_ids, time.monotonic())
            self.updates.append(update)
            transaction = minitx.Minitransaction()
            for node_id in node_ids:
                transaction.add(node_id, 8 * update.index, 1)
            ack = "early" if random.random() < 0.9 else "durable"
            with self._handle_notice():
                update.result = self.session.execute(transaction, ack, TIMEOUT_SECONDS)
                update.result_time = time.monotonic()

    def wait_until_durable(self):
        with self._handle_notice():
            self.session.wait_until_durable(TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def _handle_notice(self):
        try:
            yield
        except minitx.RollbackError as notice:
            with self._notice_lock, contextlib.suppress(minitx.RollbackError):
                for transaction_id in notice.transaction_ids:
                    self.notice_times.setdefault(transaction_id, time.monotonic())
                self.session.acknowledge_rollback(notice.failure_epoch)


def lose_node_power(cluster, node_id):
    servers = cluster.get_replicas(node_id)
    for server in servers:
        server.send_disk_command("freeze")
    time.sleep(0.03)
    power_off_servers(servers)
    cluster.start_servers()
    cluster.wait_until_healthy()


def check_updates(shared, counters):
    acknowledged = {each.result.transaction_id: each for each in shared.updates if each.result}
    assert shared.notice_times.keys() <= acknowledged.keys()
    lost_updates = [acknowledged[transaction_id] for transaction_id in shared.notice_times]
    assert not any(update.result.durable for update in lost_updates)
    for update in shared.updates:
        is_applied = bool(update.result) and update.result.transaction_id not in shared.notice_times
        expected = [is_applied and node_id in update.node_ids for node_id in range(CLUSTER_SIZE)]
        assert [node[update.index] for node in counters] == expected, update
        if is_applied:
            for lost in lost_updates:
                notice_time = shared.notice_times[lost.result.transaction_id]
                assert not lost.result_time < update.request_time < update.result_time < notice_time


@pytest.mark.parametrize("replica_count", [1, 3])
def test_notices_name_exactly_the_lost_updates(start_cluster, replica_count):
    cluster = start_cluster(replica_count, use_fault_disks=True)
    indexes, stop = itertools.count(), threading.Event()
    with minitx.connect(cluster.cluster_file) as client:
        sessions = [SharedSession(client, indexes) for _ in range(SESSION_COUNT)]
        with ThreadPoolExecutor(SESSION_COUNT * THREADS_PER_SESSION) as executor:
            futures = [
                executor.submit(shared.run_updates, stop)
                for shared in sessions * THREADS_PER_SESSION
            ]
            try:
                for loss_index in range(POWER_LOSS_COUNT):
                    update_count = len(sessions[0].updates) + 100
                    wait_until(lambda: len(sessions[0].updates) > update_count, "100 updates")
                    lose_node_power(cluster, loss_index % CLUSTER_SIZE)
            finally:
                stop.set()
            for future in futures:
                future.result()
        for shared in sessions:
            shared.wait_until_durable()
        length, reader = 8 * next(indexes), client.create_session()
        counters = [
            memoryview(read_bytes(reader, node_id, length)).cast("Q")
            for node_id in range(CLUSTER_SIZE)
        ]
    for shared in sessions:
        check_updates(shared, counters)
