"""Runs `minitx fs mount` and the processes that use it."""

import contextlib
import errno
import fcntl
import itertools
import os
import select
import signal
import subprocess
import sys
import textwrap
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import MINITX, wait_until
from system_calls import get_error_number

requires_fuse = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="no access to /dev/fuse"
)


@contextlib.contextmanager
def mount_file_system(cluster, mount_point, *options, prefix=(), stderr=None):
    """Yields the Popen. On exit, asserts that a process still running exits with 0 on SIGTERM."""
    with contextlib.suppress(FileExistsError):
        mount_point.mkdir()
    command = [MINITX, "fs", "mount", "--cluster", cluster.cluster_file, *options, mount_point]
    with subprocess.Popen([*prefix, *command], stderr=stderr) as process:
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
def mount_in_pid_namespace(cluster, mount_point, *options):
    """As in a container, the mount sees no caller's process id, and lacks CAP_DAC_READ_SEARCH.

    Yields an object with the `pid` of the mount.
    """
    prefix = ["setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-dac_read_search"]
    prefix += ["unshare", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    with mount_file_system(cluster, mount_point, *options, prefix=prefix) as parent:
        (pid,) = list_child_pids(parent.pid)
        try:
            yield types.SimpleNamespace(pid=pid)
        finally:
            os.kill(pid, signal.SIGTERM)
        assert parent.wait(timeout=60) == 0


# Each value has the function that starts the left mount, and the options of both mounts.
MOUNT_MODES = {
    "default": (mount_file_system, []),
    "shared-mappings": (mount_file_system, ["--shared-mappings"]),
    "cache-timeout": (mount_file_system, ["--cache-timeout", "1000s"]),
    "pid-namespace": (mount_in_pid_namespace, []),
}


def with_mount_modes(*modes):
    """Returns a mark that runs a test with each of these keys of MOUNT_MODES."""
    return pytest.mark.parametrize("mount_mode", modes)


@contextlib.contextmanager
def mount_twice(cluster, directory, *options, mode="default"):
    """Yields the two mount points. On exit, asserts that the file system is clean."""
    left, right = directory / "left", directory / "right"
    mount_left, mode_options = MOUNT_MODES[mode]
    options = [*options, *mode_options]
    with mount_left(cluster, left, *options), mount_file_system(cluster, right, *options):
        yield left, right
    assert_clean(cluster)


def assert_clean(cluster):
    report = cluster.run_json("fs", "check")
    assert report["consistent"] and report["unlinked_inode_count"] == 0
    return report


def list_child_pids(pid):
    child_pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            child_pids += map(int, path.read_text().split())
    return child_pids


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_path(path):
    with open_descriptor(path) as descriptor:
        os.fsync(descriptor)


def assert_io_error(function, *arguments):
    with pytest.raises(OSError) as raised:
        function(*arguments)
    assert raised.value.errno == errno.EIO


def try_lock(descriptor, lock_kind="flock", mode=fcntl.LOCK_EX, *byte_range):
    try:
        getattr(fcntl, lock_kind)(descriptor, mode | fcntl.LOCK_NB, *byte_range)
    except BlockingIOError:
        return False
    return True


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
    def is_paused():
        try:
            paths = Path(f"/proc/{pid}/task").glob("*/stat")
            return not any(path.read_text().rsplit(") ")[-1][0] in "RS" for path in paths)
        except (FileNotFoundError, ProcessLookupError):
            return False

    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(is_paused, f"the pause of pid={pid}")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_until_blocked_in_mount(process):
    wait_until_thread_is_blocked(process.pid)


def wait_until_thread_is_blocked(thread_id):
    wchan = Path(f"/proc/{thread_id}/wchan")
    wait_until(
        lambda: wchan.read_text().startswith(("request_wait_answer", "fuse_", "__fuse_")),
        f"a FUSE request of thread_id={thread_id}",
    )


def wait_until_request_is_read(process, other_descriptor):
    """The kernel withdraws the request of a killed process if the mount has not read it yet.

    `other_descriptor` is of another regular file in that mount. Its flush needs no node.
    """
    wait_until_blocked_in_mount(process)
    os.close(os.dup(other_descriptor))


def assert_blocked(process, thread_count=1):
    """Waits until all threads of the process sleep, and asserts that it prints nothing for 1 s."""

    def is_blocked_or_printing():
        if select.select([process.stdout], [], [], 0)[0]:
            return True
        paths = Path(f"/proc/{process.pid}/task").glob("*/wchan")
        return sum(path.read_text() != "0" for path in paths) == thread_count

    wait_until(is_blocked_or_printing, f"thread_count={thread_count} blocked threads")
    assert not select.select([process.stdout], [], [], 1)[0]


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


def repeat_after_eintr(function, *arguments):
    """A write that gives EINTR has changed nothing, and has corrected the kernel's size.

    The functions of the `os` module repeat such a call by themselves.
    """
    error_number = get_error_number(function, *arguments)
    assert error_number in [0, errno.EINTR]
    if error_number:
        function(*arguments)


def make_directory_on_node(path, node_id):
    """Repeats mkdir until the random placement selects `node_id`. Returns `path`."""
    path.mkdir()
    while path.stat().st_ino >> 32 != node_id:
        path.rmdir()
        path.mkdir()
    return path
