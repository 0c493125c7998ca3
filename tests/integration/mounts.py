"""Runs `minitx fs mount`."""

import contextlib
import errno
import itertools
import os
import signal
import subprocess
import sys
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import MINITX, wait_until

requires_fuse = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="no access to /dev/fuse"
)


@contextlib.contextmanager
def mount_file_system(cluster, mount_point, *options):
    """Yields the Popen. On exit, asserts that a process still running exits with 0 on SIGTERM."""
    with contextlib.suppress(FileExistsError):
        mount_point.mkdir()
    command = [MINITX, "fs", "mount", "--cluster", cluster.cluster_file, *options, mount_point]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: os.path.ismount(mount_point) or process.poll() is not None, "the mount"
            )
            assert process.poll() is None
            yield process
        finally:
            was_running = process.poll() is None
            # An unmount does not end the process while another mount namespace has a copy.
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=60)
            process.kill()
            subprocess.run(["fusermount3", "-q", "-u", "-z", mount_point])
    assert not was_running or process.returncode == 0


@contextlib.contextmanager
def mount_twice(cluster, directory, *options):
    """Yields the two mount points. On exit, asserts that the file system is clean."""
    left, right = directory / "left", directory / "right"
    with mount_file_system(cluster, left, *options), mount_file_system(cluster, right, *options):
        yield left, right
    report = cluster.run_json("fs", "check")
    assert report["consistent"] and report["unlinked_inode_count"] == 0


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def start_script(script, *arguments):
    """Runs Python code with piped stdin and stdout. Yields the Popen, and kills it on exit."""
    command = [sys.executable, "-u", "-c", textwrap.dedent(script), *map(str, arguments)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def repeat_in_background(action):
    """Calls action(index) until the block ends, and raises its exception."""
    is_stopped = threading.Event()

    def repeat():
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            action(index)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_until_blocked_in_mount(process):
    wchan = Path(f"/proc/{process.pid}/wchan")
    wait_until(
        lambda: wchan.read_text().startswith(("request_wait_answer", "fuse_", "__fuse_")),
        f"a FUSE request of pid={process.pid}",
    )


def retry_after_timeout(function, *arguments):
    """Repeats an idempotent call while a short --timeout makes it fail. Returns its result."""
    results = []

    def try_call():
        try:
            results.append(function(*arguments))
        except OSError as error:
            assert error.errno == errno.EIO
        return results

    wait_until(try_call, f"the success of function={function.__name__}")
    return results[0]


def make_directory_on_node(path, node_id):
    """Repeats mkdir until the random placement selects `node_id`. Returns `path`."""
    path.mkdir()
    while path.stat().st_ino >> 32 != node_id:
        path.rmdir()
        path.mkdir()
    return path
