"""Failures that the proxies report wrongly or not at all, and reads from a deposed primary."""

import contextlib
import signal
import time

from promises.cluster import Cluster
from promises.environment import wait_until
from promises.faults.context import Fault, FaultContext, Steps, get_names, kill_servers
from promises.faults.partitions import get_links
from promises.faults.persistent import require_service
from promises.faults.waits import wait_for_successor
from promises.resources import is_proxied
from promises.server import Server

# After a failure of its proxy, a process tests the route up to 32 s apart.
ROUTE_TIMEOUT_SECONDS = 100.0


def interrupt_host_repeatedly(context: FaultContext) -> Steps:
    """A primary's host is silent for about the proxies' adaptive timeout of 75 to 600 ms."""
    cluster = context.cluster
    host = context.primaries[context.focus_node_id].host
    if cluster.options.replica_count > 1:
        context.record_failure()
    old_ballot = cluster.get_node_status(context.focus_node_id).get("ballot", 0)
    for _ in range(8):
        with cluster.get_network().drop_packets(get_links(host, cluster.hosts)):
            time.sleep(context.generator.uniform(0.02, context.generator.choice([0.15, 0.7])))
        time.sleep(context.generator.uniform(0, 0.2))
    ballot = cluster.get_node_status(context.focus_node_id).get("ballot", 0)
    context.coverage["interruptions_with_election"] += ballot > old_ballot > 0
    yield f"host={host.address}"


def pause_primary_until_failover(context: FaultContext) -> Steps:
    """Every node must serve during the pause, whatever state the host's proxy last reported.

    The leading manager may be paused too, if there are several.
    """
    cluster = context.cluster
    primary = context.primaries[context.focus_node_id]
    proxy = next(each for each in cluster.proxies if each.host == primary.host)
    proxy_state = context.generator.choice(["running", "paused", "killed"])
    paused = [proxy, primary] if proxy_state == "paused" else [primary]
    if "managers" in cluster.get_capabilities() and context.generator.random() < 0.5:
        paused.append(cluster.wait_for_leading_manager())
    context.record_failure()
    kill_servers(context, [proxy] if proxy_state == "killed" else [])
    for server in paused:
        server.send_signal(signal.SIGSTOP)
    wait_for_successor(cluster, primary)
    require_service(context, seconds=0)
    yield f"{get_names(paused)} proxy_state={proxy_state}"
    for server in paused:
        server.send_signal(signal.SIGCONT)
    proxy.start_process()


def wait_for_confirmed_reads(cluster: Cluster, primary: Server) -> int:
    """Waits until the proxies confirm reads of the node of `primary`, and returns how many."""

    def get_read_count() -> int:
        assert primary.node_id is not None
        replicas = cluster.get_node_status(primary.node_id).get("replicas", [])
        return sum(each["statistics"].get("proxy_confirmed_read_count", 0) for each in replicas)

    counts = [get_read_count()]

    def has_grown() -> bool:
        counts.append(get_read_count())
        return 0 < counts[-2] < counts[-1]

    wait_until(has_grown, f"reads of {primary.name} that proxies confirm", ROUTE_TIMEOUT_SECONDS)
    return counts[-1] - counts[-2]


def depose_primary_beside_reader(context: FaultContext) -> Steps:
    """A proxied client reaches the old primary and its followers' hosts, but not the leader.

    Only the confirmation of its reads can then keep it from seeing overwritten registers.
    """
    cluster = context.cluster
    reader_host = cluster.proxies[0].host
    with contextlib.ExitStack() as stack:
        leader_host = cluster.wait_for_leading_manager().host
        # With the leader's host isolated, another manager would lead, and inform the reader.
        candidates = [each for each in cluster.wait_until_healthy() if each.host != leader_host]
        primary = context.generator.choice(candidates or context.primaries)
        assert primary.node_id is not None
        reader = stack.enter_context(context.pool.run_reader(reader_host, primary.node_id))
        wait_until(lambda: is_proxied(reader.process.pid), "a reader without a direct connection")
        context.coverage["proxy_confirmed_reads"] += wait_for_confirmed_reads(cluster, primary)
        server_hosts = list(dict.fromkeys(server.host for server in cluster.get_servers()))
        context.record_failure()
        stack.enter_context(cluster.get_network().drop_packets(
            get_links(primary.host, server_hosts) + get_links(reader_host, [leader_host])
        ))
        wait_for_successor(cluster, primary)
        # The other clients overwrite what the old primary has.
        time.sleep(1)
        yield f"{primary.name} client-{reader.client_id}"


DETECTOR_FAULTS = [
    Fault(interrupt_host_repeatedly, ("network",)),
    Fault(pause_primary_until_failover, ("replicas", "network"), must_be_first=True),
    Fault(depose_primary_beside_reader, ("replicas", "network"), must_be_first=True),
]
