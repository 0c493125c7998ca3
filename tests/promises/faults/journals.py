"""Failures while, of a node's followers, only the host journals hold durable updates."""

import contextlib
import select
import signal
import time

from promises.environment import wait_until
from promises.faults.context import (
    Fault, FaultContext, Steps, cut_power, get_names, kill_servers, start_servers, stop_servers,
)
from promises.faults.damage import copy_disk, erase_disk, stop_for_damage
from promises.faults.disk_loss import destroy_disks, return_disks
from promises.faults.old_disks import WITNESS_CLIENT
from promises.faults.partitions import get_links
from promises.faults.schedules import run_script
from promises.faults.waits import wait_for_failback, wait_for_successor, wait_until_refused
from promises.journals import get_journal_link, remove_journal_mirrors
from promises.server import Server

# A follower whose proxy or disk has just failed may need longer. The fault then runs without it.
LINK_TIMEOUT_SECONDS = 5.0
# A proxy forwards the batches that it holds with the next heartbeat.
LOG_CATCH_UP_SECONDS = 0.7
# One line of input and of output per update must fit into a pipe.
MAX_UPDATE_COUNT = 30_000


def wait_for_journals(context: FaultContext) -> tuple[Server, list[Server]]:
    """Returns the focus node's primary and, in random order, its followers."""
    cluster = context.cluster
    wait_for_failback(cluster, context.focus_node_id)
    replicas = context.generator.sample(cluster.get_replicas(context.focus_node_id), 3)

    def has_journals() -> bool:
        return sum(get_journal_link(server).exists() for server in replicas) >= 2

    if not has_journals():
        # A replica avoids a proxy that has hung for many seconds, unless it restarts.
        for server in replicas:
            stop_servers([server])
            server.start_process()
            cluster.wait_until_healthy()
        wait_for_failback(cluster, context.focus_node_id)
    with contextlib.suppress(TimeoutError):
        wait_until(has_journals, "the followers' journals", LINK_TIMEOUT_SECONDS)
        context.coverage["faults_with_journals"] += 1
    primaries = cluster.wait_until_healthy()
    primary, *followers = sorted(replicas, key=lambda server: server not in primaries)
    return primary, followers


def get_proxies(context: FaultContext, servers: list[Server]) -> list[Server]:
    hosts = {server.host for server in servers}
    return [proxy for proxy in context.cluster.proxies if proxy.host in hosts]


def pause_followers(context: FaultContext, followers: list[Server]) -> None:
    """Their proxies continue to acknowledge the workload's updates."""
    context.record_failure()
    for server in followers:
        server.send_signal(signal.SIGSTOP)
    time.sleep(context.generator.uniform(0.03, 0.12))


def restart_from_journals(context: FaultContext) -> Steps:
    """Power fails on all hosts of the node, and the primary returns with an empty disk."""
    cluster = context.cluster
    primary, followers = wait_for_journals(context)
    hosts = [server.host for server in (primary, *followers)]
    servers = [server for host in hosts for server in cluster.get_host_servers(host)]
    pause_followers(context, followers)
    cut_power(context, servers)
    stop_for_damage(context, primary)
    erase_disk(primary)
    yield f"empty={primary.name}"
    start_servers(context, servers)


def fail_over_from_journals(context: FaultContext) -> Steps:
    """The primary dies, and the followers' proxies die or pause with batches that they hold."""
    cluster = context.cluster
    primary, followers = wait_for_journals(context)
    proxies = get_proxies(context, followers)
    is_killed = context.generator.random() < 0.5
    pause_followers(context, followers)
    for proxy in proxies:
        proxy.send_signal(signal.SIGSTOP)
    kill_servers(context, [primary, *proxies] if is_killed else [primary])
    for server in followers:
        server.send_signal(signal.SIGCONT)
    wait_for_successor(cluster, primary)
    yield f"{primary.name} {get_names(proxies)} is_killed={is_killed}"
    for proxy in proxies:
        proxy.send_signal(signal.SIGCONT)
    start_servers(context, [primary, *proxies])


def fail_over_behind_paused_proxies(context: FaultContext) -> Steps:
    """The proxies resume after the election, with batches of the old primary, which still runs."""
    cluster = context.cluster
    primary, followers = wait_for_journals(context)
    proxies = get_proxies(context, followers)
    context.record_failure()
    with contextlib.ExitStack() as primary_freezes:
        with contextlib.ExitStack() as proxy_freezes:
            for proxy in proxies:
                proxy_freezes.enter_context(proxy.freeze_process())
            time.sleep(context.generator.uniform(0.005, 0.03))
            # They still await the old primary's replies when it resumes.
            for client in context.pool.clients:
                assert client.clock
                primary_freezes.enter_context(client.clock.freeze_process(client.process))
            for server in cluster.get_host_servers(primary.host):
                primary_freezes.enter_context(server.freeze_process())
            wait_for_successor(cluster, primary)
        time.sleep(0.1)
    yield f"{primary.name} {get_names(proxies)}"


def destroy_journal(context: FaultContext) -> Steps:
    """Of the two holders of an update, one loses its disk and one its journal. The node must wait.

    The third replica is intact, so an unnoticed loss of the journal would complete a majority.
    """
    cluster = context.cluster
    primary, (lagging, holder) = wait_for_journals(context)
    servers = cluster.get_servers() + cluster.proxies
    # The workload would make the clients and the other nodes witnesses of the journal's records.
    context.pool.drain_clients()
    with run_script(context, WITNESS_CLIENT, context.focus_node_id) as client:
        assert client.stdin and client.stdout
        client.stdin.write(b"\n" * MAX_UPDATE_COUNT)
        time.sleep(LOG_CATCH_UP_SECONDS)
        context.record_failure()
        with cluster.get_network().drop_packets(get_links(lagging.host, cluster.hosts)):
            pause_followers(context, [holder])
            client.stdout.read(MAX_UPDATE_COUNT)
            is_committed = bool(select.select([client.stdout], [], [], 1)[0])
            cut_power(context, servers)
    link = get_journal_link(holder)
    stop_for_damage(context, holder)
    if not (is_committed and link.exists()):
        yield f"{holder.name} is_committed={is_committed} has_link={link.exists()}"
        start_servers(context, servers)
        return
    destroy_disks(context, [primary])
    copy_disk(holder, ".current")
    size_bytes = link.stat().st_size
    damage = context.generator.choice(["removed", "truncated", "zeroed"])
    link.unlink()
    remove_journal_mirrors(holder)
    if damage != "removed":
        link.write_bytes(bytes(size_bytes if damage == "zeroed" else 0))
    start_servers(context, servers)
    wait_until_refused(cluster, context.focus_node_id, "lost_copies", "old_copies")
    context.coverage["refused_journals"] += 1
    return_disks(context, [primary, holder])
    yield f"empty={primary.name} {damage}={holder.name}"


JOURNAL_FAULTS = [
    Fault(function, ("replicas", "network", "disk"), must_be_first=True)
    for function in (
        restart_from_journals, fail_over_from_journals, fail_over_behind_paused_proxies,
        destroy_journal,
    )
]
