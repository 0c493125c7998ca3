"""A client in a child process, which a test can pause."""

import contextlib
import functools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import minitx


@functools.cache
def get_child_session(cluster_file):
    return minitx.connect(cluster_file).create_session()


def execute_in_child(cluster_file, transaction, options):
    return get_child_session(cluster_file).execute(transaction, **options)


class PausableClient(contextlib.AbstractContextManager):
    """Connects at the first `execute`, and has one session."""

    def __init__(self, cluster):
        self.cluster_file = cluster.cluster_file
        self.executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        self.pid = self.executor.submit(os.getpid).result()

    def __exit__(self, *exception):
        self.executor.shutdown()

    def execute(self, transaction, **options):
        future = self.executor.submit(execute_in_child, self.cluster_file, transaction, options)
        return future.result()
