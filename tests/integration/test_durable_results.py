"""A session that asks only for durable results sees only bytes that survive a crash."""

import os
import signal
import threading

import minitx
import pytest
from local_cluster import list_replicas, wait_until

SESSION_COUNT = 8
CRASH_COUNT = 4
INCREMENTS_PER_CRASH = 60
TIMEOUT_SECONDS = 60.0
# The hot range holds a count and the id of the attempt that wrote it.
RANGE_BYTES = 16


class IncrementLoop:
    """One session that increments the hot range of node 0 by compare and write."""

    def __init__(self, client, index, node_count):
        self.notices = []
        self.session = client.create_session(on_rollback=self.notices.append)
        self.node_count = node_count
        self.attempt_id = index << 32
        self.value = bytes(RANGE_BYTES)
        self.shown_values = set()
        self.committed_values = set()
        self.early_results = []
        self.errors = []

    def build_increment(self, failed_compares):
        """Returns the minitransaction and the value that it writes."""
        if failed_compares:
            self.value = failed_compares[0].actual
            self.shown_values.add(self.value)
        self.attempt_id += 1
        count = int.from_bytes(self.value[:8], "little") + 1
        new_value = count.to_bytes(8, "little") + self.attempt_id.to_bytes(8, "little")
        transaction = minitx.Minitransaction().compare(0, 0, self.value).write(0, 0, new_value)
        for node_id in range(1, self.node_count):
            transaction.add(node_id, 0, 1)
        return transaction, new_value

    def run_until(self, stop_event):
        failed_compares = []
        try:
            while not stop_event.is_set():
                transaction, new_value = self.build_increment(failed_compares)
                result = self.session.execute(transaction, timeout=TIMEOUT_SECONDS)
                failed_compares = result.failed_compares
                if not result.durable:
                    self.early_results.append(result)
                if result.committed:
                    self.value = new_value
                    self.committed_values.add(new_value)
        except minitx.Error as error:
            self.errors.append(error)


@pytest.mark.parametrize("node_count", [1, 2], ids=["1-node", "2-nodes"])
def test_compare_loops_see_only_committed_bytes(start_cluster, replica_count, node_count):
    cluster = start_cluster(node_count=node_count, replica_count=replica_count)
    with minitx.connect(cluster.cluster_file) as client:
        loops = [IncrementLoop(client, index, node_count) for index in range(SESSION_COUNT)]
        stop_event = threading.Event()
        threads = [threading.Thread(target=loop.run_until, args=(stop_event,)) for loop in loops]

        def count_commits():
            return sum(len(loop.committed_values) for loop in loops)

        for thread in threads:
            thread.start()
        try:
            for _ in range(CRASH_COUNT):
                replicas = list_replicas(cluster.get_status())
                end_count = count_commits() + INCREMENTS_PER_CRASH
                wait_until(
                    lambda: count_commits() >= end_count or any(loop.errors for loop in loops),
                    "increments",
                )
                for replica in replicas:
                    os.kill(replica["pid"], signal.SIGKILL)
                cluster.stop("--kill")
                cluster.start()
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        final_value = client.create_session().execute(minitx.Minitransaction().read(0, 0, 8))

    for loop in loops:
        assert (loop.errors, loop.notices, loop.early_results[:3]) == ([], [], [])
    shown_values = set().union(*(loop.shown_values for loop in loops))
    committed_values = set().union(*(loop.committed_values for loop in loops))
    assert shown_values and shown_values <= committed_values
    assert int.from_bytes(final_value.reads[0], "little") == count_commits()
