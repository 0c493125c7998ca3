"""Free space as `df`, `minitx fs usage` and the exporter report it, and `minitx fs locate`."""

import os
import re
import struct

import minitx
import pytest
from local_cluster import MINITX, run_in_background, wait_until
from loopback_hosts import reserve_hosts
from mounts import mount_file_system, pause_process, requires_fuse
from test_monitoring import fetch_url

pytestmark = requires_fuse

GROUP_BYTES = 4 << 20
INODE_BYTES = 256
FIRST_POINTER_OFFSET = 24
SIZE_OFFSET = 184


def sum_field(cluster, name):
    return sum(node[name] for node in cluster.run_json("fs", "usage")["nodes"])


def test_free_counts_are_exact_on_large_nodes(start_cluster, tmp_path):
    # More groups than one request covers, nearly all of them empty.
    cluster = start_cluster(node_count=2, replica_count=1, node_size="5GiB")
    with mount_file_system(cluster, tmp_path / "mount"):
        for index in range(50):
            (tmp_path / "mount" / str(index)).write_bytes(b"x" * 8192)
        values = os.statvfs(tmp_path / "mount")
    report = cluster.run_json("fs", "check")
    assert values.f_files - values.f_ffree == report["inode_count"] == 51
    assert values.f_blocks - values.f_bfree == report["block_count"] > 100
    cluster.stop()
    cluster.start()
    assert sum_field(cluster, "free_block_count") == values.f_bfree
    assert sum_field(cluster, "cell_count") - sum_field(cluster, "free_cell_count") == 50


def test_a_directory_grows_beyond_the_cells_of_its_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4, replica_count=1, node_size="8MiB")
    root = tmp_path / "mount"
    names = [f"{index:0>255}" for index in range(2000)]
    with mount_file_system(cluster, root):
        (root / "file").touch()
        for name in names:
            os.link(root / "file", root / name)
        (root / "file").rename(root / ("x" * 255))
        assert sorted(os.listdir(root)) == [*names, "x" * 255]
    node = cluster.run_json("fs", "usage")["nodes"][0]
    assert node["cell_count"] < 5 * len(names)
    assert cluster.run_json("fs", "check")["entry_count"] == len(names) + 1


def test_format_extends_a_mounted_file_system_over_new_space(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="8MiB")
    cluster.run("fs", "format", "--inodes-per-group", 64)
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        for index in range(63):
            (root / str(index)).touch()
        with pytest.raises(OSError, match="No space"):
            (root / "last").touch()
        assert os.statvfs(root).f_ffree == 0
        cluster.run("enlarge", "--size", "12MiB")
        cluster.run("add-nodes", "--nodes", 1)
        cluster.run("fs", "format")
        nodes = cluster.run_json("fs", "usage")["nodes"]
        assert [node["free_inode_count"] for node in nodes] == [64, 128]
        (root / "last").touch()
        assert len(os.listdir(root)) == 64


def test_the_exporter_reports_space_memory_and_version(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=1)
    cluster.run("fs", "format")
    address = f"{reserve_hosts(1)[0]}:9740"

    def get_values(name):
        text = fetch_url(f"http://{address}/metrics")[1]
        return [float(value) for value in re.findall(rf"^minitx_{name}.*}} (\S+)$", text, re.M)]

    with run_in_background(MINITX, "exporter", "--cluster", cluster.directory, "--listen", address):
        wait_until(lambda: get_values("fs_inodes"), "the file-system metrics")
        nodes = cluster.run_json("fs", "usage")["nodes"]
        for unit in ["inode", "cell", "block", "state_record"]:
            assert get_values(f"fs_{unit}s") == [node[f"{unit}_count"] for node in nodes]
            assert get_values(f"fs_free_{unit}s") == [node[f"free_{unit}_count"] for node in nodes]
        assert nodes[0]["free_inode_count"] == nodes[1]["free_inode_count"] - 1
        version = cluster.run("--version").stdout.split()[1]
        assert get_values(f'replica_info.*version="{version}"') == [1, 1]

        before = get_values("resident_memory_bytes")
        cluster.run("write", 1, 0, "-", input=b"x" * GROUP_BYTES, text=False)
        wait_until(lambda: get_values("resident_memory_bytes")[1] >= before[1] + GROUP_BYTES / 2,
                   "the growth of the replica's memory")

        with pause_process(cluster.get_primary(0)["pid"]):
            wait_until(lambda: len(get_values("fs_free_inodes")) == 1, "the loss of one series")
            assert len(get_values("fs_inodes")) == 2


def test_locate_names_the_owner_of_each_kind_of_address(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, replica_count=1, node_size="16MiB")
    root = tmp_path / "mount"
    with mount_file_system(cluster, root):
        (root / "shot/take").mkdir(parents=True)
        (root / "shot/take/frame\n").write_bytes(b"x" * 20 * 4096)
        directory, file = ((root / path).stat().st_ino for path in ["shot", "shot/take/frame\n"])

    def read_words(address, count=1):
        data = cluster.run("read", *divmod(address, 1 << 40), 8 * count, "--raw", text=False).stdout
        return struct.unpack(f"<{count}Q", data)

    def locate(address):
        return cluster.run("fs", "locate", *divmod(address, 1 << 40)).stdout.removesuffix("\n")

    of_directory = f"of directory inode {directory} at /shot"
    of_file = f"of file inode {file} at /shot/take/frame\\n"
    assert locate(directory * INODE_BYTES + SIZE_OFFSET) == f"field size {of_directory}"
    assert locate(file * INODE_BYTES + 9) == f"field link_count {of_file}"
    index_block, = read_words(directory * INODE_BYTES + FIRST_POINTER_OFFSET)
    assert locate(index_block + 100) == f"index block 0 {of_directory}"
    pointer_block = read_words(file * INODE_BYTES + FIRST_POINTER_OFFSET, 18)[17]
    assert locate(pointer_block) == f"pointer block {of_file}"
    assert locate(read_words(pointer_block, 3)[2]) == f"block 19 {of_file}"
    node_address = directory * INODE_BYTES >> 40 << 40
    cell = node_address + max(read_words(index_block, 512)) % (1 << 34) * 64
    assert re.fullmatch(r"directory entry of directory inode \d+ at /shot/take", locate(cell))

    assert locate(2 * GROUP_BYTES + 512 + 9) == (
        "block bitmap of group 2, the word for its blocks 64 to 127"
    )
    assert locate(GROUP_BYTES) == "superblock"
    assert locate(GROUP_BYTES + 4096).endswith(" at /")
    assert locate(0) == "outside the file system"
    for arguments in [(3, 0), (0, "16MiB")]:
        assert cluster.run("fs", "locate", *arguments, check=False).returncode == 2


def test_a_bit_count_stays_inside_the_node_and_the_size_limit(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="1GiB")

    def count_bits(offset, length, bitmap_count, item_count=1):
        """The encoding is that of src/base/bit_count.h."""
        transaction = minitx.Minitransaction()
        for _ in range(item_count):
            transaction.read(0, 0xB << 60 | bitmap_count - 1 << 52 | length - 1 << 40 | offset, 8)
        return int.from_bytes(session.execute(transaction).reads[0], "little")

    with minitx.connect(cluster.cluster_file) as client:
        session = client.create_session()
        for offset in [GROUP_BYTES - 12, (1 << 30) - 12]:
            session.execute(minitx.Minitransaction().write(0, offset, b"\x03" * 12))
        assert count_bits(GROUP_BYTES - 11, 11, 256) == 44
        with pytest.raises(minitx.InvalidArgumentError, match="out of range"):
            count_bits(GROUP_BYTES - 11, 12, 256)
        with pytest.raises(minitx.InvalidArgumentError, match="size limit"):
            count_bits(0, 4096, 256, item_count=1000)
