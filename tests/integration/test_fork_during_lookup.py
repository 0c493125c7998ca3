"""The child of a fork can resolve names although the parent's client was resolving one."""

import sys

import pytest
from local_cluster import REPOSITORY, run_program
from loopback_hosts import reserve_hosts, start_on_hosts

from promises.network import can_create_namespaces

# glibc holds its resolver's lock while it reads resolv.conf, which is a FIFO here.
SCRIPT = """
import os, subprocess, sys, threading, minitx
cluster_file, fifo_path, hosts_path = sys.argv[1:]
subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
os.mkfifo(fifo_path)
subprocess.run(["mount", "--bind", fifo_path, "/etc/resolv.conf"], check=True)
threading.Thread(target=minitx.connect, args=(cluster_file, 60)).start()
with open(fifo_path, "wb") as fifo:
    subprocess.run(["umount", "--lazy", "/etc/resolv.conf"], check=True)
    writer = subprocess.Popen(["sleep", "1"], stdout=fifo)
if (pid := os.fork()) == 0:
    minitx.connect(cluster_file, timeout=30)
    os._exit(0)
writer.wait()
assert os.waitpid(pid, 0)[1] == 0
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_child_connects_after_a_fork_during_a_name_lookup(allocate_cluster, tmp_path):
    [host] = reserve_hosts(1)
    cluster = start_on_hosts(allocate_cluster(), [host], "--tls", "--replicas", 1)
    cluster.add_settings("use_proxy = false")
    named_file = cluster.directory / "named.toml"
    named_file.write_text(cluster.cluster_file.read_text().replace(f'"{host}:', '"server.test:'))
    (tmp_path / "hosts").write_text(f"{host} server.test\n")
    run_program("unshare", "--mount", sys.executable, "-c", SCRIPT, named_file, tmp_path / "fifo",
                tmp_path / "hosts", PYTHONPATH=REPOSITORY / "python")
