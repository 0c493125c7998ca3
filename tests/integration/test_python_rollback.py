"""Rollback notices in the Python package."""

from concurrent.futures import ThreadPoolExecutor

import minitx
from local_cluster import wait_until
from mounts import requires_fuse
from unsynced_updates import UnsyncedUpdates


@requires_fuse
def test_rollback_error_has_the_notice_that_a_callback_acknowledged(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    increment = minitx.Minitransaction().add(0, 0, 1)

    def crash_during_wait():
        with ThreadPoolExecutor() as pool, minitx.connect(cluster.cluster_file) as client:
            session = client.create_session(
                on_rollback=lambda notice: session.acknowledge_rollback(notice.failure_epoch)
            )
            session.execute(increment, timeout=60)
            updates.freeze_disk()
            try:
                result = session.execute(increment, ack="early", timeout=1)
            except (minitx.OutcomeUnknownError, minitx.AbortedError):
                result = None
            waits = [pool.submit(session.wait_until_durable, 120) for _ in range(16)]
            updates.restart_after_power_loss()
            errors = [wait.exception() for wait in waits if wait.exception()]
        for error in errors:
            assert error.failure_epoch > 0 and error.transaction_ids == [result.transaction_id]
        return errors

    with UnsyncedUpdates(cluster) as updates:
        wait_until(crash_during_wait, "a rollback", 300)
