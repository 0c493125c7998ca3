"""Writes the image of a file system whose mounts were killed with leases. With the build of 0.4.0:

    MINITX_BUILD_DIRECTORY=RELEASE/build /usr/bin/python3 tests/integration/leased_data.py

The image is the second 4 MiB of a single node. Two mounts had two files open, with a lease each:
"program", which contains SCRIPT, and a file that was then removed.
"""

import lzma
import os
import tempfile
from pathlib import Path

from local_cluster import LocalCluster, run_minitx
from mounts import mount_file_system
from released_data import ARCHIVE_DIRECTORY

IMAGE = ARCHIVE_DIRECTORY / "leased" / "0.4.0.xz"
IMAGE_OFFSET = 4 << 20
SCRIPT = b"#!/bin/sh\necho leased\n"


def leave_leases(cluster: LocalCluster, left: Path, right: Path) -> None:
    with mount_file_system(cluster, left, "--client-timeout", "3s") as left_process, \
            mount_file_system(cluster, right, "--client-timeout", "3s") as right_process:
        descriptors = [os.open(root / name, os.O_RDWR | os.O_CREAT, 0o755)
                       for name in ["program", "removed"] for root in [left, right]]
        for descriptor in descriptors:
            os.write(descriptor, SCRIPT)
        (left / "removed").unlink()
        for process in [left_process, right_process]:
            process.kill()
            process.wait()


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory, "cluster"))
        run_minitx("up", "--dir", cluster.directory, "--nodes", 1, "--replicas", 1,
                   "--node-size", "8MiB")
        try:
            leave_leases(cluster, Path(directory, "left"), Path(directory, "right"))
            image = cluster.run("read", 0, IMAGE_OFFSET, 4 << 20, "--raw", text=False).stdout
        finally:
            cluster.stop("--kill")
    IMAGE.parent.mkdir(exist_ok=True)
    IMAGE.write_bytes(lzma.compress(image))


if __name__ == "__main__":
    main()
