"""Times the commands and the mount on temporary one-node clusters, beside dd on the same disk.

Prints one Markdown row per operation, with the median and the range of the runs.
"""

from __future__ import annotations

import argparse
import contextlib
import filecmp
import json
import mmap
import os
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from commands import MINITX, run_minitx  # noqa: E402

MIB = 1 << 20
CALL_COUNT = 50
FILE_COUNT = 2000
BLOCK_BYTES = 4096


class Run:
    """One cluster in `directory`. Adds its measurements to `samples`, by row name."""

    def __init__(
        self, directory: Path, replica_count: int, samples: dict[str, list[float]]
    ) -> None:
        self.directory = directory
        self.cluster = directory / "cluster"
        os.environ["MINITX_CLUSTER"] = str(self.cluster)
        self.replica_count = replica_count
        self.samples = samples

    @contextlib.contextmanager
    def measure_time(self, name: str, unit: str = "s", operation_count: int = 1) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        seconds = (time.perf_counter() - start_time) / operation_count
        self.samples[f"{name}, {unit}"].append(seconds * {"s": 1, "ms": 1e3, "us": 1e6}[unit])

    @contextlib.contextmanager
    def start_cluster(self) -> Iterator[None]:
        run_minitx("up", "--dir", self.cluster, "--nodes", 1, "--node-size", "16GiB",
                   "--replicas", self.replica_count)
        try:
            yield
        finally:
            run_minitx("down", "--dir", self.cluster, "--kill")
            shutil.rmtree(self.cluster)

    def time_floors(self, size: int) -> None:
        """Times the steps that an item of `size` bytes cannot avoid, and a copy into new pages."""
        label = f"{size // MIB} MiB"
        source, target = mmap.mmap(-1, size), mmap.mmap(-1, size)
        source[:] = target[:] = os.urandom(size)
        with self.measure_time(f"floor: copy {label}", "ms", CALL_COUNT):
            for _ in range(CALL_COUNT):
                target[:] = source
        with self.measure_time(f"floor: copy {label} into new pages", "ms", CALL_COUNT):
            for _ in range(CALL_COUNT):
                mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)[:] = source
        with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
            sender = socket.create_connection(listener.getsockname())
            with sender, listener.accept()[0] as receiver:
                with self.measure_time(f"floor: send {label} on loopback", "ms", CALL_COUNT):
                    for _ in range(CALL_COUNT):
                        executor.submit(sender.sendall, source)
                        assert receiver.recv_into(target, size, socket.MSG_WAITALL) == size
        path = self.directory / "output"
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        os.pwrite(descriptor, source, 0)
        with self.measure_time(f"floor: overwrite and sync {label}", "ms", CALL_COUNT):
            for _ in range(CALL_COUNT):
                os.pwrite(descriptor, source, 0)
        os.close(descriptor)
        path.unlink()

    def time_calls(self) -> None:
        with self.measure_time("write 5 B", "ms", CALL_COUNT):
            for _ in range(CALL_COUNT):
                run_minitx("write", 0, 0, "value")
        with self.measure_time("read 5 B", "ms", CALL_COUNT):
            for _ in range(CALL_COUNT):
                assert run_minitx("read", 0, 0, 5, "--raw") == b"value"

    def time_transfers(self, input_file: Path) -> None:
        size = input_file.stat().st_size
        label = f"{size // MIB} MiB"
        output = self.directory / "output"
        with self.measure_time(f"dd write {label}"):
            subprocess.run(["dd", f"if={input_file}", f"of={output}", "bs=4M", "oflag=direct",
                            "conv=fsync", "status=none"], check=True)
        with self.measure_time(f"dd read {label}"):
            subprocess.run(["dd", f"if={output}", "of=/dev/null", "bs=4M", "iflag=direct",
                            "status=none"], check=True)
        output.unlink()
        with self.measure_time(f"load {label}"):
            run_minitx("load", 0, 0, input_file)
        with input_file.open("rb") as file:
            file.seek(size - MIB)
            assert run_minitx("read", 0, size - MIB, MIB, "--raw") == file.read()
        # The last checkpoint of the load must not count in the backup.
        time.sleep(1)
        with self.measure_time(f"backup {label}"):
            run_minitx("backup", "--output", output)
        shutil.rmtree(output)
        if self.replica_count > 1:
            self.time_catch_up(label)

    def time_catch_up(self, label: str) -> None:
        replicas = json.loads(run_minitx("status", "--json"))["nodes"][0]["replicas"]
        follower = next(replica for replica in replicas if replica["role"] == "follower")
        os.kill(follower["pid"], signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(follower["data_directory"])
        with self.measure_time(f"catch-up {label}"):
            run_minitx("up", "--dir", self.cluster)
            while not json.loads(run_minitx("status", "--json"))["healthy"]:
                time.sleep(0.02)

    @contextlib.contextmanager
    def start_mount(self) -> Iterator[Path]:
        mount_point = self.directory / "mount"
        mount_point.mkdir(exist_ok=True)
        command = [MINITX, "fs", "mount", "--cluster", self.cluster, mount_point]
        with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as process:
            try:
                while not mount_point.is_mount():
                    assert process.poll() is None, f"mount failed: exit_code={process.returncode}"
                    time.sleep(0.01)
                yield mount_point
            finally:
                process.terminate()

    def time_small_files(self, mount_point: Path) -> None:
        paths = [mount_point / f"file-{index}" for index in range(FILE_COUNT)]
        data = os.urandom(BLOCK_BYTES)
        with self.measure_time("mount: create, write 4 KiB, close", "us", FILE_COUNT):
            for path in paths:
                path.write_bytes(data)
        with self.measure_time("mount: stat", "us", FILE_COUNT):
            assert all(path.stat().st_size == BLOCK_BYTES for path in paths)
        with self.measure_time("mount: open, read 4 KiB, close", "us", FILE_COUNT):
            assert all(path.read_bytes() == data for path in paths)
        with self.measure_time("mount: unlink", "us", FILE_COUNT):
            for path in paths:
                path.unlink()

    def time_large_file(self, mount_point: Path, input_file: Path) -> None:
        label = f"{input_file.stat().st_size // MIB} MiB"
        path = mount_point / "large"
        with self.measure_time(f"mount: write and fsync {label}"):
            subprocess.run(["dd", f"if={input_file}", f"of={path}", "bs=1M", "conv=fsync",
                            "status=none"], check=True)
        # Opening the file drops the kernel's cached pages.
        with self.measure_time(f"mount: read {label}"):
            subprocess.run(["dd", f"if={path}", "of=/dev/null", "bs=1M", "status=none"], check=True)
        assert filecmp.cmp(input_file, path, shallow=False)
        path.unlink()

    def time_check(self, file_count: int) -> None:
        run_minitx("bench", "fs", "--clients", 10, "--files-per-client", file_count // 10,
                   "--duration", "100ms", "--warm-up", "1ms")
        with self.measure_time(f"fs check {file_count} files"):
            run_minitx("fs", "check")


def time_parts(run: Run, parts: list[str], input_files: list[Path]) -> None:
    for size in [MIB, 16 * MIB] if "floors" in parts else []:
        run.time_floors(size)
    if "calls" in parts:
        with run.start_cluster():
            run.time_calls()
    for input_file in input_files if "transfers" in parts else []:
        with run.start_cluster():
            run.time_transfers(input_file)
    if "mount" in parts:
        with run.start_cluster(), run.start_mount() as mount_point:
            run.time_small_files(mount_point)
            for input_file in input_files:
                run.time_large_file(mount_point, input_file)
    for file_count in [30_000, 300_000] if "check" in parts else []:
        with run.start_cluster():
            run.time_check(file_count)


def main() -> None:
    parts = ["floors", "calls", "transfers", "mount", "check"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", help="on the disk to measure")
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--mebibytes", type=int, nargs="+", default=[200, 2000])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    samples: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        input_files = [Path(directory, f"input-{size}") for size in options.mebibytes]
        for size, input_file in zip(options.mebibytes, input_files):
            with input_file.open("wb") as file:
                file.writelines(os.urandom(MIB) for _ in range(size))
                os.fsync(file)
        for _ in range(options.runs):
            run = Run(Path(directory), options.replicas, samples)
            time_parts(run, options.parts, input_files)
    for name, values in samples.items():
        print(f"| {name} | {statistics.median(values):.4g} ({min(values):.4g}-{max(values):.4g}) |")


if __name__ == "__main__":
    main()
