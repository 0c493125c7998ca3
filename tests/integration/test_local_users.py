"""What another user of the same machine can do to a cluster without credentials."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from local_cluster import LocalCluster, kill_process, run_minitx, wait_until

import minitx

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")

OTHER_USER_ID = 65533
WRITE_AND_READ = """
try:
    with minitx.connect(sys.argv[1], timeout=10) as client:
        transaction = minitx.Minitransaction().read(0, 0, 6).write(0, 0, b"other!")
        print(client.create_session().execute(transaction).reads[0].decode())
except minitx.Error as error:
    print(type(error).__name__, error)
"""


@pytest.fixture
def cluster():
    """Unlike with tmp_path, every user can read its cluster.toml."""
    cluster = LocalCluster(tempfile.mkdtemp())
    cluster.directory.chmod(0o755)
    try:
        cluster.start("--nodes", 1, "--replicas", 1)
        cluster.cluster_file.chmod(0o644)
        cluster.run("write", 0, 0, "secret")
        yield cluster
    finally:
        cluster.stop("--kill")
        shutil.rmtree(cluster.directory)


@contextlib.contextmanager
def run_as_other_user(program, *arguments):
    """Yields the Popen of a Python program, which loads its modules before it changes the user."""
    prelude = (
        "import contextlib, encodings.idna, fcntl, os, select, socket, sys, minitx._library\n"
        "minitx._library.load_library()\n"
        f"os.setgroups([]); os.setgid({OTHER_USER_ID}); os.setuid({OTHER_USER_ID})\n"
    )
    command = [sys.executable, "-uc", prelude + program, *map(str, arguments)]
    environment = {**os.environ, "PYTHONPATH": str(Path(minitx.__file__).parents[1])}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          env=environment) as process:
        try:
            yield process
        finally:
            process.kill()


def write_as_other_user(cluster_file):
    with run_as_other_user(WRITE_AND_READ, cluster_file) as process:
        return process.communicate(timeout=60)[0]


@pytest.mark.parametrize("setting", ["use_proxy = false", "always_relay_local_clients = true"])
def test_only_the_owner_of_the_cluster_file_gets_access(cluster, setting):
    cluster.stop()
    os.chown(cluster.directory, OTHER_USER_ID, -1)
    cluster.add_settings(setting)
    cluster.start()
    own_copy = cluster.directory / "copy.toml"
    shutil.copy(cluster.cluster_file, own_copy)
    os.chown(own_copy, OTHER_USER_ID, -1)
    for cluster_file in [cluster.cluster_file, own_copy]:
        output = write_as_other_user(cluster_file)
        assert output.startswith("PermissionDeniedError") and "serves only root" in output
    assert cluster.run("read", 0, 0, 6, "--raw").stdout == "secret"

    cluster.stop()
    os.chown(cluster.cluster_file, OTHER_USER_ID, -1)
    cluster.start()
    assert write_as_other_user(cluster.cluster_file) == "secret\n"


def test_credentials_share_an_existing_cluster_with_a_group(cluster, tmp_path):
    cluster.stop()
    run_minitx("init", "--dir", tmp_path, "--tls", "--nodes", 1, "--replicas", 1,
               "--hosts", "127.0.0.1")
    client_file = Path(shutil.move(tmp_path / "credentials", cluster.directory)) / "client.pem"
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text('credentials_directory = "credentials"\n' + text)
    cluster.start()
    assert write_as_other_user(cluster.cluster_file).startswith("PermissionDeniedError")
    os.chown(client_file, -1, OTHER_USER_ID)
    client_file.chmod(0o640)
    assert write_as_other_user(cluster.cluster_file) == "secret\n"


def test_a_process_sends_nothing_to_the_port_of_another_user(cluster):
    manager = cluster.get_status()["managers"][0]
    kill_process(manager["pid"])
    # The replica connects too, so the listener reads every connection until its input closes.
    program = """
host, port = sys.argv[1].split(":")
listener = socket.create_server((host, int(port)))
print("listening")
while listener in select.select([listener, sys.stdin], [], [])[0]:
    print(listener.accept()[0].recv(4096))
"""
    with run_as_other_user(program, manager["address"]) as listener:
        assert listener.stdout.readline() == "listening\n"
        assert listener.stdout.readline() == "b''\n"
        assert f"server_uid={OTHER_USER_ID}" in cluster.run("status", check=False).stdout
        listener.stdin.close()
        assert set(listener.stdout.readlines()) == {"b''\n"}


@pytest.mark.parametrize("suffix, is_listening", [("", True), ("", False), ("-0", True)])
def test_another_user_cannot_keep_the_processes_from_starting(cluster, suffix, is_listening):
    cluster.stop()
    cluster.add_settings("always_relay_local_clients = true")
    program = f"""
holder = socket.socket(socket.AF_UNIX)
holder.bind("\\0{cluster.get_proxy_socket_name()}{suffix}")
if {is_listening}:
    holder.listen()
for path in sys.argv[1:]:
    with contextlib.suppress(PermissionError):
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
print("ready")
sys.stdin.read()
"""
    with run_as_other_user(program, cluster.directory, *cluster.directory.iterdir()) as holder:
        assert holder.stdout.readline() == "ready\n"
        cluster.start()
        maps = Path(f"/proc/{cluster.get_primary(0)['pid']}/maps")
        wait_until(lambda: "minitx-rings" in maps.read_text(), "the replica's ring to the proxy")
        assert cluster.run("read", 0, 0, 6, "--raw").stdout == "secret"
    assert "already running" in cluster.run("proxy", check=False).stderr
    cluster.stop()
    assert cluster.get_proxy_socket_name() not in Path("/proc/net/unix").read_text()
