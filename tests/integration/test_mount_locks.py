"""File locks and open files across two mounts, also when one of them dies."""

import contextlib
import errno
import fcntl
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
    retry_after_timeout,
    start_script,
    try_lock,
    wait_until_blocked_in_mount,
    wait_until_request_is_read,
    with_mount_modes,
)
from promises.clock import FaultClock
from system_calls import LIBC, map_privately

pytestmark = requires_fuse
FLOCK_FORMAT = "hhqqi4x"
SHORT_CLIENT_TIMEOUT = ["--client-timeout", "1s"]
# Arguments: the path, and "flock" or "lockf". Prints "locked" and waits for a line of input.
LOCK_SCRIPT = """
    import fcntl, os, signal, sys
    signal.signal(signal.SIGINT, signal.default_int_handler)
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    try:
        print("opened")
        getattr(fcntl, sys.argv[2])(descriptor, fcntl.LOCK_EX)
        print("locked")
    except KeyboardInterrupt:
        print("interrupted")
    except OSError:
        print("failed")
    input()
"""
with_each_lock_kind = pytest.mark.parametrize("lock_kind", ["flock", "lockf"])


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(replica_count=1)


@pytest.fixture
def mount_points(small_cluster, tmp_path, mount_mode):
    with mount_twice(small_cluster, tmp_path, mode=mount_mode) as (left, right):
        (left / "file").write_bytes(bytes(8))
        yield left, right


def call_fcntl(descriptor, command, lock_type, start, length):
    """Returns the type, start and length from the resulting `struct flock`."""
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    values = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, command, request))
    return values[0], values[2], values[3]


@contextlib.contextmanager
def start_lock_waiter(path, lock_kind):
    with start_script(LOCK_SCRIPT, path, lock_kind) as process:
        assert process.stdout.readline() == "opened\n"
        wait_until_blocked_in_mount(process)
        yield process


@with_each_lock_kind
@pytest.mark.parametrize("access", ["pread", "mmap"])
def test_a_counter_under_a_lock_loses_no_increment(mount_points, lock_kind, access):
    script = """
        import fcntl, mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        lock, memory = getattr(fcntl, sys.argv[2]), mmap.mmap(descriptor, 8, mmap.MAP_PRIVATE)
        for _ in range(50):
            lock(descriptor, fcntl.LOCK_EX)
            old_bytes = memory[:] if sys.argv[3] == "mmap" else os.pread(descriptor, 8, 0)
            new_bytes = (int.from_bytes(old_bytes, "big") + 1).to_bytes(8, "big")
            os.pwrite(descriptor, new_bytes, 0)
            lock(descriptor, fcntl.LOCK_UN)
    """
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(start_script(script, root / "file", lock_kind, access))
            for root in mount_points * 2
        ]
        assert [process.wait(timeout=120) for process in processes] == [0] * 4
    assert int.from_bytes((mount_points[0] / "file").read_bytes(), "big") == 200


def test_byte_ranges_conflict_only_where_they_overlap(mount_points):
    left, right = mount_points
    with open(left / "file", "r+b") as holder, open(right / "file", "r+b") as other:
        assert try_lock(holder, "lockf", fcntl.LOCK_EX, 10, 10)
        assert try_lock(holder, "lockf", fcntl.LOCK_SH, 0, 100)
        assert try_lock(other, "lockf", fcntl.LOCK_EX, 10, 0)
        assert try_lock(other, "lockf", fcntl.LOCK_SH, 10, 1000)
        assert not try_lock(other, "lockf", fcntl.LOCK_SH, 1, 19)
        assert not try_lock(other, "lockf", fcntl.LOCK_EX, 1, 1 << 40)
        assert try_lock(other, "flock")
        assert call_fcntl(other, fcntl.F_GETLK, fcntl.F_RDLCK, 0, 0) == (fcntl.F_WRLCK, 10, 10)
        assert call_fcntl(other, fcntl.F_GETLK, fcntl.F_WRLCK, 50, 0) == (fcntl.F_RDLCK, 100, 0)
        assert call_fcntl(other, fcntl.F_GETLK, fcntl.F_WRLCK, 20, 80)[0] == fcntl.F_UNLCK
        # The close of any descriptor releases the POSIX locks of the process.
        (left / "file").read_bytes()
        assert try_lock(other, "lockf")


@pytest.mark.parametrize("lock_kind", ["flock", "open-file-description"])
def test_the_last_close_releases_the_lock_of_an_open_file(mount_points, lock_kind):
    left, right = mount_points
    other_kind = "flock" if lock_kind == "flock" else "lockf"
    with open(right / "file", "r+b") as other:
        with open(left / "file", "r+b") as holder:
            if lock_kind == "flock":
                fcntl.flock(holder, fcntl.LOCK_EX)
            else:
                call_fcntl(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 0)
            os.close(os.dup(holder.fileno()))
            (left / "file").read_bytes()
            assert not try_lock(other, other_kind)
        wait_until(lambda: try_lock(other, other_kind), "the release of the lock")


@with_each_lock_kind
def test_a_lock_is_free_for_the_next_call_after_a_close(mount_points, lock_kind):
    for _ in range(200):
        with open(mount_points[0] / "file", "r+b") as file:
            assert try_lock(file, lock_kind)


@with_each_lock_kind
def test_a_wait_ends_with_a_signal_or_with_the_death_of_the_holder(mount_points, lock_kind):
    left, right = mount_points
    with start_script(LOCK_SCRIPT, left / "file", lock_kind) as holder:
        assert [holder.stdout.readline() for _ in range(2)] == ["opened\n", "locked\n"]
        with start_lock_waiter(right / "file", lock_kind) as killed:
            killed.kill()
            killed.wait(timeout=30)
        with start_lock_waiter(right / "file", lock_kind) as interrupted:
            interrupted.send_signal(signal.SIGINT)
            assert interrupted.stdout.readline() == "interrupted\n"
            with start_lock_waiter(right / "file", lock_kind) as waiter:
                holder.kill()
                assert waiter.stdout.readline() == "locked\n"


def test_a_stopped_mount_ends_its_waits_and_releases_its_locks(small_cluster, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(small_cluster, root, "--client-timeout", "1000s") as process:
        (root / "file").touch()
        with start_script(LOCK_SCRIPT, root / "file", "flock") as holder:
            assert [holder.stdout.readline() for _ in range(2)] == ["opened\n", "locked\n"]
            with start_lock_waiter(root / "file", "flock") as waiter:
                process.terminate()
                assert process.wait(timeout=60) == 0
                assert waiter.stdout.readline() == "failed\n"
    with mount_file_system(small_cluster, root), open(root / "file") as file:
        assert try_lock(file, "flock")


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_an_open_file_survives_its_removal_by_another_mount(mount_points, removal):
    left, right = mount_points
    with open(right / "file", "r+b", buffering=0) as file:
        (left / "new").write_bytes(b"new")
        if removal == "unlink":
            (left / "file").unlink()
        (left / "new").rename(left / "file")
        file.write(b"old")
        os.fsync(file.fileno())
        assert os.fstat(file.fileno()).st_nlink == 0
        with map_privately(file) as memory:
            assert memory[:] == os.pread(file.fileno(), 100, 0) == b"old" + bytes(5)
        assert (right / "file").read_bytes() == b"new"


def test_open_that_races_a_replacement_by_another_mount_succeeds(mount_points):
    left, right = mount_points

    def replace_file(_):
        (left / "new").write_bytes(bytes(8))
        (left / "new").rename(left / "file")

    with repeat_in_background(replace_file):
        for _ in range(1000):
            assert (right / "file").read_bytes() == bytes(8)


def test_two_mounts_create_and_unlink_one_name(mount_points):
    def create_and_unlink(root):
        for _ in range(300):
            with open_descriptor(root / "name", os.O_CREAT | os.O_TRUNC | os.O_RDWR) as descriptor:
                # The kernel's size is stale if another caller has just written the file.
                assert os.write(descriptor, b"data") == 4
                fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
                assert os.write(descriptor, b"data") == 4
            (root / "name").unlink(missing_ok=True)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(create_and_unlink, mount_points * 2))


@with_each_lock_kind
def test_the_locks_and_space_of_a_killed_mount_come_back(small_cluster, tmp_path, lock_kind):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(small_cluster, left, *SHORT_CLIENT_TIMEOUT) as process:
        with mount_file_system(small_cluster, right):
            (left / "file").touch()
            with start_script(LOCK_SCRIPT, left / "file", lock_kind) as holder:
                assert [holder.stdout.readline() for _ in range(2)] == ["opened\n", "locked\n"]
                old_usage = os.statvfs(right)
                descriptors = []
                for root, flags in [(left, os.O_RDONLY), (right, os.O_RDONLY), (left, os.O_PATH)]:
                    (left / "removed").write_bytes(bytes(1 << 20))
                    descriptors.append(os.open(left / "removed", flags))
                    (root / "removed").unlink()
                assert os.statvfs(right).f_ffree == old_usage.f_ffree - 3
                with start_lock_waiter(right / "file", lock_kind) as waiter:
                    process.kill()
                    process.wait()
                    assert waiter.stdout.readline() == "locked\n"
            for descriptor in descriptors:
                with contextlib.suppress(OSError):
                    os.close(descriptor)
            wait_until(lambda: os.statvfs(right).f_ffree == old_usage.f_ffree, "the free inodes")
            assert os.statvfs(right).f_bfree > old_usage.f_bfree - 256
    report = small_cluster.run_json("fs", "check")
    assert report["consistent"] and report["unlinked_inode_count"] == 0


def test_a_mount_that_lost_its_lock_during_a_pause_cannot_write(small_cluster, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(small_cluster, left, *SHORT_CLIENT_TIMEOUT) as process:
        with mount_file_system(small_cluster, right):
            with open(left / "file", "w+b", buffering=0) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                with pause_process(process.pid), open(right / "file", "r+b") as other:
                    fcntl.flock(other, fcntl.LOCK_EX)
                    other.write(b"new")
                with pytest.raises(OSError) as raised:
                    file.write(b"old")
                assert raised.value.errno == errno.EIO
            wait_until(lambda: os.path.exists(left / "file"), "the recovery of the mount")
            assert (left / "file").read_bytes() == b"new"


def test_a_mount_whose_clock_stood_still_cannot_use_its_lost_lock(
    small_cluster, tmp_path, monkeypatch
):
    left, right = tmp_path / "left", tmp_path / "right"
    clock = FaultClock(tmp_path / "clock")
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(small_cluster, right))
        for name, value in clock.environment.items():
            monkeypatch.setenv(name, value)
        process = stack.enter_context(mount_file_system(small_cluster, left, *SHORT_CLIENT_TIMEOUT))
        monkeypatch.undo()
        file = stack.enter_context(open(left / "file", "w+b", buffering=0))
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(b"old")
        clock.set_wall_offset(10**6)
        with clock.freeze_process(process), open(right / "file", "r+b") as other:
            fcntl.lockf(other, fcntl.LOCK_EX)
            other.write(b"new")
        # The close releases the lock, and reports its loss too.
        for call in [lambda: os.pread(file.fileno(), 3, 0), lambda: file.write(b"x"),
                     lambda: file.truncate(0), file.close]:
            with pytest.raises(OSError) as raised:
                call()
            assert raised.value.errno == errno.EIO
        assert (left / "file").read_bytes() == b"new"


@with_each_lock_kind
def test_the_delayed_unlock_of_a_killed_process_keeps_a_later_lock(
    small_cluster, mount_points, lock_kind
):
    """The owner id is a kernel address, which the next allocation on the same CPU reuses."""
    script = """
        import fcntl, os, sys
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        set_lock = getattr(fcntl, sys.argv[2])
        if os.fork() == 0:
            output = os.open(sys.argv[3], os.O_WRONLY)
            set_lock(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
            # The first use of a node under a lock starts with a read, which has no effect.
            os.write(output, b"data")
            input(f"{os.getpid()}\\n")
            os.write(output, b"data")
        os.wait()
        if os.fork() == 0:
            descriptor = os.open(sys.argv[1], os.O_RDWR)
            print("opened")
            set_lock(descriptor, fcntl.LOCK_EX)
            input("locked\\n")
        else:
            os.wait()
    """
    left, right = mount_points
    output = make_directory_on_node(left / "directory", 1) / "output"
    output.write_bytes(b"none")
    with start_script(script, left / "file", lock_kind, output) as process:
        writer = types.SimpleNamespace(pid=int(process.stdout.readline()))
        with open(left / "file", "rb") as other, pause_process(small_cluster.get_primary(1)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_request_is_read(writer, other.fileno())
            os.kill(writer.pid, signal.SIGKILL)
            assert process.stdout.readline() == "opened\n"
            # The write of the killed holder has no outcome yet.
            assert not select.select([process.stdout], [], [], 0.5)[0]
        assert process.stdout.readline() == "locked\n"
        output.write_bytes(b"later")
        with open_descriptor(right / "file", os.O_RDWR) as descriptor:
            assert not try_lock(descriptor, lock_kind)
        print(file=process.stdin, flush=True)
        assert process.wait(timeout=60) == 0


@with_mount_modes("default", "pid-namespace")
def test_a_close_releases_its_locks_after_a_failed_write(start_cluster, tmp_path, mount_mode):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    with mount_twice(cluster, tmp_path, mode=mount_mode) as (left, right):
        with open(left / "file", "w+b", 0) as file, open(right / "file", "r+b") as other:
            fcntl.lockf(file, fcntl.LOCK_EX)
            with pytest.raises(OSError, match="No space left"):
                for _ in range(8):
                    file.write(bytes(512 << 10))
            os.close(os.dup(file.fileno()))
            assert try_lock(other, "lockf")


def test_unlocks_that_have_timed_out_keep_a_later_lock(small_cluster, mount_points, tmp_path):
    left, root = mount_points[0], tmp_path / "short-timeout"
    (make_directory_on_node(left / "directory", 1) / "output").write_bytes(b"none")
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(small_cluster, root, "--timeout", "1s"))
        file, output = (
            stack.enter_context(retry_after_timeout(open, root / name, "r+b", 0))
            for name in ["file", "directory/output"]
        )
        retry_after_timeout(fcntl.flock, file, fcntl.LOCK_EX)
        retry_after_timeout(os.pwrite, output.fileno(), b"data", 0)
        # With cached pages, each lock call waits for another thread of the mount.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
        executor = stack.enter_context(ThreadPoolExecutor(16))
        with pause_process(small_cluster.get_primary(1)["pid"]):
            with pytest.raises(OSError):
                output.write(b"data")
            wait([executor.submit(fcntl.flock, file, fcntl.LOCK_UN) for _ in range(16)])
            locked = executor.submit(retry_after_timeout, fcntl.flock, file, fcntl.LOCK_EX)
            assert not wait([locked], timeout=0.1).done
        locked.result()
        retry_after_timeout(os.pwrite, output.fileno(), b"data", 0)
        with open_descriptor(left / "file") as other:
            assert not try_lock(other, "flock")


@with_mount_modes("default", "pid-namespace")
def test_a_deadlock_within_one_mount_is_detected(mount_points):
    script = """
        import fcntl, os, sys
        descriptor, offset = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
        input("locked\\n")
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, (offset + 1) % 3)
        except OSError as error:
            sys.exit(error.errno)
    """
    path = mount_points[0] / "file"
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_script(script, path, index)) for index in range(3)]
        assert [process.stdout.readline() for process in processes] == ["locked\n"] * 3
        for process in processes:
            print(file=process.stdin, flush=True)
        assert sorted(process.wait(timeout=30) for process in processes) == [0, 0, errno.EDEADLK]


@pytest.mark.parametrize("earlier_mode", [fcntl.LOCK_UN, fcntl.LOCK_SH], ids=["none", "shared"])
def test_a_lock_call_that_times_out_changes_no_lock(start_cluster, tmp_path, earlier_mode):
    def can_lock(descriptor, mode, offset):
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(descriptor, mode | fcntl.LOCK_NB, 1, offset)
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
            return True
        return False

    cluster = start_cluster(node_count=1, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(cluster, left, "--timeout", "2s"), mount_file_system(cluster, right):
        with open(right / "file", "w+b") as other, open(left / "file", "r+b") as local:
            retry_after_timeout(fcntl.lockf, local, fcntl.LOCK_EX, 1)
            retry_after_timeout(fcntl.lockf, local, earlier_mode, 1)
            with pause_process(cluster.get_primary(0)["pid"]), pytest.raises(OSError):
                fcntl.lockf(local, fcntl.LOCK_EX, 2)
            # This takes effect after the call that has failed.
            retry_after_timeout(fcntl.lockf, local, fcntl.LOCK_EX, 1, 5)
            wait_until(lambda: can_lock(other, fcntl.LOCK_EX, 1), "the release of the new byte")
            wait_until(lambda: can_lock(other, fcntl.LOCK_SH, 0), "the earlier mode of byte 0")
            assert can_lock(other, fcntl.LOCK_EX, 0) == (earlier_mode == fcntl.LOCK_UN)
            assert not can_lock(other, fcntl.LOCK_SH, 5)


def test_a_lock_is_free_when_its_close_returns(single_node, tmp_path):
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(single_node, left) as process, mount_file_system(single_node, right):
        (right / "file").write_bytes(b"old")
        with open_descriptor(left / "file", os.O_RDWR) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            sender, receiver = socket.socketpair()
            socket.send_fds(sender, [b"x"], [holder])
        with sender, open_descriptor(right / "file") as other, ThreadPoolExecutor(1) as executor:
            with pause_process(process.pid):
                # This last close sends no flush request, so it returns.
                receiver.close()
                start_time = time.monotonic()
                locked = executor.submit(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                wait([locked], timeout=0.2)
            # The call waits 1 s for the other mount.
            assert locked.exception() is None or time.monotonic() - start_time >= 1


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same-mount", "other-mount"])
def test_a_lock_is_free_after_its_close_beside_a_writer(mount_points, mount_index):
    path = mount_points[0] / "file"
    with (
        open_descriptor(path, os.O_WRONLY) as writer,
        open_descriptor(mount_points[mount_index] / "file") as other,
        repeat_in_background(lambda _: os.pwrite(writer, b"x", 0)),
    ):
        for _ in range(200):
            with open_descriptor(path) as holder:
                fcntl.flock(holder, fcntl.LOCK_EX)
            start_time = time.monotonic()
            # The call waits 1 s for the release.
            assert try_lock(other) or time.monotonic() - start_time >= 1
            fcntl.flock(other, fcntl.LOCK_UN)


@pytest.mark.parametrize("uses_link", [False, True], ids=["another-mount", "hard-link"])
def test_a_write_of_another_mount_breaks_a_lease(file_paths, uses_link):
    left, other = file_paths
    if uses_link:
        other = left.with_name("link")
        os.link(left, other)
    with ThreadPoolExecutor(1) as writer, open(other, "wb", 0) as output, open(left) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        written = writer.submit(output.write, b"new")
        wait_until(lambda: written.done() or fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK,
                   "the break of the lease")
        assert not wait([written], timeout=0.2).done
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        assert written.result() == 3


@with_mount_modes("default", "cache-timeout")
@pytest.mark.parametrize("name", ["file", "new"])
def test_a_writer_gets_no_write_lease(file_paths, name):
    """No reader on another mount could break it."""
    path = file_paths[0].with_name(name)
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.close(os.dup(descriptor))
        with pytest.raises(BlockingIOError):
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)


def test_each_of_many_writers_gets_no_write_lease(single_node, tmp_path):
    """There are more of them than the mount may have descriptors."""
    root = tmp_path / "mount"
    with (
        mount_file_system(single_node, root, prefix=["prlimit", "--nofile=128"]),
        contextlib.ExitStack() as stack,
    ):
        files = [stack.enter_context(open(root / str(index), "wb")) for index in range(200)]
        for file in files:
            with pytest.raises(BlockingIOError):
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)


def test_open_writers_leave_the_user_of_the_mount_able_to_pass_descriptors(single_node, tmp_path):
    """Linux counts descriptors in flight per real user id, against the limit of each sender."""
    user_id = 65000 - os.getpid() % 1000
    root = tmp_path / "mount"
    script = "import socket; pair = socket.socketpair(); socket.send_fds(pair[0], [b'x'], [0])"
    prefix = ["setpriv", f"--ruid={user_id}"]
    with (
        mount_file_system(single_node, root, "--allow-other", prefix=prefix),
        contextlib.ExitStack() as stack,
    ):
        files = [stack.enter_context(open(root / str(index), "wb")) for index in range(50)]
        with pytest.raises(BlockingIOError):
            fcntl.fcntl(files[-1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
        subprocess.run(["prlimit", "--nofile=32", sys.executable, "-c", script], user=user_id,
                       cwd="/", check=True)


def test_proc_shows_no_use_of_a_written_file_by_the_mount(single_node, tmp_path):
    """`fuser -k` kills each process whose mappings or descriptors include the file."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as mount, open(root / "file", "wb") as file:
        status = os.fstat(file.fileno())
        device = f" {os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x} "
        assert device not in Path(f"/proc/{mount.pid}/maps").read_text()
        for path in Path(f"/proc/{mount.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                assert not os.path.samestat(path.stat(), status)


def test_an_umount_follows_the_close_of_a_writer_at_once(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as mount:
        (root / "file").write_bytes(b"x")
        assert LIBC.umount2(bytes(root), 0) == 0
        assert mount.wait(timeout=60) == 0


@pytest.mark.parametrize(("mount_mode", "mode"), [("default", "r"), ("pid-namespace", "r+")])
def test_a_reader_of_another_mount_breaks_a_write_lease(file_paths, mode):
    left, right = file_paths
    with open(left, mode) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        right.read_bytes()
        lease_type = fcntl.fcntl(file, fcntl.F_GETLEASE)
    with expect_known_bug("PB5"):
        assert lease_type == fcntl.F_RDLCK
