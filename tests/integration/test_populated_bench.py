"""`minitx bench populate`, and `bench fs --scenario populated` on its tree."""

import json
import subprocess
import time

import pytest
from local_cluster import (
    MINITX, is_process_running, list_children, run_in_background, run_minitx, wait_until,
)

POPULATE = ["bench", "populate", "--clients", "2"]
RUN = ["bench", "fs", "--scenario", "populated", "--clients", "4", "--warm-up", "0s"]


@pytest.fixture
def cluster(start_cluster):
    """Has 36,864 inodes."""
    return start_cluster(node_count=3, replica_count=1, node_size="16MiB")


def count_inodes(cluster):
    report = cluster.run_json("fs", "check")
    assert report["consistent"]
    return report["inode_count"]


def run_and_verify(cluster, *arguments):
    report = cluster.run_json(*RUN, "--rate", 400, "--duration", "1s", *arguments)
    assert (report["verified"], report["error_count"]) == (True, 0)
    return report


def run_and_kill(cluster, *arguments):
    def get_statistic(name):
        return sum(cluster.get_primary(node_id)["statistics"][name] for node_id in range(3))

    first_count = get_statistic("commit_count")
    with run_in_background(MINITX, *arguments, "--cluster", cluster.cluster_file) as process:
        wait_until(lambda: get_statistic("commit_count") > first_count + 2000, "commits")
        child_pids = list_children(process.pid)
    wait_until(lambda: not any(map(is_process_running, child_pids)), "the clients' exit")


def test_runs_report_exchanges_and_leave_the_tree_unchanged(cluster):
    cluster.run(*POPULATE, "--fill", 0.5)
    inode_count = count_inodes(cluster)
    assert 0.35 * 36864 < inode_count < 0.51 * 36864

    report = run_and_verify(cluster)
    assert 3 < report["read_latency_us"]["count"] / report["update_latency_us"]["count"] < 5.5
    assert report["counters"]["populated_files_taken"] > 0
    exchanges = report["exchanges_per_operation"]
    assert exchanges.keys() >= {"create", "unlink", "lookup", "lookup_absent", "resolve_path"}
    assert min(exchanges.values()) >= 1

    report = run_and_verify(cluster, "--read-ratio", 1, "--kill-fraction", 0.5)
    assert report["read_latency_us"]["count"] < 2 * report["update_latency_us"]["count"]
    assert count_inodes(cluster) == inode_count
    assert cluster.run_json(*POPULATE, "--repair")["created_file_count"] == 0


def test_populate_resumes_and_extends(cluster):
    small = cluster.run_json(*POPULATE, "--fill", 0.2)
    assert small["created_file_count"] == small["file_count"] > 0
    run_and_kill(cluster, *POPULATE, "--fill", 0.9)
    large = cluster.run_json(*POPULATE, "--fill", 0.9)
    assert large["created_file_count"] < large["file_count"] - small["file_count"]
    assert 0 < count_inodes(cluster) - large["file_count"] - large["directory_count"] < 30
    assert cluster.run_json(*POPULATE, "--repair")["created_file_count"] == 0


def test_interrupted_run_needs_a_repair(cluster):
    cluster.run(*POPULATE, "--fill", 0.3)
    inode_count = count_inodes(cluster)
    run_and_kill(cluster, *RUN, "--duration", "60s")
    result = cluster.run(*RUN, check=False)
    assert result.returncode == 1 and "--repair" in result.stderr
    assert cluster.run_json(*POPULATE, "--repair")["created_file_count"] > 0
    assert count_inodes(cluster) == inode_count
    run_and_verify(cluster)


def test_hosts_share_the_tree_and_a_run(cluster, tmp_path):
    for first_client in [2, 0]:
        assert "no complete tree" in cluster.run(*RUN, check=False).stderr
        cluster.run(*POPULATE, "--fill", 0.4, "--first-client", first_client, "--total-clients", 4)
    command = [MINITX, *RUN, "--cluster", cluster.cluster_file, "--json", "--duration", "1s",
               "--total-clients", "8", "--start-at", str(time.time() + 5), "--first-client"]
    hosts = [subprocess.Popen([*command, index], stdout=subprocess.PIPE) for index in "04"]
    paths = [tmp_path / f"{index}.json" for index in range(2)]
    for path, host in zip(paths, hosts):
        path.write_bytes(host.communicate(timeout=120)[0])
    merged = json.loads(run_minitx("bench", "merge", *paths, "--json").stdout)
    assert (merged["client_count"], merged["verified"], merged["error_count"]) == (8, True, 0)
    assert merged["exchanges_per_operation"]["lookup"] >= 1


@pytest.mark.parametrize("arguments, message", [
    ([], "pass --fill"), (["--fill", "90"], "from 0 to 0.999"),
    (["--fill", "0.001"], "too small"), (["--fill", "0.5", "--seed", "2"], "stored_seed=1"),
])
def test_populate_refuses_bad_options(cluster, arguments, message):
    cluster.run(*POPULATE, "--fill", 0.2)
    result = cluster.run(*POPULATE, *arguments, check=False)
    assert result.returncode == 2 and message in result.stderr
