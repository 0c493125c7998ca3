"""Clusters made by `minitx init`, whose hosts are loopback addresses."""

from local_cluster import run_minitx

from promises.network import create_loopback_hosts


def reserve_hosts(count=3):
    """Returns addresses on which no concurrent test listens, so that any port is free."""
    return [host.address for host in create_loopback_hosts(count)]


def start_on_hosts(cluster, hosts, *init_arguments):
    """Initializes and starts a LocalCluster of two nodes. Without arguments it has one manager."""
    init_arguments = init_arguments or ("--manager-hosts", hosts[0])
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
        "--nodes", 2, "--hosts", ",".join(hosts), *init_arguments,
    )
    cluster.start("--format")
    return cluster
