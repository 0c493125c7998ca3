"""`status` beside a replica whose descriptor limit is lowered while it runs."""

import os
import resource

from local_cluster import wait_until


def test_status_names_a_replica_with_too_few_descriptors_for_a_client(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    pid = cluster.get_primary(0)["pid"]
    _, hard_limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)

    def report_refusal():
        """Returns False if a closed connection has freed a further descriptor meanwhile."""
        descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        lowest_free_descriptor = min(set(range(len(descriptors) + 1)) - descriptors)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (lowest_free_descriptor + 1, hard_limit))
        result = cluster.run("write", 0, 0, "value", "--timeout", "2s", check=False)
        status = cluster.run("status", check=False)
        return "descriptor limit" in result.stderr and "descriptor limit" in status.stdout

    wait_until(report_refusal, "the limit in the error and in the status")
