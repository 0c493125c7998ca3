"""Permissions that another mount changes are enforced at once."""

import contextlib
import os
import stat
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from local_cluster import run_program, wait_until
from mounts import mount_twice, open_descriptor, requires_fuse, start_script

pytestmark = [
    requires_fuse,
    pytest.mark.skipif(os.getuid() != 0, reason="only root can change its user id"),
]
USER_ID, SUPPLEMENTARY_GROUP_ID = 1000, 2000


@pytest.fixture(params=["default", "pid-namespace"])
def mount_points(single_node, tmp_path, request):
    with mount_twice(single_node, tmp_path, "--allow-other", mode=request.param) as (left, right):
        (left / "file").touch()
        (left / "file").chmod(0o666)
        yield left, right


@contextlib.contextmanager
def start_user(directory, user_id=USER_ID):
    """Yields a function that runs a statement as the user, and returns "OK" or an errno name."""
    script = """
        import errno, os, sys
        os.chdir(sys.argv[1])
        os.setgroups([int(sys.argv[3])]), os.setgid(int(sys.argv[2])), os.setuid(int(sys.argv[2]))

        def run_statement(statement):
            try:
                exec(statement, globals())
                return "OK"
            except OSError as error:
                return errno.errorcode[error.errno]

        def repeat_statements(*statements):
            print("OK")
            while True:
                list(map(run_statement, statements))

        for line in sys.stdin:
            print(run_statement(line))
    """
    with start_script(script, directory, user_id, SUPPLEMENTARY_GROUP_ID) as process:

        def run_statement(statement):
            print(statement, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield run_statement


def test_a_revoked_permission_is_enforced_beside_a_local_writer(mount_points):
    left, right = mount_points
    os.chown(left / "file", 0, SUPPLEMENTARY_GROUP_ID)
    with start_user(left) as run_as_user, start_user(left, 0) as run_as_root:
        assert run_as_root("log = os.open('file', os.O_WRONLY)") == "OK"
        assert run_as_root("""repeat_statements("os.pwrite(log, b'x', 0)")""") == "OK"
        for statement in ["open('file', 'r+b').close()", "os.truncate('file', 1)"] * 10:
            (left / "file").chmod(0o660)
            assert run_as_user(statement) == "OK"
            (right / "file").chmod(0o606)
            assert run_as_user(statement) == "EACCES"


def test_a_former_owner_cannot_change_the_mode(mount_points):
    left, right = mount_points
    os.chown(right / "file", USER_ID, USER_ID)
    with start_user(left) as run_as_user:
        assert run_as_user("file = os.open('file', os.O_RDONLY); os.fchmod(file, 0o600)") == "OK"
        os.chown(right / "file", 0, 0)
        # The mount does not know the caller's capabilities, so the kernel must check again.
        assert run_as_user("os.fchmod(file, 0o666)") in ["ESTALE", "EPERM"]
        assert run_as_user("os.fchmod(file, 0o666)") == "EPERM"
        assert stat.S_IMODE((right / "file").stat().st_mode) == 0o600
        assert run_as_user(f"os.fchown(file, {USER_ID}, -1)") == "EPERM"


def test_a_former_owner_cannot_change_the_times(mount_points):
    left, right = mount_points
    with start_user(left) as run_as_user:
        assert run_as_user("file = os.open('file', os.O_RDWR)") == "OK"
        for mode, statement, expected in [
            (0o666, "os.utime(file, (5, 5))", "EPERM"),
            (0o666, "os.utime(file)", "OK"),
            (0o600, "os.utime(file)", "EACCES"),
            (0o600, "os.ftruncate(file, 1)", "OK"),
        ]:
            os.chown(left / "file", USER_ID, USER_ID)
            assert run_as_user(f"os.fchmod(file, {mode}); os.utime(file, (7, 7))") == "OK"
            os.chown(right / "file", 0, 0)
            if expected != "OK":
                assert run_as_user(statement) in ["ESTALE", expected]
                assert (right / "file").stat().st_mtime == 7
            assert run_as_user(statement) == expected


def test_a_new_owner_can_change_the_mode_through_a_descriptor(mount_points):
    left, right = mount_points
    with start_user(left) as run_as_user:
        assert run_as_user("file = os.open('file', os.O_RDONLY)") == "OK"
        os.chown(right / "file", USER_ID, USER_ID)
        result = run_as_user("os.fchmod(file, 0o600)")
        assert run_as_user("os.fstat(file); os.fchmod(file, 0o600)") == "OK"
    assert result == "OK"


def test_a_new_owner_can_change_the_mode_of_an_open_directory(single_node, mount_points):
    left, right = mount_points
    (right / "directory").mkdir()
    with start_user(left) as run_as_user:
        assert run_as_user("directory = os.open('directory', os.O_RDONLY)") == "OK"
        # The open does not wait long for its hold.
        wait_until(lambda: single_node.run_json("fs", "check")["hold_count"] == 1, "the hold")
        os.chown(right / "directory", USER_ID, USER_ID)
        assert run_as_user("os.fchmod(directory, 0o700)") == "OK"


def test_directories_that_another_user_lists_and_removes_are_freed(single_node, mount_points):
    left, right = mount_points
    for index in range(20):
        (right / f"{index}/child").mkdir(parents=True)
        (right / str(index)).chmod(0o777)
    with start_user(left) as run_as_user:
        assert run_as_user("directory = os.open('0/child', os.O_RDONLY)") == "OK"
        for index in range(20):
            assert run_as_user(f"os.listdir('{index}/child'); os.rmdir('{index}/child')") == "OK"
            assert run_as_user(f"os.listdir('{index}')") == "OK"
            (right / str(index)).rmdir()
        assert run_as_user("assert not os.listdir(directory)") == "OK"
    wait_until(lambda: single_node.run_json("fs", "check")["inode_count"] == 2, "the releases")


def test_a_new_owner_can_change_the_mode_through_a_path_descriptor(mount_points):
    left, right = mount_points
    with start_user(left) as run_as_user:
        assert run_as_user("file = os.open('file', os.O_PATH)") == "OK"
        os.chown(right / "file", USER_ID, USER_ID)
        statement = "os.chmod(f'/proc/self/fd/{file}', 0o700)"
        result = run_as_user(statement)
        assert run_as_user(f"os.fstat(file); {statement}") == "OK"
    with expect_known_bug("CALL2", is_race=True):
        assert result == "OK"


def test_the_sticky_bit_protects_a_file_that_is_created_during_a_call(mount_points):
    left, right = mount_points
    left.chmod(0o1777)
    with start_user(left) as run_as_user:
        statements = "os.mknod('own')", "os.rename('own', 'result')", "os.unlink('result')"
        assert run_as_user(f"repeat_statements{statements}") == "OK"
        created_count = 0
        while created_count < 200:
            with contextlib.suppress(FileExistsError):
                os.mknod(right / "result")
                created_count += 1
                assert (right / "result").stat().st_uid == 0
                (right / "result").unlink()


@pytest.mark.parametrize(
    "statement", ["os.write(file, b'x')", "os.ftruncate(file, 1)", "os.posix_fallocate(file, 0, 1)"]
)
def test_a_change_clears_the_set_id_bits_of_another_mount(mount_points, statement):
    left, right = mount_points
    with start_user(left) as run_as_user:
        assert run_as_user("file = os.open('file', os.O_WRONLY)") == "OK"
        (right / "file").chmod(0o6777)
        assert run_as_user(statement) == "OK"
    assert (right / "file").stat().st_mode & 0o7777 == 0o777


def race_with_chmod(left, right, setup, statement):
    """Returns the final modes of a set-user-id file, and the results of `statement`."""
    with (
        start_user(left) as run_as_user,
        open(right / "file") as file,
        ThreadPoolExecutor(1) as executor,
    ):
        assert run_as_user("file = os.open('file', os.O_WRONLY)") == "OK"
        modes, results = set(), set()
        for index in range(200):
            os.fchmod(file.fileno(), 0o4777)
            assert run_as_user(setup) == "OK"
            change = executor.submit(run_as_user, statement)
            time.sleep(index % 20 * 0.00005)  # Varies the order of the requests.
            os.fchmod(file.fileno(), 0o600)
            results.add(change.result())
            modes.add(os.fstat(file.fileno()).st_mode & 0o7777)
    return modes, results


@pytest.mark.parametrize("setup, statement", [
    ("pass", "os.ftruncate(file, 1)"),
    ("pass", "os.posix_fallocate(file, 0, 1)"),
    ("os.fstat(file)", "os.posix_fallocate(file, 0, 1)"),
])
def test_clearing_the_set_id_bits_undoes_no_racing_chmod(mount_points, setup, statement):
    modes, results = race_with_chmod(*mount_points, setup, statement)
    assert modes == {0o600}
    assert results == {"OK"}


def test_a_fallocate_by_the_owner_undoes_no_racing_chmod(mount_points):
    left, right = mount_points
    os.chown(right / "file", USER_ID, USER_ID)
    modes, _ = race_with_chmod(left, right, "os.fstat(file)", "os.posix_fallocate(file, 0, 1)")
    assert modes == {0o600}


def test_a_create_that_races_those_of_another_user_opens_a_file(mount_points):
    left, right = mount_points
    left.chmod(0o777)
    with start_user(left) as run_as_user:
        assert run_as_user("""repeat_statements("os.mknod('new')", "os.unlink('new')")""") == "OK"
        for _ in range(1000):
            with contextlib.suppress(FileNotFoundError):
                os.close(os.open(right / "new", os.O_CREAT | os.O_WRONLY))


def test_a_caller_with_cap_fowner_can_set_the_times(mount_points):
    left, right = mount_points
    command = ["setpriv", f"--reuid={USER_ID}", "--inh-caps=+fowner", "--ambient-caps=+fowner"]
    for mode in [0o666, 0o604]:
        (right / "file").chmod(mode)
        run_program(*command, "touch", "--no-create", f"--date=@{mode}", "file", directory=left)
        assert (right / "file").stat().st_mtime == mode


@pytest.mark.parametrize("statement", [
    "os.listdir('directory')",
    "os.stat('directory/file')",
    "os.stat('file', dir_fd=directory)",
    "os.mknod(os.urandom(8).hex(), dir_fd=directory)",
])
def test_each_chmod_of_a_directory_is_enforced_beside_its_other_users(mount_points, statement):
    """The kernel discards an attribute reply that another reply or a local update overtakes."""
    left, right = mount_points
    (right / "directory").mkdir()
    (right / "directory/file").touch()
    os.chown(right / "directory", 0, SUPPLEMENTARY_GROUP_ID)
    with start_user(left) as run_as_user, contextlib.ExitStack() as stack:
        assert run_as_user("directory = os.open('directory', os.O_RDONLY)") == "OK"
        loads = ["os.stat('directory')"] * 2 + ["os.mkdir('directory/x'); os.rmdir('directory/x')"]
        for load in loads:
            assert stack.enter_context(start_user(left, 0))(f"repeat_statements({load!r})") == "OK"
        for mode, expected in [(0o770, "OK"), (0o707, "EACCES")] * 150:
            (right / "directory").chmod(mode)
            assert run_as_user(statement) == expected


@pytest.mark.parametrize("changed_path", ["right/file", "left/link"])
def test_each_chmod_of_a_file_is_enforced_beside_its_other_users(
    mount_points, tmp_path, changed_path
):
    left, _ = mount_points
    os.chown(left / "file", 0, SUPPLEMENTARY_GROUP_ID)
    os.link(left / "file", left / "link")
    with start_user(left) as run_as_user, contextlib.ExitStack() as stack:
        for load in ["os.fstat(file)", "os.pread(file, 1, 0)", "os.pwrite(file, b'x', 0)"]:
            run_as_root = stack.enter_context(start_user(left, 0))
            assert run_as_root("file = os.open('file', os.O_RDWR)") == "OK"
            assert run_as_root(f"repeat_statements({load!r})") == "OK"
        for mode, expected in [(0o660, "OK"), (0o606, "EACCES")] * 150:
            (tmp_path / changed_path).chmod(mode)
            assert run_as_user("open('file').close()") == expected


def get_stored_attributes(status):
    """Omits st_dev, which differs between mounts."""
    names = [name for name in dir(status) if name.startswith("st_") and name != "st_dev"]
    return {name: getattr(status, name) for name in names}


def test_a_reader_that_sees_a_truncation_changes_no_attribute(mount_points):
    left, right = (root / "file" for root in mount_points)
    right.write_bytes(b"data")
    with open_descriptor(left) as descriptor:
        os.truncate(right, 1)
        right.chmod(0o6777)
        expected = right.stat()
        assert os.pread(descriptor, 4, 0) == b"d" and os.lseek(descriptor, 0, os.SEEK_END) == 1
        for status in [os.fstat(descriptor), right.stat()]:
            assert get_stored_attributes(status) == get_stored_attributes(expected)


def test_a_write_by_another_user_clears_the_set_id_bits(mount_points):
    left, right = mount_points
    (left / "file").chmod(0o6777)
    run_program("setpriv", "--reuid=65534", "sh", "-c", "echo data >> file", directory=left)
    assert stat.S_IMODE((right / "file").stat().st_mode) == 0o777


@pytest.mark.parametrize("has_writer", [False, True])
def test_only_the_owner_clears_the_set_id_bits_with_an_empty_chown(mount_points, has_writer):
    left, right = mount_points
    (left / "file").chmod(0o6711)
    with start_user(left) as run_as_user, open(left / "file", "ab" if has_writer else "rb"):
        assert run_as_user("os.chown('file', -1, -1)") == ("OK" if has_writer else "EPERM")
        assert stat.S_IMODE((right / "file").stat().st_mode) == 0o6711
        os.chown(left / "file", USER_ID, USER_ID)
        (left / "file").chmod(0o6711)
        assert run_as_user("os.chown('file', -1, -1)") == "OK"
        assert stat.S_IMODE((right / "file").stat().st_mode) == 0o711


def make_capability_prefix(capability, is_granted):
    """Returns a command prefix for another user with the capability, or for root without it."""
    if not is_granted:
        return ["setpriv", f"--bounding-set=-{capability}", f"--inh-caps=-{capability}"]
    options = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
    return ["setpriv", f"--reuid={USER_ID}", *options]


@pytest.mark.parametrize("is_granted", [False, True])
def test_cap_fsetid_decides_whether_a_change_keeps_the_set_id_bits(
    single_node, tmp_path, is_granted
):
    with mount_twice(single_node, tmp_path, "--allow-other") as (left, right):
        for command in ["echo data >> file", "truncate --size 1 file", "fallocate --length 9 file"]:
            (right / "file").touch()
            (right / "file").chmod(0o6777)
            prefix = make_capability_prefix("fsetid", is_granted)
            run_program(*prefix, "sh", "-c", command, directory=left)
            assert (right / "file").stat().st_mode & 0o7777 == (0o6777 if is_granted else 0o777)


@pytest.mark.parametrize("is_granted", [False, True])
def test_cap_sys_admin_decides_whether_trusted_attributes_are_listed(
    single_node, tmp_path, is_granted
):
    with mount_twice(single_node, tmp_path, "--allow-other") as (left, right):
        os.setxattr(right, "trusted.name", b"value")
        command = [sys.executable, "-c", "import os; print(*os.listxattr('.'))"]
        output = run_program(*make_capability_prefix("sys_admin", is_granted), *command,
                             directory=left)
        assert output.split() == (["trusted.name"] if is_granted else [])
