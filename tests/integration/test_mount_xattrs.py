"""Extended attributes through `minitx fs mount`."""

import errno
import os
import subprocess

import pytest
from mounts import mount_file_system, mount_twice, open_descriptor, requires_fuse
from system_calls import get_error_number

pytestmark = requires_fuse


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(replica_count=1)


def test_each_mount_sees_the_attributes_of_the_other(cluster, tmp_path):
    with mount_twice(cluster, tmp_path) as (left, right):
        (left / "file").write_text("contents")
        (left / "directory").mkdir()
        for name in ["file", "directory"]:
            assert os.listxattr(right / name) == []
            for value in [b"1", b"", os.urandom(65536), b"short"]:
                os.setxattr(left / name, "user.shot", value)
                assert os.getxattr(right / name, "user.shot") == value
        change_time = (right / "directory").stat().st_ctime_ns
        os.setxattr(left / "directory", "user.a", b"")
        assert (right / "directory").stat().st_ctime_ns > change_time
        subprocess.run(["cp", "--preserve=xattr", left / "file", right / "copy"], check=True)
        assert os.getxattr(left / "copy", "user.shot") == b"short"
        os.removexattr(right / "directory", "user.shot")
        assert os.listxattr(left / "directory") == ["user.a"]
        with open(left / "file", "rb") as removed:
            (right / "file").unlink()
            assert os.getxattr(removed.fileno(), "user.shot") == b"short"
    assert cluster.run_json("fs", "check")["xattr_count"] == 2


def test_rsync_copies_the_attributes(cluster, tmp_path):
    with mount_twice(cluster, tmp_path) as (left, right):
        (left / "source/shot").mkdir(parents=True)
        (left / "source/shot/frame").write_text("pixels")
        for name in ["shot", "shot/frame"]:
            os.setxattr(left / "source" / name, "user.name", name.encode())
        subprocess.run(["rsync", "-aX", f"{right}/source/", left / "copy"], check=True)
        for name in ["shot", "shot/frame"]:
            assert os.getxattr(right / "copy" / name, "user.name") == name.encode()


def test_errors_are_those_of_linux(cluster, tmp_path):
    with mount_file_system(cluster, tmp_path / "mount"):
        path = tmp_path / "mount" / "file"
        path.touch()
        assert get_error_number(os.getxattr, path, "user.a") == errno.ENODATA
        assert get_error_number(os.removexattr, path, "user.a") == errno.ENODATA
        assert get_error_number(os.setxattr, path, "user.a", b"", os.XATTR_REPLACE) == errno.ENODATA
        os.setxattr(path, "user.a", b"", os.XATTR_CREATE)
        assert get_error_number(os.setxattr, path, "user.a", b"", os.XATTR_CREATE) == errno.EEXIST
        assert get_error_number(os.setxattr, path, "user.a", bytes(65537)) == errno.E2BIG
        assert get_error_number(os.setxattr, path, "user." + "n" * 251, b"") == errno.ERANGE
        assert get_error_number(os.setxattr, path, "other.a", b"") == errno.EOPNOTSUPP
        assert get_error_number(os.getxattr, path, "security.selinux") == errno.EOPNOTSUPP
        # Python tries a small buffer first, and a larger one only after ERANGE.
        names = [f"user.{index:0250}" for index in range(20)]
        for name in names:
            os.setxattr(path, name, bytes(1000))
        assert os.listxattr(path) == [*names, "user.a"]
        assert os.getxattr(path, names[0]) == bytes(1000)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_only_root_sees_trusted_attributes(cluster, tmp_path):
    with mount_file_system(cluster, tmp_path / "mount", "--allow-other"):
        with open(tmp_path / "mount" / "file", "wb") as file:
            os.setxattr(file.fileno(), "trusted.a", b"secret")
            os.setxattr(file.fileno(), "user.a", b"public")
            assert os.listxattr(file.fileno()) == ["trusted.a", "user.a"]
            os.seteuid(65534)
            try:
                assert os.listxattr(file.fileno()) == ["user.a"]
                assert get_error_number(os.getxattr, file.fileno(), "trusted.a") == errno.ENODATA
                assert get_error_number(os.setxattr, file.fileno(), "user.a", b"") == errno.EACCES
            finally:
                os.seteuid(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_permission_that_another_mount_revokes_is_enforced(cluster, tmp_path):
    with mount_twice(cluster, tmp_path, "--allow-other", "--cache-timeout=1h") as (left, right):
        with open(left / "file", "wb") as file:
            os.setxattr(file.fileno(), "user.a", b"secret")
            os.fchmod(file.fileno(), 0o666)
            os.fstat(file.fileno())
            (right / "file").chmod(0o600)
            os.seteuid(65534)
            try:
                denials = (errno.ESTALE, errno.EACCES)
                assert get_error_number(os.getxattr, file.fileno(), "user.a") in denials
                assert get_error_number(os.setxattr, file.fileno(), "user.a", b"") in denials
            finally:
                os.seteuid(0)
        assert os.getxattr(right / "file", "user.a") == b"secret"


@pytest.mark.parametrize("open_flags", [0, os.O_TRUNC])
def test_an_update_after_a_chmod_by_another_mount_keeps_the_file_usable(file_paths, open_flags):
    """The kernel checks the permission for setxattr under the inode lock."""
    left, right = file_paths
    with open_descriptor(left, os.O_WRONLY | open_flags) as descriptor:
        right.chmod(0o600)
        os.setxattr(descriptor, "user.state", b"running")
        left.stat()
        path = f"/proc/self/fd/{descriptor}"
        assert os.readlink(path) == str(left)
        os.close(os.open(path, os.O_WRONLY))
