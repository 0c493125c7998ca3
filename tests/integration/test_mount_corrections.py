"""The mount's corrections of the kernel's pages beside readahead and a listener of fanotify."""

import os

import pytest
from mounts import mount_file_system, requires_fuse, start_script

pytestmark = [requires_fuse, pytest.mark.skipif(os.getuid() != 0, reason="needs CAP_SYS_ADMIN")]


def assert_success(process, mount):
    """Kills the mount after a timeout, because only that ends the calls that it has blocked."""
    try:
        assert process.wait(timeout=30) == 0
    except BaseException:
        mount.kill()
        raise


def test_readahead_on_a_write_only_descriptor_blocks_no_append(single_node, tmp_path):
    script = """
        import os, sys, threading
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)

        def start_readahead():
            while True:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)

        threading.Thread(target=start_readahead, daemon=True).start()
        for _ in range(50):
            os.write(descriptor, bytes(5000))
    """
    root = tmp_path / "mount"
    with mount_file_system(single_node, root) as mount:
        with start_script(script, root / "file") as writer:
            assert_success(writer, mount)
        assert (root / "file").stat().st_size == 50 * 5000


@pytest.mark.parametrize("read_bytes", [0, 100])
def test_a_listener_that_approves_each_open_blocks_no_append(single_node, tmp_path, read_bytes):
    listening_script = """
        import ctypes, os, struct, sys
        libc, content_class, add_to_mount, open_permission = ctypes.CDLL(None), 0x4, 0x11, 0x10000
        group = libc.fanotify_init(content_class, os.O_RDONLY)
        mask, path = ctypes.c_uint64(open_permission), os.fsencode(sys.argv[1])
        print(libc.fanotify_mark(group, add_to_mount, mask, -100, path))
        while True:
            (descriptor,) = struct.unpack("16xi4x", os.read(group, 24))
            os.read(descriptor, int(sys.argv[2]))
            os.write(group, struct.pack("iI", descriptor, 1))
            os.close(descriptor)
    """
    appending_script = """
        import mmap, sys
        with open(sys.argv[1], "a+b", buffering=0) as file:
            for size in range(1, 21):
                file.write(b"x")
                assert mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)[:] == b"x" * size
    """
    root = tmp_path / "mount"
    with (
        mount_file_system(single_node, root) as mount,
        start_script(listening_script, root, read_bytes) as listener,
    ):
        if listener.stdout.readline() != "0\n":
            pytest.skip("the kernel has no permission events")
        with start_script(appending_script, root / "file") as writer:
            assert_success(writer, mount)
