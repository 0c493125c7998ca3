"""minitx exporter, with Debian's Prometheus, and minitx top."""

import contextlib
import json
import re
import select
import shutil
import socket
import subprocess
import threading
import urllib.error
import urllib.parse
import urllib.request

import minitx
import pytest
from counter_load import CounterLoad
from local_cluster import MINITX, run_in_background, run_minitx, wait_until
from loopback_hosts import reserve_hosts
from mounts import requires_fuse
from unsynced_updates import UnsyncedUpdates

from promises.alerts import find_firing_alerts

REQUIRED_METRICS = [
    "aborts_total", "checkpoint_age_seconds", "durability_lag_seconds", "replication_lag_records",
    "request_duration_seconds_bucket", "resolution_duration_seconds_bucket", "rollback_depth_max",
    "rollbacks_total", "sync_duration_seconds_bucket",
]


def fetch_url(url):
    """Returns the status code, or None without a server, and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


@pytest.fixture
def exporter_address(cluster):
    address = f"{reserve_hosts(1)[0]}:9740"
    with run_in_background(MINITX, "exporter", "--cluster", cluster.directory, "--listen", address):
        wait_until(lambda: fetch_url(f"http://{address}/ready")[0] == 200, "the exporter")
        yield address


def test_prometheus_scrapes_the_exporter(cluster, exporter_address, tmp_path):
    # The failover of a starved primary would reset its counters.
    cluster.stop()
    cluster.add_settings('primary_timeout = "60s"')
    cluster.start()
    wait_until(lambda: fetch_url(f"http://{exporter_address}/ready")[0] == 200, "readiness")
    cluster.run("write", 0, 0, "a")
    cluster.run("write", 1, 0, "b", "--ack", "early")
    cluster.run("write", 1, 0, "c", "--ack", "early")
    cluster.run("exec", "compare 2 0 x", check=False)
    metrics = fetch_url(f"http://{exporter_address}/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    assert [name for name in REQUIRED_METRICS if f"\nminitx_{name}{{" not in metrics] == []

    config_file = tmp_path / "prometheus.yml"
    job = {"job_name": "minitx", "scrape_interval": "1s",
           "static_configs": [{"targets": [exporter_address]}]}
    config_file.write_text(json.dumps({"scrape_configs": [job]}))
    address = f"{reserve_hosts(1)[0]}:9090"

    def query_value(expression):
        parameters = urllib.parse.urlencode({"query": expression})
        code, body = fetch_url(f"http://{address}/api/v1/query?{parameters}")
        return code == 200 and [row["value"][1] for row in json.loads(body)["data"]["result"]]

    with run_in_background("prometheus", f"--config.file={config_file}",
                           f"--storage.tsdb.path={tmp_path}/tsdb",
                           f"--web.listen-address={address}"):
        wait_until(lambda: query_value("sum(minitx_commits_total)") == ["3"], "a scrape")
        assert query_value('sum(minitx_request_duration_seconds_count{ack="early"})') == ["2"]
        assert query_value('sum(minitx_aborts_total{reason="failed_compare"})') == ["1"]


def test_readiness_follows_node_availability(cluster, exporter_address):
    url = f"http://{exporter_address}/ready"
    cluster.stop("--kill", "--node", 1)
    wait_until(lambda: fetch_url(url)[0] == 503, "a failed readiness check")
    assert "node 1: unavailable" in fetch_url(url)[1]
    cluster.start()
    wait_until(lambda: fetch_url(url)[0] == 200, "readiness")


def test_top_shows_rates_and_the_contended_range(cluster):
    stop_event = threading.Event()

    def fail_compares():
        transaction = minitx.Minitransaction()
        transaction.compare(1, 12288, b"never")
        with minitx.connect(str(cluster.cluster_file)) as client:
            session = client.create_session()
            while not stop_event.is_set():
                session.execute(transaction)

    def is_contention_shown():
        screen = cluster.run("top", "--count", 1, "--interval", "300ms").stdout
        return re.search(r"^ +1 +12288 +5 +[1-9]\d*$", screen, re.MULTILINE) and re.search(
            r"^ +all +[1-9]\d* +\d+ +[1-9]\d* .* <[\d.]+ms$", screen, re.MULTILINE
        )

    thread = threading.Thread(target=fail_compares)
    thread.start()
    try:
        with CounterLoad(cluster):
            wait_until(is_contention_shown, "the range and the rates in minitx top")
    finally:
        stop_event.set()
        thread.join()


def test_top_exits_if_its_output_fails(start_cluster):
    command = [MINITX, "top", "--cluster", start_cluster(1, 1).cluster_file, "--interval", "10ms"]
    with open("/dev/full", "wb") as output:
        assert subprocess.run(command, stdout=output, timeout=60).returncode == 1


def test_idle_connections_do_not_delay_the_exporter(exporter_address):
    host, port = exporter_address.split(":")
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_connection((host, port))) for _ in range(100)]
        for connection in sockets[::2]:
            connection.sendall(b"GET /ready HT")
        assert fetch_url(f"http://{exporter_address}/ready")[0] == 200
        # A delayed request would have waited until the exporter closed some of them.
        assert select.select(sockets, [], [], 0)[0] == []


@pytest.fixture
def unsynced_updates(cluster):
    with UnsyncedUpdates(cluster) as updates:
        yield updates


@requires_fuse
@pytest.mark.parametrize("replica_count", [1])
@pytest.mark.parametrize("crashes_again", [False, True], ids=["one-crash", "two-crashes"])
def test_rollback_on_the_crashed_node_alone_is_counted(
    cluster, unsynced_updates, exporter_address, crashes_again
):
    def get_metric(name):
        text = fetch_url(f"http://{exporter_address}/metrics")[1]
        return sum(map(float, re.findall(rf"^minitx_{name}{{.*}} (\S+)$", text, re.MULTILINE)))

    def crash_with_notice(client):
        session, update = client.create_session(), minitx.Minitransaction().add(0, 0, 1)
        session.execute(update, timeout=60)
        unsynced_updates.freeze_disk()
        with contextlib.suppress(minitx.OutcomeUnknownError, minitx.AbortedError):
            session.execute(update, ack="early", timeout=1)
        unsynced_updates.restart_after_power_loss()
        try:
            session.wait_until_durable(timeout=60)
        except minitx.RollbackError:
            return True
        assert get_metric("rollbacks_total") == 0
        return False

    with minitx.connect(cluster.cluster_file) as client:
        wait_until(lambda: crash_with_notice(client), "a rollback notice")
        wait_until(lambda: get_metric("rollbacks_total") == 1, "the counter")
    rollback_epoch = cluster.get_status()["failure_epoch"]
    assert get_metric("last_rollback_epoch") == rollback_epoch
    if crashes_again:
        with minitx.connect(cluster.cluster_file) as client:
            client.create_session().execute(minitx.Minitransaction().write(0, 0, b"durable"))
        unsynced_updates.restart_after_power_loss()
        cluster.wait_until_healthy()
        failure_epoch = cluster.get_status()["failure_epoch"]
        wait_until(lambda: f"\nminitx_failure_epoch {failure_epoch}\n" in fetch_url(
            f"http://{exporter_address}/metrics")[1], "the next poll")
        sample = f'\nminitx_last_rollback_epoch{{node="0"}} {rollback_epoch}\n'
        wait_until(lambda: sample in fetch_url(f"http://{exporter_address}/metrics")[1], sample)


@requires_fuse
@pytest.mark.parametrize("replica_count", [1])
@pytest.mark.parametrize("outage_minutes", [1, 6])
def test_rollback_alert_fires_after_a_power_loss(
    cluster, unsynced_updates, exporter_address, tmp_path, outage_minutes
):
    """PD9. The timeline for promtool repeats one scrape of the outage outage_minutes times."""
    scrapes = []

    def record_scrape(pattern):
        """Appends the first scrape that has a line matching the regular expression `pattern`."""
        scrapes.append("")

        def has_matching_line():
            scrapes[-1] = fetch_url(f"http://{exporter_address}/metrics")[1]
            return re.search(f"^{pattern}$", scrapes[-1], re.MULTILINE)

        wait_until(has_matching_line, f"a scrape with pattern={pattern}")

    def crash_with_notice(client):
        session, update = client.create_session(), minitx.Minitransaction().add(0, 0, 1)
        session.execute(update, timeout=60)
        scrapes.clear()
        record_scrape("minitx_node_available{.*} 1")
        unsynced_updates.freeze_disk()
        with contextlib.suppress(minitx.OutcomeUnknownError, minitx.AbortedError):
            session.execute(update, ack="early", timeout=1)
        unsynced_updates.restart_after_power_loss(lambda: record_scrape("minitx_replica_up{.*} 0"))
        try:
            session.wait_until_durable(timeout=60)
        except minitx.RollbackError:
            return True
        return False

    with minitx.connect(cluster.cluster_file) as client:
        wait_until(lambda: crash_with_notice(client), "a rollback notice")
        record_scrape("minitx_rollbacks_total{.*} 1")
    initial_scrape, outage_scrape, final_scrape = scrapes
    timeline = [initial_scrape] * 4 + [outage_scrape] * outage_minutes
    assert "Work was rolled back" not in find_firing_alerts(tmp_path, timeline)
    assert "Work was rolled back" in find_firing_alerts(tmp_path, [*timeline, final_scrape])


def test_exporter_forgets_canceled_nodes(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    address = f"{reserve_hosts(1)[0]}:9740"
    with run_in_background(MINITX, "exporter", "--cluster", cluster.directory, "--listen", address):
        wait_until(lambda: "1/2 nodes" in fetch_url(f"http://{address}/ready")[1], "the plan")
        cluster.run("add-nodes", "--cancel")
        wait_until(lambda: fetch_url(f"http://{address}/ready")[0] == 200, "readiness")


@pytest.mark.parametrize("change", ["cluster_id", "credentials"])
def test_exporter_follows_a_new_cluster_id_and_new_credentials(allocate_cluster, tmp_path, change):
    cluster, (host,) = allocate_cluster(), reserve_hosts(1)
    address, data_root = f"{host}:9740", cluster.directory / "data"
    for directory in [cluster.directory, tmp_path / "new"]:
        run_minitx("init", "--dir", directory, "--data-root", data_root, "--hosts", host,
                   "--nodes", 1, "--replicas", 1, "--tls")
    cluster.start("--format")
    with run_in_background(MINITX, "exporter", "--cluster", cluster.directory, "--listen", address):
        wait_until(lambda: fetch_url(f"http://{address}/ready")[0] == 200, "the exporter")
        cluster.stop()
        wait_until(lambda: fetch_url(f"http://{address}/ready")[0] == 503, "the stop")
        if change == "cluster_id":
            shutil.rmtree(data_root)
            shutil.copy(tmp_path / "new" / "cluster.toml", cluster.cluster_file)
            cluster.start("--format")
        else:
            shutil.copytree(tmp_path / "new" / "credentials", cluster.directory / "credentials",
                            dirs_exist_ok=True)
            cluster.start()
        wait_until(lambda: fetch_url(f"http://{address}/ready")[0] == 200, "readiness")


@pytest.mark.parametrize("replica_count", [1])
def test_durable_reads_of_several_nodes_are_labeled_durable(cluster, exporter_address):
    def count_requests(ack):
        pattern = rf'^minitx_request_duration_seconds_count{{.*ack="{ack}"}} (\d+)$'
        text = fetch_url(f"http://{exporter_address}/metrics")[1]
        return sum(map(int, re.findall(pattern, text, re.MULTILINE)))

    transaction = minitx.Minitransaction()
    for node_id in (0, 1):
        transaction.read(node_id, 0, 8)
    with minitx.connect(cluster.cluster_file) as client:
        client.create_session().execute(transaction, ack="durable")
    wait_until(lambda: count_requests("early") + count_requests("durable") >= 2, "both samples")
    assert count_requests("early") == 0
