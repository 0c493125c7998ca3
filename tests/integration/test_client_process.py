"""What a client needs from its process and machine: name resolution and fork."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, run_program, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts

from promises.network import can_create_namespaces

PYTHON_PATH = f"{REPOSITORY / 'python'}:{REPOSITORY / 'tests'}"


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
@pytest.mark.parametrize("scenario", ["killed_replicas", "killed_proxy", "replaced_host"])
def test_a_failover_and_a_connect_timeout_need_no_name_server(tmp_path, scenario):
    script = Path(__file__).with_name("silent_name_server.py")
    run_program("unshare", "--mount", "--net", sys.executable, script, tmp_path, scenario,
                PYTHONPATH=PYTHON_PATH, timeout=300)


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_status_waits_for_slow_name_lookups(tmp_path):
    script = Path(__file__).with_name("silent_name_server.py")
    run_program("unshare", "--mount", "--net", sys.executable, script, tmp_path, "slow_lookups",
                PYTHONPATH=PYTHON_PATH, timeout=300)


CONCURRENT_FORK_SCRIPT = """
import os, signal, sys, threading, minitx

def read_once():
    with minitx.connect(sys.argv[1], timeout=60) as client:
        client.create_session().execute(minitx.Minitransaction().read(0, 0, 1), timeout=60)

def connect_in_new_threads():
    while not is_done:
        thread = threading.Thread(target=read_once)
        thread.start()
        thread.join()

is_done = False
read_once()
threads = [threading.Thread(target=connect_in_new_threads) for _ in range(4)]
for thread in threads:
    thread.start()
exit_codes = set()
for _ in range(300):
    if (pid := os.fork()) == 0:
        signal.alarm(30)
        read_once()
        os._exit(0)
    exit_codes.add(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
    if exit_codes != {0}:
        break
is_done = True
print(exit_codes)
"""


def test_a_child_connects_after_a_fork_during_tls_handshakes(allocate_cluster):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")
    cluster.add_settings("use_proxy = false")
    output = run_program(sys.executable, "-c", CONCURRENT_FORK_SCRIPT, cluster.cluster_file,
                         PYTHONPATH=PYTHON_PATH, timeout=600)
    assert output == "{0}\n"


ORPHAN_SCRIPT = """
import os, sys, minitx
session = minitx.connect(sys.argv[1]).create_session()
session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=60)
if os.fork() != 0:
    print("forked", flush=True)
sys.stdin.read()
"""


def test_a_child_does_not_keep_the_connections_of_its_dead_parent(start_cluster):
    cluster = start_cluster(1, 1)

    def count_connections():
        return cluster.get_primary(0)["statistics"]["connection_count"]

    with subprocess.Popen(
        [sys.executable, "-c", ORPHAN_SCRIPT, cluster.cluster_file], stdin=subprocess.PIPE,
        stdout=subprocess.PIPE, env={**os.environ, "PYTHONPATH": PYTHON_PATH},
    ) as parent:
        assert parent.stdout.readline() == b"forked\n"
        wait_until(lambda: count_connections() == 1, "the parent's connection")
        parent.send_signal(signal.SIGKILL)
        wait_until(lambda: count_connections() == 0, "the close of the parent's connection", 20)


FORK_DURING_CALLS_SCRIPT = """
import os, signal, sys, threading, minitx
client = minitx.connect(sys.argv[1])
increment = minitx.Minitransaction().add(0, 0, 1)
commit_count = 0

def run_increments():
    global commit_count
    session = client.create_session()
    while not is_done:
        commit_count += session.execute(increment, timeout=60).committed

is_done = False
thread = threading.Thread(target=run_increments)
thread.start()
inherited_session = client.create_session()
for _ in range(10):
    if (pid := os.fork()) == 0:
        signal.alarm(30)
        with minitx.connect(sys.argv[1], timeout=60) as own_client:
            session = own_client.create_session()
            try:
                inherited_session.execute(increment)
                os._exit(1)
            except minitx.FailedPreconditionError:
                # The new client may have the descriptor numbers of the inherited one.
                inherited_session.close()
                client.close()
            if (grandchild_pid := os.fork()) == 0:
                sys.exit(0)
            assert os.waitpid(grandchild_pid, 0)[1] == 0
            session.execute(minitx.Minitransaction().add(0, 8, 1), timeout=60)
        sys.exit(0)
    assert os.waitpid(pid, 0)[1] == 0
is_done = True
thread.join()
reads = inherited_session.execute(minitx.Minitransaction().read(0, 0, 8).read(0, 8, 8)).reads
assert [int.from_bytes(data, "little") for data in reads] == [commit_count, 10]
"""


@pytest.mark.parametrize("use_proxy", ["true", "false"])
def test_a_child_that_closes_an_inherited_client_disturbs_no_other(allocate_cluster, use_proxy):
    cluster = start_on_hosts(allocate_cluster(), reserve_hosts(), "--tls")
    cluster.add_settings(f"use_proxy = {use_proxy}")
    run_program(sys.executable, "-c", FORK_DURING_CALLS_SCRIPT, cluster.cluster_file,
                PYTHONPATH=PYTHON_PATH)
