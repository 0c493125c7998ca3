"""Small minitransactions that show whether a cluster still serves."""

import os

import minitx

from promises.cluster import CLUSTER_SIZE
from promises.environment import wait_until
from promises.layout import SPARE_OFFSET

# Requests 512 MiB and stops itself before it reads the replies.
STALLED_READER = """
import os, signal, sys, threading, time, minitx
client = minitx.connect(sys.argv[1])
request = minitx.Minitransaction().read(0, 1 << 20, 8 << 20)
sessions = [client.create_session() for _ in range(64)]
sessions[0].execute(request)
print(flush=True)
sys.stdin.readline()
for session in sessions:
    threading.Thread(target=session.execute, args=(request, "durable", 60), daemon=True).start()
time.sleep(0.5)
os.kill(os.getpid(), signal.SIGSTOP)
"""

# Checks that its predecessors left no partial write, and then writes more than a ring holds.
LARGE_WRITER = f"""
import itertools, sys, minitx
offset, length = {SPARE_OFFSET}, 400 << 10
session = minitx.connect(sys.argv[1]).create_session()
data = session.execute(minitx.Minitransaction().read(0, offset, length), timeout=60).reads[0]
print("" if len(set(data)) == 1 else f"partial write: values={{set(data)}}", flush=True)
for value in itertools.cycle(range(1, 256)):
    session.execute(minitx.Minitransaction().write(0, offset, bytes([value]) * length), timeout=60)
"""


def read_bytes(session: minitx.Session, node_id: int, length: int, timeout: float = 30.0) -> bytes:
    transaction = minitx.Minitransaction().read(node_id, 0, length)
    return session.execute(transaction, timeout=timeout).reads[0]


def check_service(session: minitx.Session, length: int = 64) -> bytes:
    """Writes random bytes to offset 0 of every node, reads them back, and returns them."""
    data = os.urandom(length)
    transaction = minitx.Minitransaction()
    for node_id in range(CLUSTER_SIZE):
        transaction.write(node_id, 0, data)
    assert session.execute(transaction, timeout=30.0).committed
    for node_id in range(CLUSTER_SIZE):
        assert read_bytes(session, node_id, length) == data, f"node_id={node_id}"
    return data


def wait_until_results_are_early(session: minitx.Session) -> None:
    """Adds zero on node 0 until no slow sync suspends its early results."""

    def gives_early_result() -> bool:
        result = session.execute(minitx.Minitransaction().add(0, 0, 0), ack="early", timeout=60)
        session.wait_until_durable(timeout=60)
        return not result.durable

    wait_until(gives_early_result, "an early result", interval=0)
