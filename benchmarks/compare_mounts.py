#!/usr/bin/env python3
"""Times everyday programs on a minitx mount and on a MooseFS mount, alternately.

Needs root: it runs in a new network namespace, because MooseFS refuses addresses in 127.0.0.0/8.
Prints a Markdown table with the median and the range of the runs, in seconds.
"""

from __future__ import annotations

import argparse
import contextlib
import io
import os
import random
import signal
import sqlite3
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from commands import MINITX, run_program
from peers.system import retry_until_ready

ADDRESS = "192.0.2.1"
NAMESPACE_VARIABLE = "MINITX_BENCHMARK_NAMESPACE"
FILES_PER_DIRECTORY = 12
MAX_DEPTH = 6
SQLITE_COMMIT_COUNT = 300
# Exceeds the cache timeout of every mount, so that no program gains from the previous one.
PAUSE_SECONDS = 1.1


def write_archive(path: Path, file_count: int) -> None:
    """Writes a tree like that of a source repository: a median file of 3 KB, at depths 2 to 7."""
    generator = random.Random(1)
    directories = [Path("tree")]
    while len(directories) < file_count // FILES_PER_DIRECTORY:
        parent = generator.choice(directories)
        if len(parent.parts) < MAX_DEPTH:
            directories.append(parent / f"directory-{len(directories)}")
    sizes: dict[Path, int | None] = dict.fromkeys(directories)
    for index in range(file_count):
        file = generator.choice(directories) / f"file-{index}.h"
        sizes[file] = round(generator.lognormvariate(8, 1.2))
    with tarfile.open(path, "w") as archive:
        for name, size in sorted(sizes.items()):
            member = tarfile.TarInfo(str(name))
            member.mtime, member.size = 1_700_000_000, size or 0
            if size is None:
                member.type, member.mode = tarfile.DIRTYPE, 0o755
            archive.addfile(member, io.BytesIO(generator.randbytes(member.size)))


@contextlib.contextmanager
def start_process(*command: object) -> Iterator[None]:
    arguments = list(map(str, command))
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
        try:
            yield
        finally:
            child.terminate()


@contextlib.contextmanager
def start_mount(mount_point: Path, *command: object) -> Iterator[Path]:
    def write_file() -> None:
        assert mount_point.is_mount(), f"nothing is mounted: mount_point={mount_point}"
        (mount_point / "ready").write_bytes(b"ready")

    mount_point.mkdir()
    with start_process(*command, mount_point):
        try:
            retry_until_ready(write_file)
            yield mount_point
        finally:
            run_program("fusermount3", "-u", "-z", mount_point, check=False)


@contextlib.contextmanager
def start_moosefs(directory: Path, replica_count: int) -> Iterator[Path]:
    """One master, and one chunk server for each replica. All options have their defaults."""

    def start_server(program: str, name: str, **settings: object) -> None:
        (directory / name).mkdir(exist_ok=True)
        settings.update(WORKING_USER="root", WORKING_GROUP="root", DATA_PATH=directory / name)
        path = directory / f"{name}.cfg"
        path.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        stack.enter_context(start_process(program, "-f", "-c", path))

    with contextlib.ExitStack() as stack:
        (directory / "master").mkdir(parents=True)
        (directory / "master/metadata.mfs").write_text("MFSM NEW")
        (directory / "exports").write_text("* / rw,alldirs,admin,maproot=0:0\n")
        start_server("mfsmaster", "master", EXPORTS_FILENAME=directory / "exports")
        for index in range(replica_count):
            (directory / f"disk{index}").mkdir()
            (directory / f"disks{index}").write_text(f"{directory}/disk{index}\n")
            start_server("mfschunkserver", f"server{index}", MASTER_HOST=ADDRESS,
                         CSSERV_LISTEN_PORT=9422 + index, MASTER_RECONNECTION_DELAY=1,
                         HDD_CONF_FILENAME=directory / f"disks{index}")
        mount_point = stack.enter_context(start_mount(
            directory / "mount", "mfsmount", "-f", "-H", ADDRESS, "-o", "mfsdelayedinit"))
        run_program("mfssetgoal", replica_count, mount_point)
        yield mount_point


@contextlib.contextmanager
def start_minitx(
    directory: Path, program: str, options: argparse.Namespace, *mount_options: str
) -> Iterator[Path]:
    cluster = directory / "cluster"
    run_program(program, "up", "--dir", cluster, "--nodes", options.nodes, "--node-size", "1GiB",
                "--replicas", options.replicas)
    try:
        with start_mount(directory / "mount", program, "fs", "mount", "--cluster", cluster,
                         *mount_options) as mount_point:
            yield mount_point
    finally:
        run_program(program, "down", "--dir", cluster, "--kill")


def commit_rows(path: Path) -> int:
    """Returns the row count of a new database in WAL mode, after one commit for each row."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.execute("pragma journal_mode = wal")
        database.execute("create table frames (number)")
        for number in range(SQLITE_COMMIT_COUNT):
            database.execute("insert into frames values (?)", (number,))
        return int(database.execute("select count(*) from frames").fetchone()[0])


def time_programs(
    mount_point: Path, archive: Path, repository: Path, file_count: int
) -> dict[str, float]:
    """Returns the seconds of each program, and checks its output."""
    seconds: dict[str, float] = {}

    def measure(name: str, is_right: Callable[[], bool]) -> None:
        time.sleep(PAUSE_SECONDS)
        start_time = time.perf_counter()
        assert is_right(), f"wrong result: program={name} mount_point={mount_point}"
        seconds[name] = time.perf_counter() - start_time

    def run(*command: object) -> bytes:
        return run_program("env", "-C", mount_point, *command)

    git = ["git", f"--git-dir={repository}", "--work-tree=tree"]
    measure("`tar x`", lambda: run("tar", "xf", archive) == b"")
    measure("`ls -lR`", lambda: run("ls", "-lR", "tree").count(b" file-") == file_count)
    measure("`du`", lambda: run("du", "-a", "tree").count(b"/file-") == file_count)
    # Reads every file, and stores its attributes in the index.
    assert run(*git, "status", "--short") == b"", f"files differ: mount_point={mount_point}"
    measure("`git status`", lambda: run(*git, "status", "--short") == b"")
    measure("`rm -r`", lambda: run("rm", "-r", "tree") == b"")
    measure("SQLite", lambda: commit_rows(mount_point / "database") == SQLITE_COMMIT_COUNT)
    (mount_point / "database").unlink()
    return seconds


def write_repository(directory: Path, archive: Path) -> Path:
    """Commits the files of `archive`, and returns the Git directory."""
    run_program("tar", "xf", archive, "-C", directory)
    git = ["git", "-C", directory / "tree", "-c", "user.name=bench", "-c", "user.email=bench"]
    for arguments in [["init"], ["add", "."], ["commit", "--message", "Add files"]]:
        run_program(*git, *arguments)
    return directory / "tree/.git"


def compare_mounts(directory: Path, options: argparse.Namespace) -> None:
    systems = {
        "MooseFS": start_moosefs(directory / "moosefs", options.replicas),
        "minitx": start_minitx(directory / "minitx", MINITX, options),
        "`--cache-timeout 1s`": start_minitx(
            directory / "cached", MINITX, options, "--cache-timeout", "1s"),
    }
    if options.baseline:
        systems["Baseline"] = start_minitx(directory / "baseline", options.baseline, options)
    archive = directory / "tree.tar"
    write_archive(archive, options.files)
    repository = write_repository(directory, archive)
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as stack:
        mount_points = {name: stack.enter_context(system) for name, system in systems.items()}
        for _ in range(options.runs):
            for name, mount_point in mount_points.items():
                times = time_programs(mount_point, archive, repository, options.files)
                print(name, *(f"{value:.3f}" for value in times.values()), file=sys.stderr)
                for program, seconds in times.items():
                    samples[program][name].append(seconds)
    print(f"| {options.files:,} files | {' | '.join(systems)} |\n|{'---|' * (len(systems) + 1)}")
    for program, columns in samples.items():
        cells = (f"{statistics.median(values):.3f} ({min(values):.3f}-{max(values):.3f})"
                 for values in columns.values())
        print(f"| {program} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", help="on the disk to measure")
    parser.add_argument("--baseline", help="another `minitx` program to compare")
    parser.add_argument("--files", type=int, default=1200)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    # Stops the servers and the mounts, as Ctrl-C does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run_program("ip", "link", "set", "lo", "up")
    run_program("ip", "address", "add", f"{ADDRESS}/32", "dev", "lo")
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        compare_mounts(Path(directory), options)


if __name__ == "__main__":
    main()
