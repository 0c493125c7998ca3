"""`minitx bench kv`, `hot` and `merge`: what they report and check, never how fast they run."""

import json
import os
import signal
import subprocess
import time

import minitx
import pytest
from local_cluster import (
    MINITX, REPOSITORY, is_process_running, list_children, run_minitx, wait_until,
)

SHORT_RUN = ["--duration", "300ms", "--warm-up", "50ms", "--clients", "4"]


def run_bench(cluster, *arguments):
    report = cluster.run_json("bench", *arguments, "--overwrite", *SHORT_RUN)
    assert (report["verified"], report["error_count"]) == (True, 0)
    return report


def start_bench(cluster, *arguments):
    command = [MINITX, "bench", *arguments, "--overwrite", "--json",
               "--cluster", cluster.cluster_file]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def test_kv_report(cluster):
    report = run_bench(cluster, "kv", "--depth", "4")
    latency = report["update_latency_us"]
    assert 0 < latency["p50"] <= latency["p99"] <= latency["p999"] <= latency["max"]
    assert report["server_cpu_seconds"] > 0
    assert (report["attempts_per_commit"], report["node_mix"]["one"]) == (1, 1)
    assert len(report["timeline"]) == 3

    arguments = "--rate 1000 --nodes-per-update 2 --watch-node 1 --seed 1".split()
    report = run_bench(cluster, "kv", *arguments)
    # The arrivals depend only on the schedule: 300 are expected, with a standard deviation of 17.
    count = report["update_latency_us"]["count"]
    assert 200 < count < 400
    assert 0 < report["affected_update_latency_us"]["count"] < count
    assert report["node_mix"]["two"] == 1


def test_hot_scenarios(cluster):
    for arguments in [
        "allocate --depth 4",
        "allocate --bitmap-size 4KiB --fill 0.98 --free --ack early",
        "compare --depth 4",
        "compare --nodes-per-update 3",
        "compare --nodes-per-update 3 --conflict-everywhere",
        "compare --retry backoff",
        "compare --nodes-per-update 3 --compare-everywhere --retry reread",
        "queue --depth 4 --retry new-session",
        "all-nodes",
        "long-range",
        "deadlock --nodes-per-update 3",
        "killed-coordinator",
        "stopped-coordinator",
    ]:
        report = run_bench(cluster, "hot", "--scenario", *arguments.split())
        assert report["benchmark"].startswith("hot"), arguments


def test_rollback_scenario(cluster):
    arguments = "--scenario rollback --ack early --downtime 0 --rate 2000".split()
    report = run_bench(cluster, "hot", *arguments)
    assert report["counters"]["max_undone_age_us"] <= 200_000
    assert cluster.get_status()["nodes"][0]["available"]


@pytest.mark.parametrize("replica_count", ["1", "3"])
@pytest.mark.parametrize("cut_duration", ["0", "300ms"])
def test_coordinator_learns_its_outcome_after_a_network_cut(replica_count, cut_duration):
    probe = ["unshare", "--net", "--mount", "ip", "link", "add", "type", "veth"]
    if subprocess.run(probe, capture_output=True).returncode != 0:
        pytest.skip("creating a network namespace is not permitted")
    script = REPOSITORY / "benchmarks/scenarios/measure_network_cut"
    command = [script, replica_count, "--cut-duration", cut_duration, "--duration", "1ms", "--json"]
    environment = {**os.environ, "MINITX": str(MINITX)}
    report = json.loads(subprocess.check_output(command, env=environment, timeout=120))
    assert report["verified"]
    assert report["update_latency_us"]["count"] == 5
    # The votes of the last three steps are complete; the cut hides the others' prepares.
    counters = report["counters"]
    assert counters["resolved_abort_count"] == 2 and counters["resolved_commit_count"] == 3
    assert (counters["late_outcome_count"] > 0) == (cut_duration != "0")


@pytest.mark.parametrize(
    "options", [[], ["--coordinator-namespace=/dev/null", "--router-namespace=/dev/null"]]
)
def test_network_cut_needs_namespaces(start_cluster, options):
    with start_bench(start_cluster(replica_count=1), "hot", "--scenario=cut-coordinator",
                     *options) as process:
        assert "namespace" in process.communicate(timeout=60)[1]
    assert process.returncode != 0


@pytest.mark.parametrize("scenario", [
    "kv", "fs --files-per-client 4", "fs --scenario job-start",
    "hot --scenario rollback --ack early --downtime 50ms",
])
def test_hosts_share_a_run_and_their_reports_merge(start_cluster, tmp_path, scenario):
    cluster = start_cluster(replica_count=1)
    arguments = [*SHORT_RUN, "--total-clients", "8", "--start-at", str(time.time() + 3)]
    arguments = [*scenario.split(), *arguments]
    hosts = [start_bench(cluster, *arguments, "--first-client", index) for index in "04"]
    paths = [tmp_path / f"{index}.json" for index in range(2)]
    for path, host in zip(paths, hosts):
        path.write_text(host.communicate(timeout=60)[0])
    merged = json.loads(run_minitx("bench", "merge", *paths, "--json").stdout)
    counts = [json.loads(path.read_text())["update_latency_us"]["count"] for path in paths]
    assert (merged["client_count"], merged["verified"]) == (8, True)
    assert merged["update_latency_us"]["count"] == sum(counts)
    assert ("undone_update_count" in merged["counters"]) == ("rollback" in scenario)
    assert "same host" in run_minitx("bench", "merge", paths[0], paths[0], check=False).stderr
    paths[0].write_text('{"measurements": {}}')
    assert "empty" in run_minitx("bench", "merge", paths[0], check=False).stderr


def test_watched_node_must_exist(start_cluster):
    with start_bench(start_cluster(replica_count=1), "kv", "--watch-node", "99") as process:
        assert "node_id=99" in process.communicate(timeout=60)[1]
    assert process.returncode != 0


def test_kv_writes_only_to_the_selected_nodes(start_cluster):
    cluster = start_cluster(replica_count=1)
    arguments = ["bench", "kv", "--nodes", 1, "--nodes-per-update", 2, *SHORT_RUN]
    assert "node_count=1 nodes_per_update=2" in cluster.run(*arguments, check=False).stderr
    assert cluster.run("read", 1, 0, 128, "--raw", text=False).stdout == bytes(128)


def test_merge_reads_the_read_rate_of_version_2(start_cluster, tmp_path):
    report = run_bench(start_cluster(replica_count=1), "fs", "--read-ratio", 1)
    report["measurements"]["version"] = 2
    del report["measurements"]["finished_read_count"]
    path = tmp_path / "report.json"
    path.write_text(json.dumps(report))
    merged = json.loads(run_minitx("bench", "merge", path, "--json").stdout)
    assert merged["reads_per_second"] == pytest.approx(report["read_latency_us"]["count"] / 0.3)


def test_run_survives_killed_clients(cluster):
    report = run_bench(cluster, "hot", "--scenario", "deadlock", "--kill-fraction", "0.5")
    assert report["killed_client_count"] == 2


def test_clients_end_with_the_benchmark(start_cluster):
    with start_bench(start_cluster(replica_count=1), "kv", "--rate", "10") as process:
        wait_until(lambda: len(list_children(process.pid)) == 8, "the clients")
        pids = list_children(process.pid)
        os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), "the exit of the clients", timeout=5)


@pytest.mark.parametrize(
    "arguments, offset",
    [(["kv"], 0), (["hot", "--scenario", "compare"], 0), (["hot"], 0), (["hot"], 64)],
)
def test_foreign_write_is_detected(start_cluster, arguments, offset):
    cluster = start_cluster(replica_count=1)
    with start_bench(cluster, *arguments, "--rate", "200", "--duration", "1s") as process:
        assert process.stderr.readline().startswith("warm-up")
        with minitx.connect(cluster.cluster_file) as client:
            client.create_session().execute(minitx.Minitransaction().add(0, offset, 1 << 40))
        assert json.loads(process.communicate(timeout=60)[0])["verified"] is False
    assert process.returncode == 1


@pytest.mark.parametrize(
    "arguments",
    ["--clients 0", "--rate nan", "--duration 0", "--first-client 1", "--ack fast", "--timeout 0",
     "--timeout 876000h"],
)
def test_bad_option_is_rejected(tmp_path, arguments):
    result = run_minitx("bench", "kv", "--cluster", tmp_path, *arguments.split(), check=False)
    assert result.returncode == 2, result.stderr
