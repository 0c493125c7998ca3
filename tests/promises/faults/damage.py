"""Flipped bits, and empty or old directories, on one of a node's replicas."""

import shutil
import subprocess
import time

from promises.disk import flip_bits
from promises.environment import MINITX, wait_until
from promises.faults.context import FaultContext, Steps, kill_servers
from promises.server import Server


def stop_for_damage(context: FaultContext, server: Server) -> None:
    kill_servers(context, [server])
    server.send_disk_command("heal")
    server.wait_for_exit()
    server.send_disk_command("sync")


def erase_disk(server: Server) -> None:
    """Keeps the directory itself, which fault_disk has open."""
    subprocess.run(["find", server.backing_directory, "-mindepth", "1", "-delete"], check=True)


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


def is_directory_intact(server: Server) -> bool:
    command = [MINITX, "inspect", str(server.data_directory)]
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


def flip_disk_bits(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_for_damage(context, server)
    context.damaged_replicas.append(server)
    positions = flip_bits(server.backing_directory, context.generator, count=3)
    yield f"{server.name} {' '.join(positions)}"
    server.start_process()


def empty_disk(context: FaultContext) -> Steps:
    server = context.choose_replica()
    stop_for_damage(context, server)
    erase_disk(server)
    yield server.name
    server.start_process()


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
