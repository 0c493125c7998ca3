"""The first open of a file system of 0.2.1 owns exactly the groups that it uses."""

import random

import pytest
from released_data import ARCHIVE_DIRECTORY
from test_compatibility import address_lock, extract_cluster  # noqa: F401

GROUP_BYTES = 4 << 20


@pytest.fixture
def upgraded_cluster(allocate_cluster):
    cluster = extract_cluster(ARCHIVE_DIRECTORY / "0.2.1.tar.xz", 1, allocate_cluster())
    cluster.start()
    return cluster


def test_data_that_starts_with_zeros_is_not_adopted(upgraded_cluster):
    cluster = upgraded_cluster
    cluster.run("add-nodes", "--nodes", 1, "--data-root", cluster.directory)
    # As in an ext4 image, the first nonzero byte is at offset 1,024.
    generator = random.Random(1)
    data = (bytes(1024) + generator.randbytes(256)).ljust(4096, b"\0")
    data += generator.randbytes(1 << 20)
    cluster.run("write", 4, GROUP_BYTES, "-", input=data, text=False)
    result = cluster.run("fs", "format", check=False)
    assert result.returncode == 1
    assert f"other data at node_id=4 offset={GROUP_BYTES + 1024}" in result.stderr
    assert cluster.run_json("fs", "check")["consistent"]


def test_files_survive_other_bytes_before_the_bitmaps(upgraded_cluster):
    # Most files are in this group, whose first 512 bytes release 0.2.1 neither reads nor writes.
    upgraded_cluster.run("write", 2, GROUP_BYTES, "hello")
    upgraded_cluster.run("fs", "format", "--overwrite")
    assert upgraded_cluster.run_json("fs", "check", check=False)["consistent"]
