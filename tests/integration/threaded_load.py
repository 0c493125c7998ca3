"""The base of the workloads that run in background threads."""

import threading
from abc import ABC, abstractmethod
from typing import Self

import minitx
from local_cluster import LocalCluster


class ThreadedLoad(ABC):
    """While entered, runs run_session on `thread_count` threads that share one client."""

    def __init__(self, cluster: LocalCluster, thread_count: int) -> None:
        self.client = minitx.connect(cluster.cluster_file)
        self.is_stopping = False
        self._threads = [
            threading.Thread(target=self.run_session, args=(self.client.create_session(), index))
            for index in range(thread_count)
        ]

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_threads()
        self.client.close()

    def stop_threads(self) -> None:
        self.is_stopping = True
        for thread in self._threads:
            thread.join()

    @abstractmethod
    def run_session(self, session: minitx.Session, thread_index: int) -> None:
        """Must return once `is_stopping` is true."""
