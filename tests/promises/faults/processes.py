"""Kills, pauses and stops of processes, and changes of their limits and clocks."""

import contextlib
import itertools
import os
import resource
import signal
import time

from promises import layout
from promises.cluster import CLUSTER_SIZE
from promises.environment import MINITX
from promises.faults.context import (
    FaultContext, Steps, crash_servers, get_names, kill_servers, start_servers, stop_servers,
)
from promises.server import Server


def kill_replica(context: FaultContext) -> Steps:
    return crash_servers(context, [context.choose_replica()], kill_servers)


def kill_node(context: FaultContext) -> Steps:
    return crash_servers(context, context.cluster.get_replicas(context.focus_node_id), kill_servers)


def kill_manager(context: FaultContext) -> Steps:
    manager = context.generator.choice(context.cluster.managers)
    return crash_servers(context, [manager], kill_servers)


def restart_gracefully(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_servers([server])
    yield server.name
    server.start_process()


def restart_host_gracefully(context: FaultContext) -> Steps:
    """The leading manager stops too, as if it ran there. Replicated nodes must keep serving."""
    cluster = context.cluster
    host = context.primaries[context.focus_node_id].host
    replicas = [server for server in cluster.replicas if server.host == host]
    managers = [server for server in cluster.managers if server.port]
    if "managers" in cluster.get_capabilities():
        managers = [cluster.wait_for_leading_manager()]
    # `minitx down` and systemd stop the manager last; a container runtime signals all at once.
    is_simultaneous = context.generator.random() < 0.5 and len(managers) == 1
    for group in [replicas + managers] if is_simultaneous else [replicas, managers]:
        stop_servers(group)
    if cluster.options.replica_count > 1:
        items = [f"add {node_id} {layout.UNUSED_OFFSET} 1" for node_id in range(CLUSTER_SIZE)]
        try:
            cluster.run_command("exec", "--timeout", "20s", *items)
        except ChildProcessError as error:
            raise TimeoutError(f"no commit after a graceful stop: host={host} {error}") from error
    yield f"{get_names(replicas)} is_simultaneous={is_simultaneous}"
    start_servers(context, replicas + managers)


def pause_server(context: FaultContext, server: Server) -> Steps:
    if server.node_id is not None:
        context.record_failure()
    server.send_signal(signal.SIGSTOP)
    yield server.name
    server.send_signal(signal.SIGCONT)


def pause_replica(context: FaultContext) -> Steps:
    return pause_server(context, context.choose_replica())


def pause_manager(context: FaultContext) -> Steps:
    return pause_server(context, context.generator.choice(context.cluster.managers))


def kill_client(context: FaultContext) -> Steps:
    client = context.generator.choice(context.pool.clients)
    client.process.kill()
    yield f"client-{client.client_id}"


def pause_client(context: FaultContext) -> Steps:
    client = context.generator.choice(context.pool.clients)
    client.process.send_signal(signal.SIGSTOP)
    yield f"client-{client.client_id}"
    client.process.send_signal(signal.SIGCONT)


def choose_proxy(context: FaultContext) -> Server:
    proxy = context.generator.choice(context.cluster.proxies)
    context.failed_proxies.append(proxy)
    # It carries the replication of its host, so its failure can stop a majority sync.
    if context.cluster.options.replica_count > 1 and any(
        replica.host == proxy.host for replica in context.cluster.replicas
    ):
        context.record_failure()
    return proxy


def kill_proxy(context: FaultContext) -> Steps:
    return crash_servers(context, [choose_proxy(context)], kill_servers)


def pause_proxy(context: FaultContext) -> Steps:
    return pause_server(context, choose_proxy(context))


def kill_behind_paused_proxy(context: FaultContext) -> Steps:
    """The proxy resumes with a dead peer, whose rings hold unread messages."""
    proxy = choose_proxy(context)
    replicas = [server for server in context.cluster.replicas if server.host == proxy.host]
    victims = context.generator.sample(replicas, min(len(replicas), 1))
    proxy.send_signal(signal.SIGSTOP)
    time.sleep(context.generator.uniform(0.01, 0.15))
    kill_servers(context, victims)
    for client in context.pool.clients:
        if client.host == proxy.host:
            client.process.kill()
    proxy.send_signal(signal.SIGCONT)
    yield get_names([proxy, *victims])
    start_servers(context, victims)


def exhaust_descriptors(context: FaultContext) -> Steps:
    """Lowers the limit of a running replica to its lowest free descriptor."""
    server = context.choose_replica()
    pid = server.get_pid()
    assert pid is not None
    context.record_failure()
    if MINITX not in server.command:  # Version 0.1.0 exits if it cannot open a file.
        context.record_crash([server])
        server.is_exit_expected = True
    descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    limit = next(number for number in itertools.count() if number not in descriptors)
    old_limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, old_limits[1]))
    yield f"{server.name} limit={limit}"
    if server.get_pid() == pid:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, old_limits)
    server.start_process()


def step_wall_clock(context: FaultContext) -> Steps:
    """The offset stays until a later step replaces it."""
    server = context.generator.choice(context.cluster.get_servers())
    seconds = context.generator.choice([-1, 1]) * context.generator.choice([1, 30, 3600, 10**6])
    server.clock.set_wall_offset(seconds)
    yield f"{server.name} seconds={seconds}"
