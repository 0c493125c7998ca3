"""Python clients and sessions under the garbage collector and at the interpreter's exit."""

import sys

from local_cluster import REPOSITORY, run_program
from loopback_hosts import reserve_hosts, start_on_hosts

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
gc.disable()
Store()
"""


def test_finalizers_in_a_cycle_use_the_client_before_it_is_freed(start_cluster):
    cluster = start_cluster(1, 1)
    run_program(sys.executable, "-c", FINALIZER_SCRIPT, cluster.cluster_file,
                PYTHONPATH=REPOSITORY / "python")
    assert cluster.run("read", 0, 0, 1, "--raw", text=False).stdout == bytes([42])


OPENSSL_CLEANUP_SCRIPT = """
import ctypes, os, ssl, sys, minitx
session = minitx.connect(sys.argv[1], timeout=60).create_session()
ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()
for call in [lambda: session.execute(minitx.Minitransaction().add(1, 0, 1)),
             lambda: minitx.connect(sys.argv[1])]:
    try:
        call()
    except minitx.FailedPreconditionError as error:
        print(error, flush=True)
os._exit(0)
"""


def test_no_client_uses_openssl_after_its_exit_handler(allocate_cluster):
    """That handler is registered if OpenSSL starts before the library loads."""
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")
    cluster.add_settings("use_proxy = false")
    output = run_program(sys.executable, "-c", OPENSSL_CLEANUP_SCRIPT, cluster.cluster_file,
                         PYTHONPATH=REPOSITORY / "python")
    assert output.count("OpenSSL has shut down") == 2


INTERRUPT_SCRIPT = """
import os, signal, sys, minitx
session = minitx.connect(sys.argv[1], timeout=60).create_session()
library, destroyed_calls = minitx._library.load_library(), []
library.minitx_call_destroy = destroyed_calls.append
signal.signal(signal.SIGALRM, signal.default_int_handler)
os.kill(int(sys.argv[2]), signal.SIGKILL)
minitx.client._WAIT_INTERVAL_US = 2_000_000
try:
    signal.alarm(1)
    session.execute(minitx.Minitransaction().read(0, 0, 1), timeout=60)
except KeyboardInterrupt:
    print(len(destroyed_calls))
"""


def test_call_is_freed_after_a_signal_in_its_first_wait(start_cluster):
    cluster = start_cluster(1, 1)
    output = run_program(sys.executable, "-c", INTERRUPT_SCRIPT, cluster.cluster_file,
                         cluster.get_primary(0)["pid"], PYTHONPATH=REPOSITORY / "python")
    assert output == "1\n"


EARLY_EXIT_HANDLER_SCRIPT = """
import atexit, sys
atexit.register(lambda: session.execute(minitx.Minitransaction().write(0, 0, b"x"), timeout=60))
import minitx
client = minitx.connect(sys.argv[1], timeout=60)
session = client.create_session(on_rollback=print)
client.close = lambda close=client.close: (close(), print("closed", sys.is_finalizing()))
"""


def test_exit_handler_from_before_the_import_uses_the_client(start_cluster):
    cluster = start_cluster(1, 1)
    output = run_program(sys.executable, "-c", EARLY_EXIT_HANDLER_SCRIPT, cluster.cluster_file,
                         PYTHONPATH=REPOSITORY / "python")
    assert cluster.run("read", 0, 0, 1, "--raw").stdout == "x"
    assert output == "closed False\n"
