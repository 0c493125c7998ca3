"""A mount's calls while a node or another mount is unavailable."""

import contextlib
import errno
import fcntl
import functools
import os
import signal
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_program, wait_until
from mounts import (
    assert_io_error,
    make_directory_on_node,
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    requires_fuse,
    retry_after_timeout,
    start_script,
    try_lock,
    wait_until_blocked_in_mount,
    wait_until_thread_is_blocked,
)
from system_calls import get_error_number, map_privately, read_with_sendfile

pytestmark = requires_fuse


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


def test_a_write_needs_no_node_but_that_of_its_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    with mount_twice(cluster, tmp_path) as (left, right):
        # The first open puts the mount's client record on node 1.
        (make_directory_on_node(left / "directory", 1) / "file").write_bytes(b"0")
        (right / "file").write_bytes(b"0")
        with open(left / "file", "r+b") as file, map_privately(file) as memory:
            with open(right / "file", "r+b") as other, pause_process(cluster.get_primary(1)["pid"]):
                for data in [b"1", b"2", b"3"]:
                    os.pwrite(other.fileno(), data, 0)
                    assert os.pread(file.fileno(), 1, 0) == memory[:] == data


def test_a_reader_that_waits_for_a_fence_does_not_block_writes(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    options = ["--timeout", "1000s", "--client-timeout", "1000s"]
    with mount_twice(cluster, tmp_path, *options) as (left, right), contextlib.ExitStack() as stack:
        directory = make_directory_on_node(left / "directory", 1)
        paths = [directory / "lock", left / "file", right / "file"]
        lock, local, other = (stack.enter_context(open(path, "a+b")).fileno() for path in paths)
        executor = stack.enter_context(ThreadPoolExecutor(2))
        pid = cluster.get_primary(1)["pid"]
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pause_process(pid):
            wait([executor.submit(os.fstat, local)], timeout=0.2)
            assert executor.submit(os.write, other, b"new").result(timeout=30) == 3


def start_blocked_call(executor, function, *arguments):
    """Returns the future once the call waits for the mount. `executor` has one thread."""
    thread_id = executor.submit(threading.get_native_id).result()
    future = executor.submit(get_error_number, function, *arguments)
    wait_until_thread_is_blocked(thread_id)
    return future


def test_an_unlink_that_waits_for_another_node_blocks_no_truncation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    # With the cache, the kernel locks the file before its first request.
    options = ["--timeout", "1000s", "--client-timeout", "1000s", "--cache-timeout", "1000s"]
    with (
        mount_twice(cluster, tmp_path, *options) as (left, right),
        open(left / "file", "w+b", buffering=0) as local,
        open_descriptor(right / "file", os.O_RDWR) as other,
        ThreadPoolExecutor(1) as first,
        ThreadPoolExecutor(1) as second,
    ):
        local.write(b"old")
        link = make_directory_on_node(left / "directory", 1) / "link"
        os.link(left / "file", link)
        assert link.stat().st_nlink == 2
        with pause_process(cluster.get_primary(1)["pid"]):
            removal = start_blocked_call(first, os.unlink, link)
            second.submit(os.ftruncate, other, 1).result(timeout=60)
            assert os.pread(local.fileno(), 3, 0) == read_with_sendfile(local.fileno()) == b"o"
            assert not removal.done()
        assert removal.result() == 0


def test_writes_to_a_paused_node_delay_no_other_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    with (
        mount_twice(cluster, tmp_path, "--timeout", "1000s") as (left, right),
        # The first open puts the mount's client record on node 0.
        open_descriptor(right / "file", os.O_RDWR | os.O_CREAT) as other,
        open(left / "file", "r+b", buffering=0) as file,
        contextlib.ExitStack() as stack,
    ):
        directory = make_directory_on_node(left / "directory", 1)
        outputs = [stack.enter_context(open(directory / name, "wb", 0)) for name in "abcdefghijklm"]
        executors = [stack.enter_context(ThreadPoolExecutor(1)) for _ in outputs]
        with pause_process(cluster.get_primary(1)["pid"]):
            writes = [
                start_blocked_call(executor, output.write, b"data")
                for executor, output in zip(executors, outputs)
            ]
            file.write(b"n")
            os.pwrite(other, b"ew", os.fstat(other).st_size)
            assert os.pread(file.fileno(), 3, 0) == b"new"
            assert not any(write.done() for write in writes)
        assert {write.result() for write in writes} == {0}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "paused"])
def test_a_silent_mount_delays_updates_only_until_its_expiry(single_node, tmp_path, signal_number):
    script = """
        import mmap, os, sys
        reader, writer = (os.open(sys.argv[1], flags) for flags in [os.O_RDONLY, os.O_RDWR])
        memory = mmap.mmap(reader, 0, mmap.MAP_PRIVATE)
        input(f"{memory[:].decode()}\\n")
    """
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_file_system(single_node, right, "--client-timeout", "1000s"),
        mount_file_system(single_node, left, "--client-timeout", "10s") as mount,
    ):
        (right / "file").write_bytes(b"old")
        with start_script(script, left / "file") as process, contextlib.ExitStack() as stack:
            assert process.stdout.readline() == "old\n"
            stack.callback(mount.wait)
            stack.callback(mount.kill)
            mount.send_signal(signal_number)
            commands = "echo new >file && echo end >>file && chmod 600 file && cat file && rm file"
            start_time = time.monotonic()
            assert run_program("sh", "-c", commands, directory=right, timeout=50) == "new\nend\n"
            # All updates together stay within the documented limit of one.
            assert time.monotonic() - start_time < 1.5 * 10


def test_a_timed_out_write_overwrites_no_later_write_of_its_mount(single_node, tmp_path):
    """The later write uses a hard link, so the kernel's inode lock does not order the two."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root):
        (root / "file").write_bytes(b"old")
        os.link(root / "file", root / "link")
    with (
        mount_file_system(single_node, root, "--timeout", "2s"),
        retry_after_timeout(open, root / "file", "r+b") as file,
        retry_after_timeout(open, root / "link", "r+b") as link,
    ):
        with pause_process(single_node.get_primary(0)["pid"]):
            assert_io_error(os.pwrite, file.fileno(), b"one", 0)
        retry_after_timeout(os.pwrite, link.fileno(), b"two", 0)
    with mount_file_system(single_node, root):
        assert (root / "file").read_bytes() == b"two"


def test_a_write_that_has_failed_is_not_repeated_when_its_node_returns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        path = make_directory_on_node(root / "directory", 1) / "file"
        path.write_bytes(b"old")
    with (
        mount_file_system(cluster, root, "--timeout", "2s"),
        retry_after_timeout(open, path, "r+b") as file,
    ):
        cluster.stop("--kill", "--node", 1)
        assert_io_error(os.pwrite, file.fileno(), b"new", 0)
        cluster.start()
        retry_after_timeout(os.fsync, file.fileno())
    with mount_file_system(cluster, root):
        assert path.read_bytes() == b"old"


def test_a_truncation_undoes_an_append_that_has_timed_out(single_node, tmp_path):
    """A program such as a database does this to remove a record whose write has failed."""
    root = tmp_path / "mount"
    with mount_file_system(single_node, root, "--timeout", "2s"):
        with retry_after_timeout(open, root / "file", "w+b") as file:
            retry_after_timeout(os.pwrite, file.fileno(), b"old", 0)
            with pause_process(single_node.get_primary(0)["pid"]):
                assert_io_error(os.pwrite, file.fileno(), b"new", 3)
            retry_after_timeout(os.ftruncate, file.fileno(), 3)
            assert retry_after_timeout(os.pread, file.fileno(), 100, 0) == b"old"


def test_a_write_at_the_end_can_be_repeated_after_its_timeout(single_node, tmp_path):
    root = tmp_path / "mount"
    with mount_file_system(single_node, root, "--timeout", "2s"):
        with retry_after_timeout(open, root / "file", "w+b") as file:
            retry_after_timeout(os.pwrite, file.fileno(), b"old", 0)
            with pause_process(single_node.get_primary(0)["pid"]):
                assert_io_error(os.pwrite, file.fileno(), b"new", 3)
            # If the first write has committed, the second looks like RWF_APPEND at an old size.
            repeat_call = functools.partial(get_error_number, os.pwrite, file.fileno(), b"end", 3)
            assert repeat_call() in [0, errno.EIO]
            wait_until(lambda: repeat_call() == 0, "the success of the write")
            assert retry_after_timeout(os.pread, file.fileno(), 100, 0) == b"oldend"


def test_a_timed_out_write_blocks_no_later_lock_on_another_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        (root / "lock").touch()
        path = make_directory_on_node(root / "directory", 1) / "file"
    with (
        mount_file_system(cluster, root, "--timeout", "10s", "--client-timeout", "100s"),
        open(path, "wb", buffering=0) as file,
        open(root / "lock", "rb") as lock,
    ):
        file.write(b"old")
        with pause_process(cluster.get_primary(1)["pid"]):
            assert_io_error(os.pwrite, file.fileno(), b"new", 0)
            for operation in [fcntl.LOCK_EX, fcntl.LOCK_UN]:
                retry_after_timeout(fcntl.flock, lock, operation)
        assert retry_after_timeout(path.read_bytes) in [b"old", b"new"]


def test_the_timeouts_of_renames_between_directories_do_not_add_up(start_cluster, tmp_path):
    """The kernel runs one such rename at a time."""
    cluster = start_cluster(node_count=2, replica_count=1)
    root, timeout, job_count = tmp_path / "mount", 5, 4
    with mount_file_system(cluster, root):
        for index in range(job_count):
            make_directory_on_node(root / f"done{index}", 0)
            make_directory_on_node(make_directory_on_node(root / f"queue{index}", 0) / "job", 1)
    with (
        mount_file_system(cluster, root, "--timeout", f"{timeout}s"),
        pause_process(cluster.get_primary(1)["pid"]),
        ThreadPoolExecutor(job_count) as executor,
    ):
        start_time = time.monotonic()
        error_numbers = executor.map(
            lambda index: get_error_number(
                os.rename, root / f"queue{index}/job", root / f"done{index}/job"
            ),
            range(job_count),
        )
        assert set(error_numbers) == {errno.EIO}
        assert time.monotonic() - start_time < (job_count - 1) * timeout


def test_a_rename_that_waits_for_a_node_delays_no_other(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root), ThreadPoolExecutor(1) as first:
        for name in ["queue", "done", "temporary", "output"]:
            make_directory_on_node(root / name, 0)
        make_directory_on_node(root / "queue/job", 1)
        (root / "temporary/frame").touch()
        with ThreadPoolExecutor(1) as second, pause_process(cluster.get_primary(1)["pid"]):
            blocked = start_blocked_call(first, os.rename, root / "queue/job", root / "done/job")
            assert not wait([blocked], timeout=1).done
            other = second.submit(os.rename, root / "temporary/frame", root / "output/frame")
            is_done = bool(wait([other], timeout=2).done)
        other.result()
    with expect_known_bug("MX4", is_race=True):
        assert is_done


def test_a_timed_out_write_keeps_no_lock_of_another_process(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, replica_count=1)
    left, right = tmp_path / "left", tmp_path / "right"
    script = """
        import fcntl, sys
        file = open(sys.argv[1])
        fcntl.flock(file, fcntl.LOCK_EX)
        input("locked\\n")
    """
    with mount_file_system(cluster, right), open(right / "lock", "w") as waiter:
        make_directory_on_node(right / "directory", 1)
        with (
            mount_file_system(cluster, left, "--timeout", "5s", "--client-timeout", "100s"),
            start_script(script, left / "lock") as holder,
        ):
            assert holder.stdout.readline() == "locked\n"
            with retry_after_timeout(open, left / "directory/log", "ab", 0) as log:
                retry_after_timeout(log.write, b"old")
                with pause_process(cluster.get_primary(1)["pid"]):
                    assert_io_error(log.write, b"new")
                    holder.kill()
                    holder.wait()
                    is_granted = any(try_lock(waiter) for _ in range(4))
            wait_until(lambda: try_lock(waiter), "the lock")
    with expect_known_bug("MX12", is_race=True):
        assert is_granted


def test_sqlite_skips_no_hot_journal_after_a_lookup_has_timed_out(start_cluster, tmp_path):
    script = """
        import os, sqlite3, sys
        database = sqlite3.connect(sys.argv[1], isolation_level=None)
        database.executescript('''
            pragma cache_size = 10;
            create table accounts(balance, padding);
            with recursive n(i) as (select 1 union all select i + 1 from n limit 200)
                insert into accounts select 100, zeroblob(3000) from n;
            begin;
            update accounts set balance = 0;
        ''')
        os._exit(0)
    """
    cluster = start_cluster(node_count=2, replica_count=1)
    query = "select sum(balance) from accounts"
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(cluster, left, "--timeout", "5s"), mount_file_system(cluster, right):
        path = make_directory_on_node(right / "directory", 1) / "database"
        with contextlib.closing(sqlite3.connect(left / "directory/database")) as database:
            with start_script(script, path) as writer:
                assert writer.wait(timeout=120) == 0
            assert path.with_name("database-journal").exists()
            with pause_process(cluster.get_primary(0)["pid"]):
                with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                    database.execute(query).fetchall()
            retry_after_timeout(os.listdir, left)
            assert database.execute(query).fetchall() == [(20000,)]
