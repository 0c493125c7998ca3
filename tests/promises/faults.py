"""The faults. Each is a generator that injects, yields while the fault lasts, and then heals."""

import contextlib
import itertools
import math
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from promises import layout
from promises.clients import ClientPool
from promises.cluster import CLUSTER_SIZE, Cluster
from promises.disk import NORMAL_SYNC_LATENCY_US, flip_bits
from promises.environment import MINITX, wait_until
from promises.network import Host
from promises.server import Server, power_off_servers

# A fault yields a description of its targets.
Steps = Iterator[str]
# The documented 1.5 s until a manager has stored a persisted LSN, and a margin.
MANAGER_STORE_SECONDS = 3.0
ENLARGEMENT_BYTES = 4096


@dataclass
class FaultContext:
    """The state of one episode."""

    cluster: Cluster
    pool: ClientPool
    generator: random.Random
    primaries: list[Server]
    # Most faults of an episode hit this node, so that they interact.
    focus_node_id: int
    crashed: set[Server] = field(default_factory=set)
    # When the failure began: the first crash, or the first fault that can stop a majority sync.
    failure_time: float | None = None
    failed_proxies: list[Server] = field(default_factory=list)
    damaged_replicas: list[Server] = field(default_factory=list)
    # How often the faults reached the state that they aim at.
    coverage: Counter[str] = field(default_factory=Counter)

    def choose_replica(self) -> Server:
        if self.generator.random() < 0.25:
            return self.generator.choice(self.cluster.replicas)
        if self.generator.random() < 0.5:
            return self.primaries[self.focus_node_id]
        return self.generator.choice(self.cluster.get_replicas(self.focus_node_id))

    def record_failure(self) -> None:
        self.failure_time = self.failure_time or time.monotonic()

    def record_crash(self, servers: list[Server]) -> None:
        for server in servers:
            if server.node_id is not None:
                self.crashed.add(server)
                self.record_failure()

    def get_crash_time(self) -> float | None:
        """Only the crash of a majority of one node's replicas may undo anything."""
        counts = Counter(server.node_id for server in self.crashed)
        is_majority = 2 * max(counts.values(), default=0) > self.cluster.options.replica_count
        return self.failure_time if is_majority else None


def get_names(servers: list[Server]) -> str:
    return ",".join(server.name for server in servers)


def kill_servers(context: FaultContext, servers: list[Server]) -> None:
    context.record_crash(servers)
    for server in servers:
        server.kill_process()


def cut_power(context: FaultContext, servers: list[Server]) -> None:
    """Freezes the disks first, so that no process can react to an I/O error."""
    context.record_crash(servers)
    for server in servers:
        server.send_disk_command("freeze")
    # Early acknowledgments continue briefly, as they would during one slow sync.
    time.sleep(context.generator.choice([0, 0.01, 0.03]))
    power_off_servers(servers)


def start_servers(context: FaultContext, servers: list[Server]) -> None:
    for server in context.generator.sample(servers, len(servers)):
        server.start_process()
        time.sleep(context.generator.choice([0, 0, 0, 0.1]))


def crash_servers(
    context: FaultContext, servers: list[Server],
    crash: Callable[[FaultContext, list[Server]], None],
) -> Steps:
    crash(context, servers)
    yield get_names(servers)
    start_servers(context, servers)


def kill_replica(context: FaultContext) -> Steps:
    return crash_servers(context, [context.choose_replica()], kill_servers)


def kill_node(context: FaultContext) -> Steps:
    return crash_servers(context, context.cluster.get_replicas(context.focus_node_id), kill_servers)


def kill_manager(context: FaultContext) -> Steps:
    manager = context.generator.choice(context.cluster.managers)
    return crash_servers(context, [manager], kill_servers)


def lose_replica_power(context: FaultContext) -> Steps:
    return crash_servers(context, [context.choose_replica()], cut_power)


def lose_node_power(context: FaultContext) -> Steps:
    return crash_servers(context, context.cluster.get_replicas(context.focus_node_id), cut_power)


def lose_subset_power(context: FaultContext) -> Steps:
    servers = context.cluster.get_servers()
    count = context.generator.randint(2, len(servers) - 1)
    return crash_servers(context, context.generator.sample(servers, count), cut_power)


def lose_cluster_power(context: FaultContext) -> Steps:
    cluster = context.cluster
    return crash_servers(context, cluster.get_servers() + cluster.proxies, cut_power)


def lose_host_silently(context: FaultContext) -> Steps:
    """No reset or close reaches the peers."""
    host = context.choose_replica().host
    servers = context.cluster.get_host_servers(host)
    context.record_crash(servers)
    with context.cluster.get_network().drop_packets(get_links(host, context.cluster.hosts)):
        cut_power(context, servers)
        yield get_names(servers)
    start_servers(context, servers)


def crash_during_recovery(context: FaultContext) -> Steps:
    servers = context.cluster.get_replicas(context.focus_node_id)
    cut_power(context, servers)
    for _ in range(context.generator.randint(1, 3)):
        start_servers(context, servers)
        time.sleep(context.generator.uniform(0.01, 0.4))
        cut_power(context, servers)
    yield get_names(servers)
    start_servers(context, servers)


def restart_gracefully(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_servers([server])
    yield server.name
    server.start_process()


def stop_servers(servers: list[Server]) -> None:
    for server in servers:
        server.request_stop()
    for server in servers:
        server.wait_for_exit()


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


def get_links(host: Host, peers: list[Host]) -> list[tuple[Host, Host]]:
    return [link for peer in peers if peer != host for link in ((host, peer), (peer, host))]


def get_partition_links(side: list[Host], hosts: list[Host]) -> list[tuple[Host, Host]]:
    other_side = [host for host in hosts if host not in side]
    return [link for host in side for link in get_links(host, other_side)]


def drop_packets(
    context: FaultContext, links: list[tuple[Host, Host]], percent: int = 100
) -> Steps:
    if context.cluster.options.replica_count > 1:
        context.record_failure()
    with context.cluster.get_network().drop_packets(links, percent):
        indexes = {host: index for index, host in enumerate(context.cluster.hosts)}
        yield " ".join(f"{indexes[source]}>{indexes[target]}" for source, target in links)


def isolate_host(context: FaultContext) -> Steps:
    return drop_packets(context, get_links(context.choose_replica().host, context.cluster.hosts))


def isolate_host_from_servers(context: FaultContext) -> Steps:
    """Clients still reach the host, so a deposed primary gets the chance to answer them."""
    peers = list(dict.fromkeys(server.host for server in context.cluster.get_servers()))
    return drop_packets(context, get_links(context.choose_replica().host, peers))


def isolate_primary_with_client(context: FaultContext) -> Steps:
    """The client hears of no failover, so only the old primary can prevent a stale read."""
    minority = [
        context.primaries[context.focus_node_id].host,
        context.generator.choice(context.pool.clients).host,
    ]
    return drop_packets(context, get_partition_links(minority, context.cluster.hosts))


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


def isolate_client(context: FaultContext) -> Steps:
    """Cuts a coordinator off from some of its participants."""
    host = context.generator.choice(context.pool.clients).host
    peers = context.generator.sample(context.cluster.hosts, context.generator.randint(2, 6))
    return drop_packets(context, get_links(host, peers))


def partition_hosts(context: FaultContext) -> Steps:
    hosts = context.generator.sample(context.cluster.hosts, len(context.cluster.hosts))
    count = context.generator.randint(2, len(hosts) // 2)
    return drop_packets(context, get_partition_links(hosts[:count], hosts))


def partition_one_way(context: FaultContext) -> Steps:
    peers = context.generator.sample(context.cluster.hosts, context.generator.randint(2, 6))
    links = get_links(context.choose_replica().host, peers)
    return drop_packets(context, links[context.generator.randrange(2)::2])


def lose_packets(context: FaultContext) -> Steps:
    links = get_links(context.choose_replica().host, context.cluster.hosts)
    return drop_packets(context, links, context.generator.choice([2, 10, 30]))


def slow_syncs(context: FaultContext) -> Steps:
    """Does not count as a failure: the 200 ms bound must hold on a slow disk."""
    server = context.choose_replica()
    latency_us = context.generator.choice([10_000, 30_000])
    server.send_disk_command(f"latency {latency_us}")
    yield f"{server.name} latency_us={latency_us}"
    server.send_disk_command(f"latency {NORMAL_SYNC_LATENCY_US}")


def lose_power_on_slow_disks(context: FaultContext) -> Steps:
    """Leaves the oldest undurable acknowledgments that a working disk allows."""
    servers = context.cluster.get_replicas(context.focus_node_id)
    latency_us = context.generator.choice([10_000, 30_000])
    for server in servers:
        server.send_disk_command(f"latency {latency_us}")
    time.sleep(0.5)
    cut_power(context, servers)
    for server in servers:
        server.send_disk_command(f"latency {NORMAL_SYNC_LATENCY_US}")
    yield f"{get_names(servers)} latency_us={latency_us}"
    start_servers(context, servers)


def load_image_slowly(context: FaultContext) -> Steps:
    """The next primary is elected, and receives queries, before it has loaded the voted ranges."""
    servers = context.cluster.get_replicas(context.focus_node_id)
    latency_us = context.generator.choice([50_000, 200_000])
    # Votes stay open while syncs stall, and the other nodes resolve those of killed clients.
    context.record_crash(servers)
    for server in servers:
        server.send_disk_command("stall")
    time.sleep(context.generator.choice([0.005, 0.03]))
    kill_servers(context, servers)
    for client in context.generator.sample(context.pool.clients, context.generator.choice([0, 2])):
        client.process.kill()
    for server in servers:
        server.send_disk_command(f"load_latency {latency_us}")
    start_servers(context, servers)
    time.sleep(context.generator.uniform(0.2, 1.5))
    yield f"{get_names(servers)} latency_us={latency_us}"
    for server in servers:
        server.send_disk_command("load_latency 0")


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


def set_disk_mode(context: FaultContext, server: Server, mode: str) -> Steps:
    context.record_failure()
    server.send_disk_command(mode)
    yield server.name
    server.start_process()


def stall_syncs(context: FaultContext) -> Steps:
    return set_disk_mode(context, context.choose_replica(), "stall")


def fill_disk(context: FaultContext) -> Steps:
    return set_disk_mode(context, context.choose_replica(), "full")


def fail_syncs(context: FaultContext) -> Steps:
    """The replica may exit, so this counts as a crash."""
    server = context.choose_replica()
    context.record_crash([server])
    server.is_exit_expected = True
    server.send_disk_command("sync_error")
    yield server.name
    server.start_process()


def stop_for_damage(context: FaultContext, server: Server) -> None:
    kill_servers(context, [server])
    server.send_disk_command("heal")
    server.wait_for_exit()
    server.send_disk_command("sync")


def flip_disk_bits(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_for_damage(context, server)
    context.damaged_replicas.append(server)
    positions = flip_bits(server.backing_directory, context.generator, count=3)
    yield f"{server.name} {' '.join(positions)}"
    server.start_process()


def force_promotion(context: FaultContext, primary: Server, successor: Server) -> None:
    """Kills `primary` at a time when `successor` has a longer log than the other follower."""
    assert primary.node_id is not None
    cluster = context.cluster
    followers = set(cluster.get_replicas(primary.node_id)) - {primary, successor}
    context.record_failure()
    with cluster.get_network().drop_packets([(primary.host, each.host) for each in followers]):
        cluster.run_command("exec", f"add {primary.node_id} {layout.UNUSED_OFFSET} 1")
        kill_servers(context, [primary])
        primary.wait_for_exit()


def get_last_follower(context: FaultContext, node_id: int) -> Server:
    """The end of a node's replica list keeps its image on disk."""
    replicas = context.cluster.get_replicas(node_id)
    return [server for server in replicas if server not in context.primaries][-1]


def wait_for_successor(cluster: Cluster, primary: Server) -> None:
    def is_available() -> bool:
        return any(
            node["available"] and replica["role"] == "primary"
            and replica["address"] != f"{primary.host.address}:{primary.port}"
            for node in cluster.get_status()["nodes"] if node["node_id"] == primary.node_id
            for replica in node["replicas"]
        )

    wait_until(is_available, f"a failover from {primary.name}")


def promote_follower_on_disk(context: FaultContext) -> Steps:
    primary = context.primaries[context.focus_node_id]
    follower = get_last_follower(context, context.focus_node_id)
    statistics = context.cluster.get_replica_status(follower).get("statistics", {})
    force_promotion(context, primary, follower)
    wait_for_successor(context.cluster, primary)
    is_promoted = context.cluster.get_replica_status(follower).get("role") == "primary"
    is_on_disk = statistics.get("unloaded_bytes", 0) > 0
    context.coverage["promotions_from_disk"] += is_promoted and is_on_disk
    yield f"{primary.name} successor={follower.name} is_promoted={is_promoted}"
    primary.start_process()


def promote_damaged_follower(context: FaultContext) -> Steps:
    """The damage surfaces when the follower loads its image, so it counts as a second crash."""
    primary = context.primaries[context.focus_node_id]
    follower = get_last_follower(context, context.focus_node_id)
    context.record_crash([follower])
    context.damaged_replicas.append(follower)
    follower.send_disk_command("freeze")
    positions = flip_bits(follower.backing_directory, context.generator, 8, "extents")
    follower.send_disk_command("heal")
    force_promotion(context, primary, follower)
    yield f"{primary.name} successor={follower.name} {' '.join(positions)}"
    primary.start_process()


def erase_disk(server: Server) -> None:
    """Keeps the directory itself, which fault_disk has open."""
    subprocess.run(["find", server.backing_directory, "-mindepth", "1", "-delete"], check=True)


def is_directory_intact(server: Server) -> bool:
    command = [MINITX, "inspect", str(server.backing_directory / "data")]
    return subprocess.run(command, capture_output=True).returncode == 0


def wait_for_repair(server: Server) -> bool:
    """Requires that the replica repairs its disk, and returns whether that was still damaged."""

    def is_repaired() -> bool:
        server.send_disk_command("freeze")
        is_intact = is_directory_intact(server)
        server.send_disk_command("heal")
        return is_intact

    if is_repaired():
        return False
    wait_until(is_repaired, f"the repair of {server.name}", interval=1.0)
    return True


def empty_disk(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_for_damage(context, server)
    erase_disk(server)
    yield server.name
    server.start_process()


def copy_disk(server: Server, suffix: str) -> None:
    """The copy is crash-consistent."""
    server.send_disk_command("freeze")
    copy = server.backing_directory.with_suffix(suffix)
    subprocess.run(["cp", "-r", server.backing_directory, copy], check=True)
    server.send_disk_command("heal")


def install_copy(server: Server, suffix: str) -> None:
    """Precondition: stop_for_damage has run."""
    copy = server.backing_directory.with_suffix(suffix)
    erase_disk(server)
    subprocess.run(["cp", "-rT", copy, server.backing_directory], check=True)
    shutil.rmtree(copy)


def restore_old_disk(context: FaultContext) -> Steps:
    """Takes a copy, lets the replica continue, and then puts the copy back."""
    server = context.choose_replica()
    context.record_failure()
    copy_disk(server, ".old")
    time.sleep(context.generator.uniform(0.1, 1.0))
    stop_for_damage(context, server)
    install_copy(server, ".old")
    yield server.name
    server.start_process()


def is_replaced_by_failback(primary: Server) -> bool:
    """Whether the last lines that `primary` has logged are those of a failback."""
    last_lines = primary.log_file.read_text(errors="replace").splitlines()[-3:]
    return any("hands over because the preferred replica is back" in line for line in last_lines)


def inform_witness(context: FaultContext, witness: str) -> list[Server]:
    """Makes a durable update of the focus node that, of all servers, only `witness` can know of.

    Kills the managers and possibly other nodes, and returns those that must start again first.
    """
    cluster = context.cluster
    node_id = context.focus_node_id
    managers = [server for server in cluster.managers if server.port]
    peers = [server for server in cluster.replicas if server.node_id != node_id]
    own_item, peer_item = (
        f"add {each % CLUSTER_SIZE} {layout.UNUSED_OFFSET} 1" for each in (node_id, node_id + 1)
    )
    if witness == "manager":
        cluster.run_command("exec", "--timeout", "20s", own_item)
        time.sleep(MANAGER_STORE_SECONDS)
        kill_servers(context, managers + peers)
        return managers
    kill_servers(context, managers)
    try:
        cluster.run_command("exec", "--timeout", "20s", own_item, peer_item)
    except ChildProcessError:
        # A failback that began just before the kill needs a manager to end. Nothing else may.
        primaries = [context.primaries[each % CLUSTER_SIZE] for each in (node_id, node_id + 1)]
        if not any(is_replaced_by_failback(primary) for primary in primaries):
            raise
        context.coverage["interrupted_failbacks"] += 1
        start_servers(context, managers)
        cluster.wait_until_healthy()
        kill_servers(context, managers)
        cluster.run_command("exec", "--timeout", "20s", own_item, peer_item)
    if witness == "running_peer":
        return managers
    cluster.run_command("exec", "--timeout", "20s", peer_item)
    kill_servers(context, peers)
    return managers + peers


def revert_node_disks(context: FaultContext) -> Steps:
    """Every replica of a node returns with an old copy.

    The node must not serve. Once `status` names the old disks, the current ones return.
    """
    cluster = context.cluster
    replicas = cluster.get_replicas(context.focus_node_id)
    witness = context.generator.choice(["manager", "running_peer", "restarted_peer"])
    for server in replicas:
        copy_disk(server, ".old")
    servers = inform_witness(context, witness) + replicas
    kill_servers(context, replicas)
    for server in replicas:
        stop_for_damage(context, server)
        copy_disk(server, ".current")
        install_copy(server, ".old")
    start_servers(context, servers)

    def get_node_status() -> Any:
        nodes = cluster.get_status()["nodes"]
        return nodes[context.focus_node_id] if nodes else {"available": False, "wait_reason": ""}

    def is_refused() -> bool:
        status = get_node_status()
        if status["available"]:
            raise TimeoutError(f"old disks serve: replicas={get_names(replicas)} witness={witness}")
        return "the data directory is old" in status["wait_reason"]

    wait_until(is_refused, "a verdict on old disks")
    context.coverage["refused_old_nodes"] += 1
    for server in replicas:
        stop_for_damage(context, server)
        install_copy(server, ".current")
    cluster.start_servers()
    yield f"{get_names(replicas)} witness={witness}"


def is_node_available(cluster: Cluster, node_id: int) -> bool:
    nodes = cluster.get_status()["nodes"]
    return node_id < len(nodes) and bool(nodes[node_id]["available"])


def wait_until_witness_is_awaited(cluster: Cluster, node_id: int) -> None:
    def is_waiting() -> bool:
        nodes = cluster.get_status()["nodes"]
        if node_id >= len(nodes) or not nodes[node_id]["needs_operator"]:
            return False
        return "the restart waits" in nodes[node_id]["wait_reason"]

    wait_until(is_waiting, f"the wait for a witness: node_id={node_id}")


def override_witness_wait(cluster: Cluster, node_id: int) -> None:
    wait_until_witness_is_awaited(cluster, node_id)
    cluster.forced_recovery_time = math.inf
    cluster.run_command("force-recovery", "--node", node_id, "--accept-data-loss")
    wait_until(lambda: is_node_available(cluster, node_id), f"the recovery of node_id={node_id}")


def lose_manager_state(context: FaultContext, overrides_wait: bool = True) -> Steps:
    """The managers' disks, unused with etcd, are emptied or reverted after an enlargement.

    The nodes stop one by one, so that each lacks the failure entries of the later ones. The first
    to stop starts first. It must wait for the others, and then serve without them, and without any
    loss, by a forced recovery.
    """
    cluster = context.cluster
    managers = [server for server in cluster.managers if server.port]
    node_ids = context.generator.sample(range(CLUSTER_SIZE), CLUSTER_SIZE)
    is_empty = context.generator.random() < 0.5
    context.record_failure()
    for server in managers:
        copy_disk(server, ".old")
    size_bytes = cluster.get_status()["nodes"][node_ids[-1]]["size_bytes"] + ENLARGEMENT_BYTES
    cluster.run_command("enlarge", "--node", node_ids[-1], "--size", size_bytes)
    for node_id, next_node_id in itertools.pairwise(node_ids):
        kill_servers(context, cluster.get_replicas(node_id))
        primary = next(server for server in context.primaries if server.node_id == next_node_id)
        kill_servers(context, [primary])
        primary.start_process()
        if cluster.options.replica_count == 1:
            override_witness_wait(cluster, next_node_id)
        item = f"add {next_node_id} {layout.UNUSED_OFFSET} 1"
        cluster.run_command("exec", "--timeout", "20s", item)
    kill_servers(context, managers + cluster.get_replicas(node_ids[-1]))
    for server in managers:
        stop_for_damage(context, server)
        install_copy(server, ".old")
        if is_empty:
            erase_disk(server)
    start_servers(context, managers + cluster.get_replicas(node_ids[0]))
    if overrides_wait:
        override_witness_wait(cluster, node_ids[0])
    else:
        wait_until_witness_is_awaited(cluster, node_ids[0])
    for node_id in context.generator.sample(node_ids[1:], CLUSTER_SIZE - 1):
        start_servers(context, cluster.get_replicas(node_id))
    cluster.wait_until_healthy()
    if (actual_bytes := cluster.get_status()["nodes"][node_ids[-1]]["size_bytes"]) != size_bytes:
        raise TimeoutError(f"enlargement lost: size_bytes={actual_bytes} expected={size_bytes}")
    yield f"node_ids={node_ids} is_empty={is_empty}"


def lose_manager_state_without_override(context: FaultContext) -> Steps:
    """No command follows the loss: a forced recovery skips ballots, and overrules the witnesses."""
    yield from lose_manager_state(context, overrides_wait=False)


def lose_leading_manager_host(context: FaultContext) -> Steps:
    """The host fails silently. Replicated nodes must commit while it is down."""
    cluster = context.cluster
    host = cluster.wait_for_leading_manager().host
    servers = cluster.get_host_servers(host)
    context.record_crash(servers)
    with cluster.get_network().drop_packets(get_links(host, cluster.hosts)):
        cut_power(context, servers)
        if cluster.options.replica_count > 1:
            for primary in context.primaries:
                if primary.host == host:
                    wait_for_successor(cluster, primary)
            context.pool.wait_for_progress()
        yield get_names(servers)
    start_servers(context, servers)


def lose_manager_disk(context: FaultContext) -> Steps:
    """The disk of one of several managers is emptied, or reverted to before a failover."""
    server = context.generator.choice(context.cluster.managers)
    copy_disk(server, ".old")
    primary = context.primaries[context.focus_node_id]
    kill_servers(context, [primary])
    primary.start_process()
    context.cluster.wait_until_healthy()
    stop_for_damage(context, server)
    install_copy(server, ".old")
    if context.generator.random() < 0.5:
        erase_disk(server)
    yield server.name
    server.start_process()


def step_wall_clock(context: FaultContext) -> Steps:
    """The offset stays until a later step replaces it."""
    server = context.generator.choice(context.cluster.get_servers())
    seconds = context.generator.choice([-1, 1]) * context.generator.choice([1, 30, 3600, 10**6])
    server.clock.set_wall_offset(seconds)
    yield f"{server.name} seconds={seconds}"


@dataclass(frozen=True)
class Fault:
    function: Callable[[FaultContext], Steps]
    # Any of "network", "disk", "replicas" and "managers".
    requirements: tuple[str, ...] = ()
    # Destroys a disk, or waits for the cluster. Only the first fault of an episode may.
    must_be_first: bool = False

    @property
    def name(self) -> str:
        return self.function.__name__

    def inject(self, context: FaultContext) -> contextlib.AbstractContextManager[str]:
        return contextlib.contextmanager(self.function)(context)


FAULTS = [
    Fault(kill_replica),
    Fault(kill_node),
    Fault(kill_manager),
    Fault(kill_client),
    Fault(pause_replica),
    Fault(pause_manager),
    Fault(pause_client),
    Fault(restart_gracefully, must_be_first=True),
    Fault(step_wall_clock),
    Fault(isolate_host, ("network",)),
    Fault(isolate_host_from_servers, ("network",)),
    Fault(isolate_primary_with_client, ("network",)),
    Fault(isolate_client, ("network",)),
    Fault(partition_hosts, ("network",)),
    Fault(partition_one_way, ("network",)),
    Fault(lose_packets, ("network",)),
    Fault(lose_host_silently, ("network", "disk")),
    Fault(lose_replica_power, ("disk",)),
    Fault(lose_node_power, ("disk",)),
    Fault(lose_subset_power, ("disk",)),
    Fault(lose_cluster_power, ("disk",)),
    Fault(crash_during_recovery, ("disk",)),
    Fault(slow_syncs, ("disk",)),
    Fault(lose_power_on_slow_disks, ("disk",)),
    Fault(stall_syncs, ("disk",)),
    Fault(fail_syncs, ("disk",)),
    Fault(fill_disk, ("disk",)),
    Fault(flip_disk_bits, ("replicas",), must_be_first=True),
    Fault(empty_disk, ("replicas",), must_be_first=True),
    Fault(restore_old_disk, ("replicas", "disk"), must_be_first=True),
    Fault(kill_proxy),
    Fault(pause_proxy),
    Fault(promote_follower_on_disk, ("replicas", "network"), must_be_first=True),
    Fault(promote_damaged_follower, ("replicas", "network", "disk"), must_be_first=True),
    Fault(load_image_slowly, ("disk",)),
    Fault(exhaust_descriptors, must_be_first=True),
    Fault(restart_host_gracefully, must_be_first=True),
    Fault(freeze_primary_with_client, ("network",), must_be_first=True),
    Fault(revert_node_disks, ("disk",), must_be_first=True),
    Fault(lose_manager_state, ("disk",), must_be_first=True),
    Fault(lose_leading_manager_host, ("managers", "network", "disk"), must_be_first=True),
    Fault(lose_manager_disk, ("managers", "disk"), must_be_first=True),
    Fault(kill_behind_paused_proxy),
    Fault(lose_manager_state_without_override, ("disk",), must_be_first=True),
]
