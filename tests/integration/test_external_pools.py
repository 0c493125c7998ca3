"""External pools on real processes: the commands, the example, the mount and the benchmark."""

import errno
import hashlib
import json
import os
import random
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import BUILD_DIRECTORY, kill_process, wait_until
from mounts import mount_file_system, requires_fuse

EXAMPLE = BUILD_DIRECTORY / "examples" / "external_files"
BLOCK_BYTES = 4096


class Disk:
    """A file as the disk of a new pool, and the example program on it."""

    def __init__(self, cluster, path, size_bytes):
        self.cluster = cluster
        self.command = [EXAMPLE, cluster.cluster_file, path]
        with open(path, "wb") as file:
            file.truncate(size_bytes)
        cluster.run("fs", "pool", "create", "disk", "--size", size_bytes,
                    "--block-size", BLOCK_BYTES)

    def put_file(self, name, contents, **options):
        return subprocess.run([*self.command, "put", "disk", name], input=contents,
                              capture_output=True, timeout=120, **options)

    def get_file(self, name):
        return subprocess.run([*self.command, "get", name], capture_output=True, timeout=120,
                              check=True).stdout

    def get_used_bytes(self):
        return self.cluster.run_json("fs", "pool", "list")["pools"][0]["used_bytes"]

    def list_clients(self):
        return self.cluster.run_json("fs", "pool", "unpublished", "disk")["clients"]


def make_contents(name, length):
    """Returns bytes that is_whole accepts only unchanged and for the same name."""
    data = os.urandom(length)
    return hashlib.sha256(name.encode() + data).digest() + data


def is_whole(name, contents):
    return contents[:32] == hashlib.sha256(name.encode() + contents[32:]).digest()


def test_commands_manage_a_pool(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    disk = Disk(cluster, tmp_path / "disk", 64 * BLOCK_BYTES)
    assert "grow to 2.01 GiB" in cluster.run("fs", "pool", "create", "x", "--size", "1PiB").stdout
    contents = os.urandom(3 * BLOCK_BYTES + 5)
    disk.put_file("frame", contents, check=True)
    assert disk.get_file("frame") == contents
    (extent,) = cluster.run_json("fs", "extents", "/frame")["extents"]
    assert (tmp_path / "disk").read_bytes()[extent["pool_offset"]:][:extent["length"]] == contents
    assert "12293 bytes in pool disk" in cluster.run("fs", "extents", "frame").stdout
    assert disk.get_used_bytes() == 4 * BLOCK_BYTES
    assert "1 PiB" in cluster.run("fs", "pool", "list").stdout.replace(".00", "")
    report = cluster.run_json("fs", "check")
    assert (report["consistent"], report["pool_count"], report["extent_count"]) == (True, 2, 1)
    assert cluster.run_json("fs", "check", "--online") == report

    for arguments, message in [
        (["pool", "create", "disk", "--size", "1MiB"], "exists"),
        (["pool", "create", "y", "--size", "1000"], "size=1000 is not a positive multiple"),
        (["pool", "create", "y", "--size", "1MiB", "--block-size", "100"], "block_bytes=100"),
        (["pool", "remove", "disk"], "used_bytes=16384"),
        (["pool", "remove", "y"], "no such pool"),
        (["pool", "free-abandoned", "disk", "--client", "host"], "invalid --client"),
        (["extents", "/absent"], "absent"),
    ]:
        result = cluster.run("fs", *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr
    disk.put_file("frame", b"", check=True)
    for name in ["disk", "x"]:
        cluster.run("fs", "pool", "remove", name)
    assert cluster.run_json("fs", "pool", "list") == {"pools": []}
    assert cluster.run_json("fs", "check")["consistent"]


def test_a_failed_disk_write_leaves_its_blocks_to_the_operator(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    disk = Disk(cluster, tmp_path / "disk", 8 * BLOCK_BYTES)
    failed = subprocess.run([EXAMPLE, cluster.cluster_file, "/dev/full", "put", "disk", "frame"],
                            input=bytes(8 * BLOCK_BYTES), capture_output=True, timeout=120)
    assert b"cannot write the disk" in failed.stderr
    assert b"pool is full" in disk.put_file("frame", b"1").stderr
    (client,) = disk.list_clients()
    assert client["extents"] == [{"pool_offset": 0, "length": 8 * BLOCK_BYTES}]
    assert client["client_id"] in cluster.run("fs", "pool", "unpublished", "disk").stdout
    assert cluster.run_json("fs", "check")["unpublished_extent_count"] == 1
    cluster.run("fs", "pool", "free-abandoned", "disk", "--client", client["client_id"])
    disk.put_file("frame", bytes(8 * BLOCK_BYTES), check=True)


def test_no_reader_gets_wrong_data_while_writers_and_servers_are_killed(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=3)
    # Small, so that freed blocks are reused at once.
    disk = Disk(cluster, tmp_path / "disk", 2048 * BLOCK_BYTES)
    names = [f"frame{index}" for index in range(3)]
    for name in names:
        disk.put_file(name, make_contents(name, 1), check=True)
    is_stopped = threading.Event()
    acknowledged_names, read_names = [], []

    def write_files(name):
        duration = 0.0
        while not is_stopped.is_set():
            contents = make_contents(name, random.randrange(8 * BLOCK_BYTES))
            with subprocess.Popen([*disk.command, "put", "disk", name],
                                  stdin=subprocess.PIPE) as process:
                start_time = time.monotonic()
                process.stdin.write(contents)
                process.stdin.close()
                if duration > 0 and random.random() < 0.3:
                    time.sleep(random.uniform(0, min(duration, 1)))
                    process.kill()
                    continue
                assert process.wait(timeout=120) == 0
                duration = time.monotonic() - start_time
            assert disk.get_file(name) == contents
            acknowledged_names.append(name)

    def read_files():
        while not is_stopped.is_set():
            name = random.choice(names)
            assert is_whole(name, disk.get_file(name))
            read_names.append(name)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(write_files, name) for name in names]
        futures.append(executor.submit(read_files))

        def wait_for_progress():
            target_count = len(acknowledged_names) + 20
            wait_until(lambda: len(acknowledged_names) >= target_count
                       or any(future.done() for future in futures), "20 more files")

        try:
            for node_id in range(3):
                wait_for_progress()
                kill_process(cluster.get_primary(node_id)["pid"])
            wait_for_progress()
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
    assert read_names
    expected = {name: disk.get_file(name) for name in names}
    cluster.stop("--kill")
    cluster.start()
    assert {name: disk.get_file(name) for name in names} == expected
    assert cluster.run_json("fs", "check")["consistent"]


def test_the_example_refuses_blocks_that_are_smaller_than_its_writes(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    disk = Disk(cluster, tmp_path / "disk", 64 * BLOCK_BYTES)
    cluster.run("fs", "pool", "create", "small", "--size", 64 * 512, "--block-size", 512)
    result = subprocess.run([*disk.command, "put", "small", "frame"], input=b"pixels",
                            capture_output=True, timeout=120)
    assert result.returncode == 1
    assert b"block_bytes=512, but this program needs at least 4096" in result.stderr
    assert not any((tmp_path / "disk").read_bytes())


def test_the_check_reports_a_pool_name_that_is_not_utf_8(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    name = b"caf\xe9"
    cluster.run("fs", "pool", "create", os.fsdecode(name), "--size", "1MiB", "--block-size", "4KiB",
                text=False)
    disk = cluster.cluster_file.with_name("disk")
    disk.write_bytes(bytes(1 << 20))
    subprocess.run([EXAMPLE, cluster.cluster_file, disk, "put", name, "frame"], input=b"pixels",
                   check=True, timeout=120)
    # After its tag, the pool's summary counts one used block in all, and one in the first bitmap.
    image = cluster.run("read", 0, 0, "8MiB", "--raw", text=False).stdout
    counts = struct.pack("<QQ", 1, 1).ljust(4088, b"\0")
    [offset] = [offset for offset in range(8, len(image), 4096) if image.startswith(counts, offset)]
    cluster.run("write", 0, offset, "x")
    result = cluster.run("fs", "check", "--offline", "--json", check=False)
    assert result.returncode == 1
    assert 'pool="caf\ufffd"' in json.loads(result.stdout)["problems"][0]["message"]


def test_the_benchmark_verifies_external_files_while_clients_are_killed(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    journal = tmp_path / "journal"
    result = cluster.run_json("bench", "fs", "--clients=4", "--rate=2000", "--read-ratio=1",
                              "--warm-up=0s", "--duration=2s", "--kill-fraction=0.25",
                              "--pool-size=8GiB", "--files-per-client=32", f"--journal={journal}")
    assert result["verified"]
    report = cluster.run_json("fs", "check", f"--journal={journal}")
    assert report["consistent"] and report["extent_count"] > 0


@requires_fuse
def test_the_mount_manages_external_files_and_refuses_their_contents(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=1)
    disk = Disk(cluster, tmp_path / "disk", 64 * BLOCK_BYTES)
    contents = os.urandom(10 * BLOCK_BYTES - 1)
    disk.put_file("frame", contents, check=True)
    with mount_file_system(cluster, tmp_path / "mount"):
        path = tmp_path / "mount" / "frame"
        assert os.listdir(path.parent) == ["frame"] and path.is_file()
        assert (path.stat().st_size, path.stat().st_blocks) == (len(contents), 80)
        for access in [path.read_bytes, lambda: path.write_bytes(b"1")]:
            with pytest.raises(OSError) as raised:
                access()
            assert raised.value.errno == errno.EREMOTE
        path = path.rename(path.with_name("renamed"))
        assert disk.get_file("renamed") == contents
        os.truncate(path, 5)
        os.truncate(path, 10)
        assert disk.get_file("renamed") == contents[:5] + bytes(5)
        with open(path, "rb"):
            path.unlink()
            assert disk.get_used_bytes() == BLOCK_BYTES
        wait_until(lambda: disk.get_used_bytes() == 0, "the release of the extent")
    assert cluster.run_json("fs", "check")["consistent"]
