"""The address space that docs/limits.md allows a replica beyond its image."""

import contextlib
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import minitx
import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, is_process_running, run_program, wait_until

NODE_BYTES = 64 << 20
MEBIBYTE = 1 << 20


def start_with_limit(cluster, node_bytes):
    """Allows 768 MiB as in docs/limits.md, and 32 MiB for the bitmaps of the image."""
    run_program("prlimit", f"--as={node_bytes + 800 * MEBIBYTE}", "--core=0",
                MINITX, "up", "--dir", cluster.directory)
    cluster.wait_until_healthy()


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


def run_large_updates(start_cluster, replica_count, is_masked):
    """Returns whether each replica of node 0 still runs, and the number of commits."""
    cluster = start_cluster(1 + is_masked, replica_count, node_size=256 * MEBIBYTE)
    cluster.stop()
    start_with_limit(cluster, 256 * MEBIBYTE)
    pids = [replica["pid"] for replica in cluster.get_replicas(0)]
    data = os.urandom(32 * MEBIBYTE - is_masked)
    commits = []

    def write_range(index):
        update = minitx.Minitransaction()
        if is_masked:
            update.write(0, index * len(data), data, data).write(1, index, b"x")
        else:
            update.write(0, index * len(data), data)
        with contextlib.suppress(minitx.Error), minitx.connect(cluster.cluster_file) as client:
            session = client.create_session()
            for _ in range(2 if is_masked else 6):
                commits.append(session.execute(update, timeout=60))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_range, range(8)))
    are_running = list(map(is_process_running, pids))
    cluster.stop("--kill")
    return are_running, len(commits)


@pytest.mark.parametrize("is_masked", [False, True], ids=["plain", "masked-two-nodes"])
def test_large_updates_fit_the_documented_address_space(start_cluster, is_masked):
    are_running, commit_count = run_large_updates(start_cluster, 3, is_masked)
    assert all(are_running) and commit_count > 0


def test_masked_updates_of_seven_replicas_fit_the_documented_address_space(start_cluster):
    are_running, _ = run_large_updates(start_cluster, 7, is_masked=True)
    with expect_known_bug("DX6", is_race=True):
        assert all(are_running)


def test_replay_of_a_long_log_fits_the_documented_address_space(allocate_cluster):
    node_bytes = 1 << 30
    cluster = allocate_cluster()
    cluster.start("--nodes", 1, "--replicas", 1, "--node-size", node_bytes)
    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for offset in range(0, node_bytes, 2 * MEBIBYTE):
            session.execute(minitx.Minitransaction().write(0, offset, b"old"), timeout=60)
        session.execute(minitx.Minitransaction().write(0, 0, b"x" * (17 * MEBIBYTE)), timeout=60)
    wait_until(lambda: cluster.get_primary(0)["statistics"]["checkpoint_count"], "a checkpoint")
    cluster.stop()
    # No checkpoint then shortens the replay below the 512 MiB that the default allows.
    default_text = cluster.cluster_file.read_text()
    cluster.add_settings('checkpoint_log_bytes = "1GiB"')
    cluster.start()
    # The records of these blocks are too small to make a checkpoint due.
    block = b"\1" + bytes(8191)
    offsets = [chunk + 8192 * index for chunk in range(0, node_bytes, 2 * MEBIBYTE)
               for index in range(1, 125)]
    with minitx.connect(cluster.cluster_file) as client, ThreadPoolExecutor(16) as executor:
        def write_blocks(first_index):
            session = client.create_session()
            for offset in offsets[first_index::16]:
                session.execute(minitx.Minitransaction().write(0, offset, block), ack="early",
                                timeout=60)
            session.wait_until_durable(timeout=60)

        list(executor.map(write_blocks, range(16)))
    cluster.stop("--kill")
    cluster.cluster_file.write_text(default_text)
    start_with_limit(cluster, node_bytes)
    status = Path(f"/proc/{cluster.get_primary(0)['pid']}/status").read_text()
    # The rest of the reserve is for the requests that arrive before the image is loaded.
    assert int(re.search(r"VmPeak:\s+(\d+)", status)[1]) << 10 < node_bytes + 384 * MEBIBYTE
    with minitx.connect(cluster.cluster_file) as client:
        read = minitx.Minitransaction().read(0, node_bytes - 2 * MEBIBYTE, 125 * 8192)
        data = client.create_session().execute(read, timeout=60).reads[0]
    assert data == b"old".ljust(8192, b"\0") + 124 * block
    cluster.stop("--kill")


def test_start_after_an_enlargement_needs_only_the_new_size(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="4GiB")
    cluster.run("enlarge", "--size", "5GiB")
    cluster.run("write", 0, "4GiB", "x")
    cluster.stop("--kill")
    start_with_limit(cluster, 5 << 30)
