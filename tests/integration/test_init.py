"""From a host list to a running cluster."""

import tomllib

import pytest
from local_cluster import run_minitx
from loopback_hosts import reserve_hosts


def load_cluster_file(directory):
    return tomllib.loads((directory / "cluster.toml").read_text())


def test_init_spreads_replicas_and_managers_over_zones(tmp_path):
    hosts_file = tmp_path / "hosts.txt"
    hosts_file.write_text("".join(f"host{index}.invalid zone{index // 2}\n" for index in range(6)))
    run_minitx("init", "--dir", tmp_path, "--hosts-file", hosts_file, "--nodes", 12,
               "--etcd", "https://etcd.invalid:2379")
    config = load_cluster_file(tmp_path)
    assert [manager["address"] for manager in config["managers"]] == [
        f"host{index}.invalid:7400" for index in (0, 2, 4)
    ]
    for node in config["nodes"]:
        assert len({replica["zone"] for replica in node["replicas"]}) == 3
    for name in ("client.pem", "cluster.pem"):
        assert (tmp_path / config["credentials_directory"] / name).stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["--hosts", "a,b"], "replica_count=3 requires as many hosts"),
        (["--hosts", "a,b:7000,c"], 'invalid host "b:7000"'),
        (["--hosts", "a,b,c", "--manager-hosts", "a,a"], "already has a manager"),
        (["--hosts", "a,b,c", "--node-size", "1000"], "invalid node size"),
        (["--hosts", "a,b,c", "--etcd", "a:2379"], "invalid etcd endpoint"),
        ([], "--hosts"),
    ],
)
def test_init_rejects_bad_input_and_writes_nothing(tmp_path, arguments, expected_message):
    result = run_minitx("init", "--dir", tmp_path, "--nodes", 1, *arguments, check=False)
    assert result.returncode == 2 and expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_each_host_starts_with_one_command(allocate_cluster, replica_count):
    cluster = allocate_cluster()
    *hosts, new_host = reserve_hosts(4)
    run_minitx("init", "--dir", cluster.directory, "--hosts", ",".join(hosts), "--tls",
               "--nodes", 3, "--replicas", replica_count, "--data-root", cluster.directory,
               "--base-port", 7600)
    assert f'"{hosts[0]}:7600"' in cluster.cluster_file.read_text()
    for host in reversed(hosts):
        cluster.start("--format", "--host", host)
    cluster.wait_until_healthy()
    cluster.run("exec", "write 0 0 a", "write 1 0 b", "write 2 0 c")
    assert run_minitx("init", "--dir", cluster.directory, "--hosts", hosts[0], "--nodes", 1,
                      check=False).returncode == 1
    if replica_count == 3:
        cluster.stop("--kill", "--host", hosts[2])
        assert f"host {hosts[2]}: all 3 replicas are down" in cluster.run("status").stdout
        cluster.run("replace", "--host", hosts[2], "--with", new_host)
        cluster.wait_until_healthy()
    result = cluster.run("exec", "read 0 0 1", "read 1 0 1", "read 2 0 1", "--raw")
    assert result.stdout == "abc"
