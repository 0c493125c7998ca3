"""Runs `minitx fs mount`."""

import contextlib
import os
import subprocess

import pytest
from local_cluster import MINITX, wait_until

requires_fuse = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="no access to /dev/fuse"
)


@contextlib.contextmanager
def mount_file_system(cluster, mount_point):
    """Yields the Popen. On exit, asserts that a process still running exits with 0 on SIGTERM."""
    mount_point.mkdir(exist_ok=True)
    command = [MINITX, "fs", "mount", "--cluster", cluster.cluster_file, mount_point]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: mount_point.is_mount() or process.poll() is not None, "the mount")
            assert process.poll() is None
            yield process
        finally:
            was_running = process.poll() is None
            # An unmount does not end the process while another mount namespace has a copy.
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=60)
            process.kill()
            subprocess.run(["fusermount3", "-q", "-u", "-z", mount_point])
    assert not was_running or process.returncode == 0
