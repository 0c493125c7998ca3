"""examples/task_queue.py loses no task and invents none."""

import runpy

import minitx
from local_cluster import REPOSITORY

TaskQueue = runpy.run_path(str(REPOSITORY / "examples" / "task_queue.py"))["TaskQueue"]


def test_tasks_survive_added_nodes(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    tasks = [b"frame %d" % index for index in range(6)]
    with minitx.connect(cluster.cluster_file) as client:
        for task in tasks:
            TaskQueue(client).push_task(task)
    cluster.run("add-nodes", "--nodes", 1)
    with minitx.connect(cluster.cluster_file) as client:
        assert [TaskQueue(client).pop_task() for _ in tasks] == tasks


def test_handle_stays_valid_after_clear(start_cluster):
    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        queue = TaskQueue(client)
        for task in [b"first", b"cleared"]:
            queue.push_task(task)
        assert queue.pop_task() == b"first"
        TaskQueue(client).clear()
        queue.push_task(b"second")
        assert queue.pop_task() == b"second"


def test_pop_with_an_unknown_outcome_returns_its_task(start_cluster, monkeypatch):
    """A real timeout usually revokes the update, so this one is injected after the commit."""
    execute_with_retry = minitx.execute_with_retry
    results = {}

    def time_out_after_commit(*arguments):
        result = execute_with_retry(*arguments)
        results[result.transaction_id] = result
        raise minitx.OutcomeUnknownError("injected timeout", result.transaction_id)

    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        queue = TaskQueue(client)
        queue.push_task(b"task")
        monkeypatch.setattr(minitx, "execute_with_retry", time_out_after_commit)
        monkeypatch.setattr(minitx.Session, "get_outcome", lambda _, key, timeout: results[key])
        assert queue.pop_task() == b"task"
