"""A mount during rollbacks, node outages and the death of processes."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import is_process_running, run_minitx, wait_until
from mounts import (
    mount_file_system,
    open_descriptor,
    pause_process,
    requires_fuse,
    start_script,
    wait_until_blocked_in_mount,
)
from promises.disk import FaultDisk

pytestmark = requires_fuse


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


@pytest.fixture
def undo_updates(single_node, tmp_path):
    """Returns a context manager for one use. A power loss undoes the updates in its block."""
    single_node.stop()
    (single_node.directory / "node-0-0").rename(tmp_path / "disk")
    disk = FaultDisk(tmp_path / "disk", single_node.directory / "node-0-0")

    @contextlib.contextmanager
    def undo():
        pid = single_node.get_primary(0)["pid"]
        disk.send_command("freeze")
        try:
            yield
        finally:
            os.kill(pid, signal.SIGKILL)
            disk.send_command("power_off")
            wait_until(lambda: not is_process_running(pid), f"the exit of pid={pid}")
            # After "heal", a write of the killed process could still reach the disk.
            disk.close()
            (tmp_path / "disk").replace(single_node.directory / "node-0-0")
            single_node.start()

    try:
        single_node.start()
        yield undo
    finally:
        single_node.stop("--kill")
        if (tmp_path / "disk").exists():
            disk.close()


def sync_path(path):
    with open_descriptor(path) as descriptor:
        os.fsync(descriptor)


def assert_io_error(function, *arguments):
    with pytest.raises(OSError) as raised:
        function(*arguments)
    assert raised.value.errno == errno.EIO


def test_fsync_fails_on_each_inode_that_lost_an_update(single_node, undo_updates, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), contextlib.ExitStack() as stack:
        directory_names = ["source", "destination", "created", "unlinked", "linked", "made"]
        file_names = ["written", "truncated", "chmodded"]
        for name in directory_names + ["unchanged"]:
            (root / name).mkdir()
        for name in file_names + ["other", "source/file", "unlinked/file"]:
            (root / name).write_bytes(b"old")
        other = stack.enter_context(open_descriptor(root / "other"))
        os.fsync(other)
        with undo_updates():
            (root / "source/file").rename(root / "destination/file")
            lost = stack.enter_context(open_descriptor(root / "created/file", os.O_CREAT))
            (root / "unlinked/file").unlink()
            os.link(root / "written", root / "linked/file")
            (root / "made/directory").mkdir()
            (root / "written").write_bytes(b"new")
            os.truncate(root / "truncated", 0)
            (root / "chmodded").chmod(0o600)

        assert_io_error(os.fsync, other)
        os.fsync(other)
        assert (root / "source/file").exists() and (root / "written").read_bytes() == b"old"
        for _ in range(2):
            assert_io_error(os.fsync, lost)
            for name in directory_names + file_names:
                assert_io_error(sync_path, root / name)
        sync_path(root / "unchanged")

        (root / "source/file").rename(root / "destination/file")
        sync_path(root / "source")
        sync_path(root / "destination")


def test_another_process_cannot_consume_the_fsync_error(single_node, undo_updates, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        sync_path(root)
        with undo_updates():
            (root / "lost").mkdir()
        assert os.listdir(root) == []
        assert subprocess.run(["sync", root]).returncode != 0
        (root / "kept").mkdir()
        assert subprocess.run(["sync", root]).returncode == 0
        assert_io_error(sync_path, root)
        sync_path(root)
        assert os.listdir(root) == ["kept"]


def test_a_mount_exits_with_an_error_after_an_unreported_rollback(
    single_node, undo_updates, tmp_path
):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as process:
        with undo_updates():
            (root / "lost").mkdir()
        process.terminate()
        assert process.wait(timeout=60) != 0


@pytest.mark.parametrize("method", ["O_SYNC", "O_DSYNC", "fsync-of-another-mount"])
def test_a_sync_waits_for_the_disk(single_node, undo_updates, tmp_path, method):
    script = """
        import os, sys
        flags = os.O_WRONLY | getattr(os, sys.argv[3], 0)
        writer, reader = os.open(sys.argv[1], flags), os.open(sys.argv[2], os.O_RDONLY)
        os.fsync(writer), os.fsync(reader)
        input("opened\\n")
        try:
            os.write(writer, b"new")
            if flags == os.O_WRONLY:
                os.fsync(reader)
            print("new")
        except OSError:
            print("failed")
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left), mount_file_system(single_node, right):
        (left / "file").write_bytes(b"old")
        with start_script(script, left / "file", right / "file", method) as process:
            assert process.stdout.readline() == "opened\n"
            with undo_updates():
                print(file=process.stdin, flush=True)
                wait_until(lambda: (left / "file").read_bytes() == b"new", "the early write")
            assert process.stdout.readline().strip() in ["failed", (left / "file").read_text()]
        # A mount exits with an error if no fsync has reported its rollback.
        with contextlib.suppress(OSError):
            sync_path(left / "file")


def try_lock_byte(descriptor, offset):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except BlockingIOError:
        return False
    return True


@pytest.mark.parametrize("kills_mount", [False, True])
def test_a_rollback_keeps_locks_and_the_writes_before_a_finished_unlock(
    single_node, undo_updates, tmp_path, kills_mount
):
    script = """
        import fcntl, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 2, 0)
        input("locked\\n")
        os.write(descriptor, b"new")
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
        input("unlocked\\n")
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with contextlib.ExitStack() as stack:
        mount = stack.enter_context(mount_file_system(single_node, left, "--client-timeout", "3s"))
        stack.enter_context(mount_file_system(single_node, right, "--sync"))
        (right / "file").write_bytes(b"old")
        descriptor = stack.enter_context(open_descriptor(right / "file", os.O_RDWR))
        holder = stack.enter_context(start_script(script, left / "file"))
        assert holder.stdout.readline() == "locked\n"
        with undo_updates():
            print(file=holder.stdin, flush=True)
            wait_until(lambda: (left / "file").read_bytes() == b"new", "the early write")
            has_unlocked = bool(select.select([holder.stdout], [], [], 0.5)[0])
            if kills_mount:
                mount.kill()
                mount.wait()
        wait_until(lambda: try_lock_byte(descriptor, 0), "the release of offset=0")
        assert os.read(descriptor, 3) == b"new" or not has_unlocked
        assert try_lock_byte(descriptor, 1) == kills_mount
        if not kills_mount:
            assert_io_error(sync_path, left / "file")


@pytest.mark.parametrize("options", [[], ["--page-cache", "--cache-timeout", "1000s"]], ids=str)
def test_a_rollback_invalidates_the_kernel_caches(single_node, undo_updates, tmp_path, options):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root, *options):
        (root / "file").write_bytes(b"old")
        with open(root / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            os.fsync(file.fileno())
            with undo_updates():
                os.pwrite(file.fileno(), b"new and longer", 0)
                (root / "file").rename(root / "renamed")
                assert memory[:] == b"new" and (root / "renamed").stat().st_size == 14
            assert_io_error(os.fsync, file.fileno())
            wait_until(lambda: memory[:] == b"old", "the old bytes in the mapping")
            wait_until(lambda: not (root / "renamed").exists(), "the expiry of the name")
            assert os.fstat(file.fileno()).st_size == 3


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


def test_mkdir_and_statfs_avoid_a_silent_node(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root, "--timeout", "1000s"):
        # A mount keeps its client record on the node of the first file that it opens.
        (root / "file").touch()
        with pause_process(cluster.get_primary(1)["pid"]):
            for index in range(40):
                (root / str(index)).mkdir()
                (root / str(index) / "file").touch()
            assert os.statvfs(root).f_ffree > 0
    assert cluster.run_json("fs", "check")["consistent"]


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


def test_the_death_of_a_mount_ends_its_users_during_an_invalidation(single_node, tmp_path):
    script = """
        import fcntl, mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        memory = mmap.mmap(descriptor, 0)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        memory[0] = 1
        input("changed\\n")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as mount:
        (root / "file").write_bytes(bytes(4096))
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "changed\n"
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_mount(process)
                # Lets the mount start the writeback, which then waits for the node.
                with pytest.raises(subprocess.TimeoutExpired):
                    process.wait(timeout=0.2)
                mount.kill()
                try:
                    mount.wait(timeout=30)
                finally:
                    subprocess.run(["umount", "--force", "--no-canonicalize", root])
                assert process.wait(timeout=30) != 0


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


@pytest.mark.parametrize("path, reason", [("absent", "No such file"), ("file", "Not a directory")])
def test_a_bad_mount_point_is_refused(tmp_path, path, reason):
    (tmp_path / "file").touch()
    (tmp_path / "cluster.toml").touch()
    arguments = ["--cluster", tmp_path / "cluster.toml", tmp_path / path]
    result = run_minitx("fs", "mount", *arguments, check=False)
    assert result.returncode == 2 and f"mount_point={tmp_path / path}: {reason}" in result.stderr


def test_durable_callers_see_nothing_of_an_unsynced_update(single_node, undo_updates, tmp_path):
    """The commands and a mount with --sync wait, although each answer is a failure or a read."""
    early, durable = tmp_path / "early", tmp_path / "durable"
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(single_node, early))
        stack.enter_context(mount_file_system(single_node, durable, "--sync", "--timeout", "300ms"))
        (early / "file").write_bytes(b"old")
        sync_path(early / "file")
        descriptor = stack.enter_context(open_descriptor(durable / "file"))
        with undo_updates():
            (early / "file").write_bytes(b"new")
            (early / "lost").mkdir()
            single_node.run("write", 0, 0, "hex:ff", "--ack", "early")
            for item in ["read 0 0 1", "compare 0 0 hex:00", "allocate 0 0 1"]:
                result = single_node.run("exec", item, "--timeout", "200ms", check=False)
                assert result.returncode in (1, 4) and result.stdout == "", item
            assert_io_error(os.pread, descriptor, 3, 0)
            assert_io_error(os.mkdir, durable / "lost")
        assert os.pread(descriptor, 3, 0) == b"old"
        os.fsync(descriptor)
        assert_io_error(sync_path, early)
