"""Three managers that replicate their state among themselves."""

import os
import shutil
import signal
import time

import pytest
from counter_load import CounterLoad
from local_cluster import list_replicas, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts


@pytest.fixture
def hosts():
    return reserve_hosts()


@pytest.fixture
def cluster(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", ",".join(hosts))
    cluster.wait_until_healthy()
    return cluster


def wait_for_leader(cluster):
    """Returns the index and the status of the leading manager."""
    return wait_until(
        lambda: next((item for item in enumerate(cluster.get_status()["managers"])
                      if item[1]["role"] == "leader"), None),
        "a leading manager",
    )


def get_host(process):
    return process["address"].rpartition(":")[0]


def fail_over_primary(cluster, load):
    """Node 0 commits while its primary is dead."""
    os.kill(cluster.get_primary(0)["pid"], signal.SIGKILL)
    for _ in range(2):
        load.wait_for_commits()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_cluster_survives_the_host_of_each_leader(cluster, signal_number):
    with CounterLoad(cluster, node_count=2) as load:
        for _ in range(2):
            _, leader = wait_for_leader(cluster)
            pids = [leader["pid"]] + [
                replica["pid"] for replica in list_replicas(cluster.get_status())
                if get_host(replica) == get_host(leader)
            ]
            for pid in pids:
                os.kill(pid, signal_number)
            for _ in range(2):
                load.wait_for_commits()
            if signal_number == signal.SIGSTOP:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
            cluster.start()
            cluster.wait_until_healthy()


def test_hosts_start_one_by_one(allocate_cluster, hosts):
    cluster = allocate_cluster()
    run_minitx("init", "--dir", cluster.directory, "--data-root", cluster.directory, "--nodes", 2,
               "--hosts", ",".join(hosts))
    for host in hosts:
        cluster.start("--format", "--host", host, "--timeout", "30s")
    cluster.wait_until_healthy()
    assert [get_host(manager) for manager in cluster.get_status()["managers"]] == hosts


@pytest.mark.parametrize("is_replaced", [False, True])
def test_manager_restarts_on_an_empty_disk_while_another_is_down(cluster, hosts, is_replaced):
    with CounterLoad(cluster, node_count=2) as load:
        cluster.stop("--kill", "--manager", 2)
        cluster.stop("--kill", "--manager", 0)
        shutil.rmtree(cluster.directory / "data" / "manager-0")
        cluster.start("--manager", 0)
        # The former machine of manager 0 could be a majority with manager 2, so no manager leads,
        # also after the 2 s from which restarted managers count. The nodes keep serving.
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            load.wait_for_commits()
            assert "leader" not in [each["role"] for each in cluster.get_status()["managers"]]
        if is_replaced:
            cluster.run("replace", "--manager", 2, "--with", hosts[0].rpartition(".")[0] + ".9")
        else:
            cluster.start("--manager", 2)
        cluster.wait_until_healthy()
        cluster.stop("--kill", "--manager", 2)
        fail_over_primary(cluster, load)


def test_lost_host_is_replaced_with_its_manager(cluster, hosts):
    new_host = hosts[0].rpartition(".")[0] + ".9"
    with CounterLoad(cluster, node_count=2) as load:
        cluster.stop("--host", hosts[0], "--kill")
        cluster.run("replace", "--host", hosts[0], "--with", new_host)
        cluster.wait_until_healthy()
        # The new manager is now part of every majority.
        cluster.stop("--kill", "--manager", 1)
        fail_over_primary(cluster, load)


def test_only_manager_is_replicated_under_load(allocate_cluster, hosts):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--manager-hosts", hosts[0])
    cluster.cluster_file.write_text("# A comment.\n" + cluster.cluster_file.read_text())
    assert cluster.run("add-managers", "--hosts", hosts[1], check=False).returncode == 2
    with CounterLoad(cluster, node_count=2) as load:
        cluster.run("add-managers")
        cluster.wait_until_healthy()
        assert sorted(map(get_host, cluster.get_status()["managers"])) == sorted(hosts)
        # The replicas and the client were started with a file that lists only this manager.
        cluster.stop("--kill", "--manager", 0)
        fail_over_primary(cluster, load)
    assert cluster.cluster_file.read_text().startswith("# A comment.")
    assert "already has several" in cluster.run("add-managers", check=False).stderr
