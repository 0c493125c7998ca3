"""Sends durable updates to random offsets of every node on a schedule, until standard input ends.

Usage: probe_nodes.py CLUSTER_FILE
Prints "ready", and at the end a JSON list with the samples of each node. A sample is the scheduled
start and the completion, in seconds of the monotonic clock.
"""

import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import minitx

# Staggered sessions give each node an update per 5 ms, even if one takes longer than that.
SESSION_COUNT = 8
INTERVAL_SECONDS = 0.04


def probe_node(
    client: minitx.Client, node_id: int, scheduled_time: float, is_stopped: threading.Event
) -> list[tuple[float, float]]:
    session = client.create_session()
    node_size = client.get_node_size(node_id)
    samples = []
    while not is_stopped.wait(max(0.0, scheduled_time - time.monotonic())):
        # Adding zero is logged like any update, and leaves the file system's bytes as they are.
        transaction = minitx.Minitransaction().add(node_id, random.randrange(0, node_size, 8), 0)
        session.execute(transaction, timeout=30.0)
        samples.append((scheduled_time, time.monotonic()))
        scheduled_time += INTERVAL_SECONDS
    return samples


def main() -> None:
    is_stopped = threading.Event()
    with minitx.connect(sys.argv[1]) as client:
        node_ids = range(client.get_node_count())
        pool = ThreadPoolExecutor(len(node_ids) * SESSION_COUNT)
        step = INTERVAL_SECONDS / SESSION_COUNT
        start_times = [time.monotonic() + index * step for index in range(SESSION_COUNT)]
        futures = [
            [pool.submit(probe_node, client, node_id, start, is_stopped) for start in start_times]
            for node_id in node_ids
        ]
        print("ready", flush=True)
        sys.stdin.read()
        is_stopped.set()
        samples = [[sample for future in node for sample in future.result()] for node in futures]
    json.dump(samples, sys.stdout)


if __name__ == "__main__":
    main()
