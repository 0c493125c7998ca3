"""The injectors lose unsynced writes, drop packets and step the wall clock."""

import contextlib
import errno
import os
import subprocess
import sys
import time

import pytest

from promises.disk import FaultDisk, can_mount_disks
from promises.network import Host, Network, can_create_namespaces
from promises.server import Server

BLOCK_BYTES = 1 << 16


@pytest.fixture
def disk(tmp_path):
    if not can_mount_disks():
        pytest.skip("mounting a FUSE file system is not permitted")
    with contextlib.closing(FaultDisk(tmp_path / "backing", tmp_path / "mount")) as mounted:
        yield mounted


def write_block(path, index, flags=0, use_fsync=False):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    try:
        os.pwrite(descriptor, b"x" * BLOCK_BYTES, index * BLOCK_BYTES)
        if use_fsync:
            os.fsync(descriptor)
    finally:
        os.close(descriptor)


def test_power_loss_keeps_only_synced_writes(disk, tmp_path):
    path = tmp_path / "mount" / "file"
    write_block(path, 0, use_fsync=True)
    disk.send_command("sync")
    write_block(path, 1)
    write_block(path, 2)
    write_block(path, 2, os.O_DSYNC)
    disk.send_command("power_off")
    disk.send_command("heal")
    data = path.read_bytes()
    blocks = [data[index * BLOCK_BYTES:(index + 1) * BLOCK_BYTES] for index in range(3)]
    assert [block == b"x" * BLOCK_BYTES for block in blocks] == [True, False, True]


@pytest.mark.parametrize("sync_directory", [False, True])
def test_power_loss_keeps_only_synced_renames(disk, tmp_path, sync_directory):
    mount = tmp_path / "mount"
    outcomes = set()
    for _ in range(40):
        (mount / "source").write_text("new")
        (mount / "target").write_text("old")
        disk.send_command("sync")
        (mount / "source").rename(mount / "target")
        if sync_directory:
            subprocess.run(["sync", mount], check=True)
        disk.send_command("power_off")
        disk.send_command("heal")
        outcomes.add(((mount / "source").exists(), (mount / "target").read_text()))
    assert outcomes == ({(False, "new")} if sync_directory else {(False, "new"), (True, "old")})


@pytest.mark.parametrize("mode, code", [("sync_error", errno.EIO), ("full", errno.ENOSPC)])
def test_failed_write_leaves_no_data(disk, tmp_path, mode, code):
    path = tmp_path / "mount" / "file"
    path.touch()
    disk.send_command(mode)
    with pytest.raises(OSError) as error:
        write_block(path, 0, os.O_DSYNC)
    assert error.value.errno == code
    assert b"x" not in path.read_bytes()


@pytest.mark.parametrize("mode", ["sync_error", "power_off"])
def test_sync_of_the_tail_file_fails_like_any_other(disk, tmp_path, mode):
    path = tmp_path / "mount" / "log.tail"
    with path.open("wb", 0) as file:
        disk.send_command("sync")
        file.write(b"x" * BLOCK_BYTES)
        disk.send_command(mode)
        with pytest.raises(OSError) as error:
            os.fdatasync(file)
    assert error.value.errno == errno.EIO
    assert (tmp_path / "backing" / path.name).read_bytes() != b"x" * BLOCK_BYTES


@pytest.mark.parametrize("mode", ["heal", "stall", "freeze"])
def test_submitted_sync_of_the_tail_file_needs_a_working_disk(disk, tmp_path, mode):
    path = tmp_path / "mount" / "log.tail"
    with path.open("wb", 0) as file:
        for command in ["latency 0", "sync", mode]:
            disk.send_command(command)
        file.write(b"x" * BLOCK_BYTES)
        os.fdatasync(file)
        disk.send_command("power_off")
    is_durable = (tmp_path / "backing" / path.name).read_bytes() == b"x" * BLOCK_BYTES
    assert is_durable == (mode == "heal")


def test_dropped_link_is_silent_until_healed():
    if not can_create_namespaces():
        pytest.skip("creating network namespaces is not permitted")
    with contextlib.closing(Network(2)) as network:
        source, target = network.hosts
        script = f"import socket; socket.create_connection(('{target.address}', 1), timeout=1)"
        command = source.wrap_command([sys.executable, "-c", script])
        with network.drop_packets([(source, target)]):
            assert b"TimeoutError" in subprocess.run(command, capture_output=True).stderr
        with network.drop_packets([(source, target)], percent=0):
            assert b"ConnectionRefused" in subprocess.run(command, capture_output=True).stderr


def test_clock_offset_leaves_the_monotonic_clock_alone(tmp_path):
    command = [sys.executable, "-c", "import time; print(time.time(), time.monotonic())"]
    server = Server("clock", Host("127.0.0.1"), command, tmp_path)
    server.clock.set_wall_offset(-10**6)
    server.start_process()
    server.wait_for_exit()
    wall_time, monotonic_time = map(float, server.log_file.read_text().split()[-2:])
    assert wall_time == pytest.approx(time.time() - 10**6, abs=1000)
    assert monotonic_time == pytest.approx(time.monotonic(), abs=1000)
