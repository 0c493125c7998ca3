"""The base of a workload whose writers share one client."""

import threading

import minitx


class ThreadedWorkload:
    """While it is entered, one thread per writer calls run_writer(writer_index).

    That method of the subclass returns once is_stopping is true.
    """

    def __init__(self, cluster, writer_count):
        self.client = minitx.connect(str(cluster.cluster_file))
        self.is_stopping = False
        self.threads = [
            threading.Thread(target=self.run_writer, args=(index,)) for index in range(writer_count)
        ]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.is_stopping = True
        for thread in self.threads:
            thread.join()
        self.client.close()
