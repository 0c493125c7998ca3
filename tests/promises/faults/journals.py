"""Faults aimed at updates that a follower has only in the journal of its host's proxy."""

import contextlib
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass

from promises import layout
from promises.faults.context import (
    Fault, FaultContext, Steps, cut_power, get_names, kill_servers, start_servers,
    wait_for_successor,
)
from promises.faults.disk_damage import erase_disk, stop_for_damage
from promises.faults.network import get_links
from promises.server import Server


@dataclass(frozen=True)
class Targets:
    primary: Server
    follower: Server
    proxy: Server  # Of `follower`.
    lagging_follower: Server


def choose_targets(context: FaultContext) -> Targets:
    """Prefers a follower that uses a journal."""
    primary = context.primaries[context.focus_node_id]
    followers = [
        server for server in context.cluster.get_replicas(context.focus_node_id)
        if server != primary
    ]
    context.generator.shuffle(followers)
    followers.sort(key=lambda server: not server.list_journal_links())
    proxy = next(proxy for proxy in context.cluster.proxies if proxy.host == followers[0].host)
    context.failed_proxies.append(proxy)
    context.record_failure()
    return Targets(primary, followers[0], proxy, followers[1])


def isolate_host(context: FaultContext, server: Server) -> contextlib.AbstractContextManager[None]:
    links = get_links(server.host, context.cluster.hosts)
    return context.cluster.get_network().drop_packets(links)


@contextlib.contextmanager
def commit_through_journal(context: FaultContext, targets: Targets) -> Iterator[None]:
    """Enters with a paused follower, whose proxy alone has acknowledged the latest updates."""
    with isolate_host(context, targets.lagging_follower):
        targets.follower.send_signal(signal.SIGSTOP)
        item = f"add {context.focus_node_id} {layout.UNUSED_OFFSET} 1"
        output = context.cluster.run_command("exec", "--timeout", "150ms", item, check=False)
        context.coverage["commits_through_journals"] += output.startswith("committed")
        yield


def elect_from_journal(context: FaultContext) -> Steps:
    """The primary is cut off, and the follower must obtain those updates before the election."""
    targets = choose_targets(context)
    proxy_signal = context.generator.choice([signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL])
    with contextlib.ExitStack() as isolation:
        with commit_through_journal(context, targets):
            isolation.enter_context(isolate_host(context, targets.primary))
            if proxy_signal == signal.SIGKILL:
                targets.proxy.kill_process()
            else:
                targets.proxy.send_signal(proxy_signal)
        if context.generator.random() < 0.5:
            targets.proxy.start_process()
        targets.follower.send_signal(signal.SIGCONT)
        wait_for_successor(context.cluster, targets.primary)
        targets.proxy.send_signal(signal.SIGCONT)
        yield f"{targets.follower.name} proxy_signal={proxy_signal.name}"
    targets.proxy.start_process()


def restart_from_journal(context: FaultContext) -> Steps:
    """The primary's disk is lost, and the follower restarts with the only copy of those updates."""
    cluster = context.cluster
    targets = choose_targets(context)
    crash = context.generator.choice(["follower", "behind_paused_proxy", "host_power", "all_power"])
    with commit_through_journal(context, targets):
        if crash == "behind_paused_proxy":
            targets.proxy.send_signal(signal.SIGSTOP)
        # The primary's host would send the updates again.
        servers = [targets.follower, *cluster.get_host_servers(targets.primary.host)]
        if crash == "host_power":
            servers += cluster.get_host_servers(targets.follower.host)
        elif crash == "all_power":
            servers += cluster.get_servers() + cluster.proxies
        servers = list(dict.fromkeys(servers))
        (cut_power if crash.endswith("power") else kill_servers)(context, servers)
    stop_for_damage(context, targets.primary)
    erase_disk(targets.primary)
    start_servers(context, servers)
    wait_for_successor(cluster, targets.primary)
    yield f"{get_names([targets.primary, targets.follower])} crash={crash}"
    targets.proxy.send_signal(signal.SIGCONT)


def resume_proxy_after_election(context: FaultContext) -> Steps:
    """The proxy resumes with a grant, and with unread batches and reads of a replaced primary.

    That primary and a client were frozen meanwhile, and resume with links only to the proxy's host.
    """
    cluster = context.cluster
    targets = choose_targets(context)
    hosts = [targets.primary.host, context.generator.choice(cluster.client_hosts)]
    other_hosts = [host for host in cluster.hosts if host not in (*hosts, targets.follower.host)]
    links = [link for host in hosts for link in get_links(host, other_hosts)]
    with contextlib.ExitStack() as isolation:
        with contextlib.ExitStack() as freezes:
            isolation.enter_context(cluster.get_network().drop_packets(links))
            freezes.enter_context(targets.proxy.freeze_process())
            time.sleep(context.generator.choice([0.005, 0.03]))
            for client in context.pool.clients:
                if client.host in hosts and client.clock:
                    freezes.enter_context(client.clock.freeze_process(client.process))
            for host in hosts:
                for server in cluster.get_host_servers(host):
                    freezes.enter_context(server.freeze_process())
            wait_for_successor(cluster, targets.primary)
            time.sleep(0.3)
            # The follower would otherwise depose the primary over a direct connection.
            targets.follower.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        targets.follower.send_signal(signal.SIGCONT)
        yield get_names([targets.primary, targets.proxy])


def damage_journal(context: FaultContext) -> Steps:
    """A follower restarts while its journal is missing, zeroed in part, or truncated."""
    targets = choose_targets(context)
    damage = context.generator.choice(["missing", "zeroed", "truncated"])
    with commit_through_journal(context, targets):
        stop_for_damage(context, targets.follower)
    for path in targets.follower.list_journal_links():
        # A copy, because the other links of the file belong to other replicas.
        data = bytearray(path.read_bytes())
        path.unlink()
        offset = context.generator.randrange(max(len(data.rstrip(b"\0")), 1))
        if damage == "zeroed":
            data[offset:offset + 8192] = bytes(len(data[offset:offset + 8192]))
        if damage != "missing":
            path.write_bytes(data if damage == "zeroed" else data[:offset])
    yield f"{targets.follower.name} damage={damage}"
    targets.follower.start_process()


JOURNAL_FAULTS = [
    Fault(function, ("replicas", "network", "disk"), must_be_first=True)
    for function in (
        elect_from_journal, restart_from_journal, resume_proxy_after_election, damage_journal
    )
]
