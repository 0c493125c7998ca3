"""Recovery of a manager's lost or reverted state from the replicas."""

import shutil

import pytest
from counter_load import CounterLoad
from local_cluster import wait_until
from witness_wait import start_without_peer


@pytest.fixture(params=["empty", "reverted"])
def damage_kind(request):
    return request.param


@pytest.fixture
def start_cluster(allocate_cluster, damage_kind):
    """Three managers all lose their state in the cases with three replicas and a revert."""

    def start(node_count, replica_count=3, node_size="64MiB"):
        cluster = allocate_cluster()
        manager_count = replica_count if damage_kind == "reverted" else 1
        cluster.start("--nodes", node_count, "--replicas", replica_count, "--node-size", node_size,
                      "--managers", manager_count)
        return cluster

    return start


def list_manager_directories(cluster):
    return [path for path in cluster.directory.glob("manager-*") if path.is_dir()]


def prepare_damage(cluster, damage_kind):
    """Returns a function that empties the stopped managers' directories, or reverts them to now."""
    saved_root = cluster.directory / "saved"
    cluster.stop()
    for directory in list_manager_directories(cluster):
        shutil.copytree(directory, saved_root / directory.name)
    cluster.start()

    def damage_managers():
        for directory in list_manager_directories(cluster):
            shutil.rmtree(directory)
            if damage_kind == "reverted":
                shutil.copytree(saved_root / directory.name, directory)
            else:
                directory.mkdir()

    return damage_managers


def start_managers(cluster):
    for index in range(len(list_manager_directories(cluster))):
        cluster.start("--manager", index)


def add_node_without_first_node(cluster):
    """Adds node 1, stops node 0, and reverts the membership files of node 0."""
    files = {path: path.read_bytes() for path in cluster.directory.glob("node-0-*/membership.*")}
    cluster.run("add-nodes", "--nodes", 1)
    cluster.stop("--node", 0)
    assert files
    for path, contents in files.items():
        path.write_bytes(contents)


def read_value(cluster, node_id, offset=0):
    return cluster.run("read", node_id, offset, 3, "--raw").stdout


def test_nodes_that_start_late_recover(start_cluster, replica_count, damage_kind):
    cluster = start_cluster(node_count=2, replica_count=replica_count)
    damage_managers = prepare_damage(cluster, damage_kind)
    cluster.run("exec", "write 0 0 old", "write 1 0 old")
    # Only node 1 gets the failure entry of its restart.
    cluster.stop("--node", 0)
    cluster.stop("--node", 1)
    cluster.start("--node", 1)
    cluster.run("write", 1, 0, "new")
    cluster.stop()
    damage_managers()

    start_managers(cluster)
    start_without_peer(cluster)
    cluster.run("write", 0, 0, "new")
    cluster.start("--node", 1)
    cluster.run("exec", "compare 0 0 new", "compare 1 0 new", "write 0 0 end", "write 1 0 end")
    cluster.wait_until_healthy()

    cluster.run("backup", "--output", cluster.directory / "backup")
    cluster.stop()
    cluster.start()
    assert [read_value(cluster, node_id) for node_id in (0, 1)] == ["end", "end"]


@pytest.mark.parametrize("first_node_id", [0, 1])
def test_added_and_enlarged_nodes_recover(start_cluster, replica_count, damage_kind, first_node_id):
    cluster = start_cluster(node_count=1, replica_count=replica_count, node_size="1MiB")
    damage_managers = prepare_damage(cluster, damage_kind)
    # Node 0 misses both changes.
    add_node_without_first_node(cluster)
    cluster.run("enlarge", "--node", 1, "--size", "2MiB")
    cluster.run("write", 1, 1 << 20, "new")
    cluster.stop()
    damage_managers()

    start_managers(cluster)
    start_without_peer(cluster, first_node_id)
    cluster.start()
    cluster.wait_until_healthy()
    assert len(cluster.get_status()["nodes"]) == 2
    assert read_value(cluster, 1, 1 << 20) == "new"


def test_replaced_replica_recovers(start_cluster, damage_kind):
    cluster = start_cluster(node_count=1)
    damage_managers = prepare_damage(cluster, damage_kind)
    cluster.stop("--replica", 2)
    cluster.run("replace", "--node", 0, "--replica", 2, "--with", "127.0.0.2")
    cluster.run("write", 0, 0, "new")
    cluster.wait_until_healthy()
    addresses = [replica["address"] for replica in cluster.get_replicas(0)]
    cluster.stop()
    damage_managers()

    start_managers(cluster)
    cluster.start("--replica", 2)
    cluster.start()
    cluster.wait_until_healthy()
    assert [replica["address"] for replica in cluster.get_replicas(0)] == addresses
    assert read_value(cluster, 0) == "new"


@pytest.mark.parametrize("damage_kind", ["reverted"], ids=["intact"])
def test_absent_node_blocks_no_forced_election_of_another(start_cluster, replica_count):
    cluster = start_cluster(node_count=2, replica_count=replica_count)
    cluster.stop("--kill")
    start_managers(cluster)
    start_without_peer(cluster)
    cluster.run("write", 0, 0, "new")
    problems = wait_until(lambda: cluster.get_status()["problems"], "a problem")
    assert any(
        problem["subject"] == "node 1" and "minitx restore" in problem["next_step"]
        for problem in problems
    )


def test_state_of_running_replicas_recovers_under_load(start_cluster, replica_count, damage_kind):
    cluster = start_cluster(node_count=3, replica_count=replica_count)
    damage_managers = prepare_damage(cluster, damage_kind)
    cluster.run("enlarge", "--size", "128MiB")
    cluster.run("backup", "--output", cluster.directory / "backup")
    with CounterLoad(cluster) as load:
        for node_id in range(2):
            for index in range(len(list_manager_directories(cluster))):
                cluster.stop("--kill", "--manager", index)
            damage_managers()
            cluster.stop("--node", node_id)
            cluster.start()
            load.wait_for_commits()
    assert read_value(cluster, 0, 100 << 20) == "\0\0\0"


def test_commands_after_a_loss_keep_an_absent_added_node(start_cluster, damage_kind):
    """A reverted manager does not know of node 1 until that node starts."""
    cluster = start_cluster(node_count=1, replica_count=1)
    damage_managers = prepare_damage(cluster, damage_kind)
    add_node_without_first_node(cluster)
    cluster.run("write", 1, 0, "old")
    cluster.stop()
    damage_managers()
    start_managers(cluster)
    start_without_peer(cluster)

    cluster.run("config", "--update")
    cluster.run("enlarge", "--node", 0, "--size", "128MiB")
    backup = ["backup", "--output", cluster.directory / "backup", "--timeout", "1s"]
    assert cluster.run(*backup, check=False).returncode == 1
    cluster.start()
    cluster.wait_until_healthy()
    assert read_value(cluster, 1) == "old"
