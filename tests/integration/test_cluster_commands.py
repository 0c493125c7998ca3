"""`up` and `config` beside a failed disk, and with unusual settings."""

import minitx
import pytest
from local_cluster import list_replicas, run_minitx
from loopback_hosts import reserve_hosts


@pytest.mark.parametrize("log_name", ["node-0-0.log", "proxy.log"])
def test_up_starts_the_other_processes_if_a_log_does_not_open(start_cluster, log_name):
    cluster = start_cluster(2, 1)
    cluster.stop()
    [log_path] = cluster.directory.rglob(log_name)
    log_path.unlink()
    log_path.mkdir()
    result = run_minitx("up", "--dir", cluster.directory, check=False)
    log_path.rmdir()
    assert result.returncode == 1 and str(log_path) in result.stderr
    assert list_replicas(cluster.get_status())[1]["role"] != "down"


def test_smallest_buffer_limit_serves(start_cluster):
    cluster = start_cluster(1, 3)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "1MiB"')
    cluster.start()
    cluster.stop("--node", 0, "--replica", 2)
    data = bytes(range(256)) * 512
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for index in range(32):
            transaction = minitx.Minitransaction().write(0, index * len(data), data)
            assert session.execute(transaction, timeout=60).committed
    cluster.start()
    cluster.wait_until_healthy()
    assert cluster.run("read", 0, 0, 32 * len(data), "--raw", text=False).stdout == 32 * data
    smaller_file = cluster.directory / "smaller.toml"
    smaller_file.write_text(cluster.cluster_file.read_text().replace('"1MiB"', '"1023KiB"'))
    result = run_minitx("config", "--cluster", smaller_file, check=False)
    assert result.returncode == 2 and "below the minimum of 1MiB" in result.stderr


def test_request_above_the_buffer_limit_commits_or_names_the_limit(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "1MiB"')
    cluster.start()
    message = ""
    with minitx.connect(cluster.cluster_file) as client:
        try:
            transaction = minitx.Minitransaction().write(0, 0, bytes(4 << 20))
            client.create_session().execute(transaction, timeout=3)
        except minitx.Error as error:
            message = str(error)
    assert not message or "max_buffer_bytes" in message


def test_config_refuses_the_port_of_a_server_as_proxy_port(allocate_cluster):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--hosts", reserve_hosts(1)[0], "--nodes", 1,
               "--replicas", 1, "--base-port", 7400, "--data-root", cluster.directory / "data")
    cluster.add_settings("proxy_port = 7401")
    result = cluster.run("config", check=False)
    assert result.returncode == 2 and "proxy_port=7401 is the port of node 0" in result.stderr


def test_request_that_its_header_takes_over_the_buffer_limit_is_retried(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.stop()
    cluster.add_settings('max_buffer_bytes = "1MiB"')
    cluster.start()
    with minitx.connect(cluster.cluster_file) as client:
        transaction = minitx.Minitransaction().write(0, 0, b"x" * (1 << 20))
        try:
            assert client.create_session().execute(transaction, timeout=3).committed
        except minitx.AbortedError as error:
            assert "max_buffer_bytes" in str(error)
