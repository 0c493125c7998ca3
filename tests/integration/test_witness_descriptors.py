"""While no manager leads, the clients' witness connections yield their descriptors."""

import contextlib
import os
import subprocess
import sys

import minitx
from known_bugs import expect_known_bug
from local_cluster import MINITX, REPOSITORY, run_program, wait_until

LIMITED_CLIENTS_PROGRAM = """
import os, resource, sys, time
sys.path.insert(0, sys.argv[1])
import minitx
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
sessions = [minitx.connect(sys.argv[2], timeout=60).create_session() for _ in range(40)]
for session in sessions:
    session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=60)
input("connected\\n")
deadline = time.monotonic() + 30
while time.monotonic() < deadline:
    open("/dev/null").close()
    time.sleep(0.1)
for session in sessions:
    session.execute(minitx.Minitransaction().add(1, 0, 1).add(2, 0, 1), timeout=60)

descriptors = [os.open("/dev/null", os.O_RDONLY)]
while descriptors[-1] < 768:
    descriptors.append(os.open("/dev/null", os.O_RDONLY))
input("filled\\n")
"""


def count_descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def count_sockets(pid):
    socket_count = 0
    for name in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            socket_count += os.readlink(f"/proc/{pid}/fd/{name}").startswith("socket:")
    return socket_count


def test_clients_without_a_manager_leave_descriptors_free(start_cluster):
    cluster = start_cluster(node_count=8, replica_count=3)
    command = [sys.executable, "-B", "-c", LIMITED_CLIENTS_PROGRAM, REPOSITORY / "python",
               cluster.cluster_file]
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as clients:
        assert clients.stdout.readline() == "connected\n"
        cluster.stop("--kill", "--manager", 0)
        print(file=clients.stdin, flush=True)
        assert clients.stdout.readline() == "filled\n"
        # Each client keeps five connections, to three nodes, its proxy and a witness, and netlink.
        wait_until(lambda: count_sockets(clients.pid) <= 40 * 6, "the close of the parallel links")
        clients.communicate("\n")
    assert clients.returncode == 0


@contextlib.contextmanager
def fill_replica_with_witnesses(start_cluster, client_count):
    """Yields clients without a manager, which have not used the cluster's only replica yet."""
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    cluster.add_settings("use_proxy = false")
    cluster.start("--manager", 0)
    run_program("prlimit", "--nofile=128", MINITX, "up", "--dir", cluster.directory)
    pid = cluster.get_primary(0)["pid"]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(minitx.connect(cluster.cluster_file, timeout=60))
                   for _ in range(client_count)]
        cluster.stop("--kill", "--manager", 0)
        # The last quarter of the limit is reserved.
        wait_until(lambda: count_descriptors(pid) >= 96, "a full replica")
        yield clients


def test_full_replica_prefers_clients_to_witnesses(start_cluster):
    with fill_replica_with_witnesses(start_cluster, 32) as clients:
        # Each client keeps one witness connection beside its parallel one.
        for client in clients[:12]:
            client.create_session().execute(minitx.Minitransaction().add(0, 0, 1), timeout=20)


def test_full_replica_without_a_manager_serves_every_client(start_cluster):
    served_count = 0
    with fill_replica_with_witnesses(start_cluster, 50) as clients:
        with contextlib.suppress(minitx.AbortedError):
            for client in clients:
                client.create_session().execute(minitx.Minitransaction().add(0, 0, 1), timeout=20)
                served_count += 1
    with expect_known_bug("QZ1"):
        assert served_count == len(clients)
