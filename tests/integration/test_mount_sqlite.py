"""SQLite takes a failed stat for the absence of a journal, so its next calls must fail."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    assert_io_error, make_directory_on_node, mount_file_system, mount_in_pid_namespace,
    open_descriptor, pause_process, requires_fuse, start_script,
)
from system_calls import get_error_number

pytestmark = requires_fuse
# The arguments of lockf for the SHARED lock of SQLite.
SHARED_LOCK = fcntl.LOCK_SH, 510, (1 << 30) + 2
READING_SCRIPT = """
    import sqlite3, sys
    print(sqlite3.connect(sys.argv[1]).execute("select sum(balance) from accounts").fetchone())
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, replica_count=1)


@pytest.fixture
def root(cluster, tmp_path):
    with mount_file_system(cluster, tmp_path / "mount", "--timeout", "5s"):
        yield tmp_path / "mount"


def fail_lookup(cluster, directory):
    """`directory` is on node 1."""
    with pause_process(cluster.get_primary(1)["pid"]):
        assert_io_error(os.stat, directory / "absent")


def test_a_failed_lookup_fails_each_connection_of_a_process(cluster, root):
    """The second connection shares the lock of the first, and has its own thread and descriptor."""
    directory = make_directory_on_node(root / "directory", 1)
    with contextlib.ExitStack() as stack:
        first, second = [
            stack.enter_context(contextlib.closing(
                sqlite3.connect(root / "database", isolation_level=None, check_same_thread=False)))
            for _ in range(2)
        ]
        query = "select count(*) from accounts"
        first.executescript(f"create table accounts(balance); begin; {query};")
        executor = stack.enter_context(ThreadPoolExecutor(1))
        executor.submit(fail_lookup, cluster, directory).result()
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            executor.submit(second.execute, query).result()
        first.execute("commit")
        assert executor.submit(second.execute, query).result().fetchall() == [(0,)]


def test_a_failed_lookup_of_a_super_journal_destroys_no_journal(cluster, root):
    """With these calls, the journal modes DELETE, TRUNCATE and PERSIST end a journal."""
    directory = make_directory_on_node(root / "directory", 1)
    journal_path = root / "database-journal"
    journal_path.write_bytes(b"pages")
    (root / "database").touch()
    with (
        open_descriptor(root / "database", os.O_RDWR) as database,
        open_descriptor(journal_path, os.O_RDWR) as journal,
        ThreadPoolExecutor(1) as executor,
    ):
        fcntl.lockf(database, *SHARED_LOCK)
        fail_lookup(cluster, directory)
        assert get_error_number(os.unlink, journal_path) == errno.ENOLCK
        assert get_error_number(os.ftruncate, journal, 0) == errno.ENOLCK
        assert get_error_number(os.pwrite, journal, bytes(5), 0) == errno.ENOLCK
        assert journal_path.read_bytes() == b"pages"
        executor.submit((root / "other").write_bytes, b"data").result()
        fcntl.lockf(database, fcntl.LOCK_UN)
        journal_path.unlink()


def create_torn_database(path, super_journal_path):
    """Leaves the files of a writer that was killed in a commit over several databases.

    All balances are 0 after the rollback.
    """
    source_path = path.with_name("source")
    journal_path = path.with_name(f"{path.name}-journal")
    with contextlib.closing(sqlite3.connect(source_path, isolation_level=None)) as connection:
        connection.executescript("create table accounts(balance, padding); begin")
        connection.executemany("insert into accounts values(0, ?)", [[bytes(3000)]] * 50)
        connection.execute("commit")
        connection.executescript("""
            pragma synchronous = off; pragma cache_size = 1;
            begin; update accounts set balance = 1;
        """)
        path.write_bytes(source_path.read_bytes())
        journal = source_path.with_name("source-journal").read_bytes()
    name, lock_page_number, magic = bytes(super_journal_path), (1 << 30) // 4096 + 1, journal[:8]
    record = struct.pack(f">I{len(name)}sII", lock_page_number, name, len(name), sum(name))
    journal_path.write_bytes(journal + record + magic)
    super_journal_path.write_bytes(bytes(journal_path) + b"\0")


@contextlib.contextmanager
def start_recovery_in_outage(cluster, directory, root):
    """The database is in `directory`, and its super-journal on a paused node of `root`."""
    super_journal_path = make_directory_on_node(root / "directory", 1) / "main-mj0123459AB"
    create_torn_database(directory / "database", super_journal_path)
    with contextlib.ExitStack() as outage:
        outage.enter_context(pause_process(cluster.get_primary(1)["pid"]))
        with start_script(READING_SCRIPT, directory / "database") as reader:
            yield reader, outage


@pytest.mark.parametrize("location", ["local-disk", "another-mount", "pid-namespace"])
def test_a_failed_lookup_on_another_mount_destroys_no_journal(
    cluster, start_cluster, tmp_path, location
):
    """A journal names its super-journal by the absolute path on the mount of its writer."""
    root, directory = tmp_path / "mount", tmp_path / "databases"
    is_hidden = location == "pid-namespace"
    mount = mount_in_pid_namespace if is_hidden else mount_file_system
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount(cluster, root, "--timeout", "3s"))
        if location == "another-mount":
            other_cluster = start_cluster(node_count=1, replica_count=1)
            stack.enter_context(mount_file_system(other_cluster, directory))
        reader, outage = stack.enter_context(start_recovery_in_outage(cluster, directory, root))
        # These calls outlast the timeout of the reader's stat, and that of its second attempt.
        for _ in range(4):
            assert_io_error(os.stat, root / "directory/absent")
        if is_hidden:
            reader.wait(timeout=60)
        outage.close()
        output = reader.stdout.read()
    with expect_known_bug("MW4") if is_hidden else contextlib.nullcontext():
        assert output == "(0,)\n"


def test_a_journal_below_the_mount_point_counts_as_one_of_another_file_system(cluster, root):
    script = """
        import fcntl, os, sys
        database, journal = open(sys.argv[1]), open(sys.argv[2], "w")
        fcntl.lockf(database, fcntl.LOCK_SH, 510, (1 << 30) + 2)
        input("locked\\n")
        print(os.path.exists(sys.argv[3]))
    """
    directory, nested = make_directory_on_node(root / "directory", 1), root / "nested"
    make_directory_on_node(nested, 0)
    (root / "database").touch()
    (directory / "super-journal").touch()
    with contextlib.ExitStack() as stack:
        if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", nested]).returncode != 0:
            pytest.skip("cannot mount a tmpfs")
        stack.callback(subprocess.run, ["umount", "-cl", nested])
        paths = root / "database", nested / "database-journal", directory / "super-journal"
        reader = stack.enter_context(start_script(script, *paths))
        assert reader.stdout.readline() == "locked\n"
        with pause_process(cluster.get_primary(1)["pid"]):
            print(file=reader.stdin, flush=True)
            for _ in range(2):
                assert_io_error(os.stat, directory / "absent")
        assert reader.stdout.readline() == "True\n"


def test_a_journal_counts_after_the_exit_of_the_main_thread(cluster, root, tmp_path):
    script = """
        import ctypes, os, sys, threading

        def check_path():
            input("started\\n")
            print(os.path.exists(sys.argv[2]))

        journal = open(sys.argv[1], "w")
        threading.Thread(target=check_path).start()
        ctypes.CDLL(None).pthread_exit(None)
    """
    directory = make_directory_on_node(root / "directory", 1)
    (directory / "file").touch()
    with start_script(script, tmp_path / "database-journal", directory / "file") as reader:
        assert reader.stdout.readline() == "started\n"
        with pause_process(cluster.get_primary(1)["pid"]):
            print(file=reader.stdin, flush=True)
            for _ in range(2):
                assert_io_error(os.stat, directory / "absent")
        assert reader.stdout.readline() == "True\n"


def test_a_lost_lock_of_another_process_destroys_no_journal(cluster, root, tmp_path):
    paused = tmp_path / "paused"
    (root / "lock").touch()
    with (
        mount_file_system(cluster, paused, "--client-timeout", "3s") as mount,
        open(paused / "lock") as holder,
        open(root / "lock") as waiter,
    ):
        create_torn_database(tmp_path / "database", paused / "main-mj0123459AB")
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pause_process(mount.pid):
            fcntl.flock(waiter, fcntl.LOCK_EX)
        wait_until(lambda: get_error_number(os.stat, paused / "lock") == errno.EIO, "the loss")
        with start_script(READING_SCRIPT, tmp_path / "database") as reader:
            output = reader.stdout.read()
        get_error_number(fcntl.flock, holder, fcntl.LOCK_UN)
    # SQLite cannot read the super-journal after its rollback, and may report that error.
    with start_script(READING_SCRIPT, tmp_path / "database") as reader:
        assert {output, reader.stdout.read()} - {""} == {"(0,)\n"}


def test_a_recovery_that_waits_for_a_node_can_be_killed(cluster, root, tmp_path):
    with start_recovery_in_outage(cluster, tmp_path, root) as (reader, _):
        for _ in range(2):
            assert_io_error(os.stat, root / "directory/absent")
        reader.kill()
        assert reader.wait(timeout=30) == -signal.SIGKILL


@pytest.mark.parametrize("options", [[], ["--cache-timeout", "1000s"]], ids=["default", "cache"])
def test_a_failed_lookup_fails_the_reads_of_cached_pages(cluster, tmp_path, options):
    root = tmp_path / "mount"
    with mount_file_system(cluster, root, "--timeout", "5s", "--shared-mappings", *options):
        directory = make_directory_on_node(root / "directory", 1)
        (root / "database").write_bytes(b"pages")
        with contextlib.ExitStack() as stack:

            def open_cached_descriptor():
                """The release of the writer is asynchronous. A direct descriptor gives ENODEV."""
                stack.close()
                descriptors.append(stack.enter_context(open_descriptor(root / "database")))
                return get_error_number(mmap.mmap, descriptors[-1], 0, prot=mmap.PROT_READ) == 0

            descriptors = []
            wait_until(open_cached_descriptor, "a cached descriptor")
            database = descriptors[-1]
            fcntl.lockf(database, *SHARED_LOCK)
            assert os.pread(database, 5, 0) == b"pages"
            fail_lookup(cluster, directory)
            (root / "database").stat()
            assert get_error_number(os.pread, database, 5, 0) == errno.ENOLCK
            fcntl.lockf(database, fcntl.LOCK_UN)
            assert os.pread(database, 5, 0) == b"pages"
