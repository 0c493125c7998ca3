"""Open bugs of the clients and commands; see "Known issues" in README.md."""

import json
import shutil

import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, run_minitx, run_program, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from test_backup_outcomes import (
    RevokingWorkload, load_catalog, read_applied_indexes, remove_vote_outcomes,
)

from promises.network import can_create_namespaces


def test_backup_without_outcomes_keeps_every_committed_update(start_cluster, allocate_cluster):
    source = start_cluster(node_count=2, replica_count=1)
    directory, old_format_directory = source.directory / "backup", source.directory / "old-format"

    def take_backup_with_undecided_commit():
        for path in [directory, old_format_directory]:
            shutil.rmtree(path, ignore_errors=True)
        source.run("backup", "--output", directory)
        remove_vote_outcomes(shutil.copytree(directory, old_format_directory))
        first, second = (node["open_votes"] for node in load_catalog(directory)["nodes"])
        aborted_count = sum(not vote["is_committed"] and vote in second for vote in first)
        report = json.loads(run_minitx("inspect", old_format_directory, "--json").stdout)
        return report["undecided_update_count"] > aborted_count

    def read_restored_indexes(path):
        cluster = allocate_cluster()
        run_minitx("restore", "--from", path, "--dir", cluster.directory, "--replicas", 1)
        cluster.start()
        return read_applied_indexes(cluster)

    with RevokingWorkload(source):
        wait_until(take_backup_with_undecided_commit, "a cut before a commit", timeout=120)
    expected, actual = map(read_restored_indexes, [directory, old_format_directory])
    with expect_known_bug("KB19"):
        assert not expected - actual


# The lookup blocks on the FIFO. `minitx read` has no background thread.
THREAD_COUNT_SCRIPT = """
mkfifo "$3" && mount --bind "$3" /etc/resolv.conf || exit
"$1" read 0 0 1 --timeout 60s --cluster "$2" &
exec 3> "$3"
ls /proc/$!/task | wc -l
kill -KILL $!
wait
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="needs namespaces")
def test_polled_client_starts_no_thread_for_a_host_name(allocate_cluster, tmp_path):
    [host] = reserve_hosts(1)
    cluster = start_on_hosts(allocate_cluster(), [host], "--tls", "--replicas", 1)
    cluster.add_settings("use_proxy = false")
    named_file = cluster.directory / "named.toml"
    named_file.write_text(cluster.cluster_file.read_text().replace(f'"{host}:', '"server.test:'))
    output = run_program("unshare", "--mount", "--net", "sh", "-c", THREAD_COUNT_SCRIPT, "sh",
                         MINITX, named_file, tmp_path / "fifo")
    with expect_known_bug("CL20"):
        assert int(output) == 1
