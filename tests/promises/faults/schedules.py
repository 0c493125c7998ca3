"""Faults of several steps, each aimed at a state that random faults rarely reach."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

from promises import layout
from promises.cluster import CLUSTER_SIZE
from promises.environment import PYTHON_PATH, wait_until
from promises.faults.context import Fault, FaultContext, Steps, cut_power, get_names, start_servers
from promises.faults.damage import copy_disk, erase_disk, install_copy, stop_for_damage
from promises.faults.partitions import get_links, get_partition_links
from promises.faults.processes import choose_proxy
from promises.faults.waits import resume_without_witnesses, wait_for_successor

PROBE_TIMEOUT_SECONDS = 120

# Stops itself during an update of two nodes. Afterwards both must hold what its outcome implies.
PAUSED_COORDINATOR = f"""
import os, random, signal, sys, threading, minitx
offset, length = {layout.SPARE_OFFSET + (400 << 10)}, 20_000
session = minitx.connect(sys.argv[1]).create_session()
read, write = minitx.Minitransaction(), minitx.Minitransaction()
written = []
for node_id in map(int, sys.argv[2:]):
    written.append(b"".join(random.choice([bytes, os.urandom])(50) for _ in range(length // 50)))
    read.read(node_id, offset, length)
    write.write(node_id, offset, written[-1])
expected = list(session.execute(read, timeout=60).reads)
print(flush=True)
sys.stdin.readline()
threading.Timer(0.03, os.kill, (os.getpid(), signal.SIGSTOP)).start()
try:
    if session.execute(write, timeout=600).committed:
        expected = written
except minitx.AbortedError:
    pass
actual = list(session.execute(read, timeout=60).reads)
print("" if actual == expected else f"wrong bytes: committed={{expected is written}}", flush=True)
"""

# Logs several times `checkpoint_log_bytes` on one node.
LOG_FILLER = f"""
import os, sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
for _ in range(8):
    write = minitx.Minitransaction().write(
        int(sys.argv[2]), {layout.SPARE_OFFSET + (500 << 10)}, os.urandom(200 << 10)
    )
    session.execute(write, timeout=60)
print(flush=True)
"""

# Keeps 32 reads of every register in flight, many of which cannot finish within their timeout.
FLOODING_READER = f"""
import contextlib, random, sys, threading, minitx
client = minitx.connect(sys.argv[1], timeout=120)
read = minitx.Minitransaction().read(int(sys.argv[2]), 0, {layout.SPARE_OFFSET})
def send_reads():
    session = client.create_session()
    while True:
        with contextlib.suppress(minitx.AbortedError, minitx.OutcomeUnknownError):
            session.execute(read, timeout=random.choice([0.005, 0.05, 1]))
for _ in range(32):
    threading.Thread(target=send_reads).start()
print(flush=True)
"""


@contextlib.contextmanager
def run_script(
    context: FaultContext, script: str, *node_ids: int
) -> Iterator["subprocess.Popen[bytes]"]:
    """Enters once the script has printed an empty line, and kills it on exit."""
    cluster = context.cluster
    command = [sys.executable, "-c", script, str(cluster.cluster_file), *map(str, node_ids)]
    with subprocess.Popen(
        cluster.control_host.wrap_command(command), bufsize=0, stdin=subprocess.PIPE,
        stdout=subprocess.PIPE, env=os.environ | {"PYTHONPATH": PYTHON_PATH},
    ) as process:
        try:
            assert process.stdout
            if (line := process.stdout.readline()) != b"\n":
                raise ChildProcessError(f"a script failed: output={line!r} script={script}")
            yield process
        finally:
            process.kill()


def hold_votes_across_recovery(context: FaultContext) -> Steps:
    """A vote with large writes stays open across checkpoints, a catch-up and a power loss.

    Its commit record names the writes of a vote that is no longer in the log.
    """
    cluster = context.cluster
    node_id = context.focus_node_id
    peer_id = (node_id + 1) % CLUSTER_SIZE
    replicas, peers = cluster.get_replicas(node_id), cluster.get_replicas(peer_id)
    with run_script(context, PAUSED_COORDINATOR, node_id, peer_id) as coordinator:
        assert coordinator.stdin and coordinator.stdout
        context.record_failure()
        for server in peers:
            server.send_signal(signal.SIGSTOP)
        coordinator.stdin.write(b"\n")
        assert os.WIFSTOPPED(os.waitpid(coordinator.pid, os.WUNTRACED)[1])
        with run_script(context, LOG_FILLER, node_id):
            pass
        if cluster.options.replica_count > 1:
            server = context.generator.choice(replicas)
            stop_for_damage(context, server)
            erase_disk(server)
            server.start_process()
            wait_until(
                lambda: cluster.get_replica_status(server).get("role") in ("primary", "follower"),
                f"the catch-up of {server.name}",
            )
        cut_power(context, replicas)
        start_servers(context, replicas)
        resume_without_witnesses(cluster, node_id)
        lock_count = cluster.get_status()["nodes"][node_id]["lock_count"]
        context.coverage["recoveries_with_open_votes"] += lock_count > 0
        for server in peers:
            server.send_signal(signal.SIGCONT)
        # The next recovery replays the commit, or loses it.
        time.sleep(context.generator.choice([0.01, 0.1, 0.5]))
        cut_power(context, replicas)
        start_servers(context, replicas)
        coordinator.send_signal(signal.SIGCONT)
        coordinator.wait(PROBE_TIMEOUT_SECONDS)
        if (line := coordinator.stdout.readline()) != b"\n":
            raise ChildProcessError(f"the paused coordinator failed: output={line!r}")
    yield f"{get_names(replicas)} peer_id={peer_id}"


def freeze_leading_manager_host(context: FaultContext) -> Steps:
    """Its manager, replicas and proxy resume with stopped clocks, and reach only one client."""
    cluster = context.cluster
    host = cluster.wait_for_leading_manager().host
    client_host = context.generator.choice(cluster.client_hosts)
    servers = cluster.get_host_servers(host) + cluster.get_host_servers(client_host)
    context.record_failure()
    links = get_partition_links([host, client_host], cluster.hosts)
    with contextlib.ExitStack() as isolation:
        with contextlib.ExitStack() as freezes:
            for client in context.pool.clients:
                if client.host == client_host and client.clock:
                    freezes.enter_context(client.clock.freeze_process(client.process))
            for server in servers:
                freezes.enter_context(server.freeze_process())
            isolation.enter_context(cluster.get_network().drop_packets(links))
            for primary in context.primaries:
                if primary.host == host and cluster.options.replica_count > 1:
                    wait_for_successor(cluster, primary)
            time.sleep(0.5)
        time.sleep(0.2)
        yield get_names(servers)


def revert_manager_majority(context: FaultContext) -> Steps:
    """Two managers forget a failure, and record another before the third returns with the first."""
    cluster = context.cluster
    absent, *reverted = context.generator.sample(cluster.managers, len(cluster.managers))
    first_id, second_id = context.generator.sample(range(CLUSTER_SIZE), 2)
    first_replicas, second_replicas = map(cluster.get_replicas, (first_id, second_id))
    context.record_failure()
    for server in reverted:
        copy_disk(server, ".old")
    # The second node does not learn of the first one's failure.
    cut_power(context, first_replicas + second_replicas)
    start_servers(context, first_replicas)
    resume_without_witnesses(cluster, first_id)
    cut_power(context, cluster.managers + first_replicas)
    for server in reverted:
        stop_for_damage(context, server)
        install_copy(server, ".old")
    start_servers(context, reverted + second_replicas)
    resume_without_witnesses(cluster, second_id)
    yield f"absent={absent.name} node_ids={[first_id, second_id]}"
    start_servers(context, [absent, *first_replicas])


def stall_proxies_repeatedly(context: FaultContext) -> Steps:
    """Pauses of proxies and a primary end just before and after the failure detector's timeouts."""
    servers = [choose_proxy(context), choose_proxy(context)]
    servers.append(context.primaries[context.focus_node_id])
    context.record_failure()
    for server in context.generator.choices(servers, k=8):
        server.send_signal(signal.SIGSTOP)
        time.sleep(context.generator.uniform(0.05, 0.3))
        server.send_signal(signal.SIGCONT)
        time.sleep(context.generator.uniform(0, 0.1))
    yield get_names(servers)


def block_proxy_port(context: FaultContext) -> Steps:
    """The links of one host fail silently, while its servers stay reachable directly."""
    cluster = context.cluster
    host = context.choose_replica().host
    port = min(server.port for server in cluster.get_servers() if server.port) - 1
    context.failed_proxies += cluster.proxies[:1]
    if cluster.options.replica_count > 1:
        context.record_failure()
    with cluster.get_network().drop_packets(get_links(host, cluster.hosts), port=port):
        time.sleep(context.generator.choice([0, 0.3, 2]))
        yield f"host={host.address} port={port}"


def flood_node(context: FaultContext) -> Steps:
    """The scheduler queues, reorders and refuses requests during the episode's other faults."""
    with run_script(context, FLOODING_READER, context.focus_node_id):
        time.sleep(0.5)
        yield f"node_id={context.focus_node_id}"


SCHEDULES = [
    Fault(hold_votes_across_recovery, ("disk", "own_disks"), must_be_first=True),
    Fault(freeze_leading_manager_host, ("managers", "network"), must_be_first=True),
    Fault(revert_manager_majority, ("managers", "disk", "own_disks"), must_be_first=True),
    Fault(stall_proxies_repeatedly),
    Fault(block_proxy_port, ("network",)),
    Fault(flood_node, must_be_first=True),
]
