"""Background clients whose every answer is checked."""

import minitx
from local_cluster import wait_until
from threaded_load import ThreadedLoad

COUNTER_OFFSET = 8192
SESSION_COUNT = 4
TIMEOUT_SECONDS = 60.0


class CounterLoad(ThreadedLoad):
    """While entered, threads add 1 to a counter on every node, in one minitransaction.

    Half of them use early acknowledgments. On exit, asserts that no call failed, that nothing was
    rolled back, and that every counter grew by the number of acknowledged commits.
    """

    def __init__(self, cluster, node_count=3):
        super().__init__(cluster, SESSION_COUNT)
        self.node_ids = range(node_count)
        self.commit_counts = [0] * SESSION_COUNT
        self.errors = []

    def __enter__(self):
        self.initial_counters = self.read_counters()
        return super().__enter__()

    def __exit__(self, error_type, error, traceback):
        self.stop_threads()
        with self.client:
            if error is None:
                assert self.errors == []
                expected = [value + sum(self.commit_counts) for value in self.initial_counters]
                assert self.read_counters() == expected

    def wait_for_commits(self):
        """Waits until every session has committed again."""
        old_counts = list(self.commit_counts)
        wait_until(
            lambda: self.errors or all(map(int.__gt__, self.commit_counts, old_counts)),
            "a commit of every session",
        )

    def read_counters(self):
        transaction = minitx.Minitransaction()
        for node_id in self.node_ids:
            transaction.read(node_id, COUNTER_OFFSET, 8)
        result = self.client.create_session().execute(transaction, timeout=TIMEOUT_SECONDS)
        return [int.from_bytes(data, "little") for data in result.reads]

    def run_session(self, session, index):
        transaction = minitx.Minitransaction()
        for node_id in self.node_ids:
            transaction.add(node_id, COUNTER_OFFSET, 1)
        ack = "early" if index % 2 else "durable"
        try:
            while not self.is_stopping:
                result = session.execute(transaction, ack=ack, timeout=TIMEOUT_SECONDS)
                self.commit_counts[index] += result.committed
            session.wait_until_durable(timeout=TIMEOUT_SECONDS)
        except minitx.Error as error:
            self.errors.append(error)
