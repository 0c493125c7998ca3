"""The start, unmount and death of a mount's process."""

import contextlib
import ctypes
import errno
import fcntl
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import MINITX, run_minitx, run_program, wait_until
from mounts import (
    assert_blocked,
    assert_clean,
    list_child_pids,
    mount_file_system,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
    start_script,
)
from system_calls import LIBC

pytestmark = requires_fuse
# Arguments: the path, and a statement that the script repeats until it fails.
LOAD_SCRIPT = """
    import contextlib, errno, fcntl, mmap, os, resource, sys
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    path = sys.argv[1]
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_RDWR)
    exec(sys.argv[2])
    print("running")
    while True:
        try:
            exec(sys.argv[2])
        except OSError as error:
            if error.errno != errno.ESTALE:
                break
"""
LOAD_STATEMENTS = [
    "os.pwrite(writer, b'data', 0)",
    "os.pread(reader, 1 << 20, 0)",
    "os.fstat(reader); mmap.mmap(reader, 1 << 16, mmap.MAP_PRIVATE)[:]",
    "os.lseek(writer, 0, os.SEEK_END)",
    "os.close(os.open(path, os.O_RDONLY))",
    "fcntl.flock(writer, fcntl.LOCK_EX); fcntl.flock(writer, fcntl.LOCK_UN)",
    "os.link(path, path + '.link'); os.unlink(path + '.link')",
]


def test_unmount_ends_the_process(single_node, tmp_path):
    """Mounts in a private namespace, so that no unrelated process can hold a copy of the mount."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("creating a mount namespace is not permitted")
    script = """
        "$0" fs mount --cluster "$1" "$2" &
        until mountpoint -q "$2"; do kill -0 $! && sleep 0.05 || exit; done
        mkdir "$2/directory" && fusermount3 -u "$2" && wait $!
    """
    (tmp_path / "mount").mkdir()
    run_program(
        "timeout", "60", "unshare", "--mount", "sh", "-c", script,
        MINITX, single_node.cluster_file, tmp_path / "mount", directory=tmp_path,
    )
    assert_clean(single_node)


@pytest.mark.parametrize("signal_name, targets", [
    ("SIGTERM", "mount"),
    ("SIGINT", "mount"),
    ("SIGHUP", "mount"),
    ("SIGABRT", "mount"),
    ("SIGKILL", "mount"),
    ("SIGKILL", "paused-mount"),
    ("SIGKILL", "mount-and-children"),
    ("SIGKILL", "paused-mount-and-children"),
])
@pytest.mark.parametrize("has_outage", [False, True], ids=["healthy", "outage"])
def test_no_caller_hangs_after_the_death_of_its_mount(
    single_node, tmp_path, signal_name, targets, has_outage
):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    node_pid = single_node.get_primary(0)["pid"]

    def change_file(index):
        os.truncate(right, (1 << 19) - index % 2 * 5000)
        right.chmod(0o640 + index % 2)

    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(single_node, right.parent))
        right.write_bytes(b"x" * (1 << 19))
        options = ["--timeout", "1000s"]
        # A mount keeps ignoring the signals that its parent ignores, as a background job does.
        prefix = ["env", "--default-signal"]
        mount = stack.enter_context(
            mount_file_system(single_node, left.parent, *options, prefix=prefix)
        )
        resource.prlimit(mount.pid, resource.RLIMIT_CORE, (0, 0))
        callers = [
            stack.enter_context(start_script(LOAD_SCRIPT, left, statement))
            for statement in LOAD_STATEMENTS
        ]
        # If the test fails, this ends the hung callers.
        stack.callback(subprocess.run, ["umount", "-qf", "--no-canonicalize", left.parent])
        assert {caller.stdout.readline() for caller in callers} == {"running\n"}
        stack.enter_context(repeat_in_background(change_file))
        for index in range(10):
            change_file(index)
        if has_outage:
            stack.enter_context(pause_process(node_pid))
        child_pids = list_child_pids(mount.pid) if "children" in targets else []
        with pause_process(mount.pid) if "paused" in targets else contextlib.nullcontext():
            for pid in [*child_pids, mount.pid]:
                os.kill(pid, getattr(signal, signal_name))
        for process in [*callers, mount]:
            process.wait(timeout=60)
        is_fatal = signal_name in ["SIGKILL", "SIGABRT"]
        assert mount.returncode == (-getattr(signal, signal_name) if is_fatal else 0)


def test_the_death_of_a_mount_and_its_children_ends_a_page_fault(single_node, tmp_path):
    """An invalidation waits uninterruptibly for the locked page of the fault."""
    script = """
        import fcntl, mmap, os, resource, sys
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        memory = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        input(f"{memory[0]}\\n")
        exec(sys.argv[2])
    """
    path = tmp_path / "mount/file"
    statements = ["memory[-1]", "fcntl.flock(descriptor, fcntl.LOCK_UN)"]
    with mount_file_system(single_node, path.parent) as mount, contextlib.ExitStack() as stack:
        path.write_bytes(bytes(1 << 20))
        callers = [stack.enter_context(start_script(script, path, text)) for text in statements]
        stack.callback(subprocess.run, ["umount", "-qf", "--no-canonicalize", path.parent])
        assert {caller.stdout.readline() for caller in callers} == {"0\n"}
        with pause_process(single_node.get_primary(0)["pid"]):
            for caller in callers:
                print(file=caller.stdin, flush=True)
                assert_blocked(caller)
            for pid in [*list_child_pids(mount.pid), mount.pid]:
                os.kill(pid, signal.SIGKILL)
            assert all(process.wait(timeout=30) != 0 for process in [mount, *callers])


def test_the_connection_of_a_killed_mount_ends_although_its_device_is_open(single_node, tmp_path):
    """A copy of the descriptor has the effect of a thread in an uninterruptible invalidation."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as mount:
        links = Path(f"/proc/{mount.pid}/fd").iterdir()
        number = next(int(link.name) for link in links if os.readlink(link) == "/dev/fuse")
        with open(os.pidfd_open(mount.pid), "rb", buffering=0) as process_file:
            descriptor = ctypes.CDLL(None).pidfd_getfd(process_file.fileno(), number, 0)
        if descriptor < 0:
            pytest.skip("pidfd_getfd is not permitted")
        with open(descriptor, "rb", buffering=0):
            mount.kill()
            mount.wait()
            assert subprocess.run(["stat", root], timeout=30).returncode != 0


def test_a_mount_replaces_a_killed_one(single_node, tmp_path):
    root = tmp_path / "mount point"
    with mount_file_system(single_node, root) as process:
        (root / "file").write_bytes(b"data")
        process.kill()
        process.wait()
        with mount_file_system(single_node, root):
            assert (root / "file").read_bytes() == b"data"
        assert os.listdir(root) == []


def test_a_detached_mount_does_not_unmount_its_successor(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as detached, open_descriptor(root):
        (root / "file").touch()
        subprocess.run(["fusermount3", "-uz", root], check=True)
        with mount_file_system(single_node, root):
            detached.terminate()
            assert detached.wait(timeout=60) == 0
            assert os.listdir(root) == ["file"]


def test_a_mount_on_its_working_directory_does_not_unmount_its_successor(single_node, tmp_path):
    root = tmp_path / "mount"
    root.mkdir()
    command = [MINITX, "fs", "mount", "--cluster", single_node.cluster_file, "."]
    with subprocess.Popen(command, cwd=root) as detached, contextlib.ExitStack() as stack:
        stack.callback(detached.terminate)
        wait_until(lambda: os.path.ismount(root), "the mount")
        stack.enter_context(open_descriptor(root))
        subprocess.run(["fusermount3", "-uz", root], check=True)
        with mount_file_system(single_node, root):
            detached.terminate()
            assert detached.wait(timeout=60) == 0
            assert os.path.ismount(root)


def test_a_mount_point_with_a_running_mount_is_refused(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        result = single_node.run("fs", "mount", root, check=False, timeout=30)
        assert result.returncode != 0 and "already has a minitx mount" in result.stderr
        assert os.path.ismount(root)


@pytest.mark.parametrize("path, reason", [("absent", "No such file"), ("file", "Not a directory")])
def test_a_bad_mount_point_is_refused(tmp_path, path, reason):
    (tmp_path / "file").touch()
    (tmp_path / "cluster.toml").touch()
    arguments = ["--cluster", tmp_path / "cluster.toml", tmp_path / path]
    result = run_minitx("fs", "mount", *arguments, check=False)
    assert result.returncode == 2 and f"mount_point={tmp_path / path}: {reason}" in result.stderr


def is_using_own_file(pid):
    """Returns whether a thread of the mount waits for a reply of the mount."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        paths = Path(f"/proc/{pid}/task").glob("*/wchan")
        return any(path.read_text() == "request_wait_answer" for path in paths)
    return False


def test_umount_succeeds_after_a_close_during_truncations(single_node, tmp_path):
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    node_pid = single_node.get_primary(0)["pid"]
    with (
        mount_file_system(single_node, right.parent),
        mount_file_system(single_node, left.parent) as mount,
        open(left, "wb") as file,
        repeat_in_background(lambda index: os.truncate(right, index % 2)),
    ):
        for remaining_count in reversed(range(500)):
            os.fstat(file.fileno())
            time.sleep(0.005)
            # The pause delays the end of a correction of the kernel's size.
            with pause_process(node_pid):
                if is_using_own_file(mount.pid) or remaining_count == 0:
                    file.close()
                    exit_code = subprocess.run(["fusermount3", "-u", left.parent]).returncode
                    break
        if exit_code == 0:
            # SIGTERM during its exit could change its exit code.
            mount.kill()
            mount.wait()
    assert exit_code == 0


def test_the_mount_inspects_no_other_process(single_node, tmp_path):
    root, trace_file = tmp_path / "mount", tmp_path / "trace"
    prefix = ["strace", "--daemonize", "--follow-forks", "--output", trace_file]
    prefix += ["--trace=%file,ptrace,process_vm_readv,process_vm_writev,pidfd_getfd"]
    with mount_file_system(single_node, root, prefix=prefix), open(root / "file", "a+b") as file:
        os.writev(file.fileno(), [b"x"] * 1000)
        os.pwritev(file.fileno(), [bytes(2 << 20)], 0, os.RWF_APPEND)
        fcntl.lockf(file, fcntl.LOCK_EX)
        (root / "file").rename(root / "renamed")
        (root / "renamed").chmod(0o600)
    trace = trace_file.read_text()
    assert "/dev/fuse" in trace
    assert not re.findall(rf"/proc/{os.getpid()}\b|ptrace\(|process_vm_|pidfd_getfd", trace)


@pytest.mark.skipif(os.getuid() != 0, reason="open_by_handle_at needs CAP_DAC_READ_SEARCH")
def test_a_file_handle_of_an_earlier_mount_opens_no_other_file(single_node, tmp_path):
    root, current_directory = tmp_path / "mount", -100
    handle, mount_id = ctypes.create_string_buffer(b"\x80", 136), ctypes.pointer(ctypes.c_int())

    def try_open_handle():
        with open_descriptor(root) as directory:
            descriptor = LIBC.open_by_handle_at(directory, handle, os.O_RDONLY)
            return ctypes.get_errno() if descriptor < 0 else os.close(descriptor) or 0

    with mount_file_system(single_node, root), open(root / "first", "w"):
        path = bytes(root / "first")
        assert LIBC.name_to_handle_at(current_directory, path, handle, mount_id, 0) == 0
        assert try_open_handle() == 0
    with mount_file_system(single_node, root), open(root / "second", "w"):
        assert try_open_handle() == errno.ESTALE
