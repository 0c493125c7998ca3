"""Fixtures that start local clusters and always stop them."""

import itertools
import shutil

import pytest
from local_cluster import LocalCluster

LOG_TAIL_LINE_COUNT = 15


@pytest.fixture(params=[1, 3], ids=["1-replica", "3-replicas"])
def replica_count(request):
    return request.param


@pytest.fixture
def allocate_cluster(tmp_path):
    """Returns a function that returns a LocalCluster in a directory that does not exist yet."""
    clusters = []
    indexes = itertools.count()

    def allocate():
        cluster = LocalCluster(tmp_path / f"cluster-{next(indexes)}")
        clusters.append(cluster)
        return cluster

    yield allocate
    for cluster in clusters:
        if cluster.cluster_file.exists():
            cluster.stop("--kill")
        cluster.release_ports()
        # pytest shows this output only if the test fails.
        for log_file in sorted(cluster.directory.glob("*.log")):
            lines = log_file.read_text(errors="replace").splitlines()
            print(f"--- {log_file.name}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
        shutil.rmtree(cluster.directory, ignore_errors=True)


@pytest.fixture
def start_cluster(allocate_cluster):
    """Returns a function that creates and starts a LocalCluster."""

    def start(node_count=3, replica_count=3, node_size="64MiB"):
        cluster = allocate_cluster()
        cluster.start("--nodes", node_count, "--replicas", replica_count, "--node-size", node_size)
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster, replica_count):
    """A running cluster of three 64 MiB nodes; the test runs once per replica count."""
    return start_cluster(replica_count=replica_count)
