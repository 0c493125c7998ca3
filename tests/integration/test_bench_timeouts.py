"""`minitx bench` tells a missing answer from a wrong one."""

import json
import subprocess

from local_cluster import MINITX
from mounts import pause_process


def test_timeout_of_the_final_check_is_reported_as_such(start_cluster):
    cluster = start_cluster(1, 1)
    pid = cluster.get_primary(0)["pid"]
    with subprocess.Popen(
        [MINITX, "bench", "kv", "--overwrite", "--cluster", cluster.cluster_file, "--json",
         "--clients", "2",
         "--depth", "16", "--warm-up", "0s", "--duration", "5s", "--timeout", "2s"],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
    ) as bench:
        assert any("/5 s" in line for line in bench.stderr)
        with pause_process(pid):
            output, error = bench.communicate(timeout=300)
    assert json.loads(output)["verified"]
    assert bench.returncode == 1 and "timed out: unanswered_client_count=2" in error
    client_lines = [line for line in error.splitlines() if line.startswith("client_index=")]
    assert sum("operation failed" not in line for line in client_lines) == 2
