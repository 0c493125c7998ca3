"""What a mount's calls return is durable, and a power loss leaves nothing else in its caches."""

import contextlib
import os
import signal

import minitx
import pytest
from local_cluster import is_process_running, wait_until
from mounts import (
    assert_blocked,
    assert_io_error,
    mount_file_system,
    mount_in_pid_namespace,
    open_descriptor,
    requires_fuse,
    retry_after_timeout,
    start_script,
    sync_path,
    wait_until_blocked_in_mount,
)
from promises.disk import FaultDisk
from promises.probes import wait_until_results_are_early
from system_calls import map_privately

pytestmark = requires_fuse
# These values describe `struct Inode` in src/filesystem/fs/layout.h.
INODE_BYTES, INODE_POINTERS_OFFSET, INODE_SIZE_OFFSET = 256, 24, 184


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


@pytest.mark.parametrize("mode", ["default", "cached", "pid-namespace"])
def test_no_update_returns_before_it_is_durable(single_node, undo_updates, tmp_path, mode):
    """Each update runs on a thread that then exits, and its process never calls fsync."""
    script = """
        import os, sys, threading
        os.chdir(sys.argv[1])
        files = {name: os.open(name, os.O_RDWR) for name in ["written", "spliced"]}
        read_end, write_end = os.pipe()
        os.write(write_end, b"new")
        updates = {
            "rename": lambda: os.rename("source/file", "destination/file"),
            "create": lambda: os.open("created/file", os.O_CREAT),
            "unlink": lambda: os.unlink("unlinked/file"),
            "link": lambda: os.link("target", "linked/file"),
            "mkdir": lambda: os.mkdir("made/directory"),
            "write": lambda: os.write(files["written"], b"new"),
            "splice": lambda: os.splice(read_end, files["spliced"], 3),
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
    options = ["--cache-timeout", "1000s"] if mode == "cached" else []
    with mount(single_node, root, *options):
        directory_names = ["source", "destination", "created", "unlinked", "linked", "made"]
        file_names = ["written", "spliced", "truncated", "chmodded", "target"]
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
            "splice": (root / "spliced").read_bytes() == b"new",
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


@pytest.mark.parametrize("length", [3, 4096])
def test_cached_pages_drop_a_write_that_timed_out_and_was_undone(
    single_node, undo_updates, tmp_path, length
):
    root, old_data = tmp_path / "mount", b"-" * 8192
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(old_data)
    with mount_file_system(single_node, root, "--timeout", "3s"):
        with open(root / "file", "r+b") as file, map_privately(file) as memory:
            assert memory[:] == old_data
            with undo_updates():
                assert_io_error(os.pwrite, file.fileno(), b"w" * length, 0)
            # A later update waits for the outcome. This one changes neither data nor their time.
            retry_after_timeout(os.fchmod, file.fileno(), 0o644)
            assert retry_after_timeout(os.pread, file.fileno(), len(old_data), 0) == old_data
            assert memory[:] == old_data


@pytest.mark.parametrize("options", [[], ["--cache-timeout", "1000s"]], ids=str)
def test_kernel_caches_keep_no_undone_size_or_name(single_node, undo_updates, tmp_path, options):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"old")
    with mount_file_system(single_node, root, "--timeout", "3s", *options):
        with open(root / "file", "r+b") as file, map_privately(file) as memory:
            assert memory[:] == b"old"
            with undo_updates():
                assert_io_error(os.pwrite, file.fileno(), b"new and longer", 0)
                assert_io_error(os.rename, root / "file", root / "renamed")
            retry_after_timeout(os.fsync, file.fileno())
            wait_until(lambda: memory[:] == b"old", "the old bytes in the mapping")
            assert (root / "file").exists() and not (root / "renamed").exists()
            assert os.fstat(file.fileno()).st_size == 3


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


def test_written_data_survives_the_death_of_every_process(cluster, tmp_path):
    root = tmp_path / "mount"
    data = os.urandom(100000)
    with mount_file_system(cluster, root) as process:
        with open(root / "file", "wb", buffering=0) as file:
            file.write(data)
        process.kill()
        process.wait()
        cluster.stop("--kill")
    cluster.start()
    with mount_file_system(cluster, root):
        assert (root / "file").read_bytes() == data
