"""Crashes of the whole cluster after which hosts or disks are missing, and `minitx resume`."""

import re
import shutil

import minitx
import pytest
from local_cluster import run_minitx, wait_until
from loopback_hosts import reserve_hosts
from reverted_copies import expect_wait_beside_a_reverted_copy

HOST_COUNT = 12
NODE_COUNT = 8


def start_site(cluster, host_specifications, replica_count):
    """Returns the status after a durable update of every node, and then kills every process."""
    run_minitx(
        "init", "--dir", cluster.directory, "--data-root", cluster.directory / "data",
        "--nodes", NODE_COUNT, "--replicas", replica_count, "--node-size", "1MiB",
        "--hosts", ",".join(host_specifications),
    )
    cluster.start("--format")
    cluster.wait_until_healthy()
    items = [f"add {node_id} 0 7" for node_id in range(NODE_COUNT)]
    cluster.run("exec", "--timeout", "60s", *items)
    status = cluster.get_status()
    cluster.stop("--kill")
    return status


def start_hosts(cluster, hosts):
    for host in hosts:
        cluster.run("up", "--host", host, "--timeout", "100ms", check=False)


def get_host(process):
    return process["address"].rpartition(":")[0]


def expect_update(cluster, node_ids):
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for node_id in node_ids:
            result = session.execute(minitx.Minitransaction().read(node_id, 0, 1), timeout=60)
            assert result.reads[0] == b"\7"


def wait_for_resume_advice(cluster, node_ids, expected_names):
    """Waits until `status` advises the expected command for exactly these nodes, and returns it."""
    command = f"resume --without {expected_names} --disks-destroyed"

    def has_advice():
        problems = [each for each in cluster.get_status()["problems"]
                    if re.fullmatch(r"node \d+", each["subject"])]
        return ({each["subject"] for each in problems} == {f"node {each}" for each in node_ids}
                and all(f"`minitx {command}`" in each["next_step"] for each in problems))

    wait_until(has_advice, f"the advice of `{command}` for node_ids={node_ids}")
    return command.split()


@pytest.mark.parametrize("replica_count", [3, 4])
def test_host_with_a_manager_stays_down(allocate_cluster, replica_count):
    cluster = allocate_cluster()
    hosts = reserve_hosts(HOST_COUNT)
    status = start_site(cluster, hosts, replica_count)
    absent_host = get_host(status["managers"][0])
    affected_ids = {
        node["node_id"] for node in status["nodes"]
        if absent_host in map(get_host, node["replicas"])
    }
    assert 0 < len(affected_ids) < NODE_COUNT
    start_hosts(cluster, [host for host in hosts if host != absent_host])
    if replica_count == 3:
        expect_update(cluster, set(range(NODE_COUNT)) - affected_ids)
        result = cluster.run(*wait_for_resume_advice(cluster, affected_ids, absent_host))
        assert f"{NODE_COUNT}/{NODE_COUNT} nodes available" in result.stdout
    expect_update(cluster, range(NODE_COUNT))
    cluster.start()
    cluster.wait_until_healthy()


def test_zone_is_destroyed(allocate_cluster):
    cluster = allocate_cluster()
    zones = {host: f"zone{index % 3}" for index, host in enumerate(reserve_hosts(6))}
    start_site(cluster, [f"{host}@{zone}" for host, zone in zones.items()], 3)
    start_hosts(cluster, [host for host, zone in zones.items() if zone != "zone1"])
    cluster.run(*wait_for_resume_advice(cluster, range(NODE_COUNT), "zone1"))
    expect_update(cluster, range(NODE_COUNT))


def test_reverted_copy_beside_an_empty_one_is_no_quorum(start_cluster):
    expect_wait_beside_a_reverted_copy(start_cluster(node_count=1, node_size="1MiB"))


@pytest.mark.parametrize("stop_arguments", [[], ["--kill"]], ids=["stopped", "killed"])
def test_last_copy_resumes_only_after_a_graceful_stop(start_cluster, stop_arguments):
    # Node 1 shows that the manager has not been replaced.
    cluster = start_cluster(node_count=2, node_size="1MiB")
    cluster.wait_until_healthy()
    cluster.run("exec", "add 0 0 7")
    followers = cluster.get_replicas(0, "follower")
    if not stop_arguments:
        # The primary then stops without a successor.
        for index in range(3):
            if cluster.get_replicas(0)[index]["role"] == "follower":
                cluster.stop("--kill", "--node", 0, "--replica", index)
    cluster.stop(*stop_arguments)
    for follower in followers:
        shutil.rmtree(follower["data_directory"])
    cluster.run("up", "--timeout", "100ms", check=False)
    wait_until(lambda: cluster.get_status()["nodes"][0]["wait_kind"] == "lost_copies"
               and not cluster.get_replicas(0, "down"), "the wait of node 0")
    result = cluster.run("resume", "--without", "127.0.0.1", "--disks-destroyed", check=False)
    if stop_arguments:
        assert result.returncode == 1 and "minitx salvage" in result.stderr
    else:
        assert result.returncode == 0, result.stderr
        expect_update(cluster, [0])


def test_resume_checks_its_arguments(start_cluster):
    cluster = start_cluster(node_count=1, node_size="1MiB")
    for arguments, expected_text in [
        (["resume", "--without", "127.0.0.1"], "--disks-destroyed"),
        (["resume", "--without", "store9", "--disks-destroyed"], "name=store9"),
        (["force-recovery", "--node", 0, "--accept-data-loss"], "`minitx resume`"),
        (["force-recovery", "--help"], "`minitx salvage`"),
    ]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode == 2 and expected_text in result.stderr
    result = cluster.run("resume", "--without", "127.0.0.1", "--disks-destroyed")
    assert "1/1 nodes available" in result.stdout
