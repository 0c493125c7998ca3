"""The node requests of a path in a mount, and its coherence with changes of the ancestors."""

import contextlib
import mmap
import os
import stat
import time

import pytest
from local_cluster import kill_process, list_replicas, run_program, wait_until
from mounts import (
    mount_file_system,
    mount_twice,
    open_descriptor,
    pause_process,
    repeat_in_background,
    requires_fuse,
    start_script,
)

pytestmark = requires_fuse
CALL_COUNT = 100
NOBODY = 65534


def count_requests(cluster):
    counters = ["read_only_count", "commit_count", "failed_compare_count"]
    replicas = list_replicas(cluster.get_status())
    return sum(replica["statistics"][counter] for replica in replicas for counter in counters)


def wait_until_request_count(cluster, call, expected_count):
    """Waits until a round of calls takes `expected_count` node requests each.

    The first rounds register the directories. Any round also counts heartbeats and wrong guesses of
    free units.
    """

    def has_expected_count():
        start_count = count_requests(cluster)
        for _ in range(CALL_COUNT):
            call()
        return round((count_requests(cluster) - start_count) / CALL_COUNT) == expected_count

    wait_until(has_expected_count, f"expected_count={expected_count} requests per call")


def wait_until_cached(cluster, path, mount_point):
    """Waits until a stat takes one request per directory of `path`, and two for its last name."""
    wait_until_request_count(cluster, path.stat, len(path.relative_to(mount_point).parts) + 2)


def create_deep_file(root, depth):
    path = root.joinpath(*["d"] * depth, "file")
    path.parent.mkdir(parents=True)
    path.touch()
    return path


@pytest.fixture
def four_nodes(start_cluster):
    return start_cluster(node_count=4, replica_count=1)


@pytest.mark.parametrize("depth", [2, 20])
def test_a_call_takes_one_request_per_directory(four_nodes, tmp_path, depth):
    with mount_file_system(four_nodes, tmp_path / "mount"):
        path = create_deep_file(tmp_path / "mount", depth)
        wait_until_request_count(four_nodes, path.stat, depth + 3)
        wait_until_request_count(four_nodes, path.with_name("absent").exists, depth + 2)
        # The open and the close each store an update.
        wait_until_request_count(
            four_nodes, lambda: os.close(os.open(path, os.O_RDONLY)), depth + 5)


@contextlib.contextmanager
def switch_user(user_id):
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


def test_a_cached_path_follows_each_change_of_an_ancestor(four_nodes, tmp_path):
    with mount_twice(four_nodes, tmp_path) as (left, right):
        path = right / create_deep_file(left, 4).relative_to(left)
        top, cached_top = left / "d", right / "d"

        wait_until_cached(four_nodes, path, right)
        top.rename(left / "moved")
        assert not path.exists()
        (left / "moved").rename(top)

        wait_until_cached(four_nodes, path, right)
        (top / "new").mkdir()
        assert cached_top.stat().st_nlink == 4
        assert cached_top.stat().st_mtime_ns == top.stat().st_mtime_ns

        wait_until_cached(four_nodes, path, right)
        (top / "d/d/d/file").unlink()
        (top / "d/d/d").rmdir()
        (top / "d/d/d").write_text("now a file")
        # The kernel would answer EISDIR by itself, without a further request.
        with open_descriptor(path.parent, os.O_WRONLY) as descriptor:
            assert stat.S_ISREG(os.fstat(descriptor).st_mode)

        wait_until_cached(four_nodes, path.parent, right)
        (top / "d").rename(top / "moved")
        with pytest.raises(FileNotFoundError):
            os.open(cached_top / "d", os.O_PATH)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
def test_a_cached_path_follows_the_permissions_of_each_ancestor(four_nodes, tmp_path):
    with mount_twice(four_nodes, tmp_path, "--allow-other") as (left, right):
        path = create_deep_file(left, 3).relative_to(left)
        with open_descriptor(right) as root:
            for ancestor in path.parents:
                wait_until_cached(four_nodes, right / path, right)
                (left / ancestor).chmod(0o700)
                with switch_user(NOBODY), pytest.raises(PermissionError):
                    os.stat(path, dir_fd=root)
                (left / ancestor).chmod(0o755)
                with switch_user(NOBODY):
                    os.stat(path, dir_fd=root)


def test_a_call_on_an_o_path_descriptor_does_not_continue_the_open(four_nodes, tmp_path):
    with mount_twice(four_nodes, tmp_path) as (left, right):
        path = create_deep_file(left, 3).relative_to(left)
        wait_until_cached(four_nodes, right / path, right)
        with open_descriptor(right / "d", os.O_PATH) as directory:
            (left / "d/d").rename(left / "d/moved")
            with pytest.raises(FileNotFoundError):
                os.stat("d", dir_fd=directory)
        (left / "d/moved").rename(left / "d/d")
        for size in range(1, 50):
            with open_descriptor(right / path, os.O_PATH) as file:
                os.truncate(left / path, size)
                assert os.fstat(file).st_size == size


SPINNING_READER = """
    import contextlib, mmap, os, sys
    root = os.open(sys.argv[1], os.O_PATH)
    directory, file = (os.open(name, os.O_PATH, dir_fd=root) for name in ["d", "d/file"])
    step = memoryview(mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 0)).cast("q")
    first_call, second_call = (compile(call, "call", "eval") for call in sys.argv[4:])
    stale_count = 0
    for index in range(1, int(sys.argv[3]) + 1):
        with contextlib.suppress(OSError):
            eval(first_call)
        step[0] = index
        while step[0] > 0:
            pass
        stale_count += eval(second_call).st_mtime_ns != index
    print(stale_count)
"""


@pytest.mark.parametrize("first_call, updated_path, second_call", [
    ("os.close(os.open('d/file', os.O_PATH, dir_fd=root))", "d/file", "os.fstat(file)"),
    ("os.open('d/file', os.O_DIRECTORY, dir_fd=root)", "d/file", "os.fstat(file)"),
    ("os.readlink('d/file', dir_fd=root)", "d/file", "os.fstat(file)"),
    ("os.mkdir('d', dir_fd=root)", "d", "os.fstat(directory)"),
    ("os.readlink('d', dir_fd=root)", "d/file", "os.stat('file', dir_fd=directory)"),
    ("os.fstat(root)", "d", "os.stat('d', dir_fd=root)"),
])
def test_a_thread_that_never_blocks_sees_an_update_between_two_calls(
    four_nodes, tmp_path, first_call, updated_path, second_call
):
    """The first call ends at the inode where the second starts. Both processes spin on `step`."""
    step_path = tmp_path / "step"
    step_path.write_bytes(bytes(8))
    with mount_twice(four_nodes, tmp_path) as (left, right), contextlib.ExitStack() as stack:
        create_deep_file(left, 1)
        step_file = stack.enter_context(open_descriptor(step_path, os.O_RDWR))
        step = memoryview(mmap.mmap(step_file, 0)).cast("q")
        updated = stack.enter_context(open_descriptor(left / updated_path))
        reader = stack.enter_context(
            start_script(SPINNING_READER, right, step_path, CALL_COUNT, first_call, second_call))
        while reader.poll() is None:
            if step[0] > 0:
                os.utime(updated, ns=(0, step[0]))
                step[0] = 0
        assert reader.stdout.read() == "0\n"


def test_paths_stay_coherent_while_primaries_and_mounts_are_killed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    finished_count = 0

    with mount_twice(cluster, tmp_path, "--sync") as (left, right):
        create_deep_file(left / "0", 3)

        def rename_ancestor(index):
            nonlocal finished_count
            (left / str(index)).rename(left / str(index + 1))
            os.utime(left / str(index + 1) / "d", ns=(0, index + 1))
            finished_count = index + 1
            # Lets the other mounts register the directories again.
            time.sleep(0.1)

        def check_path(_):
            count = finished_count
            assert not (right / str(count - 1) / "d/d/d/file").exists()
            try:
                assert (right / str(count) / "d").stat().st_mtime_ns >= count
                (right / str(count) / "d/d/d/file").stat()
            except FileNotFoundError:
                assert not (left / str(count)).exists()

        os.utime(left / "0/d", ns=(0, 0))
        with repeat_in_background(rename_ancestor), repeat_in_background(check_path):
            for node_id in range(4):
                with mount_file_system(cluster, tmp_path / "third") as third:
                    for _ in range(CALL_COUNT):
                        (tmp_path / "third" / str(finished_count) / "d/d/d/file").exists()
                    third.kill()
                    third.wait()
                kill_process(cluster.get_primary(node_id)["pid"])
                end_count = finished_count + 3
                wait_until(lambda: finished_count >= end_count, "further renames")


def create_directory_on_node(path, node_id):
    while True:
        path.mkdir()
        if path.stat().st_ino >> 32 == node_id:
            return path
        path.rmdir()


def test_a_paused_node_with_the_version_table_blocks_no_lookup(four_nodes, tmp_path):
    def get_read_count():
        return four_nodes.get_primary(1)["statistics"]["read_only_count"]

    root = tmp_path / "mount"
    with mount_file_system(four_nodes, root):
        path = create_directory_on_node(create_directory_on_node(root / "d", 2) / "d", 3) / "file"
        path.touch()
    # Each mount chooses the table of node 0 or that of node 1.
    while True:
        with mount_file_system(four_nodes, root):
            wait_until_cached(four_nodes, path, root)
            start_count = get_read_count()
            for _ in range(CALL_COUNT):
                path.stat()
            if get_read_count() - start_count < CALL_COUNT:
                continue
            with pause_process(four_nodes.get_primary(1)["pid"]):
                run_program("stat", *[path] * CALL_COUNT, timeout=30)
            return


def test_a_listing_with_a_cache_timeout_returns_attributes(four_nodes, tmp_path):
    with mount_twice(four_nodes, tmp_path, "--cache-timeout", "60s") as (left, right):
        for size in range(500):
            (left / str(size)).write_bytes(bytes(size))
        (left / "link").symlink_to("1")
        start_count = count_requests(four_nodes)
        sizes = {entry.name: entry.stat().st_size for entry in os.scandir(right)}
        assert count_requests(four_nodes) - start_count < 250
        assert sizes == {**{str(size): size for size in range(500)}, "link": 1}


def test_a_listing_does_not_cache_what_its_own_mount_has_changed(four_nodes, tmp_path):
    with mount_twice(four_nodes, tmp_path, "--cache-timeout", "60s") as (left, right):
        # More than one request of the kernel returns, and less than one page of the library.
        paths = [right / f"{index:0200}" for index in range(700)]
        for path in paths:
            (left / path.name).touch()
        with os.scandir(right) as entries:
            next(entries)
            for path in paths:
                path.unlink()
            list(entries)
        assert not any(path.exists() for path in paths)
