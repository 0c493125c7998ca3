"""Compares every byte of every node with a model, after many checkpoints and crashes.

The recorded workload leaves most of a node empty, and rewrites the rest within seconds, which
hides a stale line. Here most bytes are cold, and each round changes a few lines again and again.
"""

import contextlib
import random
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import minitx

from promises.checks.violation import Violation
from promises.cluster import CLUSTER_SIZE, Cluster, ClusterOptions
from promises.environment import MINITX, get_release_program
from promises.faults.damage import erase_disk
from promises.probes import read_bytes
from promises.server import Server, power_off_servers

CHUNK_BYTES = 2 << 20
# The share of each chunk that is filled at the start. The others stay almost empty.
FILLED_SHARES = (1.0, 1.0, 0.5, 0.125, 0.03, 0.0)
NODE_BYTES = len(FILLED_SHARES) * CHUNK_BYTES
LINE_BYTES = 64
UPDATES_PER_ROUND = 300
TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True)
class ImageOptions:
    replica_count: int
    round_count: int
    seed: int
    # A built checkout of an earlier release, which runs the first third of the rounds.
    release_directory: Path | None = None


class NodeModel:
    """The only writer of one node. Its updates are durable, so the expected bytes are exact."""

    def __init__(self, session: minitx.Session, node_id: int, seed: int) -> None:
        self._session = session
        self._node_id = node_id
        self._generator = random.Random(f"node-{node_id}-{seed}")
        self._image = bytearray(NODE_BYTES)

    def fill_chunks(self) -> None:
        for index, share in enumerate(FILLED_SHARES):
            if share:
                self._write_ranges([(index * CHUNK_BYTES, int(share * CHUNK_BYTES))])

    def write_hot_lines(self, stop_event: threading.Event) -> None:
        """Sends UPDATES_PER_ROUND updates, and then more until `stop_event` is set."""
        generator = self._generator
        line_count = generator.choice([20, 300, 3000])
        offsets = [generator.randrange(NODE_BYTES) for _ in range(line_count)]
        update_count = 0
        while update_count < UPDATES_PER_ROUND or not stop_event.is_set():
            offset = generator.randrange(NODE_BYTES)
            length = generator.choices([1, 5000, 300_000, CHUNK_BYTES], [950, 45, 4, 1])[0]
            self._write_ranges([(offset, length)] + [
                (offset, generator.randint(1, 2 * LINE_BYTES))
                for offset in generator.sample(offsets, generator.randint(1, 20))
            ])
            update_count += 1

    def write_one_byte(self) -> None:
        self._write_ranges([(self._generator.randrange(NODE_BYTES), 1)])

    def compare_image(self, description: str) -> Iterator[Violation]:
        actual = read_bytes(self._session, self._node_id, NODE_BYTES, TIMEOUT_SECONDS)
        if actual != self._image:
            offsets = [index for index, byte in enumerate(actual) if byte != self._image[index]]
            yield Violation(
                "durable_survival",
                f"{description} node_id={self._node_id} wrong_byte_count={len(offsets)} "
                f"first_offset={offsets[0]} last_offset={offsets[-1]}",
            )

    def _write_ranges(self, ranges: list[tuple[int, int]]) -> None:
        """Skips overlaps. A fifth of the short ranges get zeros, which a full copy omits."""
        transaction = minitx.Minitransaction()
        end_offset = 0
        for offset, length in sorted(ranges):
            if offset >= end_offset:
                end_offset = min(offset + length, NODE_BYTES)
                length = end_offset - offset
                is_zero = offset % CHUNK_BYTES != 0 and self._generator.random() < 0.2
                data = bytes(length) if is_zero else self._generator.randbytes(length)
                transaction.write(self._node_id, offset, data)
                self._image[offset:end_offset] = data
        assert self._session.execute(transaction, timeout=TIMEOUT_SECONDS).committed


class ImageCheck:
    def __init__(self, cluster: Cluster, client: minitx.Client, seed: int) -> None:
        self.violations: list[Violation] = []
        self.totals: Counter[str] = Counter()
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._models = [
            NodeModel(client.create_session(), node_id, seed) for node_id in range(CLUSTER_SIZE)
        ]
        for model in self._models:
            model.fill_chunks()

    def run_round(self, is_upgrade: bool) -> None:
        """Cuts the power of some replicas under load, and then of all."""
        cluster = self._cluster
        stop_event = threading.Event()
        with ThreadPoolExecutor(CLUSTER_SIZE) as executor, contextlib.ExitStack() as stack:
            stack.callback(stop_event.set)
            futures = [executor.submit(model.write_hot_lines, stop_event) for model in self._models]
            time.sleep(self._generator.uniform(0.5, 3.0))
            count = len(cluster.replicas)
            if not is_upgrade:
                count = self._generator.choice([count, count // 2, 1])
            self._cut_power(self._generator.sample(cluster.replicas, count))
            if is_upgrade:
                self._cut_power(cluster.managers)
                for server in cluster.get_servers():
                    server.upgrade_program(cluster.options.program)
            cluster.start_servers()
            time.sleep(self._generator.uniform(0.0, 1.0))
        for future in futures:
            future.result()
        self._compare_images("after the load")
        primaries = cluster.wait_until_healthy()
        if cluster.options.replica_count > 1 and self._generator.random() < 0.5:
            self._leave_longest_log_to_followers(primaries)
        else:
            self._cut_power(cluster.replicas)
        cluster.start_servers()
        self._compare_images("after a restart")
        cluster.wait_until_healthy()

    def _cut_power(self, servers: list[Server]) -> None:
        pids = {server.get_pid() for server in servers}
        self.totals["checkpoints"] += sum(
            replica["statistics"].get("checkpoint_count", 0)
            for node in self._cluster.get_status()["nodes"] for replica in node["replicas"]
            if replica["pid"] in pids
        )
        for server in servers:
            server.send_disk_command("freeze")
        power_off_servers(servers)
        self.totals["power_losses"] += len(servers)

    def _leave_longest_log_to_followers(self, primaries: list[Server]) -> None:
        """Stops all replicas and erases the primaries, so that a random follower is elected."""
        lagging_followers = [
            self._generator.choice([
                server for server in self._cluster.get_replicas(node_id) if server != primary
            ])
            for node_id, primary in enumerate(primaries)
        ]
        self._cut_power(lagging_followers)
        for model in self._models:
            model.write_one_byte()
        self._cut_power([server for server in self._cluster.replicas if server.get_pid()])
        for server in primaries:
            erase_disk(server)
        self.totals["promoted_followers"] += len(primaries)

    def _compare_images(self, description: str) -> None:
        for model in self._models:
            self.violations += model.compare_image(description)
            self.totals["compared_images"] += 1


def check_images(directory: Path, options: ImageOptions) -> tuple[list[Violation], Counter[str]]:
    """Stops at the first round with a violation, and then keeps the disks."""
    release = options.release_directory
    cluster_options = ClusterOptions(
        options.replica_count, str(NODE_BYTES), use_namespaces=False,
        program=get_release_program(release) if release else MINITX,
        settings={"checkpoint_log_bytes": "64KiB"},
    )
    with Cluster(directory, cluster_options) as cluster:
        cluster.wait_until_healthy()
        with minitx.connect(str(cluster.cluster_file)) as client:
            check = ImageCheck(cluster, client, options.seed)
            for index in range(options.round_count):
                check.run_round(is_upgrade=bool(release) and index == options.round_count // 3)
                if check.violations:
                    return check.violations, check.totals
    shutil.rmtree(directory)
    return [], check.totals
