"""Clusters made by `minitx init`, whose hosts are loopback addresses."""

import random

from local_cluster import run_minitx


def choose_hosts(count=3):
    """The subnet is random, so that concurrent tests can use the same ports."""
    subnet = f"127.{random.randrange(1, 256)}.{random.randrange(256)}"
    return [f"{subnet}.{index + 1}" for index in range(count)]


def start_on_hosts(cluster, hosts, *init_arguments):
    """Initializes and starts a LocalCluster of two nodes."""
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
        "--nodes", 2, "--hosts", ",".join(hosts), *init_arguments,
    )
    cluster.start("--format")
    return cluster
