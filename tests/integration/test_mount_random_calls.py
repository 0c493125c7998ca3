"""Compares random calls through two mounts and hard links with a local file.

One thread makes all updates. The others only make the kernel use and refresh its caches.
"""

import contextlib
import errno
import functools
import itertools
import mmap
import os
import random

import pytest
from mounts import open_descriptor, repeat_in_background, requires_fuse, with_mount_modes
from system_calls import get_error_number, map_for_reading, read_with_sendfile, write_with_aio

pytestmark = requires_fuse
CALL_COUNT, MAX_FILE_BYTES = 400, 20000


def use_caches(path, reader, index):
    if index % 5 == 0:
        os.fstat(reader)
    elif index % 5 == 1:
        os.lseek(reader, 0, os.SEEK_END)
    elif index % 5 == 2:
        open(path, "r+b").close()
    elif index % 5 == 3:
        assert get_error_number(read_with_sendfile, reader) in [0, errno.ESTALE]
    else:
        with map_for_reading(reader, MAX_FILE_BYTES, mmap.MAP_PRIVATE) as load_bytes:
            load_bytes(MAX_FILE_BYTES)


def draw_update(generator):
    """Returns the open flags, the function, and its arguments after the descriptor."""
    offset = generator.randrange(MAX_FILE_BYTES)
    data = bytes([generator.randrange(1, 256)]) * generator.choice([1, 100, 5000])
    return generator.choice([
        (0, os.pwrite, [data, offset]),
        (0, os.ftruncate, [offset]),
        (0, os.ftruncate, [offset // 10]),
        (0, os.posix_fallocate, [offset, len(data)]),
        (os.O_APPEND, os.write, [data]),
        (os.O_APPEND, write_with_aio, [data, 0]),
    ])


@with_mount_modes("default", "pid-namespace")
@pytest.mark.parametrize("seed", range(int(os.environ.get("MINITX_MOUNT_SEED_COUNT", 1))))
def test_random_calls_give_the_results_of_a_local_file(file_paths, tmp_path, seed):
    generator, local_path = random.Random(seed), tmp_path / "local"
    os.link(file_paths[0], file_paths[0].with_name("link"))
    paths = [*file_paths, *(path.with_name("link") for path in file_paths)]
    local_path.touch()
    with contextlib.ExitStack() as stack:
        writers = {
            (path, flags): stack.enter_context(open_descriptor(path, os.O_RDWR | flags))
            for path, flags in itertools.product([*paths, local_path], [0, os.O_APPEND])
        }
        readers = [stack.enter_context(open_descriptor(path)) for path in paths]
        for path in [*file_paths, file_paths[0]]:
            reader = stack.enter_context(open_descriptor(path))
            stack.enter_context(repeat_in_background(functools.partial(use_caches, path, reader)))
        for _ in range(CALL_COUNT):
            flags, function, arguments = draw_update(generator)
            writer = writers[generator.choice(paths), flags]
            function(writers[local_path, flags], *arguments)
            function(writer, *arguments)
            reader, expected = generator.choice(readers), local_path.read_bytes()
            check = generator.choice(["none", "lseek", "pread", "sendfile"])
            if check == "lseek":
                assert os.lseek(reader, 0, os.SEEK_END) == len(expected)
            elif check == "pread":
                assert os.pread(reader, 1 << 20, 0) == expected
            elif check == "sendfile":
                assert os.fstat(reader).st_size == len(expected)
                assert read_with_sendfile(reader) == expected
