"""An update whose call has failed reaches its node after a later update of another mount."""

import contextlib
import errno
import os
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs import expect_known_bug
from local_cluster import MINITX, run_minitx, run_program, wait_until
from mounts import assert_io_error, mount_file_system, requires_fuse, retry_after_timeout

from promises.network import Network, can_create_namespaces

pytestmark = requires_fuse


@pytest.fixture
def separable_files(tmp_path, client_timeout):
    """Descriptors of one file on two mounts, and a context that cuts the first mount off."""
    if not can_create_namespaces():
        pytest.skip("cannot create a network namespace")
    directory = tmp_path / "cluster"
    cluster = types.SimpleNamespace(cluster_file=directory / "cluster.toml")
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(contextlib.closing(Network(2)))
        client, server = network.hosts
        on_client, on_server = (
            ["nsenter", f"--net=/run/netns/{host.namespace}"] for host in network.hosts
        )
        run_minitx("init", "--dir", directory, "--nodes", 1, "--replicas", 1,
                   "--hosts", server.address, "--data-root", directory)
        stack.callback(run_program, *on_server, MINITX, "down", "--dir", directory)
        run_program(*on_server, MINITX, "up", "--dir", directory, "--format")
        left, right = tmp_path / "left", tmp_path / "right"
        stack.enter_context(mount_file_system(cluster, right, prefix=on_server))
        options = ["--timeout", "1s", "--client-timeout", client_timeout]
        stack.enter_context(mount_file_system(cluster, left, *options, prefix=on_client))
        (right / "file").write_bytes(b"old")
        local, other = (
            stack.enter_context(retry_after_timeout(open, root / "file", "r+b")).fileno()
            for root in [left, right]
        )
        yield local, other, network.drop_packets([(client, server)])


@pytest.mark.parametrize("client_timeout, has_returned", [("1000s", False), ("3s", True)])
@pytest.mark.parametrize("call", [(os.pwrite, b"one", 0), (os.ftruncate, 1), (os.utime, (1, 1))])
def test_a_timed_out_update_undoes_no_later_write_of_another_mount(
    separable_files, call, has_returned
):
    local, other, partition = separable_files
    function, *arguments = call
    # TCP delivers the update after the partition.
    with ThreadPoolExecutor(1) as writer, partition:
        assert_io_error(function, local, *arguments)
        # This call commits at once, and then waits for the first mount or its expiry.
        written = writer.submit(os.pwrite, other, b"two", 0)
        if has_returned:
            assert written.result() == 3
        wait_until(lambda: os.pread(other, 3, 0) == b"two", "the commit")
        expected = os.fstat(other)
    assert written.result() == 3
    # This read waits for the outcome of the update.
    assert retry_after_timeout(os.pread, local, 3, 0) == b"two"
    assert os.fstat(other) == expected


@pytest.mark.parametrize("client_timeout", ["10s"])
def test_a_mount_that_is_cut_off_sends_no_old_bytes(separable_files, tmp_path):
    def send_bytes(offset):
        """Returns None after EIO."""
        with open(tmp_path / "copy", "wb") as copy:
            try:
                os.sendfile(copy.fileno(), local, offset, 3)
            except OSError as error:
                assert error.errno == errno.EIO
                return None
        return (tmp_path / "copy").read_bytes()

    local, other, partition = separable_files
    wait_until(lambda: send_bytes(0) == b"old", "the cached page")
    with partition:
        os.pwrite(other, b"newend", 0)
        assert send_bytes(0) is None
        appended_data = send_bytes(3)
    wait_until(lambda: send_bytes(0) == b"new", "the end of the partition")
    with expect_known_bug("MZ11"):
        assert appended_data != b""
