"""`minitx bench fs` and `minitx fs check` on real processes."""

import json
import os
import random
import signal
import subprocess

import pytest
from local_cluster import MINITX, kill_process, list_pids

GROUP_BYTES = 4 << 20
BLOCK_BITMAP_OFFSET = 512


def run_benchmark(cluster, *arguments):
    report = cluster.run_json("bench", "fs", "--warm-up", "0s", "--duration", "500ms", *arguments)
    assert report["verified"] and report["error_count"] == 0
    assert report["updates_per_second"] > 0
    return report


def start_benchmark(cluster, journal, *arguments):
    """Returns the Popen, which leads a process group, once updates have been acknowledged."""
    command = [MINITX, "bench", "fs", "--cluster", cluster.cluster_file, "--journal", journal]
    command += ["--warm-up", "0s", "--clients", "6", "--depth", "4", "--json", *arguments]
    process = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True
    )
    assert any("updates/s" in line for line in process.stderr)
    return process


def kill_servers(pids):
    print(f"killed_pids={pids}")
    for pid in pids[1:]:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        kill_process(pid)


def test_each_cold_client_of_job_start_commits_a_first_update(cluster):
    report = cluster.run_json("bench", "fs", "--scenario", "job-start", "--clients", 16,
                              "--warm-up", "0s", "--duration", "1200ms", "--rate", 500)
    assert report["verified"] and report["error_count"] == 0
    assert report["operation_latency_us"]["first_create"]["count"] == 16
    assert cluster.run_json("fs", "check")["consistent"]


def test_repeated_runs_are_verified_and_remove_earlier_files(cluster):
    run_benchmark(cluster, "--files-per-client", 200, "--read-ratio", 1)
    first_check = cluster.run_json("fs", "check")
    assert first_check["consistent"] and first_check["inode_count"] > 800
    for scenario in ["shared-directory", "separate-directories", "mixed"]:
        run_benchmark(cluster, "--files-per-client", 8, "--scenario", scenario, "--ack", "early")
    assert cluster.run_json("fs", "check")["inode_count"] < 200


@pytest.mark.parametrize("killed_fraction", [0.4, 1.0])
def test_durable_updates_survive_killed_servers_and_clients(cluster, tmp_path, killed_fraction):
    pids = list_pids(cluster.get_status())
    killed_pids = random.sample(pids, round(len(pids) * killed_fraction))
    with start_benchmark(cluster, tmp_path / "journal", "--duration", "60s") as benchmark:
        try:
            kill_servers(killed_pids)
        finally:
            os.killpg(benchmark.pid, signal.SIGKILL)
    cluster.start()
    report = cluster.run_json("fs", "check", "--journal", tmp_path / "journal")
    assert report["consistent"] and report["journal_file_count"] > 0


@pytest.mark.parametrize("ack, pool_size", [("durable", "0"), ("early", "0"), ("early", "8GiB")])
def test_a_run_continues_across_killed_servers_and_clients(cluster, tmp_path, ack, pool_size):
    pids = list_pids(cluster.get_status())
    arguments = ["--duration", "4s", "--timeout", "60s", "--kill-fraction", "0.5", "--ack", ack]
    arguments += ["--pool-size", pool_size]
    with start_benchmark(cluster, tmp_path / "journal", *arguments) as benchmark:
        kill_servers(random.sample(pids, len(pids) // 2 + 1))
        cluster.start()
        output, errors = benchmark.communicate(timeout=120)
    assert benchmark.returncode == 0, errors
    assert json.loads(output)["verified"]
    assert cluster.run_json("fs", "check", "--journal", tmp_path / "journal")["consistent"]


def test_runs_in_a_pool_of_one_petabyte_remove_earlier_extents(start_cluster):
    cluster = start_cluster(replica_count=1)
    run_benchmark(cluster, "--pool-size", "1PiB", "--read-ratio", 1)
    report = cluster.run_json("fs", "check")
    assert report["consistent"] and report["extent_count"] > 0
    run_benchmark(cluster)
    assert cluster.run_json("fs", "check")["extent_count"] == 0


def test_check_reports_a_lost_update(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    run_benchmark(cluster, "--journal", tmp_path / "journal")
    journal = bytearray((tmp_path / "journal").read_bytes())
    journal[8] ^= 1  # The run id: every expected name is now missing.
    (tmp_path / "journal").write_bytes(journal)
    result = cluster.run("fs", "check", "--journal", tmp_path / "journal", check=False)
    assert result.returncode == 1 and "acknowledged updates are missing" in result.stderr


def test_check_reports_damage_and_an_unformatted_cluster(start_cluster):
    cluster = start_cluster(replica_count=1)
    result = cluster.run("fs", "check", check=False)
    assert result.returncode == 1 and "no file system" in result.stderr
    cluster.run("fs", "format")
    assert "consistent: 1 inodes" in cluster.run("fs", "check").stdout
    cluster.run("write", 1, GROUP_BYTES + BLOCK_BITMAP_OFFSET, "hex:03")
    result = cluster.run("fs", "check", "--json", check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["problem_counts"] == {"leaked_space": 2}


def test_format_refuses_an_inode_count_that_it_cannot_apply(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    assert cluster.run("fs", "format", "--inodes-per-group", 100, check=False).returncode == 2
    for options in [["--inodes-per-group", 128], ["--inodes-per-group", 128], []]:
        cluster.run("fs", "format", *options)
    result = cluster.run("fs", "format", "--inodes-per-group", 256, check=False)
    assert result.returncode == 2 and "inodes_per_group=128" in result.stderr
