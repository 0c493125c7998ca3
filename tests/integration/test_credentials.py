"""The read-only credential, and the rotation of credentials while clients run."""

import contextlib
import errno
import shutil
import subprocess

import pytest
from counter_load import CounterLoad
from local_cluster import LocalCluster, kill_process, run_minitx, wait_until
from loopback_hosts import reserve_hosts
from mounts import mount_file_system, requires_fuse

import minitx

FILE_NAMES = ["cluster.pem", "client.pem", "read-only.pem"]
RELOAD_MESSAGE = "loaded the changed credentials"


@pytest.fixture(params=["use_proxy = false", "always_relay_local_clients = true"],
                ids=["direct", "proxy"])
def cluster(request, allocate_cluster):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--nodes", 3, "--hosts", *reserve_hosts(1),
               "--node-size", "16MiB", "--tls", "--data-root", cluster.directory)
    # No stall of a busy machine may cause an election.
    cluster.add_settings(request.param, 'primary_timeout = "10s"')
    cluster.start("--format")
    return cluster


def copy_files(source, target, *names):
    for name in names:
        shutil.copy(source.directory / "credentials" / name, target.directory / "credentials")


def create_host(cluster, directory, *names):
    """Returns the view of a host that has only cluster.toml and the named credential files."""
    host = LocalCluster(directory)
    (directory / "credentials").mkdir(parents=True)
    shutil.copy(cluster.cluster_file, directory)
    copy_files(cluster, host, *names)
    return host


def wait_for_reloads(cluster, count):
    wait_until(
        lambda: all(log.read_text().count(RELOAD_MESSAGE) >= count
                    for log in cluster.directory.glob("*.log")),
        f"reload {count} of every server",
    )


def can_read(session):
    with contextlib.suppress(minitx.Error):
        return session.execute(minitx.Minitransaction().read(0, 0, 1), timeout=1).committed
    return False


def test_servers_refuse_every_update_of_the_read_only_credential(cluster, tmp_path):
    cluster.run("exec", "write 0 0 first", "write 1 0 other")
    reader = create_host(cluster, tmp_path / "reader", "read-only.pem")
    updates = [
        minitx.Minitransaction().write(0, 0, b"x"),
        minitx.Minitransaction().add(0, 0, 1),
        minitx.Minitransaction().maximize(0, 0, 1 << 62),
        minitx.Minitransaction().allocate(0, 0, 8, count=1),
        minitx.Minitransaction().read(0, 0, 1).write(1, 0, b"x"),
    ]
    read = minitx.Minitransaction().compare(0, 0, b"first").read(0, 0, 8).read(1, 0, 8)
    with minitx.connect(reader.cluster_file) as client:
        session = client.create_session()
        for update in updates:
            for ack in ["early", "durable"]:
                with pytest.raises(minitx.PermissionDeniedError, match="read-only"):
                    session.execute(update, ack=ack, timeout=60)
        kill_process(cluster.get_primary(0)["pid"])
        with pytest.raises(minitx.PermissionDeniedError):
            session.execute(updates[0], timeout=60)
        assert session.execute(read, timeout=60).reads == [b"first\0\0\0", b"other\0\0\0"]
    assert "cluster.pem" in reader.run("status", check=False).stderr

    # The name of the file grants nothing.
    credentials = reader.directory / "credentials"
    text = (credentials / "read-only.pem").read_text().replace("READ-ONLY", "CLIENT")
    (credentials / "read-only.pem").rename(credentials / "client.pem").write_text(text)
    assert "read-only" in reader.run("write", 0, 0, "x", "--timeout", "60s", check=False).stderr


@requires_fuse
def test_the_read_only_credential_mounts_and_inspects_the_file_system(cluster, tmp_path):
    reader = create_host(cluster, tmp_path / "reader", "read-only.pem")
    left, right = tmp_path / "left", tmp_path / "right"
    with mount_file_system(cluster, left), mount_file_system(reader, right):
        (left / "shot/take").mkdir(parents=True)
        for contents in ["first", "second"]:
            (left / "shot/take/frame").write_text(contents)
            assert (right / "shot/take/frame").read_text() == contents
        (left / "shot").rename(left / "scene")
        assert not (right / "shot/take/frame").exists()
        assert [path.name for path in right.glob("*/*/*")] == ["frame"]
        with pytest.raises(OSError) as error:
            (right / "file").touch()
        assert error.value.errno == errno.EROFS
        subprocess.run(["df", right], check=True)
    assert reader.run_json("fs", "check")["inode_count"] == 4
    assert reader.run_json("fs", "usage")["nodes"][0]["available"]


def test_a_rotation_interrupts_only_the_holders_of_the_old_files(cluster, tmp_path):
    administrator = create_host(cluster, tmp_path / "administrator", *FILE_NAMES)
    early, late = (create_host(cluster, tmp_path / name, "client.pem") for name in "ab")
    leaked = [create_host(cluster, tmp_path / name, name) for name in FILE_NAMES]
    with contextlib.ExitStack() as stack:
        load = stack.enter_context(CounterLoad(early))
        late_session, *leaked_sessions = (
            stack.enter_context(minitx.connect(host.cluster_file)).create_session()
            for host in [late, *leaked[1:]]
        )
        assert all(map(can_read, [late_session, *leaked_sessions]))
        failure_epoch = cluster.get_status()["failure_epoch"]

        administrator.run("credentials", "add")
        assert "in progress" in administrator.run("credentials", "add", check=False).stderr
        assert "lack generation" in administrator.run("credentials", "retire", check=False).stderr
        copy_files(administrator, early, "client.pem")
        early.run("read", 0, 0, 1)
        copy_files(administrator, cluster, *FILE_NAMES)
        wait_for_reloads(cluster, 1)
        late.run("read", 0, 0, 1)
        copy_files(administrator, late, "client.pem")

        administrator.run("credentials", "retire")
        copy_files(administrator, early, "client.pem")
        early.run("read", 0, 0, 1)
        copy_files(administrator, cluster, *FILE_NAMES)
        wait_for_reloads(cluster, 2)
        wait_until(lambda: not any(map(can_read, leaked_sessions)), "the end of the old clients")
        load.wait_for_commits()
        wait_until(lambda: can_read(late_session), "a read of the client with both generations")
    assert cluster.get_status()["failure_epoch"] == failure_epoch
    assert leaked[0].run("status", "--check", check=False).returncode != 0
    listings = [host.run("credentials", "list").stdout.split() for host in [early, late, leaked[1]]]
    assert listings[1][1:] == listings[2][1:] + listings[0][1:]


def test_a_damaged_file_leaves_the_loaded_credentials_in_use(cluster):
    path = cluster.directory / "credentials/cluster.pem"
    text = path.read_text()
    path.write_text(text[:len(text) // 2])
    log = cluster.directory / "node-0-0.log"
    wait_until(lambda: "keeping the loaded credentials" in log.read_text(), "the server's error")
    cluster.run("write", 0, 0, "x")
    path.write_text(text)


def test_create_adds_the_read_only_file_to_older_credentials(cluster):
    path = cluster.directory / "credentials/read-only.pem"
    text = path.read_text()
    path.unlink()
    (cluster.directory / "credentials/client.pem").chmod(0o640)
    cluster.run("credentials", "create")
    assert path.read_text() == text and path.stat().st_mode & 0o777 == 0o600
    assert (cluster.directory / "credentials/client.pem").stat().st_mode & 0o777 == 0o640
