"""The open bugs of the mount. Each has a row under "Known issues" in README.md."""

import contextlib
import errno
import fcntl
import mmap
import os
import select
import subprocess
import time
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import wait_until
from mounts import (
    MAP_AGAIN,
    close_after_writeback_error,
    count_successes_of_racing_renames,
    list_stale_sizes_of_untraced_caller,
    mount_file_system,
    mount_in_pid_namespace,
    mount_twice,
    observe_sizes_during_appends,
    open_descriptor,
    pause_process,
    race_with_append,
    read_into_dropped_mapping,
    repeat_in_background,
    requires_fuse,
    start_script,
    wait_until_blocked_in_mount,
    wait_until_blocked_in_writeback,
    wait_until_request_is_read,
)

pytestmark = requires_fuse


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


@pytest.fixture
def mount_points(single_node, tmp_path):
    with mount_twice(single_node, tmp_path) as (left, right):
        (left / "file").write_bytes(b"old")
        yield left, right


@pytest.fixture
def untraced_mount_points(single_node, tmp_path):
    """The first mount cannot see its callers."""
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_in_pid_namespace(single_node, left), mount_file_system(single_node, right):
        (right / "file").write_bytes(b"old")
        yield left, right


def try_lock(descriptor, set_lock=fcntl.flock):
    with contextlib.suppress(BlockingIOError):
        set_lock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def try_kill(process):
    """Returns whether SIGKILL ends the process within 1 s."""
    process.kill()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout=1)
    return process.returncode is not None


def test_a_lock_of_a_directory_excludes_another_mount(mount_points):
    with open_descriptor(mount_points[0]) as left, open_descriptor(mount_points[1]) as right:
        assert try_lock(left)
        with expect_known_bug("KB15"):
            assert not try_lock(right)


def test_the_offset_after_a_racing_append_is_the_size(single_node, tmp_path):
    def append(descriptor):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, b"second")
        return os.lseek(descriptor, 0, os.SEEK_CUR)

    offset, contents = race_with_append(single_node, tmp_path, append)
    assert contents == b"firstsecond"
    with expect_known_bug("KB15"):
        assert offset == len(contents)


def test_a_racing_rwf_append_of_an_untraced_caller_overwrites_nothing(single_node, tmp_path):
    def append(descriptor):
        os.pwritev(descriptor, [b"second"], 0, os.RWF_APPEND)

    _, contents = race_with_append(single_node, tmp_path, append, mount_in_pid_namespace)
    with expect_known_bug("KB2"):
        assert contents == b"firstsecond"


def test_the_parent_of_a_directory_follows_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "moved").mkdir()
    (left / "parent").mkdir()
    with open_descriptor(left / "moved") as moved:
        (right / "moved").rename(right / "parent/moved")
        with expect_known_bug("KB15"):
            assert os.stat("..", dir_fd=moved).st_ino == (left / "parent").stat().st_ino


def test_lseek_of_an_untraced_caller_sees_a_truncation(single_node, tmp_path):
    stale_sizes = list_stale_sizes_of_untraced_caller(single_node, tmp_path, may_open_handles=False)
    with expect_known_bug("MNT1", is_race=True):
        assert stale_sizes == []


def test_a_mapping_sees_a_munmap_during_a_large_writeback(single_node, mount_points):
    script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        # This closes the copy of the descriptor too, so the last call is munmap.
        os.closerange(3, 100)
        memory[int(sys.argv[2]) :: mmap.PAGESIZE] = b"x" * 200
        input("stored\\n")
        memory.close()
        print("unmapped")
    """
    left, right = (root / "file" for root in mount_points)
    # A later subprocess would close its copy of the descriptor, and so write the pages back.
    pid = single_node.get_primary(0)["pid"]
    values = set()
    for _ in range(4):
        left, right = right, left
        os.truncate(left, 0)
        os.truncate(left, 200 * mmap.PAGESIZE)
        with (
            open_descriptor(left, os.O_RDWR) as descriptor,
            mmap.mmap(descriptor, 0) as memory,
            start_script(script, left, 0) as local,
            start_script(script, right, mmap.PAGESIZE - 1) as other,
        ):
            assert local.stdout.readline() == other.stdout.readline() == "stored\n"
            with pause_process(pid):
                for process in [local, other]:
                    print(file=process.stdin, flush=True)
                select.select([other.stdout], [], [], 0.2)
            assert other.stdout.readline() == "unmapped\n"
            values.add(memory[-1:])
    with expect_known_bug("LEASE1", is_race=True):
        assert values == {b"x"}


def test_a_write_above_the_transfer_limit_is_atomic(mount_points):
    sizes = observe_sizes_during_appends(*(root / "file" for root in mount_points), 1, 9 << 20)
    with expect_known_bug("W33", is_race=True):
        assert {size % (9 << 20) for size in sizes} == {3}


def test_a_split_write_of_an_untraced_caller_is_atomic(untraced_mount_points):
    paths = [root / "file" for root in untraced_mount_points]
    sizes = observe_sizes_during_appends(*paths, 1000, 10)
    with expect_known_bug("MNT5", is_race=True):
        assert {size % 10000 for size in sizes} == {3}


def test_an_untraced_read_into_a_mapping_survives_another_mmap(single_node, untraced_mount_points):
    left, right = untraced_mount_points
    (right / "source").write_bytes(b"new")
    read_into_dropped_mapping(single_node, left, "os.readv(source, [memory])", MAP_AGAIN)
    with expect_known_bug("API2", is_race=True):
        assert (right / "file").read_bytes() == b"new"


def test_an_untraced_close_releases_its_locks_after_a_writeback_error(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    left, right = tmp_path / "left", tmp_path / "right"
    with (
        mount_in_pid_namespace(cluster, left, may_open_handles=False),
        mount_file_system(cluster, right),
    ):
        with close_after_writeback_error(left / "file"), open(right / "file", "r+b") as other:
            is_released = try_lock(other, fcntl.lockf)
    with expect_known_bug("LIM2"):
        assert is_released


def test_a_second_writer_that_waits_for_a_node_can_be_killed(single_node, mount_points):
    script = """
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        input("opened\\n")
        os.write(descriptor, b"new")
    """
    path = mount_points[0] / "file"
    with start_script(script, path) as first, start_script(script, path) as second:
        assert first.stdout.readline() == second.stdout.readline() == "opened\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=first.stdin, flush=True)
            wait_until_blocked_in_mount(first)
            print(file=second.stdin, flush=True)
            state_file = Path(f"/proc/{second.pid}/stat")
            wait_until(lambda: ") D " in state_file.read_text(), "the wait for the inode's lock")
            is_killed = try_kill(second)
    with expect_known_bug("MNT14", is_race=True):
        assert is_killed


def test_a_process_that_waits_for_a_writeback_can_be_killed(single_node, mount_points):
    script = """
        import mmap, os, sys
        memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        memory[:] = b"new"
        input("stored\\n")
        memory.flush()
    """
    path = mount_points[0] / "file"
    path.write_bytes(b"old")
    with start_script(script, path) as process:
        assert process.stdout.readline() == "stored\n"
        with pause_process(single_node.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_blocked_in_writeback(process)
            is_killed = try_kill(process)
    with expect_known_bug("LAST1"):
        assert is_killed


def test_a_writer_outside_the_pid_namespace_of_the_mount_can_be_killed(single_node, tmp_path):
    script = """
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        input("opened\\n")
        os.write(descriptor, b"new")
    """
    root = tmp_path / "mount"
    with mount_in_pid_namespace(single_node, root), start_script(script, root / "file") as writer:
        assert writer.stdout.readline() == "opened\n"
        with open(root / "other", "wb") as other, pause_process(single_node.get_primary(0)["pid"]):
            print(file=writer.stdin, flush=True)
            wait_until_request_is_read(writer, other.fileno())
            # A read is interrupted after 5 s.
            is_killed = any(try_kill(writer) for _ in range(6))
    with expect_known_bug("PUB6"):
        assert is_killed


def test_one_of_two_racing_renames_of_untraced_callers_succeeds(untraced_mount_points):
    success_counts = count_successes_of_racing_renames(*untraced_mount_points)
    assert min(success_counts) >= 1
    with expect_known_bug("CALL1", is_race=True):
        assert max(success_counts) == 1


def test_a_lock_of_a_directory_outlasts_a_move_by_another_mount(mount_points):
    left, right = mount_points
    (left / "parent/moved").mkdir(parents=True)
    with open_descriptor(left / "parent/moved") as first:
        assert try_lock(first)
        (right / "parent/moved").rename(right / "moved")
        with open_descriptor(left / "moved") as second, expect_known_bug("CALL3"):
            assert not try_lock(second)


def test_a_create_that_races_a_new_symbolic_link_opens_a_file(mount_points):
    left, right = (root / "link" for root in mount_points)

    def replace_link(_):
        right.unlink(missing_ok=True)
        with contextlib.suppress(FileExistsError):
            right.symlink_to("file")

    error_numbers = set()
    with repeat_in_background(replace_link):
        for _ in range(300):
            try:
                os.close(os.open(left, os.O_WRONLY | os.O_CREAT))
            except OSError as error:
                error_numbers.add(error.errno)
                break
    assert error_numbers <= {errno.ESTALE}
    with expect_known_bug("CALL4", is_race=True):
        assert not error_numbers


def has_own_descriptor(pid, path):
    """Unlike stat, readlink sends no request to the mount."""
    with contextlib.suppress(FileNotFoundError):
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())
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
            time.sleep(0.005)
            # The pause delays the end of a correction of the kernel's size.
            with pause_process(node_pid):
                if has_own_descriptor(mount.pid, left) or remaining_count == 0:
                    file.close()
                    exit_code = subprocess.run(["fusermount3", "-u", left.parent]).returncode
                    break
        if exit_code == 0:
            # SIGTERM during its exit could change its exit code.
            mount.kill()
            mount.wait()
    with expect_known_bug("MAP4", is_race=True):
        assert exit_code == 0
