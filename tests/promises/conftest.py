"""Loopback clusters that a test reaches from its own process."""

import contextlib
import shutil

import pytest

from promises.cluster import Cluster, ClusterOptions


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that takes ClusterOptions fields and returns a healthy cluster."""
    with contextlib.ExitStack() as stack:

        def start(replica_count=1, use_fault_disks=False, **fields):
            options = ClusterOptions(
                replica_count, use_namespaces=False, use_fault_disks=use_fault_disks, **fields
            )
            stack.callback(shutil.rmtree, tmp_path / "cluster" / "disks", ignore_errors=True)
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", options))
            if use_fault_disks and "disk" not in cluster.get_capabilities():
                pytest.skip("mounting a FUSE file system is not permitted")
            cluster.wait_until_healthy()
            return cluster

        yield start
