"""Times a salvage of full nodes, from the stop of the cluster until a client commits again.

Usage: PYTHONPATH=python python3 benchmarks/measure_salvage.py DIRECTORY [--nodes N] [--size-gib S]
DIRECTORY needs space for three copies of the nodes. The first run fills the source cluster there,
and later ones reuse it. Prints one JSON object per trial; docs/salvage.md has the results.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import minitx
from commands import MINITX, run_minitx, run_program

BLOCK_BYTES = 8 << 20
# The updates after the checkpoint, whose replay determines the memory of an export.
LOG_UPDATE_COUNT = 6000
WRITES_PER_UPDATE = 100
WRITE_BYTES = 128


def fill_node(cluster: Path, node_id: int, size_bytes: int) -> None:
    command = [MINITX, "load", "--cluster", str(cluster), str(node_id), "0", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as load:
        assert load.stdin is not None
        for _ in range(size_bytes // BLOCK_BYTES):
            load.stdin.write(os.urandom(BLOCK_BYTES))
    assert load.returncode == 0, f"the load failed: node_id={node_id}"


def write_scattered_updates(cluster: Path, node_count: int, size_bytes: int) -> None:
    with minitx.connect(str(cluster)) as client:
        session = client.create_session()
        for _ in range(LOG_UPDATE_COUNT * node_count):
            transaction = minitx.Minitransaction()
            for index in range(WRITES_PER_UPDATE):
                data = os.urandom(WRITE_BYTES)
                offset = int.from_bytes(data[:8], "little") % (size_bytes - WRITE_BYTES)
                transaction.write(index % node_count, offset, data)
            session.execute(transaction, ack="early", timeout=60)
        session.wait_until_durable(timeout=60)


def compute_digest(cluster: Path, node_count: int, size_bytes: int) -> str:
    digest = hashlib.sha1()
    with minitx.connect(str(cluster)) as client:
        session = client.create_session()
        for node_id in range(node_count):
            for offset in range(0, size_bytes, BLOCK_BYTES):
                transaction = minitx.Minitransaction().read(node_id, offset, BLOCK_BYTES)
                digest.update(session.execute(transaction, timeout=60).reads[0])
    return digest.hexdigest()


def time_command(*arguments: object) -> dict[str, float]:
    """GNU time reports the peak of the command alone, whereas wait4 would include this process."""
    result = subprocess.run(["time", "--format", "%e %U %S %M", MINITX, *map(str, arguments)],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    seconds, user, system, peak_kib = map(float, result.stderr.splitlines()[-1].split())
    return {"seconds": seconds, "cpu_seconds": round(user + system, 2),
            "peak_mib": peak_kib // 1024}


def time_direct_copy(paths: list[Path], output_directory: Path) -> float:
    """Returns the time of `dd` for the same bytes, with one process per file."""
    def copy_file(path: Path) -> None:
        run_program("dd", f"if={path}", f"of={output_directory / path.parent.name}", "bs=16M",
                    "iflag=direct", "oflag=direct", "conv=fsync")

    output_directory.mkdir()
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        list(executor.map(copy_file, paths))
    seconds = time.monotonic() - start_time
    shutil.rmtree(output_directory)
    return round(seconds, 2)


def run_trial(directory: Path, node_count: int, size_bytes: int) -> dict[str, object]:
    source, backup, target = (directory / name for name in ["source", "backup", "target"])
    try:
        is_new = not source.exists()
        run_minitx("up", "--dir", source, "--nodes", node_count, "--replicas", 1,
                   "--node-size", size_bytes)
        for node_id in range(node_count if is_new else 0):
            fill_node(source, node_id, size_bytes)
        write_scattered_updates(source, node_count, size_bytes)
        expected_digest = compute_digest(source, node_count, size_bytes)
        load_average = os.getloadavg()[0]
        steps = {
            "stop": time_command("down", "--kill", "--dir", source),
            "salvage": time_command("salvage", "--dir", source, "--output", backup),
            "restore": time_command("restore", "--from", backup, "--dir", target, "--replicas", 1),
            "up": time_command("up", "--dir", target),
            "commit": time_command("exec", "--cluster", target,
                                   *(f"add {node_id} 0 0" for node_id in range(node_count))),
        }
        assert compute_digest(target, node_count, size_bytes) == expected_digest
        run_minitx("down", "--kill", "--dir", target)
        shutil.rmtree(target)
        return {
            **steps,
            "total_seconds": round(sum(step["seconds"] for step in steps.values()), 2),
            "plan_alone": time_command("salvage", "--dir", source, "--dry-run"),
            "dd_seconds": time_direct_copy(list(backup.glob("node-*/extents")), target),
            "load_average": round(load_average),
        }
    finally:
        for cluster in (source, target):
            run_minitx("down", "--kill", "--dir", cluster, check=False)
        for path in (backup, target):
            shutil.rmtree(path, ignore_errors=True)
        # The next trial starts the source again.
        for path in source.glob("*.tombstone-*"):
            path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--size-gib", type=float, default=10)
    parser.add_argument("--trials", type=int, default=3)
    options = parser.parse_args()
    size_bytes = int(options.size_gib * (1 << 30)) // BLOCK_BYTES * BLOCK_BYTES
    for _ in range(options.trials):
        print(json.dumps(run_trial(options.directory, options.nodes, size_bytes)), flush=True)


if __name__ == "__main__":
    main()
