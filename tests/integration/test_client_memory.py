"""A client releases its large buffers."""

import sys

from local_cluster import run_program

SCRIPT = """
import os, sys, minitx
from local_cluster import get_resident_bytes, wait_until
session = minitx.connect(sys.argv[1], timeout=60).create_session()
max_bytes = get_resident_bytes(os.getpid()) + (16 << 20)
session.execute(minitx.Minitransaction().compare(0, 0, b"y" * (32 << 20)), timeout=60)
wait_until(lambda: get_resident_bytes(os.getpid()) < max_bytes, "the release of the reply", 20)
"""


def test_reply_of_a_large_failed_compare_is_released(start_cluster):
    cluster = start_cluster(1, 1)
    cluster.run("load", 0, 0, "-", input="x" * (32 << 20))
    run_program(
        sys.executable, "-c", SCRIPT, cluster.cluster_file, PYTHONPATH=":".join(sys.path),
        MALLOC_MMAP_THRESHOLD_=65536, MALLOC_TRIM_THRESHOLD_=65536,
    )
