"""Deadlocks of POSIX locks across mounts."""

import contextlib
import errno
import select
import signal

import pytest
from mounts import make_directory_on_node, mount_twice, requires_fuse, start_script

pytestmark = requires_fuse
# Locks one byte, and then waits for another. SIGUSR1 ends the wait.
LOCK_SCRIPT = """
    import fcntl, os, signal, sys
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    held, requested = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:3])
    fcntl.lockf(held, fcntl.LOCK_EX, 1, int(sys.argv[3]))
    try:
        input("locked\\n")
        fcntl.lockf(requested, fcntl.LOCK_EX, 1, int(sys.argv[4]))
    except OSError as error:
        sys.exit(error.errno)
    except KeyboardInterrupt:
        print("interrupted")
        signal.pause()
"""


@pytest.fixture
def mount_points(start_cluster, tmp_path):
    with mount_twice(start_cluster(node_count=2, replica_count=1), tmp_path) as roots:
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
def test_a_deadlock_across_mounts_is_detected(mount_points, names):
    with start_cycle(mount_points, names) as processes:
        for process in processes:
            print(file=process.stdin, flush=True)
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
