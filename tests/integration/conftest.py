"""Fixtures that start local clusters and mounts, and always stop them."""

import itertools
import shutil

import pytest
from local_cluster import LocalCluster
from mounts import mount_twice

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


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


@pytest.fixture
def mount_mode():
    """A key of MOUNT_MODES, which with_mount_modes replaces."""
    return "default"


@pytest.fixture
def mount_points(start_cluster, tmp_path, mount_mode):
    """Two mounts of an empty file system on three nodes."""
    with mount_twice(start_cluster(replica_count=1), tmp_path, mode=mount_mode) as roots:
        yield roots


@pytest.fixture
def file_paths(single_node, tmp_path, mount_mode):
    """The paths of one empty file on two mounts."""
    with mount_twice(single_node, tmp_path, mode=mount_mode) as (left, right):
        (left / "file").touch()
        yield left / "file", right / "file"
