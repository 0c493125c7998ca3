"""A mount during rollbacks, node outages and the death of processes."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import signal
import subprocess
import time
from pathlib import Path

import minitx
import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, is_process_running, run_minitx, wait_until
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_in_pid_namespace,
    open_descriptor,
    pause_process,
    requires_fuse,
    retry_after_timeout,
    start_script,
    wait_until_blocked_in_mount,
    wait_until_blocked_in_writeback,
    wait_until_request_is_read,
)
from promises.disk import FaultDisk
from promises.probes import wait_until_results_are_early

pytestmark = requires_fuse
# Of `struct Inode` in src/filesystem/fs/layout.h.
INODE_BYTES, INODE_POINTERS_OFFSET, INODE_SIZE_OFFSET = 256, 24, 184


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


def try_early_write(disk, session, bytes_by_offset):
    """Freezes `disk`, and returns whether a write of `bytes_by_offset` gets an early result.

    A mount's unsynced update rightly withholds it. The disk and the old bytes are then restored.
    """
    update, inverse = minitx.Minitransaction(), minitx.Minitransaction()
    for offset, data in bytes_by_offset.items():
        query = minitx.Minitransaction().read(0, offset, len(data))
        inverse.write(0, offset, session.execute(query, timeout=60).reads[0])
        update.write(0, offset, data)
    wait_until_results_are_early(session)
    disk.send_command("freeze")
    try:
        assert session.execute(update, ack="early", timeout=1).committed
        return True
    except (minitx.AbortedError, minitx.OutcomeUnknownError) as error:
        disk.send_command("heal")
        if isinstance(error, minitx.OutcomeUnknownError):
            with contextlib.suppress(minitx.AbortedError):
                session.get_outcome(error.transaction_id, timeout=60)
    session.execute(inverse, timeout=60)
    return False


@pytest.fixture
def undo_updates(single_node, tmp_path):
    """Returns a context manager for one use. A power loss undoes the updates in its block.

    With arguments, the first update is an early write of `bytes_by_offset` in `session`.
    """
    single_node.stop()
    (single_node.directory / "node-0-0").rename(tmp_path / "disk")
    disk = FaultDisk(tmp_path / "disk", single_node.directory / "node-0-0")

    @contextlib.contextmanager
    def undo(session=None, bytes_by_offset=None):
        pid = single_node.get_primary(0)["pid"]
        try:
            if session:
                wait_until(lambda: try_early_write(disk, session, bytes_by_offset),
                           "an early result on the frozen disk")
            else:
                disk.send_command("freeze")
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


def assert_blocked(process, thread_count=1):
    """Waits until all threads of the process sleep, and asserts that it prints nothing for 1 s."""

    def is_blocked_or_printing():
        if select.select([process.stdout], [], [], 0)[0]:
            return True
        paths = Path(f"/proc/{process.pid}/task").glob("*/wchan")
        return sum(path.read_text() != "0" for path in paths) == thread_count

    wait_until(is_blocked_or_printing, f"thread_count={thread_count} blocked threads")
    assert not select.select([process.stdout], [], [], 1)[0]


@pytest.mark.parametrize("mode", ["default", "cached", "pid-namespace"])
def test_no_update_returns_before_it_is_durable(single_node, undo_updates, tmp_path, mode):
    """Each update runs on a thread that then exits, and its process never calls fsync."""
    script = """
        import mmap, os, sys, threading
        os.chdir(sys.argv[1])
        files = {name: os.open(name, os.O_RDWR) for name in ["written", "mapped"]}
        reader, memory = os.open("mapped", os.O_RDONLY), mmap.mmap(files["mapped"], 0)
        memory[:] = b"new"
        updates = {
            "rename": lambda: os.rename("source/file", "destination/file"),
            "create": lambda: os.open("created/file", os.O_CREAT),
            "unlink": lambda: os.unlink("unlinked/file"),
            "link": lambda: os.link("target", "linked/file"),
            "mkdir": lambda: os.mkdir("made/directory"),
            "write": lambda: os.write(files["written"], b"new"),
            "writeback": lambda: os.close(reader),
            "truncate": lambda: os.truncate("truncated", 0),
            "chmod": lambda: os.chmod("chmodded", 0o600),
        }

        def run_update(name):
            updates[name]()
            os.write(1, f"{name}\\n".encode())

        input("opened\\n")
        for name in updates:
            threading.Thread(target=run_update, args=[name]).start()
    """
    root = tmp_path / "mount"
    mount = mount_in_pid_namespace if mode == "pid-namespace" else mount_file_system
    options = ["--page-cache", "--cache-timeout", "1000s"] if mode == "cached" else []
    with mount(single_node, root, *options):
        directory_names = ["source", "destination", "created", "unlinked", "linked", "made"]
        file_names = ["written", "mapped", "truncated", "chmodded", "target"]
        for name in directory_names:
            (root / name).mkdir()
        for name in file_names + ["source/file", "unlinked/file"]:
            (root / name).write_bytes(b"old")
        with start_script(script, root) as process:
            assert process.stdout.readline() == "opened\n"
            sync_path(root)
            with undo_updates():
                print(file=process.stdin, flush=True)
                assert_blocked(process, thread_count=10)
            finished_names = set(process.stdout.read().split())
        is_applied = {
            "rename": (root / "destination/file").exists() and not (root / "source/file").exists(),
            "create": (root / "created/file").exists(),
            "unlink": not (root / "unlinked/file").exists(),
            "link": (root / "linked/file").exists(),
            "mkdir": (root / "made/directory").exists(),
            "write": (root / "written").read_bytes() == b"new",
            "writeback": (root / "mapped").read_bytes() == b"new",
            "truncate": (root / "truncated").read_bytes() == b"",
            "chmod": (root / "chmodded").stat().st_mode & 0o777 == 0o600,
        }
        assert is_applied == dict.fromkeys(finished_names, True)
        for name in directory_names + file_names:
            sync_path(root / name)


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
                wait_until_blocked_in_mount(process)
                assert_blocked(process)
            assert process.stdout.readline().strip() in ["failed", (left / "file").read_text()]


def test_fsync_waits_for_the_early_update_of_another_client(single_node, undo_updates, tmp_path):
    script = """
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        input("opened\\n")
        os.fsync(descriptor)
        print("synced")
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root), minitx.connect(single_node.cluster_file) as client:
        session = client.create_session()
        (root / "file").write_bytes(b"old")
        size_offset = (root / "file").stat().st_ino * INODE_BYTES + INODE_SIZE_OFFSET
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "opened\n"
            with undo_updates(session, {size_offset: b"\7"}):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_mount(process)
                assert_blocked(process)
            assert process.stdout.readline() == "synced\n"
        assert (root / "file").stat().st_size == 3
        with pytest.raises(minitx.RollbackError):
            session.wait_until_durable()
        session.acknowledge_rollback(session.get_rollback_notice().failure_epoch)


@pytest.mark.parametrize("options", [[], ["--page-cache"]], ids=["default", "page-cache"])
@pytest.mark.parametrize("length", [3, 4096])
def test_cached_pages_drop_a_write_that_timed_out_and_was_undone(
    single_node, undo_updates, tmp_path, options, length
):
    root, old_data = tmp_path / "mount", b"-" * 8192
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(old_data)
    with mount_file_system(single_node, root, "--timeout", "3s", *options):
        with open(root / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            assert memory[:] == old_data
            with undo_updates():
                assert_io_error(os.pwrite, file.fileno(), b"w" * length, 0)
            # A later update waits for the outcome. This one changes neither data nor their time.
            retry_after_timeout(os.fchmod, file.fileno(), 0o644)
            assert retry_after_timeout(os.pread, file.fileno(), len(old_data), 0) == old_data
            assert memory[:] == old_data


@pytest.mark.parametrize("options", [[], ["--page-cache", "--cache-timeout", "1000s"]], ids=str)
def test_kernel_caches_keep_no_undone_size_or_name(single_node, undo_updates, tmp_path, options):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"old")
    with mount_file_system(single_node, root, "--timeout", "3s", *options):
        with open(root / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            assert memory[:] == b"old"
            with undo_updates():
                assert_io_error(os.pwrite, file.fileno(), b"new and longer", 0)
                assert_io_error(os.rename, root / "file", root / "renamed")
            retry_after_timeout(os.fsync, file.fileno())
            wait_until(lambda: memory[:] == b"old", "the old bytes in the mapping")
            assert (root / "file").exists() and not (root / "renamed").exists()
            assert os.fstat(file.fileno()).st_size == 3


def test_a_writeback_outlasts_its_timeout(single_node, undo_updates, tmp_path):
    """Another process can take the error, so the writer may rely on a later fsync."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"--")
    script = """
        import contextlib, mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        input(f"{memory[:].decode()}\\n")
        for offset in range(2):
            memory[offset] = ord("m")
            with contextlib.suppress(OSError):
                memory.flush()
    """
    with mount_file_system(single_node, root, "--timeout", "4s"):
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "--\n"
            with undo_updates():
                print(file=process.stdin, flush=True)
                assert process.wait(timeout=60) == 0
        retry_after_timeout(sync_path, root / "file")
    with mount_file_system(single_node, root):
        assert (root / "file").read_bytes() == b"mm"


@pytest.mark.parametrize("is_forgotten", [False, True], ids=["cached", "forgotten"])
def test_fsync_waits_for_the_repeated_writeback_to_another_node(
    start_cluster, tmp_path, is_forgotten
):
    cluster = start_cluster(node_count=2, replica_count=1, node_size="8MiB")
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        # The inode is on node 0, which has no space for the last block.
        space = os.statvfs(root)
        (root / "file").write_bytes(b"-" * (space.f_bavail * 3 // 4 * space.f_frsize))
    script = """
        import contextlib, mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        input(f"{memory[-1:].decode()}\\n")
        memory[-1:] = b"m"
        with contextlib.suppress(OSError):
            memory.flush()
    """
    with mount_file_system(cluster, root, "--timeout", "2s"):
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "-\n"
            cluster.stop("--kill", "--node", 1)
            print(file=process.stdin, flush=True)
            assert process.wait(timeout=60) == 0
        if is_forgotten:
            with mount_file_system(cluster, tmp_path / "other"):
                (tmp_path / "other/file").rename(tmp_path / "other/renamed")
                assert not (root / "file").exists()
                (tmp_path / "other/renamed").rename(tmp_path / "other/file")
        for _ in range(3):
            assert_io_error(sync_path, root / "file")
        cluster.start()
        retry_after_timeout(sync_path, root / "file")
    with mount_file_system(cluster, root):
        assert (root / "file").read_bytes()[-1:] == b"m"


def test_a_writeback_with_an_unknown_outcome_is_not_repeated(single_node, undo_updates, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"-")
    script = """
        import contextlib, mmap, os, sys, time
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        input(f"{memory[:].decode()}\\n")
        memory[:] = b"m"
        with contextlib.suppress(OSError):
            memory.flush()
        # The library waits 30 s for the outcome.
        time.sleep(32)
    """
    with mount_file_system(single_node, root, "--timeout", "4s"):
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "-\n"
            with undo_updates():
                print(file=process.stdin, flush=True)
                assert process.wait(timeout=90) == 0
        data = retry_after_timeout((root / "file").read_bytes)
        exit_codes = [subprocess.run(["sync", root / "file"]).returncode for _ in range(3)]
        assert (data, exit_codes) == (b"-", [1, 1, 1])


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


def test_durable_callers_see_nothing_of_an_unsynced_update(single_node, undo_updates, tmp_path):
    """The commands and a mount wait, although each answer is a failure or a read."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"old")
        (root / "empty").mkdir()
        pointer_offset = (root / "file").stat().st_ino * INODE_BYTES + INODE_POINTERS_OFFSET
        entry_count_offset = (root / "empty").stat().st_ino * INODE_BYTES + INODE_SIZE_OFFSET
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(single_node, root, "--timeout", "300ms"))
        session = stack.enter_context(minitx.connect(single_node.cluster_file)).create_session()
        [pointer] = session.execute(minitx.Minitransaction().read(0, pointer_offset, 8)).reads
        data_offset = int.from_bytes(pointer, "little")
        descriptor = retry_after_timeout(os.open, root / "file", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        stack.enter_context(mount_file_system(single_node, tmp_path / "default"))
        default_descriptor = stack.enter_context(open_descriptor(tmp_path / "default/file"))
        with undo_updates(session, {0: b"\xff", entry_count_offset: b"\1", data_offset: b"new"}):
            for item in ["read 0 0 1", "compare 0 0 hex:00", "allocate 0 0 1"]:
                result = single_node.run("exec", item, "--timeout", "200ms", check=False)
                assert result.returncode in (1, 4) and result.stdout == "", item
            assert_io_error(os.pread, descriptor, 3, 0)
            assert_io_error(os.rmdir, root / "empty")
        assert retry_after_timeout(os.pread, descriptor, 3, 0) == b"old"
        assert os.pread(default_descriptor, 3, 0) == b"old"
        os.fsync(default_descriptor)
        retry_after_timeout(os.fsync, descriptor)
        with pytest.raises(minitx.RollbackError):
            session.wait_until_durable()
        session.acknowledge_rollback(session.get_rollback_notice().failure_epoch)


def test_a_mount_that_cannot_start_a_thread_refreshes_a_mapping(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left) as mount, mount_file_system(single_node, right):
        (left / "file").write_bytes(b"old")
        script = """
            import mmap, os, sys, time
            memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
            print(memory[:].decode())
            while memory[:] != b"new":
                time.sleep(0.01)
        """
        with start_script(script, left / "file") as process, open(right / "file", "r+b", 0) as file:
            assert process.stdout.readline() == "old\n"
            page_count = int(Path(f"/proc/{mount.pid}/statm").read_text().split()[0])
            # The stack of a thread needs more than the remaining 1 MiB.
            limit = page_count * resource.getpagesize() + (1 << 20)
            resource.prlimit(mount.pid, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
            file.write(b"new")
            assert process.wait(timeout=60) == 0


def test_an_update_fails_at_the_timeout(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"old")
    with mount_file_system(single_node, root, "--timeout", "2s"):
        with retry_after_timeout(open, root / "file", "r+b") as file:
            retry_after_timeout(os.pwrite, file.fileno(), b"one", 0)
            with pause_process(single_node.get_primary(0)["pid"]):
                start_time = time.monotonic()
                assert_io_error(os.pwrite, file.fileno(), b"two", 0)
                # The library waits 30 s more for the outcome.
                assert 2 <= time.monotonic() - start_time < 20
            retry_after_timeout(os.pwrite, file.fileno(), b"end", 0)
            assert retry_after_timeout(os.pread, file.fileno(), 3, 0) == b"end"


def test_a_lookup_that_waits_for_a_node_does_not_block_its_directory(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        make_directory_on_node(root / "directory", 1)
    with mount_file_system(cluster, root, "--timeout", "1000s"):
        with pause_process(cluster.get_primary(1)["pid"]):
            with start_script("import os, sys; os.stat(sys.argv[1])", root / "directory") as waiter:
                for _ in range(10):
                    wait_until_blocked_in_mount(waiter)
                    lister = subprocess.Popen(["ls", root], stdout=subprocess.PIPE)
                    assert lister.communicate(timeout=30)[0] == b"directory\n"


def test_a_reader_outside_the_pid_namespace_of_the_mount_can_be_killed(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_in_pid_namespace(single_node, root):
        with pause_process(single_node.get_primary(0)["pid"]):
            process = subprocess.Popen(["stat", root])
            wait_until_blocked_in_mount(process)
            process.kill()
            assert process.wait(timeout=30) == -signal.SIGKILL


def test_closes_on_an_unavailable_node_block_no_call_on_another(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root, "--timeout", "1000s"), contextlib.ExitStack() as files:
        (root / "file").touch()
        directory = make_directory_on_node(root / "directory", 1)
        for index in range(100):
            files.enter_context(open(directory / str(index), "wb"))
        with pause_process(cluster.get_primary(1)["pid"]):
            files.close()
            for command in [["rm", root / "file"], ["stat", "--file-system", root]]:
                subprocess.run(command, check=True, timeout=30)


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


def test_a_working_directory_keeps_its_path_after_a_timeout(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    directory = tmp_path / "mount" / "directory"
    with mount_file_system(cluster, directory.parent):
        make_directory_on_node(directory, 1)
    with mount_file_system(cluster, directory.parent, "--timeout", "8s"):
        descriptor = retry_after_timeout(os.open, directory, os.O_PATH)
        with pause_process(cluster.get_primary(1)["pid"]):
            assert_io_error(os.stat, directory)
        # Like getcwd, this shows whether the kernel has dropped the dentry.
        path = os.readlink(f"/proc/self/fd/{descriptor}")
        os.close(descriptor)
    assert path == str(directory)


def test_an_msync_of_many_pages_fails_at_the_timeout(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(bytes(150 * 8192))
    script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[::8192] = b"m" * 150
        input("stored\\n")
        try:
            memory.flush()
        except OSError as error:
            print(error.strerror)
    """
    with mount_file_system(single_node, root, "--timeout", "6s"):
        with start_script(script, root / "file") as process:
            assert process.stdout.readline() == "stored\n"
            with pause_process(single_node.get_primary(0)["pid"]):
                assert process.communicate("\n", timeout=60)[0] == "Input/output error\n"
        retry_after_timeout(sync_path, root / "file")
        assert retry_after_timeout((root / "file").read_bytes)[::8192] == b"m" * 150


def test_an_unlock_waits_for_all_timed_out_writebacks_of_another_file(single_node, tmp_path):
    script = """
        import contextlib, fcntl, mmap, os, sys
        lock, descriptor = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
        fcntl.flock(lock, fcntl.LOCK_EX)
        memory = mmap.mmap(descriptor, 0)
        memory[::8192] = b"m" * 100
        input("stored\\n")
        with contextlib.suppress(OSError):
            memory.flush()
        print("flushed")
        with contextlib.suppress(OSError):
            fcntl.flock(lock, fcntl.LOCK_UN)
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, right), open(right / "lock", "wb") as lock:
        (right / "file").write_bytes(bytes(100 * 8192))
        with mount_file_system(single_node, left, "--timeout", "10s", "--client-timeout", "100s"):
            with start_script(script, left / "lock", left / "file") as process:
                assert process.stdout.readline() == "stored\n"
                with pause_process(single_node.get_primary(0)["pid"]):
                    print(file=process.stdin, flush=True)
                    assert process.stdout.readline() == "flushed\n"
                fcntl.flock(lock, fcntl.LOCK_EX)
                assert (right / "file").read_bytes()[::8192] == b"m" * 100


def test_a_timed_out_writeback_blocks_no_later_lock_on_another_node(start_cluster, tmp_path):
    script = """
        import contextlib, mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[:] = b"new"
        input("stored\\n")
        with contextlib.suppress(OSError):
            memory.flush()
        input("flushed\\n")
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        (root / "lock").touch()
        path = make_directory_on_node(root / "directory", 1) / "file"
        path.write_bytes(b"old")
    with (
        mount_file_system(cluster, root, "--timeout", "10s", "--client-timeout", "100s"),
        start_script(script, path) as process,
        open(root / "lock", "rb") as lock,
    ):
        assert process.stdout.readline() == "stored\n"
        with pause_process(cluster.get_primary(1)["pid"]):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "flushed\n"
            for operation in [fcntl.LOCK_EX, fcntl.LOCK_UN]:
                retry_after_timeout(fcntl.flock, lock, operation)
        retry_after_timeout(sync_path, path)
        assert retry_after_timeout(path.read_bytes) == b"new"


def delay_writebacks(node_pid, path, process):
    """Pauses the node 12 times for 1 s, each time after a writeback of `path`."""
    for _ in range(12):
        write_time = path.stat().st_mtime_ns
        wait_until(
            lambda: path.stat().st_mtime_ns != write_time or process.poll() is not None,
            "the next writeback",
        )
        with pause_process(node_pid):
            time.sleep(1)


def test_a_write_waits_while_timed_out_writebacks_make_progress(single_node, tmp_path):
    script = """
        import contextlib, mmap, os, sys
        writer = os.open(sys.argv[1], os.O_WRONLY)
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[::8192] = b"m" * 500
        input("stored\\n")
        with contextlib.suppress(OSError):
            memory.flush()
        print("flushed")
        print(os.write(writer, b"w"))
    """
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    pid = single_node.get_primary(0)["pid"]
    options = ["--timeout", "10s", "--client-timeout", "100s"]
    with mount_file_system(single_node, right.parent):
        right.write_bytes(bytes(500 * 8192))
        with (
            mount_file_system(single_node, left.parent, *options),
            start_script(script, left) as process,
        ):
            assert process.stdout.readline() == "stored\n"
            with pause_process(pid):
                print(file=process.stdin, flush=True)
                assert process.stdout.readline() == "flushed\n"
            delay_writebacks(pid, right, process)
            assert process.stdout.readline() == "1\n"
        assert right.read_bytes()[::8192] == b"w" + b"m" * 499


@pytest.mark.parametrize("release", ["os.close(lock)", "fcntl.lockf(lock, fcntl.LOCK_UN)"])
def test_an_unlock_waits_while_timed_out_writebacks_make_progress(single_node, tmp_path, release):
    script = f"""
        import contextlib, fcntl, mmap, os, sys
        lock = os.open(sys.argv[1] + ".lock", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[::8192] = b"m" * 500
        input("stored\\n")
        with contextlib.suppress(OSError):
            memory.flush()
        print("flushed")
        {release}
        print("released")
    """
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    pid = single_node.get_primary(0)["pid"]
    options = ["--timeout", "10s", "--client-timeout", "100s"]
    with mount_file_system(single_node, right.parent):
        right.write_bytes(bytes(500 * 8192))
        with (
            mount_file_system(single_node, left.parent, *options),
            start_script(script, left) as process,
        ):
            assert process.stdout.readline() == "stored\n"
            with pause_process(pid):
                print(file=process.stdin, flush=True)
                assert process.stdout.readline() == "flushed\n"
            delay_writebacks(pid, right, process)
            assert process.stdout.readline() == "released\n"
            assert right.read_bytes()[::8192] == b"m" * 500


def test_a_killed_process_ends_no_writeback_of_another(single_node, tmp_path):
    closing_script = """
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        input("opened\\n")
        os.close(descriptor)
    """
    storing_script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[::8192] = b"m" * 40
        input("stored\\n")
        memory.flush()
        print("flushed")
    """
    stat_script = """
        import os, sys
        input("started\\n")
        os.stat(sys.argv[1])
    """
    path = tmp_path / "mount/file"
    with mount_file_system(single_node, path.parent, "--client-timeout", "100s"):
        path.write_bytes(bytes(40 * 8192))
        with contextlib.ExitStack() as stack:
            processes = []
            for script in [stat_script, closing_script, storing_script]:
                processes.append(stack.enter_context(start_script(script, path)))
                assert processes[-1].stdout.readline()
            probe, closer, writer = processes
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=closer.stdin, flush=True)
                wait_until_blocked_in_writeback(closer)
                closer.kill()
                # The probe's exit shows that the mount has seen both signals.
                print(file=probe.stdin, flush=True)
                wait_until_blocked_in_mount(probe)
                probe.kill()
                probe.wait(timeout=30)
            assert writer.communicate("\n", timeout=60)[0] == "flushed\n"
        assert path.read_bytes()[::8192] == b"m" * 40


def test_a_delayed_rename_changes_the_times_of_its_directory(start_cluster, tmp_path):
    script = """
        import os, sys
        os.stat(sys.argv[1])
        input("found\\n")
        os.rename(sys.argv[1], sys.argv[2])
        print("renamed")
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    # With cached lookups, only the commit waits for the node of the file.
    with (
        mount_file_system(cluster, left, "--cache-timeout", "1000s"),
        mount_file_system(cluster, right),
    ):
        source = make_directory_on_node(right / "directory", 1) / "file"
        os.mknod(source)
        source.rename(right / "old")
        with start_script(script, left / "old", left / "new") as process:
            assert process.stdout.readline() == "found\n"
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_mount(process)
                time.sleep(0.5)  # The delay of the rename.
                os.mknod(right / "other")
                earlier = right.stat()
            assert process.stdout.readline() == "renamed\n"
        later = right.stat()
        assert later.st_mtime_ns > earlier.st_mtime_ns and later.st_ctime_ns > earlier.st_ctime_ns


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
                assert_blocked(writer)
            assert writer.stdout.readline() == "5\n"
        assert os.listdir(parent / "a") == ["new"]
        assert (parent / "a/new").read_bytes() == b"later"


def test_a_killed_process_waits_for_one_timeout_of_its_writebacks(single_node, tmp_path):
    script = """
        import ctypes, mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        memory = mmap.mmap(descriptor, 0)
        memory[::8192] = b"m" * 40
        input("stored\\n")
        # The kernel writes the pages back one at a time. Python's mmap would first wait in fstat.
        ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
    """
    path = tmp_path / "mount/file"
    with mount_file_system(single_node, path.parent, "--timeout", "6s", "--client-timeout", "100s"):
        path.write_bytes(bytes(40 * 8192))
        with start_script(script, path) as process:
            assert process.stdout.readline() == "stored\n"
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=process.stdin, flush=True)
                wait_until_blocked_in_writeback(process)
                process.kill()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(timeout=30)
                has_exited = process.returncode is not None
        retry_after_timeout(sync_path, path)
        assert retry_after_timeout(path.read_bytes)[::8192] == b"m" * 40
    with expect_known_bug("KILL3"):
        assert has_exited


def test_a_close_waits_for_writebacks_from_before_its_lock(start_cluster, tmp_path):
    script = """
        import contextlib, fcntl, mmap, os, sys
        lock, descriptor = (os.open(path, os.O_RDWR | os.O_CREAT) for path in sys.argv[1:])
        memory = mmap.mmap(descriptor, 0)
        memory[::8192] = b"m" * 500
        input("stored\\n")
        with contextlib.suppress(OSError):
            memory.flush()
        fcntl.lockf(lock, fcntl.LOCK_EX)
        memory[1] = 1
        with contextlib.suppress(OSError):
            memory.flush()
        print("flushed")
        os.close(lock)
        print("closed")
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    pid = cluster.get_primary(1)["pid"]
    with mount_file_system(cluster, right):
        path = make_directory_on_node(right / "directory", 1) / "file"
        path.write_bytes(bytes(500 * 8192))
        with (
            mount_file_system(cluster, left, "--timeout", "10s", "--client-timeout", "100s"),
            start_script(script, left / "lock", left / "directory/file") as process,
        ):
            assert process.stdout.readline() == "stored\n"
            with pause_process(pid):
                print(file=process.stdin, flush=True)
                assert process.stdout.readline() == "flushed\n"
            delay_writebacks(pid, path, process)
            output = process.stdout.readline()
    with expect_known_bug("KILL5", is_race=True):
        assert output == "closed\n"


def test_a_timed_out_writeback_overwrites_no_later_write(single_node, tmp_path):
    script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[::8192] = b"m" * 500
        input("stored\\n")
        try:
            memory.flush()
        except OSError:
            input("timed out\\n")
    """
    left, right = tmp_path / "left/file", tmp_path / "right/file"
    options = ["--timeout", "10s", "--client-timeout", "100s"]
    with mount_file_system(single_node, right.parent):
        right.write_bytes(bytes(500 * 8192))
        with (
            mount_file_system(single_node, left.parent, *options),
            start_script(script, left) as process,
        ):
            assert process.stdout.readline() == "stored\n"
            with pause_process(single_node.get_primary(0)["pid"]):
                print(file=process.stdin, flush=True)
                assert process.stdout.readline() == "timed out\n"
            with open(right, "r+b") as file:
                os.pwrite(file.fileno(), b"w", 499 * 8192)
            retry_after_timeout(sync_path, left)
        value = right.read_bytes()[499 * 8192]
    with expect_known_bug("OPEN2", is_race=True):
        assert value == ord("w")


def test_an_abandoned_rename_undoes_no_later_truncation_by_path(start_cluster, tmp_path):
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
        with start_script(script, left) as process:
            assert process.stdout.readline() == "found\n"
            with pause_process(cluster.get_primary(1)["pid"]):
                print(file=process.stdin, flush=True)
                assert_blocked(process)
                process.kill()
                process.wait(timeout=30)
                os.truncate(left / "new", 5)
        os.mknod(left / "other")  # This waits for the rename.
        size = (right / "new").stat().st_size
    with expect_known_bug("OPEN4", is_race=True):
        assert size == 5
