"""A failover while the name server drops every query. Runs in its own mount and network namespaces.

Usage: unshare --mount --net python3 silent_name_server.py DIRECTORY SCENARIO
"""

import socket
import sys
import time
from pathlib import Path

import minitx
from local_cluster import LocalCluster, kill_process, list_replicas, run_program, wait_until
from loopback_hosts import start_on_hosts

HOSTS = {f"server{index}.test": f"127.0.1.{index}" for index in (1, 2, 3, 4)}
# Far longer than any wait below, so a step that needs a lookup fails.
RESOLVER_CONFIGURATION = "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"


def replace_system_file(name, directory, text):
    path = directory / name
    path.write_text(text)
    run_program("mount", "--bind", path, f"/etc/{name}")
    return path


def check_failover(cluster, hosts_file, scenario):
    update = minitx.Minitransaction().add(0, 0, 1).add(1, 0, 1)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        if scenario == "replaced_host":
            # No running process has this host in its cluster file.
            cluster.run("replace", "--node", 1, "--replica", 2, "--with", "server4.test")
            cluster.wait_until_healthy()
        replicas = list_replicas(cluster.get_status())
        wait_until(
            lambda: cluster.get_primary(1)["address"].startswith("server2."),
            "the primary of node_id=1 on server2",
        )
        assert session.execute(update, timeout=20).committed
        hosts_file.write_text("")
        if scenario != "killed_replicas":
            kill_process(cluster.find_proxy_pid())
        for replica in replicas:
            if replica["address"].startswith("server2."):
                kill_process(replica["pid"])
        for _ in range(3):
            assert session.execute(update, timeout=20).committed


def check_connect_timeout(cluster):
    # The proxy still knows the addresses.
    cluster.add_settings("use_proxy = false")
    start_time = time.monotonic()
    try:
        minitx.connect(cluster.cluster_file, timeout=0.2)
    except minitx.Error as error:
        assert "timeout_ms=200" in str(error)
    else:
        raise AssertionError("connected without an address")
    assert time.monotonic() - start_time < 20


def check_slow_lookups(cluster, directory):
    """Each lookup first waits 3 s for the name server, and then succeeds from /etc/hosts."""
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:3 attempts:1\n")
    order_file = replace_system_file("nsswitch.conf", directory, "hosts: dns files\n")
    try:
        roles = [manager["role"] for manager in cluster.get_status()["managers"]]
    finally:
        order_file.write_text("hosts: files\n")
    assert roles == ["leader"], roles


def main():
    directory = Path(sys.argv[1])
    run_program("ip", "link", "set", "lo", "up")
    hosts_text = "".join(f"{address} {name}\n" for name, address in HOSTS.items())
    hosts_file = replace_system_file("hosts", directory, hosts_text)
    replace_system_file("resolv.conf", directory, RESOLVER_CONFIGURATION)
    cluster = LocalCluster(directory / "cluster")
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        try:
            start_on_hosts(cluster, list(HOSTS)[:3])
            cluster.wait_until_healthy()
            if sys.argv[2] == "slow_lookups":
                check_slow_lookups(cluster, directory)
            else:
                check_failover(cluster, hosts_file, sys.argv[2])
                check_connect_timeout(cluster)
        finally:
            hosts_file.write_text(hosts_text)
            cluster.stop("--kill")


if __name__ == "__main__":
    main()
