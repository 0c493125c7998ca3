"""Scripted events under recorded load, for the promises that random faults cannot check.

Each scenario gets a healthy cluster and leaves one. The checks of the history follow.
"""

import contextlib
import functools
import os
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable

from promises.campaign import Run, create_context
from promises.checks.violation import Violation
from promises.disk import flip_bits
from promises.environment import PYTHON_PATH, wait_until
from promises.faults.context import (
    Fault, FaultContext, Steps, cut_power, start_servers, stop_servers,
)
from promises.faults.damage import is_directory_intact
from promises.faults.exclusions import restart_without_excluded_replica
from promises.faults.membership import (
    COMMAND_RUNNERS, CommandRunner, add_managers_in_partition, add_node, move_released_replica,
    replace_destroyed_replica, replace_two_replicas, resume_without_paused_replica,
)
from promises.faults.persistent import PERSISTENT_FAULTS
from promises.faults.power import lose_node_power
from promises.faults.processes import exhaust_descriptors
from promises.probes import LARGE_WRITER, STALLED_READER
from promises.recorder import TIMEOUTS_SECONDS
from promises.records import read_records
from promises.resources import get_resident_bytes, has_rings, is_proxied

STALLED_READER_COUNT = 4
# The readers request 2 GiB, of which the proxy may hold 1 MiB per stream.
MAX_PROXY_RESIDENT_BYTES = 64 << 20
KILLED_WRITER_COUNT = 12
MOVED_REPLICA_COUNT = 3
CHECKPOINT_LOAD_SECONDS = 3.0
ENLARGED_NODE_MIBS = (13, 16, 21, 26, 32)


def report_violation(run: Run, check: str, message: str) -> None:
    run.report.violations.append(Violation(check, message))


def count_clients_with_proxy(run: Run) -> int:
    hosts = [proxy.host for proxy in run.cluster.proxies]
    return sum(client.host in hosts for client in run.pool.clients)


def attach_clients(run: Run) -> None:
    """Requires that new clients use the proxy of their host."""
    run.cluster.start_proxies()
    for proxy in run.cluster.proxies:
        run.pool.restart_clients(proxy.host)
    run.pool.wait_for_progress()
    expected_count = count_clients_with_proxy(run)
    count = sum(has_rings(client.process.pid) for client in run.pool.clients)
    if count < expected_count:
        report_violation(run, "proxy_use", f"attached_count={count} expected={expected_count}")
    wait_until_proxied(run)


def wait_until_proxied(run: Run) -> None:
    wait_until(lambda: run.pool.get_proxied_count() >= count_clients_with_proxy(run),
               "the move of every connection of the clients to their proxies")


def start_probe(run: Run, stack: contextlib.ExitStack, script: str) -> "subprocess.Popen[bytes]":
    """Returns once the script has printed a line, and all its connections use the first proxy."""
    command = [sys.executable, "-c", script, str(run.cluster.cluster_file)]
    probe = stack.enter_context(subprocess.Popen(
        run.cluster.proxies[0].host.wrap_command(command), bufsize=0, stdin=subprocess.PIPE,
        stdout=subprocess.PIPE, env={"PYTHONPATH": PYTHON_PATH},
    ))
    stack.callback(probe.kill)
    assert probe.stdout
    if (line := probe.stdout.readline()) != b"\n":
        raise ChildProcessError(f"a probe failed: output={line!r}")
    wait_until(lambda: is_proxied(probe.pid), "a probe without a direct connection")
    return probe


def fail_proxies(run: Run) -> None:
    """Every session commits while its proxy is still paused, dead or stopped, and returns to it."""
    for signal_number in (signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM):
        attach_clients(run)
        for proxy in run.cluster.proxies:
            proxy.is_exit_expected = signal_number != signal.SIGSTOP
            proxy.send_signal(signal_number)
        # The first commit may have been under way before the signal.
        for _ in range(2):
            run.pool.wait_for_progress()
        for proxy in run.cluster.proxies:
            proxy.send_signal(signal.SIGCONT)
        time.sleep(1)
    run.cluster.start_proxies()
    wait_until_proxied(run)
    run.pool.wait_for_progress()
    attach_clients(run)


def stall_proxy_clients(run: Run) -> None:
    """Clients that never read their replies neither fill the proxy nor stop its other clients."""
    proxy = run.cluster.proxies[0]
    with contextlib.ExitStack() as stack:
        for _ in range(STALLED_READER_COUNT):
            reader = start_probe(run, stack, STALLED_READER)
            assert reader.stdin
            # The reader sends its requests while no reply can reach it.
            proxy.send_signal(signal.SIGSTOP)
            reader.stdin.write(b"\n")
            assert os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1])
            proxy.send_signal(signal.SIGCONT)
            run.pool.wait_for_progress()
        attach_clients(run)
        time.sleep(2)
        run.pool.wait_for_progress()
        proxy = max(run.cluster.proxies, key=lambda each: get_resident_bytes(each, "VmHWM"))
        peak_bytes = get_resident_bytes(proxy, "VmHWM")
    run.report.totals["max_proxy_resident_mib"] = peak_bytes >> 20
    if peak_bytes > MAX_PROXY_RESIDENT_BYTES:
        message = f"{proxy.name} peak_bytes={peak_bytes} limit={MAX_PROXY_RESIDENT_BYTES}"
        report_violation(run, "bounded_memory", message)


def kill_ring_writers(run: Run) -> None:
    """A message that its killed sender has written in part has no effect, on data or on others."""
    proxy = run.cluster.proxies[0]
    for index in range(KILLED_WRITER_COUNT):
        with contextlib.ExitStack() as stack:
            writer = start_probe(run, stack, LARGE_WRITER)
            time.sleep(run.generator.uniform(0, 0.1))
            if index % 2 == 0:
                # The next message exceeds the ring, so it stays incomplete.
                proxy.send_signal(signal.SIGSTOP)
                stack.callback(proxy.send_signal, signal.SIGCONT)
                time.sleep(0.1)
            writer.kill()
            writer.wait()
        run.pool.wait_for_progress()
    with contextlib.ExitStack() as stack:
        start_probe(run, stack, LARGE_WRITER)
    wait_until_proxied(run)


def damage_idle_replicas(run: Run) -> None:
    """Without a read or a restart, one replica per node finds and repairs a damaged checkpoint."""
    cluster = run.cluster
    time.sleep(CHECKPOINT_LOAD_SECONDS)
    run.pool.drain_clients()
    # A later record could start a checkpoint, which may replace a damaged extent unread.
    cluster.wait_until_idle()
    count = cluster.options.replica_count
    servers = [cluster.get_replicas(node_id)[node_id % count] for node_id in range(3)]
    for server in servers:
        if not is_directory_intact(server):
            report_violation(run, "damage_report", f"server={server.name} is already damaged")
        # Most bytes of the file may be free space.
        while is_directory_intact(server):
            if not flip_bits(server.backing_directory, run.generator, 1, "extents"):
                raise TimeoutError(f"no checkpoint to damage: server={server.name}")
    for server in servers:
        # An erased directory passes `inspect` before the copy that repairs it has arrived.
        wait_until(
            lambda: is_directory_intact(server)
            and cluster.get_replica_status(server).get("problem") == "",
            f"the repair of {server.name}",
        )
        if not cluster.get_replica_status(server)["statistics"]["damaged_chunk_count"]:
            report_violation(run, "damage_report", f"server={server.name} damaged_chunk_count=0")
    run.wait_for_recovery()


def move_manager(run: Run) -> None:
    """Running clients follow a failover by the moved manager. Random faults follow."""
    cluster = run.cluster
    manager = cluster.managers[-1]
    index = len(tomllib.loads(cluster.cluster_file.read_text())["managers"]) - 1
    # With etcd, the host's gateway moves too.
    for server in [server for server in cluster.managers if server.host == manager.host]:
        server.kill_process()
        server.wait_for_exit()
        server.host = cluster.control_host
    cluster.run_command(
        "replace", "--manager", index, "--with", manager.host.address, "--no-start",
        host=manager.host,
    )
    run.pool.wait_for_progress()
    cluster.start_servers()
    primaries = cluster.wait_until_healthy()
    if cluster.options.replica_count > 1:
        primaries[0].kill_process()
        for _ in range(3):
            run.pool.wait_for_progress()
        primaries[0].start_process()
    run.wait_for_recovery()
    run.inject_faults()


def enlarge_nodes(run: Run) -> None:
    """Each `enlarge` moves the images while a replica has no free descriptor. Faults follow."""
    for size_mib in ENLARGED_NODE_MIBS:
        context = create_context(run.cluster, run.pool, run.generator)
        with Fault(exhaust_descriptors).inject(context):
            run.cluster.run_command("enlarge", "--size", f"{size_mib}MiB")
        run.wait_for_recovery()
        sizes = {node["size_bytes"] for node in run.cluster.get_status()["nodes"]}
        if sizes != {size_mib << 20}:
            report_violation(run, "progress", f"size_bytes={sizes} expected={size_mib << 20}")
    run.inject_faults()


def run_episodes(run: Run, faults: list[Fault]) -> None:
    for fault in filter(run.check_requirements, faults):
        run.run_episode([fault])


def run_command_episodes(
    run: Run, function: Callable[[FaultContext, CommandRunner], Steps], *requirements: str
) -> None:
    """Runs the commands of `function` concurrently, then interrupted, then in a partition."""
    run.cluster.follows_membership = True
    run_episodes(run, [
        Fault(
            functools.wraps(function)(functools.partial(function, run_commands=runner)),
            ("network", "disk", *requirements),
        )
        for runner in COMMAND_RUNNERS
    ])


def replace_replicas(run: Run) -> None:
    run_command_episodes(run, replace_two_replicas, "replicas")
    run_command_episodes(run, replace_destroyed_replica, "replicas")
    if run.cluster.options.replica_count == 1:
        run.cluster.follows_membership = False
        run_episodes(run, [Fault(move_released_replica, ("disk",))] * MOVED_REPLICA_COUNT)
    run.inject_faults()


def exclude_replicas(run: Run) -> None:
    run_episodes(run, [Fault(restart_without_excluded_replica, ("disk", "replicas"))] * 2)


def grow_cluster(run: Run) -> None:
    """Precondition: RunOptions.has_one_manager."""
    if not run.cluster.options.use_etcd:
        run_episodes(run, [Fault(add_managers_in_partition, ("network", "disk"))])
    run_command_episodes(run, add_node)


def resume_nodes(run: Run) -> None:
    run_command_episodes(run, resume_without_paused_replica)
    run.inject_faults()


def inject_persistent_faults(run: Run) -> None:
    run_episodes(run, PERSISTENT_FAULTS)
    run.inject_faults()


def upgrade_servers(run: Run, share: float) -> None:
    """Restarts `share` of the servers with the current program, one at a time, in random order."""
    old_program = run.cluster.options.program
    servers = [server for server in run.cluster.get_servers() if old_program in server.command]
    for server in run.generator.sample(servers, round(share * len(servers))):
        server.request_stop()
        server.wait_for_exit()
        server.upgrade_program(old_program)
        server.start_process()
        run.wait_for_recovery()
        # Hosts that are not upgraded yet run the old tool.
        wait_until(
            lambda: run.cluster.run_command(
                "status", "--check", check=False, program=old_program
            ).startswith("healthy"), "the old `status --check`",
        )
        run.report.totals["upgraded_servers"] += 1


def upgrade_cluster(run: Run) -> None:
    """Nothing is rolled back, and no request with the longest timeout gets an error."""
    upgrade_servers(run, 1.0)
    run.pool.drain_clients()
    for path in run.report.options.directory.rglob("session-*.jsonl"):
        timeout = 0.0
        for record in read_records(path):
            if record["event"] == "request":
                timeout = record["timeout"]
            elif record["event"] == "result" and timeout == max(TIMEOUTS_SECONDS):
                if record["status"] not in ("committed", "failed"):
                    report_violation(run, "client_error", f"file={path.name} record={record}")


def fail_mixed_versions(run: Run) -> None:
    upgrade_servers(run, 0.5)
    run.inject_faults()


def fail_during_upgrade(run: Run) -> None:
    """Each upgraded server is followed by faults, so that they meet every mixture of versions."""
    server_count = len(run.cluster.get_servers())
    for index in range(server_count):
        upgrade_servers(run, 1 / (server_count - index))
        run.inject_faults((index + 1) / server_count)


def stop_and_upgrade(context: FaultContext) -> Steps:
    """Stops everything, gracefully or by a power loss under load, and starts the current build."""
    cluster = context.cluster
    is_graceful = context.generator.random() < 0.3
    if is_graceful:
        context.pool.drain_clients()
        stop_servers(cluster.replicas)
        stop_servers(cluster.managers)
    else:
        cut_power(context, cluster.get_servers())
        for client in context.pool.clients:
            client.process.kill()
            client.process.wait()
    cluster.upgrade_programs()
    context.pool.upgrade_library()
    cluster.start_proxies()
    start_servers(context, cluster.get_servers())
    context.coverage["graceful_upgrades" if is_graceful else "upgrades_after_power_loss"] += 1
    yield f"is_graceful={is_graceful}"


def upgrade_stopped_cluster(run: Run) -> None:
    """Follows the changelog's steps for a new wire protocol, with failures in the stored logs."""
    for function in (lose_node_power, lose_node_power, stop_and_upgrade):
        time.sleep(CHECKPOINT_LOAD_SECONDS)
        run.run_episode([Fault(function)])
    if not run.cluster.options.use_etcd:
        run.cluster.add_managers()
        run.cluster.start_servers()
        run.wait_for_recovery()
    run.inject_faults_during_backups()


def index_scenarios(*functions: Callable[[Run], None]) -> dict[str, Callable[[Run], None]]:
    return {function.__name__: function for function in functions}


SCENARIOS = index_scenarios(
    fail_proxies, stall_proxy_clients, kill_ring_writers, damage_idle_replicas, move_manager,
    enlarge_nodes, replace_replicas, grow_cluster, resume_nodes, inject_persistent_faults,
    exclude_replicas,
)
RELEASE_SCENARIOS = index_scenarios(
    upgrade_cluster, fail_mixed_versions, fail_during_upgrade, upgrade_stopped_cluster
)
