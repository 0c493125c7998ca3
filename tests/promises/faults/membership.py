"""Membership changes and `resume`: concurrent, interrupted, and in a partition."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator

from promises.cluster import REPLICA_HOST_COUNT
from promises.environment import MINITX, wait_until
from promises.faults.context import FaultContext, Steps, cut_power, get_names, start_servers
from promises.faults.damage import stop_for_damage
from promises.faults.partitions import get_links
from promises.faults.waits import create_resume_command, is_node_available, wait_until_refused
from promises.server import Server

COMMAND_TIMEOUT_SECONDS = 120
# Longer than the managers need to replace a leader.
PARTITION_SECONDS = 1.5

Command = list[object]
# Runs the commands at the same time, and returns their exit codes.
CommandRunner = Callable[[FaultContext, list[Command]], list[int]]


@contextlib.contextmanager
def start_commands(
    context: FaultContext, commands: list[Command]
) -> Iterator[list["subprocess.Popen[bytes]"]]:
    cluster = context.cluster
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((cluster.directory / "commands.log").open("a"))
        processes = []
        for command in commands:
            words = [MINITX, *map(str, command), "--cluster", str(cluster.cluster_file)]
            print(f"--- monotonic_time={time.monotonic():.4f} {words}", file=log, flush=True)
            processes.append(stack.enter_context(
                subprocess.Popen(cluster.control_host.wrap_command(words), stdout=log, stderr=log)
            ))
            stack.callback(processes[-1].kill)
        yield processes


def wait_for_commands(processes: list["subprocess.Popen[bytes]"]) -> list[int]:
    exit_codes = [process.wait(COMMAND_TIMEOUT_SECONDS) for process in processes]
    if any(code < 0 and code != -signal.SIGKILL for code in exit_codes):
        raise ChildProcessError(f"a command crashed: exit_codes={exit_codes}")
    return exit_codes


def run_concurrently(context: FaultContext, commands: list[Command]) -> list[int]:
    with start_commands(context, commands) as processes:
        return wait_for_commands(processes)


def run_interrupted(context: FaultContext, commands: list[Command]) -> list[int]:
    """The commands and the leading manager die while the managers' syncs are stalled."""
    managers = [server for server in context.cluster.managers if server.port]
    leader = context.cluster.wait_for_leading_manager()
    for server in managers:
        server.send_disk_command("stall")
    with start_commands(context, commands) as processes:
        time.sleep(context.generator.uniform(0.05, 0.5))
        for process in processes:
            process.kill()
        cut_power(context, [leader])
        start_servers(context, managers)
        return wait_for_commands(processes)


def run_in_partition(context: FaultContext, commands: list[Command]) -> list[int]:
    """The commands still reach a leading manager that has just lost all other server hosts."""
    cluster = context.cluster
    peers = list(dict.fromkeys(server.host for server in cluster.get_servers()))
    links = get_links(cluster.wait_for_leading_manager().host, peers)
    context.record_failure()
    with contextlib.ExitStack() as stack:
        with cluster.get_network().drop_packets(links):
            processes = stack.enter_context(start_commands(context, commands))
            time.sleep(PARTITION_SECONDS)
        exit_codes = wait_for_commands(processes)
    return exit_codes


COMMAND_RUNNERS = (run_concurrently, run_interrupted, run_in_partition)


def repeat_command(context: FaultContext, command: Command, is_done: Callable[[], bool]) -> None:
    """Repeats a refused or interrupted command until it has had its effect."""

    def try_command() -> bool:
        context.cluster.wait_until_healthy()
        if is_done():
            return True
        run_concurrently(context, [command])
        return False

    wait_until(try_command, f"the effect of command={command}")


def create_replace_command(context: FaultContext, server: Server, moves_host: bool) -> Command:
    assert server.node_id is not None
    cluster = context.cluster
    replicas = cluster.get_replicas(server.node_id)
    used_hosts = [replica.host for replica in replicas]
    spare_host = next(host for host in cluster.hosts[:REPLICA_HOST_COUNT] if host not in used_hosts)
    return [
        "replace", "--node", server.node_id, "--replica", replicas.index(server), "--no-start",
        "--with", (spare_host if moves_host else server.host).address,
        "--data-directory", cluster.get_data_root() / f"{server.name}-new" / "data",
    ]


def replace_two_replicas(context: FaultContext, run_commands: CommandRunner) -> Steps:
    """Two commands replace the running primary and a follower. Replaced processes must exit."""
    cluster = context.cluster
    primary = context.primaries[context.focus_node_id]
    followers = [each for each in cluster.get_replicas(context.focus_node_id) if each != primary]
    servers = [primary, context.generator.choice(followers)]
    commands = [create_replace_command(context, each, each == primary) for each in servers]
    for server in servers:
        server.is_exit_expected = True
    exit_codes = run_commands(context, commands)
    cluster.wait_until_healthy()
    for server, exit_code in zip(servers, exit_codes):
        if exit_code == 0 and server in cluster.replicas:
            raise TimeoutError(f"a confirmed replacement is lost: server={server.name}")
    for server, command in zip(servers, commands):
        repeat_command(context, command, lambda: server not in cluster.replicas)
        server.wait_for_exit()
        server.check_process()
        context.coverage["replaced_replicas"] += 1
    yield f"{get_names(servers)} {run_commands.__name__} exit_codes={exit_codes}"


def add_node(context: FaultContext, run_commands: CommandRunner) -> Steps:
    """`add-nodes` races with a `replace`. New clients then use the added node."""
    cluster = context.cluster
    old_count = cluster.get_node_count()
    commands: list[Command] = [
        ["add-nodes", "--nodes", 1, "--no-start", "--data-root", cluster.get_data_root()]
    ]
    primary = context.primaries[context.focus_node_id]
    if cluster.options.replica_count > 1:
        primary.is_exit_expected = True
        commands.append(create_replace_command(context, primary, moves_host=True))
    exit_codes = run_commands(context, commands)
    cluster.wait_until_healthy()
    if exit_codes[0] == 0 and cluster.get_node_count() == old_count:
        raise TimeoutError(f"a confirmed addition is lost: node_id={old_count}")
    repeat_command(context, commands[0], lambda: cluster.get_node_count() > old_count)
    for command in commands[1:]:
        repeat_command(context, command, lambda: primary not in cluster.replicas)
    context.pool.restart_clients(context.generator.choice(cluster.client_hosts))
    context.coverage["added_nodes"] += 1
    yield f"node_id={old_count} {run_commands.__name__} exit_codes={exit_codes}"


def add_managers_in_partition(context: FaultContext) -> Steps:
    """The new managers start cut off from the only one, which loses power as they join it."""
    cluster = context.cluster
    (manager,) = cluster.managers
    links = get_links(manager.host, cluster.hosts[:REPLICA_HOST_COUNT])
    cluster.add_managers()
    with cluster.get_network().drop_packets(links):
        cluster.start_servers()
        # A majority with a state would elect a leader after 2 s.
        time.sleep(3)
        roles = [each["role"] for each in cluster.get_status()["managers"]]
        if "leader" in roles[1:]:
            raise TimeoutError(f"an added manager leads without the state: roles={roles}")
    time.sleep(context.generator.uniform(0, 1))
    cut_power(context, [manager])
    context.coverage["added_managers"] += len(cluster.managers) - 1
    yield get_names(cluster.managers)
    manager.start_process()


def resume_without_paused_replica(context: FaultContext, run_commands: CommandRunner) -> Steps:
    """Two commands resume a node with a majority of current disks, which must lose nothing.

    The node waits for its paused third replica or, with one replica, for another node.
    """
    cluster = context.cluster
    node_id = context.focus_node_id
    replicas = cluster.get_replicas(node_id)
    absent = context.generator.choice(replicas)
    if len(replicas) == 1:
        absent = context.primaries[node_id - 1]
    restarted = [server for server in replicas if server != absent]
    context.record_failure()
    absent.send_signal(signal.SIGSTOP)
    cut_power(context, restarted)
    start_servers(context, restarted)

    def needs_operator() -> bool:
        pids = {server.get_pid() for server in restarted}
        return any(
            node["needs_operator"]
            and pids <= {each["pid"] for each in node["replicas"] if each["last_lsn"]}
            for node in cluster.get_status()["nodes"]
        )

    wait_until(needs_operator, f"needs_operator of node_id={node_id}")
    command = create_resume_command([absent.address])
    exit_codes = run_commands(context, [command, command])

    def is_recovered() -> bool:
        if needs_operator():
            run_concurrently(context, [command])
        return is_node_available(cluster, node_id)

    wait_until(is_recovered, f"the recovery of node_id={node_id}")
    context.coverage["resumed_nodes"] += 1
    yield f"node_id={node_id} absent={absent.name} {run_commands.__name__} exit_codes={exit_codes}"
    absent.send_signal(signal.SIGCONT)


def replace_destroyed_replica(context: FaultContext, run_commands: CommandRunner) -> Steps:
    """A replica stays down after its node lost power. `replace` must fail before `resume`."""
    cluster = context.cluster
    node_id = context.focus_node_id
    destroyed, *survivors = context.generator.sample(cluster.get_replicas(node_id), 3)
    cut_power(context, [destroyed, *survivors])
    start_servers(context, survivors)
    wait_until_refused(cluster, node_id, "absent_replica")
    command = create_replace_command(context, destroyed, moves_host=True)
    if run_concurrently(context, [command]) != [1]:
        raise TimeoutError(f"`replace` acts as `resume`: server={destroyed.name}")
    cluster.run_command(*create_resume_command([destroyed.address]))
    exit_codes = run_commands(context, [command])

    def is_replaced() -> bool:
        status = cluster.get_node_status(node_id)
        if not status.get("available"):
            return False
        if all(replica["address"] != destroyed.address for replica in status["replicas"]):
            return True
        if exit_codes == [0]:
            raise TimeoutError(f"a confirmed replacement is lost: server={destroyed.name}")
        run_concurrently(context, [command])
        return False

    wait_until(is_replaced, f"the replacement of {destroyed.name}")
    context.coverage["replaced_replicas"] += 1
    yield f"{destroyed.name} {run_commands.__name__} exit_codes={exit_codes}"


def move_released_replica(context: FaultContext) -> Steps:
    """A node's only replica loses power, and moves. Its source must not start again."""
    cluster = context.cluster
    (source,) = cluster.get_replicas(context.focus_node_id)
    host = next(host for host in cluster.hosts if host != source.host)
    address = f"{host.address}:{max(server.port for server in cluster.get_servers()) + 1}"
    data_directory = cluster.get_data_root() / f"{source.name}-new" / "data"
    cut_power(context, [source])
    stop_for_damage(context, source)
    command = [MINITX, "release", str(source.backing_directory / "data"), "--to", address]
    # The backing directory is the source itself, under another path and outside its host.
    subprocess.run([*command, "--source-gone"], check=True, stdout=subprocess.DEVNULL)
    source.start_process()
    source.is_exit_expected = True
    source.wait_for_exit()
    config = {"address": address, "data_directory": str(data_directory)}
    destination = cluster.create_replica(config, context.focus_node_id, 0)
    shutil.copytree(source.backing_directory / "data", destination.backing_directory / "data")
    cluster.run_command(
        "replace", "--node", context.focus_node_id, "--replica", 0, "--with", host.address,
        "--data-directory", data_directory, "--no-start", host=host,
    )
    cluster.replicas[cluster.replicas.index(source)] = destination
    destination.start_process()
    context.coverage["moved_replicas"] += 1
    yield f"{source.name} address={address}"
