"""As on one mount, a file is never both running and open for writing."""

import contextlib
import errno
import os
import shutil
import subprocess

import pytest
from local_cluster import run_in_background, run_program, wait_until
from mounts import mount_file_system, requires_fuse
from system_calls import get_error_number

pytestmark = requires_fuse


@pytest.fixture(params=["default", "pid-namespace", "cache-timeout"])
def mount_mode(request):
    return request.param


@pytest.fixture
def program_paths(mount_points):
    shutil.copy(shutil.which("bash"), mount_points[0] / "program")
    return [root / "program" for root in mount_points]


@contextlib.contextmanager
def start_shell(path):
    """On exit, asserts that the shell can still run code that it has not loaded yet."""
    command = [path, "-c", "ulimit -c 0; echo started; read line; echo $((6 * 7))"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"started\n"
        yield
        assert process.communicate(b"\n", timeout=60)[0] == b"42\n"


def test_another_mount_cannot_overwrite_a_running_program(program_paths):
    left, right = program_paths
    with start_shell(left):
        for function, arguments in [(open, ["wb"]), (open, ["r+b"]), (os.truncate, [0])]:
            assert get_error_number(function, right, *arguments) == errno.ETXTBSY
        assert run_program(right, "-c", "echo second") == "second\n"


def test_a_hard_link_cannot_overwrite_a_running_program(program_paths):
    path, link = program_paths[0], program_paths[0].with_name("link")
    os.link(path, link)
    with start_shell(path):
        assert get_error_number(open, link, "wb") == errno.ETXTBSY
        assert get_error_number(os.truncate, link, 0) == errno.ETXTBSY


def test_a_program_that_another_mount_is_writing_cannot_start(program_paths):
    left, right = program_paths
    with open(right, "r+b"):
        assert get_error_number(subprocess.run, [left, "-c", ""]) == errno.ETXTBSY


def test_a_rename_replaces_a_running_program(program_paths):
    left, right = program_paths
    with start_shell(left):
        shutil.copy(shutil.which("echo"), right.with_name("new"))
        right.with_name("new").rename(right)
        assert run_program(left, "replaced") == "replaced\n"


def test_two_mounts_write_and_run_a_program_in_turn(mount_points):
    """The kernel reports a last close only after the close or the exit has returned."""
    for index in range(100):
        writer, runner = mount_points[index // 2 % 2], mount_points[index // 4 % 2]
        shutil.copy(shutil.which(["true", "false"][index % 2]), writer / "program")
        assert subprocess.run([runner / "program"]).returncode == index % 2


def test_the_programs_of_a_killed_mount_become_writable_and_runnable(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(single_node, left, "--client-timeout", "2s") as mount,
        mount_file_system(single_node, right),
    ):
        for name in ["running", "written"]:
            shutil.copy(shutil.which("sleep"), right / name)
        with run_in_background(left / "running", 1000):
            writer = os.open(left / "written", os.O_WRONLY)
            mount.kill()
            mount.wait()
            get_error_number(os.close, writer)
        wait_until(lambda: get_error_number(os.truncate, right / "running", 0) == 0, "a truncation")
        wait_until(lambda: get_error_number(run_program, right / "written", 0) == 0, "a start")
