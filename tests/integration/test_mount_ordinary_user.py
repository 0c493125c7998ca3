"""A user without any capability creates a cluster, mounts it twice and works there."""

import os
import shutil
import stat
import sys
import tempfile
import textwrap
from pathlib import Path

import pytest
from local_cluster import MINITX, run_program
from loopback_hosts import reserve_hosts
from mounts import requires_fuse

pytestmark = [requires_fuse, pytest.mark.skipif(os.getuid() != 0, reason="changes the user")]
USER_ID = 65529
# Runs in new mount and PID namespaces, which end with it. fusermount3 needs the /dev/fuse of udev's
# default rule, and a name of the user.
SETUP_SCRIPT = f"""
    set -e
    grep -E '^\\S+ \\S+ fuse' /proc/mounts | cut -d' ' -f2 | xargs -r -n1 umount -cl || true
    mount -t tmpfs tmpfs devices
    mknod -m 666 devices/fuse c 10 229
    mount --bind devices/fuse /dev/fuse
    mount --bind passwd /etc/passwd
    setpriv --reuid={USER_ID} --regid={USER_ID} --clear-groups "$@"
"""
MOUNT_SCRIPT = """
    import os, pathlib, subprocess, sys, time

    def run_minitx(*arguments):
        subprocess.run(["./minitx", *arguments], check=True, stdout=subprocess.DEVNULL)

    run_minitx("init", "--dir", "cluster", "--data-root", "cluster", "--nodes", "1",
               "--replicas", "1", "--node-size", "64MiB", "--hosts", sys.argv[1])
    run_minitx("up", "--format", "--dir", "cluster")
    run_minitx("fs", "format", "--cluster", "cluster")
    left, right = (pathlib.Path(name).absolute() for name in ["left", "right"])
    for root in [left, right]:
        root.mkdir()
        mount = subprocess.Popen(["./minitx", "fs", "mount", "--cluster", "cluster", root])
        while not root.is_mount():
            assert mount.poll() is None
            time.sleep(0.01)
"""


@pytest.fixture
def run_as_user():
    """Returns a function that runs Python code with the mount points `left` and `right`."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        os.chown(directory, USER_ID, USER_ID)
        shutil.copy(MINITX, directory)
        (directory / "devices").mkdir()
        (directory / "passwd").write_text(f"user:x:{USER_ID}:{USER_ID}::/nonexistent:/bin/sh\n")
        if not os.stat(shutil.which("fusermount3")).st_mode & stat.S_ISUID:
            pytest.skip("fusermount3 lacks its set-user-id bit")

        def run_script(script):
            program = textwrap.dedent(MOUNT_SCRIPT) + textwrap.dedent(script)
            run_program("unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
                        SETUP_SCRIPT, "sh", sys.executable, "-c", program, reserve_hosts(1)[0],
                        directory=directory)

        yield run_script


def test_the_user_that_formats_can_write(run_as_user):
    run_as_user("""
        (left / "directory").mkdir()
        (left / "directory/file").write_text("data")
        assert (right / "directory/file").read_text() == "data"
        assert (right.stat().st_uid, right.stat().st_gid) == (os.getuid(), os.getgid())
    """)


@pytest.mark.parametrize("root", ["left", "right"])
def test_an_open_file_without_its_name_follows_a_truncation(run_as_user, root):
    run_as_user(f"""
        descriptor = os.open(left / "log.tmp", os.O_RDWR | os.O_CREAT)
        free_inode_count = os.statvfs(left).f_ffree
        os.write(descriptor, b"old record")
        os.link(left / "log.tmp", left / "log")
        os.unlink(left / "log.tmp")
        os.truncate({root} / "log", 0)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 0
        os.write(descriptor, b"new")
        assert (right / "log").read_bytes() == b"new"
        os.unlink(left / "log")
        os.close(descriptor)
        while os.statvfs(left).f_ffree <= free_inode_count:
            time.sleep(0.01)
    """)


def test_a_directory_with_a_new_mode_and_name_causes_no_stall(run_as_user):
    run_as_user("""
        durations = []
        for index in range(3):
            (left / "temporary").mkdir(mode=0o700)
            (right / "temporary").chmod(0o755)
            (right / "temporary").rename(right / str(index))
            start_time = time.monotonic()
            assert (left / str(index)).stat().st_mode & 0o777 == 0o755
            durations.append(time.monotonic() - start_time)
        assert min(durations) < 2, durations
    """)
