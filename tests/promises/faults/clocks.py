"""Faults that step or stop clocks."""

import contextlib
import time

from promises.faults.context import FaultContext, Steps, wait_for_successor
from promises.faults.network import get_partition_links


def freeze_primary_with_client(context: FaultContext) -> Steps:
    """Both resume, still isolated, with clocks that have not advanced during the failover."""
    cluster = context.cluster
    primary = context.primaries[context.focus_node_id]
    proxy_hosts = [proxy.host for proxy in cluster.proxies]
    client = next(each for each in context.pool.clients if each.host not in proxy_hosts)
    assert client.clock
    context.record_failure()
    links = get_partition_links([primary.host, client.host], cluster.hosts)
    with contextlib.ExitStack() as isolation:
        with client.clock.freeze_process(client.process), primary.freeze_process():
            isolation.enter_context(cluster.get_network().drop_packets(links))
            if cluster.options.replica_count > 1:
                wait_for_successor(cluster, primary)
            # The other clients overwrite what the frozen primary has.
            time.sleep(0.5)
        time.sleep(0.2)
        yield f"{primary.name} client-{client.client_id}"


def step_wall_clock(context: FaultContext) -> Steps:
    """The offset stays until a later step replaces it."""
    server = context.generator.choice(context.cluster.get_servers())
    seconds = context.generator.choice([-1, 1]) * context.generator.choice([1, 30, 3600, 10**6])
    server.clock.set_wall_offset(seconds)
    yield f"{server.name} seconds={seconds}"
