"""The harness keeps concurrent tests from choosing the same ports."""

import errno
import re
import socket

import pytest
from local_cluster import RESERVATION_HOST, run_minitx


def test_ports_of_a_restored_cluster_are_reserved_before_its_start(start_cluster, allocate_cluster):
    source, restored = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    source.run("backup", "--output", source.directory / "backup")
    run_minitx("restore", "--from", source.directory / "backup", "--dir", restored.directory)
    ports = re.findall(r'"127\.0\.0\.1:(\d+)"', restored.cluster_file.read_text())
    assert ports
    for port in ports:
        with socket.socket() as probe, pytest.raises(OSError) as error:
            probe.bind((RESERVATION_HOST, int(port)))
        assert error.value.errno == errno.EADDRINUSE
