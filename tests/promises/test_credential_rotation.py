"""Credentials behind the links between hosts, which a cluster on loopback does not have."""

import contextlib
import json
import shutil
import subprocess

import pytest

from promises.cluster import Cluster, ClusterOptions
from promises.environment import MINITX, wait_until
from promises.network import can_create_namespaces


@pytest.mark.skipif(not can_create_namespaces(), reason="needs network namespaces")
def test_links_survive_a_rotation_and_carry_the_read_only_credential(tmp_path):
    # No stall of a busy machine may cause an election.
    options = ClusterOptions(replica_count=3, use_proxies=True, use_fault_disks=False,
                             settings={"primary_timeout": "10s"})
    with Cluster(tmp_path, options) as cluster:
        cluster.wait_until_healthy()
        failure_epoch = cluster.get_status()["failure_epoch"]
        host = cluster.client_hosts[0]

        def read_proxy_logs():
            return [proxy.log_file.read_text() for proxy in cluster.proxies]

        command = [MINITX, "bench", "kv", "--cluster", str(cluster.cluster_file), "--clients", "2",
                   "--rate", "200", "--duration", "5s", "--timeout", "60s", "--json"]
        with subprocess.Popen(host.wrap_command(command), stdout=subprocess.PIPE) as benchmark:
            cluster.run_command("credentials", "add")
            wait_until(lambda: all("changed credentials" in log for log in read_proxy_logs()),
                       "the reload of every proxy")
            wait_until(lambda: cluster.run_command("credentials", "retire", check=False),
                       "the retirement")
            report = json.loads(benchmark.communicate(timeout=120)[0])
        assert report["verified"] and report["error_count"] == 0
        assert cluster.get_status()["failure_epoch"] == failure_epoch
        assert not any("retired" in log for log in read_proxy_logs())

        (tmp_path / "reader/credentials").mkdir(parents=True)
        shutil.copy(cluster.cluster_file, tmp_path / "reader")
        shutil.copy(tmp_path / "credentials/read-only.pem", tmp_path / "reader/credentials")
        # Only a stream through both proxies can then reach a server.
        links = [(host, server.host) for server in cluster.replicas]
        ports = {server.port for server in cluster.replicas}
        with contextlib.ExitStack() as stack:
            for port in ports:
                stack.enter_context(cluster.get_network().drop_packets(list(set(links)), port=port))
            results = [
                subprocess.run(
                    host.wrap_command([MINITX, *words, "--cluster", str(tmp_path / "reader"),
                                       "--timeout", "60s"]),
                    capture_output=True, text=True,
                )
                for words in [["read", "0", "0", "1"], ["write", "0", "0", "x"]]
            ]
        assert results[0].returncode == 0
        assert "the credential is read-only" in results[1].stderr
