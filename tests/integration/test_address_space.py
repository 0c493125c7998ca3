"""The address space that docs/limits.md allows a replica beyond its image."""

import random
import re
from pathlib import Path

from local_cluster import wait_until

NODE_BYTES = 64 << 20


def test_disk_threads_stay_within_the_documented_address_space(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size=NODE_BYTES)
    data = random.Random(1).randbytes(NODE_BYTES)
    for _ in range(3):
        cluster.run("load", 0, 0, "-", "--overwrite", input=data, text=False)
    # The load of the checkpoint uses many threads.
    cluster.stop()
    cluster.start()
    wait_until(lambda: not cluster.get_primary(0)["statistics"]["unloaded_bytes"], "the load")
    status = Path(f"/proc/{cluster.get_primary(0)['pid']}/status").read_text()
    (size_kib,) = re.findall(r"VmSize:\s+(\d+)", status)
    # A catch-up also maps the log cache of 256 MiB.
    assert int(size_kib) << 10 < NODE_BYTES + ((768 - 256) << 20)
