"""The credentials of a TLS cluster, on client hosts and from another cluster."""

import re
import shutil
import subprocess

import minitx
import pytest
from local_cluster import REPOSITORY, LocalCluster, kill_process, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts


@pytest.fixture
def cluster(allocate_cluster):
    return start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")


def create_client_host(cluster, directory, credential_file):
    """Returns the view of a host that has only cluster.toml and credential_file."""
    (directory / "credentials").mkdir(parents=True)
    shutil.copy(credential_file, directory / "credentials")
    text = cluster.cluster_file.read_text().replace(str(cluster.directory), str(directory))
    (directory / "cluster.toml").write_text(text)
    return LocalCluster(directory)


def test_the_client_credential_commits_across_a_failover_but_cannot_administer(cluster, tmp_path):
    client_file = cluster.directory / "credentials" / "client.pem"
    host = create_client_host(cluster, tmp_path / "client", client_file)
    data = bytes(range(256)) * 8192
    with minitx.connect(host.cluster_file) as client:
        transaction = minitx.Minitransaction().write(0, 0, data).write(1, 0, data)
        assert client.create_session().execute(transaction).committed
    kill_process(cluster.get_primary(0)["pid"])
    assert host.run("read", 0, 0, len(data), "--raw", "--timeout", "60s", text=False).stdout == data

    result = host.run("status", check=False)
    assert result.returncode != 0
    assert "cluster.pem" in result.stderr


def test_fs_check_takes_a_snapshot_only_with_the_cluster_credential(cluster, tmp_path):
    client_file = cluster.directory / "credentials" / "client.pem"
    host = create_client_host(cluster, tmp_path / "client", client_file)
    host.run("fs", "format")
    assert "as with --offline" in host.run("fs", "check").stderr
    assert "as with --offline" not in cluster.run("fs", "check").stderr


def test_the_credential_of_another_cluster_is_rejected(cluster, tmp_path):
    run_minitx("init", "--dir", tmp_path / "other", "--nodes", 1, "--replicas", 1, "--tls",
               "--hosts", "127.0.0.1")
    other_file = tmp_path / "other" / "credentials" / "client.pem"
    host = create_client_host(cluster, tmp_path / "client", other_file)
    result = host.run("write", 0, 0, "rejected", "--timeout", "3s", check=False)
    assert result.returncode != 0
    assert "certificate differs" in result.stderr
    assert cluster.run("read", 0, 0, 8, "--raw", text=False).stdout == bytes(8)


@pytest.mark.parametrize("name, arguments", [("cluster.pem", ["status"]),
                                             ("client.pem", ["read", 0, 0, 1])])
def test_a_credential_that_other_users_can_access_is_refused(cluster, name, arguments):
    path = cluster.directory / "credentials" / name
    for mode in [0o666, 0o644, 0o660]:
        path.chmod(mode)
        result = cluster.run(*arguments, check=False)
        assert result.returncode == 2 and f"path={path} mode={mode:04o}" in result.stderr
    path.chmod(0o640)
    cluster.run(*arguments)


def test_the_documented_commands_replace_the_credentials(cluster, tmp_path):
    cluster.run("write", 0, 0, "kept")
    directory = cluster.directory / "credentials"
    old_host = create_client_host(cluster, tmp_path / "client", directory / "client.pem")
    assert old_host.run("read", 0, 0, 4, "--raw").stdout == "kept"
    text = (REPOSITORY / "docs/security.md").read_text()
    commands = re.findall(r"^minitx (credentials \w+)", text, re.MULTILINE)
    assert commands == ["credentials add", "credentials retire"]
    for command in commands:
        wait_until(lambda: cluster.run(*command.split(), check=False).returncode == 0, command)
    wait_until(lambda: old_host.run("read", 0, 0, 4, "--timeout", "1s", check=False).returncode,
               "the refusal of the old credential")
    assert cluster.run("read", 0, 0, 4, "--raw", "--timeout", "60s").stdout == "kept"
    # The refusal above could have been a timeout, and must also outlast a restart.
    cluster.stop()
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"
    assert old_host.run("read", 0, 0, 4, "--timeout", "1s", check=False).returncode == 1


def run_handshake(address, *options):
    command = ["openssl", "s_client", "-connect", address, *options]
    return subprocess.run(command, input="", capture_output=True, text=True, timeout=60)


def save_ticket(address, ticket_file):
    command = ["openssl", "s_client", "-connect", address, "-sess_out", ticket_file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL):
        wait_until(ticket_file.exists, "a ticket")


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs the openssl program")
def test_every_server_requires_a_key_exchange(allocate_cluster, tmp_path, monkeypatch):
    configuration = tmp_path / "openssl.cnf"
    configuration.write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = default\n"
        "[default]\nOptions = AllowNoDHEKEX\nMinProtocol = TLSv1.2\nMaxProtocol = TLSv1.3\n"
    )
    monkeypatch.setenv("OPENSSL_CONF", str(configuration))
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")
    addresses = [cluster.get_primary(0)["address"], cluster.get_status()["managers"][0]["address"]]
    ticket_file = tmp_path / "ticket"
    save_ticket(addresses[0], ticket_file)
    for address in addresses:
        options = ["-sess_in", ticket_file, "-allow_no_dhe_kex"]
        result = run_handshake(address, *options)
        assert result.returncode == 0
        assert "Reused, TLSv1.3" in result.stdout and "Temp Key: X25519" in result.stdout
        # With no common group, only a resumption without a key exchange could succeed.
        assert run_handshake(address, *options, "-groups", "P-256").returncode == 1
        assert run_handshake(address, "-tls1_2").returncode == 1
