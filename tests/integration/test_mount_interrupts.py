"""Signals during calls that wait for a node, and the updates that such calls leave behind."""

import contextlib
import ctypes
import errno
import os
import random
import select
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    assert_blocked,
    make_directory_on_node,
    mount_file_system,
    mount_in_pid_namespace,
    pause_process,
    requires_fuse,
    start_script,
    sync_path,
    wait_until_blocked_in_mount,
    wait_until_request_is_read,
    with_mount_modes,
)

pytestmark = requires_fuse
WRITE_SCRIPT = """
    import os, sys
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    input("opened\\n")
    os.write(descriptor, b"new")
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, signal.SIGQUIT], ids=str)
def test_a_call_that_waits_for_a_node_can_be_killed(single_node, tmp_path, signal_number):
    script = """
        import os, resource, signal, sys
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.signal(signal.SIGQUIT, signal.SIG_DFL)
        signal.signal(signal.SIGUSR1, lambda *_: None)
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        input("opened\\n")
        os.write(descriptor, b"killed")
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root, "--timeout", "1000s"):
        (root / "file").touch()
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "opened\n"
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_mount(process)
                if signal_number == signal.SIGKILL:
                    # The kernel sends FUSE_INTERRUPT only for this first signal.
                    process.send_signal(signal.SIGUSR1)
                process.send_signal(signal_number)
                assert process.wait(timeout=30) == -signal_number
        (root / "file").write_bytes(b"later")
        sync_path(root / "file")
        assert (root / "file").read_bytes() == b"later"
    assert single_node.run_json("fs", "check")["consistent"]


def test_a_handled_signal_does_not_fail_a_call(single_node, tmp_path):
    script = """
        import os, signal, sys
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
        input("started\\n")
        os.mkdir(sys.argv[1])
        signal.setitimer(signal.ITIMER_REAL, 0)
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), start_script(script, root / "made") as process:
        assert process.stdout.readline() == "started\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=0.5)
        assert process.wait(timeout=60) == 0
        assert os.listdir(root) == ["made"]


def test_a_reader_outside_the_pid_namespace_of_the_mount_can_be_killed(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_in_pid_namespace(single_node, root, "--timeout", "1000s"):
        with pause_process(single_node.get_primary(0)["pid"]):
            process = subprocess.Popen(["stat", root])
            wait_until_blocked_in_mount(process)
            process.kill()
            assert process.wait(timeout=30) == -signal.SIGKILL


def test_a_writer_outside_the_pid_namespace_of_the_mount_can_be_killed(single_node, tmp_path):
    root = tmp_path / "mount"
    with (
        mount_in_pid_namespace(single_node, root, "--timeout", "1000s"),
        start_script(WRITE_SCRIPT, root / "file") as writer,
    ):
        assert writer.stdout.readline() == "opened\n"
        with open(root / "other", "wb") as other, pause_process(single_node.get_primary(0)["pid"]):
            print(file=writer.stdin, flush=True)
            wait_until_request_is_read(writer, other.fileno())
            writer.kill()
            assert writer.wait(timeout=30) == -signal.SIGKILL


def test_a_second_writer_that_waits_for_a_node_can_be_killed(single_node, file_paths):
    path = file_paths[0]
    with start_script(WRITE_SCRIPT, path) as first, start_script(WRITE_SCRIPT, path) as second:
        assert first.stdout.readline() == second.stdout.readline() == "opened\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=first.stdin, flush=True)
            wait_until_blocked_in_mount(first)
            print(file=second.stdin, flush=True)
            state_file = Path(f"/proc/{second.pid}/stat")
            wait_until(lambda: ") D " in state_file.read_text(), "the wait for the inode's lock")
            second.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                second.wait(timeout=1)
            is_killed = second.returncode is not None
    with expect_known_bug("MNT14", is_race=True):
        assert is_killed


def test_a_signal_that_a_debugger_suppresses_interrupts_no_append(single_node, tmp_path):
    script = """
        import os, signal, sys
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        input("opened\\n")
        os.write(descriptor, b"record")
    """
    ptrace, seize_request, detach_request = ctypes.CDLL(None).ptrace, 0x4206, 17
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), start_script(script, root / "file") as process:
        assert process.stdout.readline() == "opened\n"
        assert ptrace(seize_request, process.pid, None, None) == 0
        with open(root / "other", "wb") as other, pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_request_is_read(process, other.fileno())
            os.kill(process.pid, signal.SIGINT)
            assert_blocked(process)
        assert os.WIFSTOPPED(os.waitpid(process.pid, 0)[1])
        assert ptrace(detach_request, process.pid, None, None) == 0
        assert process.wait(timeout=60) == 0
        assert (root / "file").read_bytes() == b"record"


@with_mount_modes("default", "pid-namespace")
def test_an_interrupted_append_is_stored_at_most_once(single_node, file_paths):
    """Python repeats a call after EINTR, so an append in flight must not give that error."""
    script = """
        import errno, os, signal, sys
        signal.signal(signal.SIGUSR1, lambda *_: None)
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"a")
        input("opened\\n")
        try:
            print(os.write(descriptor, b"b"))
        except OSError as error:
            print(errno.errorcode[error.errno])
        os.write(descriptor, b"c")
    """
    with start_script(script, file_paths[0]) as process:
        assert process.stdout.readline() == "opened\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_blocked_in_mount(process)
            process.send_signal(signal.SIGUSR1)
            # Outside its PID namespace, the mount ends an interrupted call after 5 s.
            select.select([process.stdout], [], [], 7)
        result = process.stdout.readline().strip()
        assert process.wait(timeout=60) == 0
    assert (result, file_paths[1].read_text()) in [("1", "abc"), ("EIO", "abc"), ("EIO", "ac")]


@pytest.mark.parametrize("has_target", [False, True])
def test_an_abandoned_rename_replaces_no_later_file_at_a_new_path(
    start_cluster, tmp_path, has_target
):
    renaming_script = """
        import os, sys
        os.chdir(sys.argv[1])
        os.stat("old")
        input("found\\n")
        os.rename("old", "new")
    """
    writing_script = """
        import pathlib, sys
        print(pathlib.Path(sys.argv[1]).write_bytes(b"later"))
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(cluster, left, "--cache-timeout", "1000s", "--client-timeout", "100s"),
        mount_file_system(cluster, right),
    ):
        directory, parent = (make_directory_on_node(right / name, 0) for name in ["a", "parent"])
        source = make_directory_on_node(right / "source", 1) / "file"
        os.mknod(source)
        source.rename(directory / "old")
        if has_target:
            os.mknod(directory / "new")
        with start_script(renaming_script, left / "a") as renamer, contextlib.ExitStack() as stack:
            assert renamer.stdout.readline() == "found\n"
            other = stack.enter_context(open(left / "other", "wb"))
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=renamer.stdin, flush=True)
                assert_blocked(renamer)
                wait_until_request_is_read(renamer, other.fileno())
                renamer.kill()
                renamer.wait(timeout=30)
                # The directory gets another kernel inode under its new parent.
                directory.rename(parent / "a")
                writer = stack.enter_context(start_script(writing_script, left / "parent/a/new"))
                # The writer waits unless the rename is known to have aborted.
                select.select([writer.stdout], [], [], 1)
            assert writer.stdout.readline() == "5\n"
    # A mount exits only after its updates have an outcome.
    with mount_file_system(cluster, right):
        assert set(os.listdir(parent / "a")) - {"old"} == {"new"}
        assert (parent / "a/new").read_bytes() == b"later"


@pytest.mark.parametrize(
    "update, value", [(os.truncate, 5), (os.chmod, 0o705), (Path.write_bytes, b"later")]
)
def test_an_abandoned_rename_undoes_no_later_update_by_path(start_cluster, tmp_path, update, value):
    script = """
        import os, sys
        os.chdir(sys.argv[1])
        os.stat("old")
        input("found\\n")
        os.rename("old", "new")
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(cluster, left, "--cache-timeout", "1000s", "--client-timeout", "100s"),
        mount_file_system(cluster, right),
    ):
        source = make_directory_on_node(right / "source", 1) / "file"
        for path in [source, right / "new"]:
            os.mknod(path)
        source.rename(right / "old")
        with start_script(script, left) as process, ThreadPoolExecutor(1) as executor:
            assert process.stdout.readline() == "found\n"
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=process.stdin, flush=True)
                assert_blocked(process)
                process.kill()
                process.wait(timeout=30)
                updated = executor.submit(update, left / "new", value)
                wait([updated], timeout=1)
            updated.result()
        os.mknod(left / "other")  # This waits for the rename.
        status = (right / "new").stat()
        assert status.st_size == 5 or stat.S_IMODE(status.st_mode) == 0o705


def test_a_handled_signal_ends_no_call_in_a_long_outage(single_node, tmp_path):
    """os.access does not repeat its call after EINTR, like the `[ -f FILE ]` of bash."""
    script = """
        import os, signal, sys
        signal.signal(signal.SIGUSR1, lambda *_: None)
        input("started\\n")
        print(os.access(sys.argv[1], os.F_OK))
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), start_script(script, root / "file") as process:
        (root / "file").touch()
        assert process.stdout.readline() == "started\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_blocked_in_mount(process)
            process.send_signal(signal.SIGUSR1)
            assert not select.select([process.stdout], [], [], 7)[0]
        assert process.stdout.readline() == "True\n"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=str)
def test_a_fatal_signal_ends_a_call_at_once(single_node, tmp_path, signal_number):
    script = """
        import os, signal, sys
        signal.signal(signal.SIGUSR1, lambda *_: None)
        input("started\\n")
        os.stat(sys.argv[1])
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), start_script(script, root) as process:
        assert process.stdout.readline() == "started\n"
        with open(root / "other", "wb") as other, pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_request_is_read(process, other.fileno())
            process.send_signal(signal.SIGUSR1)
            process.send_signal(signal_number)
            assert process.wait(timeout=4) == -signal_number


@with_mount_modes("pid-namespace")
def test_an_interrupted_unlock_gives_no_eintr(single_node, file_paths):
    script = """
        import fcntl, os, signal, sys
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        signal.signal(signal.SIGUSR1, lambda *_: None)
        input("locked\\n")
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        except OSError as error:
            print(error.errno)
    """
    with start_script(script, file_paths[0]) as process:
        assert process.stdout.readline() == "locked\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_blocked_in_mount(process)
            process.send_signal(signal.SIGUSR1)
            assert select.select([process.stdout], [], [], 30)[0]
            assert int(process.stdout.readline()) == errno.EIO


@with_mount_modes("pid-namespace")
def test_an_interrupted_large_append_stores_no_byte_twice(single_node, file_paths):
    script = """
        import os, random, signal, sys
        signal.signal(signal.SIGUSR1, lambda *_: None)
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        data = memoryview(random.Random(1).randbytes(32 << 20))
        try:
            while data:
                data = data[os.write(descriptor, data):]
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
    """
    left, right = file_paths
    with start_script(script, left) as process:
        while process.poll() is None and right.stat().st_size == 0:
            pass
        with pause_process(single_node.get_primary(0)["pid"]):
            process.send_signal(signal.SIGUSR1)
            # The mount ends an interrupted request after 5 s.
            select.select([process.stdout], [], [], 7)
        assert process.wait(timeout=60) in [0, errno.EIO]
    stored, expected = right.read_bytes(), random.Random(1).randbytes(32 << 20)
    assert expected.startswith(stored)
    assert process.returncode != 0 or len(stored) == len(expected)
