"""A host with a manager and replicas is rebuilt under its address, and the former one returns."""

import contextlib
import itertools
import json
import shutil

import pytest

from local_cluster import wait_until
from promises.cluster import Cluster, ClusterOptions
from promises.network import can_create_namespaces, run_ip_commands
from promises.server import Server

OPTIONS = ClusterOptions(replica_count=3, manager_count=3, use_fault_disks=False)


def start_rebuilt_host(cluster, former_host, rebuilt_host, resources):
    """Runs the servers of `former_host` on `rebuilt_host`, with empty directories."""
    directory = cluster.directory / "rebuilt"
    shutil.copytree(cluster.directory / "credentials", directory / "credentials")
    cluster_file = directory / "cluster.toml"
    data_root = cluster.get_data_root()
    text = cluster.cluster_file.read_text()
    cluster_file.write_text(text.replace(str(data_root), str(directory / data_root.name)))
    commands = ["address flush dev eth0", f"address add {former_host.address}/24 dev eth0"]
    run_ip_commands(commands, rebuilt_host.namespace)
    for former in cluster.get_host_servers(former_host):
        command = [*former.command[:-1], str(cluster_file)]
        server = Server(former.name, rebuilt_host, command, directory)
        resources.enter_context(contextlib.closing(server)).start_process()


def get_status(cluster, host):
    return json.loads(cluster.execute_command("status", "--json", host=host).stdout)


def get_modification_time(manager):
    return max(path.stat().st_mtime_ns for path in manager.data_directory.glob("manager-*"))


def read_after_partition(cluster, resources):
    """Returns what one side reads after the other has committed `new`, or None after a failure."""
    cluster.wait_until_healthy()
    cluster.run_command("write", 0, 0, "old", "--timeout", "60s")
    first_host, second_host, former_host, fourth_host, rebuilt_host = cluster.hosts[:5]
    network = cluster.get_network()
    network.block_ports([(former_host, host) for host in cluster.hosts if host != former_host])
    start_rebuilt_host(cluster, former_host, rebuilt_host, resources)
    wait_until(lambda: get_status(cluster, first_host)["healthy"], "the rebuilt host")

    former_replicas = [each for each in cluster.replicas if each.host == former_host]
    for replica in former_replicas:
        replica.kill_process()
    pairs = [(former_host, second_host), (former_host, rebuilt_host), (rebuilt_host, first_host),
             (rebuilt_host, fourth_host)]
    old_time = get_modification_time(cluster.managers[2])
    network.block_ports(pairs)
    wait_until(lambda: get_modification_time(cluster.managers[2]) != old_time, "the former manager")
    wait_until(lambda: all(each["role"] != "down" and not each.get("problem")
                           for each in get_status(cluster, first_host)["managers"]), "three voters")
    network.block_ports([*pairs, *itertools.product([second_host], [first_host, fourth_host])])
    for replica in former_replicas:
        replica.start_process()
    if cluster.execute_command(
        "write", 0, 0, "new", "--timeout", "30s", host=first_host
    ).returncode != 0:
        return None
    return cluster.execute_command(
        "read", 0, 0, 3, "--raw", "--timeout", "30s", host=second_host
    ).stdout or None


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_former_manager_gives_a_node_no_second_majority(tmp_path):
    with Cluster(tmp_path, OPTIONS) as cluster, contextlib.ExitStack() as resources:
        value = read_after_partition(cluster, resources)
    assert value != "old"
