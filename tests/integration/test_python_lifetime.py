"""Python clients and sessions under the garbage collector and at the interpreter's exit."""

import sys

from local_cluster import REPOSITORY, run_program

FINALIZER_SCRIPT = """
import gc, os, sys, time, minitx
sys.unraisablehook = lambda _: os._exit(1)
increment = minitx.Minitransaction().add(0, 0, 1)

class Store:
    def __init__(self):
        self.client, self.cycle = minitx.connect(sys.argv[1], timeout=60), self
        self.session = self.client.create_session()
        self.updates = self.run_updates()
        next(self.updates)
    def run_updates(self):
        with self.client.create_session() as session:
            yield session.execute(increment, timeout=60)
    def __del__(self):
        self.session.execute(increment, timeout=60)

descriptor_count = len(os.listdir("/proc/self/fd"))
for _ in range(20):
    Store()
    gc.collect()
while len(os.listdir("/proc/self/fd")) > descriptor_count:
    time.sleep(0.01)
"""


def test_finalizers_in_a_cycle_use_the_client_before_it_is_freed(start_cluster):
    cluster = start_cluster(1, 1)
    run_program(sys.executable, "-c", FINALIZER_SCRIPT, cluster.cluster_file,
                PYTHONPATH=REPOSITORY / "python")
    assert cluster.run("read", 0, 0, 1, "--raw", text=False).stdout == bytes([40])
