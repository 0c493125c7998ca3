"""Deadlocks of POSIX locks across mounts."""

import contextlib
import errno
import fcntl
import os
import select
import signal

import pytest
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    requires_fuse,
    start_script,
    wait_until_blocked_in_mount,
    with_mount_modes,
)

pytestmark = requires_fuse
# Locks one byte, and then waits for another. SIGUSR1 ends the wait. The input line can have the
# interval of a timer, in seconds.
LOCK_SCRIPT = """
    import fcntl, os, signal, sys
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    held, requested = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:3])
    fcntl.lockf(held, fcntl.LOCK_EX, 1, int(sys.argv[3]))
    try:
        interval = float(input("locked\\n") or 0)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, interval, interval)
        fcntl.lockf(requested, fcntl.LOCK_EX, 1, int(sys.argv[4]))
    except OSError as error:
        sys.exit(error.errno)
    except KeyboardInterrupt:
        print("interrupted")
        signal.pause()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.fixture
def mount_points(start_cluster, tmp_path, mount_mode):
    cluster = start_cluster(node_count=2, replica_count=1)
    with mount_twice(cluster, tmp_path, mode=mount_mode) as roots:
        make_directory_on_node(roots[0] / "directory", 1)
        yield roots


@contextlib.contextmanager
def start_cycle(mount_points, names):
    """Yields processes on alternating mounts. After a line, each waits for the next one's lock."""
    with contextlib.ExitStack() as stack:
        processes = []
        for index, name in enumerate(names):
            root, next_index = mount_points[index % 2], (index + 1) % len(names)
            arguments = [root / name, root / names[next_index], index, next_index]
            processes.append(stack.enter_context(start_script(LOCK_SCRIPT, *arguments)))
            assert processes[-1].stdout.readline() == "locked\n"
        yield processes


@pytest.mark.parametrize(
    "names", [["file", "file"], ["file", "directory/file", "other"]], ids=["one-file", "two-nodes"]
)
@pytest.mark.parametrize(
    "intervals", [[0, 0, 0], [0.05, 0, 0], [0.05, 0.03, 0]], ids=["no-timer", "timer", "timers"]
)
@with_mount_modes("default", "pid-namespace")
def test_a_deadlock_across_mounts_is_detected(mount_points, names, intervals):
    with start_cycle(mount_points, names) as processes:
        for process, interval in zip(processes, intervals):
            print(interval, file=process.stdin, flush=True)
        exit_codes = sorted(process.wait(timeout=30) for process in processes)
    assert exit_codes == [0] * (len(names) - 1) + [errno.EDEADLK]


def test_an_interrupted_wait_is_no_part_of_a_deadlock(mount_points):
    with start_cycle(mount_points, ["file", "directory/file"]) as (first, second):
        print(file=first.stdin, flush=True)
        assert not select.select([first.stdout], [], [], 1)[0]
        first.send_signal(signal.SIGUSR1)
        assert first.stdout.readline() == "interrupted\n"
        print(file=second.stdin, flush=True)
        assert not select.select([second.stdout], [], [], 1)[0]
        first.kill()
        assert second.wait(timeout=30) == 0


def test_a_wait_on_a_dead_mount_is_no_part_of_a_deadlock(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    script = """
        import contextlib, fcntl, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
        print("locked")
        with contextlib.suppress(OSError):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(cluster, left),
        mount_file_system(cluster, right, "--client-timeout", "4s") as mount,
        open_descriptor(left / "file", os.O_RDWR | os.O_CREAT) as local,
    ):
        fcntl.lockf(local, fcntl.LOCK_EX, 1, 0)
        with start_script(script, right / "file") as waiter:
            assert waiter.stdout.readline() == "locked\n"
            wait_until_blocked_in_mount(waiter)
            # The mount records the wait after 200 ms.
            assert not select.select([waiter.stdout], [], [], 1)[0]
            mount.kill()
            mount.wait()
        fcntl.lockf(local, fcntl.LOCK_EX, 1, 1)
