"""Root, the service user and other users on one host, in unusual but legal layouts."""

import contextlib
import fcntl
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, REPOSITORY, kill_process, run_minitx, run_program, wait_until
from loopback_hosts import reserve_hosts
from mounts import pause_process, requires_fuse, start_script
from test_local_users import run_as_other_user, write_as_other_user
from test_root_commands import create_service_link

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")

USER_ID = 65532
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
SHAPE = ["--nodes", 1, "--replicas", 1, "--node-size", "16MiB"]


@pytest.fixture
def tmp_path():
    """Every user can enter it."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)


@pytest.fixture
def cluster(allocate_cluster):
    """Its directory is empty, and belongs to the service user."""
    cluster = allocate_cluster()
    cluster.directory.mkdir()
    os.chown(cluster.directory, USER_ID, USER_ID)
    return cluster


def initialize_cluster(cluster, *arguments):
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, *SHAPE,
               "--hosts", reserve_hosts(1)[0], *arguments)


def start_as_user(cluster, *prefix):
    program = shutil.copy(MINITX, cluster.directory.parent)
    run_program(*AS_USER, *prefix, program, "up", "--format", "--dir", cluster.directory)


def test_root_reaches_the_servers_of_a_cluster_that_it_has_initialized(cluster):
    initialize_cluster(cluster)
    start_as_user(cluster)
    cluster.run("write", 0, 0, "x")


def test_replicas_of_root_share_no_file_and_no_tag_with_the_proxy_of_a_user(cluster):
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 1,
               "--node-size", "16MiB", "--hosts", reserve_hosts(1)[0])
    cluster.add_settings("always_relay_local_replicas = true")
    start_as_user(cluster)
    for replica in cluster.get_replicas(0):
        kill_process(replica["pid"])
    cluster.start()
    assert Path(f"/proc/{cluster.find_proxy_pid()}").stat().st_uid == USER_ID
    cluster.run("write", 0, 0, "x")
    (log_file,) = cluster.directory.glob("proxy*.log")
    wait_until(lambda: "publishes no ballot tag" in log_file.read_text(), "the proxy's refusal")
    wait_until(lambda: not list(cluster.directory.glob("*/host.journal*")), "the links' removal")


def test_command_lock_of_root_does_not_block_the_service_user(cluster):
    os.chown(cluster.directory, 0, USER_ID)
    cluster.directory.chmod(0o775)
    initialize_cluster(cluster)
    os.chown(cluster.cluster_file, USER_ID, USER_ID)
    cluster.stop()
    start_as_user(cluster)


def test_servers_in_a_user_namespace_admit_no_unmapped_user(cluster):
    initialize_cluster(cluster)
    cluster.add_settings("use_proxy = false")
    os.chown(cluster.cluster_file, 0, 0)
    start_as_user(cluster, "unshare", "--map-current-user")
    own_copy = shutil.copy(cluster.cluster_file, cluster.directory / "copy.toml")
    os.chown(own_copy, USER_ID, USER_ID)
    assert "serves only root" in write_as_other_user(own_copy)


def test_servers_of_the_overflow_user_in_a_user_namespace_serve(allocate_cluster):
    cluster = allocate_cluster()
    initialize_cluster(cluster)
    cluster.add_settings("use_proxy = false")
    command = ["unshare", "--map-user=65534", MINITX, "up", "--format", "--timeout", "10s"]
    result = subprocess.run([*command, "--dir", cluster.directory], capture_output=True, text=True,
                            timeout=60)
    assert "started node 0" in (cluster.directory / "node-0-0.log").read_text()
    assert "every unmapped user as server_uid=65534" in result.stdout + result.stderr
    with expect_known_bug("FORCE4"):
        assert result.returncode == 0, result.stderr


def test_root_without_the_capability_to_change_owners_starts_a_cluster(cluster):
    run_program("setpriv", "--bounding-set=-chown", MINITX, "up", "--dir", cluster.directory,
                *SHAPE)


def test_down_works_on_a_read_only_data_root(cluster):
    cluster.start(*SHAPE)
    script = 'mount --bind -o ro "$1" "$1" && "$2" down --dir "$1"'
    assert "stopped 2" in run_program("unshare", "--mount", "sh", "-c", script, "sh",
                                      cluster.directory, MINITX)


def test_backup_stays_private_in_a_directory_of_another_user(cluster, tmp_path):
    cluster.start(*SHAPE)
    cluster.stop("--manager", 0)
    node_directory = tmp_path / "backup" / "node-0"
    command = [MINITX, "backup", "--cluster", cluster.directory, "--output", node_directory.parent]
    with subprocess.Popen(command) as backup:
        # The command has checked its output directory once it has an event loop.
        wait_until(lambda: "eventpoll" in run_program("find", f"/proc/{backup.pid}/fd",
                                                      "-ignore_readdir_race", "-printf", "%l"),
                   "the start of the backup")
        node_directory.mkdir(parents=True)
        os.chown(node_directory, USER_ID, USER_ID)
        cluster.start()
    assert {path.stat().st_uid for path in node_directory.iterdir()} == {0}


def test_root_reads_no_secret_through_a_link_of_another_user(cluster):
    initialize_cluster(cluster, "--tls")
    path = cluster.directory / "credentials/client.pem"
    create_service_link(path, f"{path}.original")
    assert "does not belong to root" in cluster.run("read", 0, 0, 1, check=False).stderr


def test_root_writes_no_journal_through_a_link_of_another_user(cluster, tmp_path):
    cluster.start(*SHAPE)
    create_service_link(tmp_path / "link", tmp_path / "target")
    result = run_minitx("bench", "fs", "--cluster", cluster.directory, "--duration", "100ms",
                        "--journal", tmp_path / "link", check=False)
    assert "does not belong to root" in result.stderr and not (tmp_path / "target").exists()


def test_root_mounts_nothing_through_a_link_of_another_user(cluster, tmp_path):
    initialize_cluster(cluster)
    (tmp_path / "target").mkdir()
    create_service_link(tmp_path / "link", tmp_path / "target")
    result = cluster.run("fs", "mount", tmp_path / "link", check=False)
    assert "does not belong to root" in result.stderr


def test_cluster_file_that_is_removed_during_its_read_keeps_its_owner(cluster, tmp_path):
    initialize_cluster(cluster)
    text = cluster.cluster_file.read_text().replace('"node-0-0"', f'"{tmp_path}/target"')
    pipe_path = cluster.directory / "pipe.toml"
    os.mkfifo(pipe_path)
    os.chown(pipe_path, USER_ID, USER_ID)
    with subprocess.Popen([MINITX, "format", "--cluster", pipe_path]) as command:
        with open(pipe_path, "w") as pipe:
            pipe_path.unlink()
            pipe.write(text)
    assert command.returncode == 1 and not (tmp_path / "target").exists()


def test_owner_of_the_cluster_file_cannot_make_root_write_elsewhere(cluster, tmp_path):
    initialize_cluster(cluster)
    target = tmp_path / "target"
    target.mkdir()
    text = cluster.cluster_file.read_text()
    assert '"node-0-0"' in text
    cluster.cluster_file.write_text(text.replace('"node-0-0"', f'"{target}"'))
    os.chown(cluster.cluster_file, USER_ID, USER_ID)
    old_paths = set(tmp_path.iterdir())
    for arguments in [["format"], ["up"], ["up", "--format"], ["node", "--node", 0]]:
        assert f"user_id={USER_ID}" in cluster.run(*arguments, check=False).stderr
    assert target.stat().st_mode & 0o777 == 0o755
    assert not list(target.iterdir())
    assert set(tmp_path.iterdir()) == old_paths


@pytest.mark.parametrize("name", ["node-0-0.lock", "node-0-0"])
def test_descriptor_from_before_the_upgrade_blocks_no_replica(cluster, name):
    """Up to release 0.3.0, any user could open these."""
    cluster.start(*SHAPE)
    cluster.stop()
    is_file = (cluster.directory / name).is_file()
    with contextlib.ExitStack() as stack:
        descriptor = os.open(cluster.directory / name, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        (fcntl.lockf if is_file else fcntl.flock)(descriptor, fcntl.LOCK_SH)
        result = cluster.run("up", check=False)
        with contextlib.nullcontext() if is_file else expect_known_bug("HOST13"):
            assert result.returncode == 0, result.stderr


def test_search_for_the_proxy_connects_to_no_socket_of_another_user(cluster, tmp_path):
    initialize_cluster(cluster)
    program = f"""
listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0{cluster.get_proxy_socket_name()}.0123456789abcdef")
listener.listen()
print("ready")
sys.stdin.read()
print(len(select.select([listener], [], [], 0)[0]))
"""
    with run_as_other_user(program) as holder:
        assert holder.stdout.readline() == "ready\n"
        cluster.start("--format")
        assert holder.communicate(timeout=60)[0] == "0\n"


def test_down_leaves_another_cluster_on_the_same_data_root(cluster, tmp_path):
    initialize_cluster(cluster)
    cluster.start("--format")
    run_minitx("init", "--dir", tmp_path / "other", "--data-root", cluster.directory, *SHAPE,
               "--hosts", reserve_hosts(1)[0])
    assert "stopped 0" in run_minitx("down", "--dir", tmp_path / "other").stdout
    cluster.run("write", 0, 0, "x")


@pytest.mark.parametrize("name", ["node-0-0.lock", "manager-0.lock"])
def test_down_fails_if_a_process_without_its_lock_file_runs(cluster, tmp_path, name):
    cluster.start(*SHAPE)
    (cluster.directory / name).rename(tmp_path / name)
    result = cluster.run("down", check=False)
    (tmp_path / name).rename(cluster.directory / name)
    assert result.returncode == 1 and "still answers" in result.stderr


def test_package_keeps_an_existing_group_and_the_modes_of_its_directories(tmp_path):
    for name in ["usr", "dev", "etc/minitx", "var/lib", "var/cache/ldconfig"]:
        (tmp_path / name).mkdir(parents=True)
    for name in ["bin", "sbin", "lib", "lib64"]:
        (tmp_path / name).symlink_to(f"usr/{name}")
    (tmp_path / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\n")
    (tmp_path / "etc/group").write_text("root:x:0:\nminitx:x:990:\n")
    (tmp_path / "etc/minitx").chmod(0o750)
    shutil.copy(REPOSITORY / "packaging/postinst", tmp_path)
    script = 'mount --bind -o ro /usr "$1/usr" && chroot "$1" sh /postinst configure 0.3.0'
    run_program("unshare", "--mount", "sh", "-c", script, "sh", tmp_path)
    attributes = (tmp_path / "etc/minitx").stat()
    assert (attributes.st_uid, attributes.st_mode & 0o777) == (0, 0o750)
    assert (tmp_path / "var/lib/minitx").stat().st_gid == 990


def redirect_data_directory(cluster, name, target):
    text = cluster.cluster_file.read_text()
    assert f'"{name}"' in text
    cluster.cluster_file.write_text(text.replace(f'"{name}"', f'"{target}"'))
    os.chown(cluster.cluster_file, USER_ID, USER_ID)


@pytest.mark.parametrize("name", ["manager-0", "node-0-0"])
def test_no_command_of_root_creates_a_file_where_the_cluster_file_points(cluster, tmp_path, name):
    initialize_cluster(cluster)
    private = tmp_path / "private"
    private.mkdir(mode=0o700)
    redirect_data_directory(cluster, name, private / "new" / name)
    for arguments in [
        ["format"], ["up"], ["up", "--format"], ["down"], ["down", "--kill"], ["config"],
        ["manager"] if name == "manager-0" else ["node", "--node", 0],
    ]:
        cluster.run(*arguments, check=False)
        assert not list(private.iterdir()), arguments


@pytest.mark.parametrize("parent_name", ["private", "cluster-0"])
def test_down_signals_no_other_program(cluster, tmp_path, parent_name):
    script = """
        import fcntl, sys
        file = open(sys.argv[1], "w")
        fcntl.lockf(file, fcntl.LOCK_EX)
        print(input("locked\\n"))
    """
    initialize_cluster(cluster)
    (tmp_path / "private").mkdir(mode=0o700)
    redirect_data_directory(cluster, "node-0-0", tmp_path / parent_name / "service")
    with start_script(script, tmp_path / parent_name / "service.lock") as holder:
        assert holder.stdout.readline() == "locked\n"
        assert "stopped 0" in cluster.run("down").stdout
        assert holder.communicate("running\n", timeout=60)[0] == "running\n"


def test_a_cluster_file_of_another_user_stops_no_server_of_root(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    copy = shutil.copy(cluster.cluster_file, cluster.directory / "copy.toml")
    os.chown(copy, USER_ID, USER_ID)
    assert f"user_id={USER_ID}" in run_minitx("down", "--cluster", copy, check=False).stderr
    cluster.run("status", "--check")


def test_a_cluster_file_of_another_user_stops_no_proxy_of_root(cluster, start_cluster):
    other = start_cluster(node_count=1, replica_count=1)
    copy = shutil.copy(other.cluster_file, cluster.directory / "copy.toml")
    os.chown(copy, USER_ID, USER_ID)
    assert "root stops only a proxy" in run_minitx("down", "--cluster", copy, check=False).stderr
    assert other.get_proxy_socket_name() in Path("/proc/net/unix").read_text()


def test_root_creates_no_temporary_file_through_a_link_of_another_user(cluster, tmp_path):
    cluster.start(*SHAPE)
    cluster.run("fs", "format")
    (tmp_path / "private").mkdir()
    os.utime(tmp_path / "private", ns=(0, 0))
    create_service_link(tmp_path / "link", tmp_path / "private")
    result = cluster.run("fs", "check", "--temporary-directory", tmp_path / "link", check=False)
    assert "does not belong to root" in result.stderr
    assert (tmp_path / "private").stat().st_mtime_ns == 0


def test_another_user_cannot_block_an_edit_of_the_cluster_file(cluster):
    cluster.start(*SHAPE)
    old_paths = set(cluster.directory.iterdir())
    program = f"""
for path in ["{cluster.directory}", "{cluster.cluster_file}"]:
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
print("ready")
sys.stdin.read()
"""
    with run_as_other_user(program) as holder:
        assert holder.stdout.readline() == "ready\n"
        cluster.run("enlarge", "--size", "32MiB")
    assert "32MiB" in cluster.cluster_file.read_text()
    assert set(cluster.directory.iterdir()) == old_paths


@requires_fuse
def test_root_mounts_on_the_directory_that_it_has_checked(cluster, tmp_path):
    cluster.start(*SHAPE)
    mount_point, private = tmp_path / "mount", tmp_path / "private"
    moved = tmp_path / "mount.original"
    for directory in [mount_point, private]:
        directory.mkdir()
    command = [MINITX, "fs", "mount", "--cluster", cluster.cluster_file, mount_point]
    with contextlib.ExitStack() as stack:
        with pause_process(cluster.get_primary(0)["pid"]):
            mount = stack.enter_context(subprocess.Popen(command))
            stack.callback(mount.terminate)
            # The command has checked its mount point once it has an event loop.
            wait_until(lambda: "eventpoll" in run_program(
                "find", f"/proc/{mount.pid}/fd", "-ignore_readdir_race", "-printf", "%l"
            ), "the start of the client")
            create_service_link(mount_point, private)
        wait_until(lambda: os.path.ismount(moved) or os.path.ismount(private), "the mount")
        assert not os.path.ismount(private)
    assert mount.returncode == 0 and moved.is_dir() and not os.path.ismount(moved)
