"""Slow clients, connection floods and excess load exhaust neither memory nor descriptors."""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import minitx
import pytest

from promises import overload
from promises.environment import PYTHON_PATH
from promises.probes import STALLED_READER, check_service

DESCRIPTOR_LIMIT = 512


@pytest.mark.parametrize("replica_count", [1, 3])
def test_clients_that_never_read_leave_memory_bounded(start_cluster, replica_count):
    cluster = start_cluster(
        replica_count, node_size=overload.NODE_SIZE, settings=overload.BUFFER_SETTINGS
    )
    with contextlib.ExitStack() as stack:
        readers = []
        for _ in range(6):
            readers.append(stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", STALLED_READER, cluster.cluster_file], bufsize=0,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={"PYTHONPATH": PYTHON_PATH},
            )))
            stack.callback(readers[-1].kill)
            assert readers[-1].stdout.readline() == b"\n"
        # The node is paused while the requests are sent, so no reader can consume a reply.
        for server in cluster.get_replicas(0):
            server.send_signal(signal.SIGSTOP)
        for reader in readers:
            reader.stdin.write(b"\n")
        for reader in readers:
            assert os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1])
        for server in cluster.get_replicas(0):
            server.send_signal(signal.SIGCONT)
        with minitx.connect(cluster.cluster_file) as client:
            for _ in range(10):
                check_service(client.create_session())
                time.sleep(0.1)
        assert overload.get_peak_resident_bytes(cluster) <= overload.MAX_RESIDENT_BYTES


@pytest.mark.parametrize("use_tls", [False, True], ids=["plain", "tls"])
def test_flood_of_silent_connections_leaves_descriptors_for_storage(start_cluster, use_tls):
    cluster = start_cluster(use_tls=use_tls, descriptor_limit=DESCRIPTOR_LIMIT)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with minitx.connect(cluster.cluster_file) as client, contextlib.ExitStack() as flood:
        session = client.create_session()
        check_service(session)
        for index in range(3 * DESCRIPTOR_LIMIT):
            for server in (cluster.replicas[0], cluster.managers[0]):
                with contextlib.suppress(ConnectionError):
                    flood.enter_context(server.connect_socket()).send(b"\x16" * (index % 2))
        # Enough data for several checkpoints and new log files.
        for _ in range(40):
            check_service(session, length=1 << 20)
        with minitx.connect(cluster.cluster_file, timeout=30.0) as new_client:
            check_service(new_client.create_session())
        assert overload.get_peak_resident_bytes(cluster) <= overload.MAX_RESIDENT_BYTES
    cluster.wait_until_healthy()


def test_excess_load_leaves_memory_bounded_and_results_correct(tmp_path):
    result = overload.measure_overload(
        tmp_path / "cluster", replica_count=3, seconds=1, workload=overload.WORKLOADS["kv"]
    )
    assert list(result.check_safety()) == []
    assert result.overloaded_rate > 0
