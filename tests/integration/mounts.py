"""Runs `minitx fs mount`."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import platform
import re
import signal
import struct
import subprocess
import sys
import textwrap
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import MINITX, wait_until

# Of io_setup, io_submit and io_destroy.
AIO_CALL_NUMBERS = (206, 209, 207) if platform.machine() == "x86_64" else (0, 2, 1)
MAP_AGAIN = "ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, target, None)"
requires_fuse = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="no access to /dev/fuse"
)


@contextlib.contextmanager
def mount_file_system(cluster, mount_point, *options):
    """Yields the Popen. On exit, asserts that a process still running exits with 0 on SIGTERM."""
    with contextlib.suppress(FileExistsError):
        mount_point.mkdir()
    command = [MINITX, "fs", "mount", "--cluster", cluster.cluster_file, *options, mount_point]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: os.path.ismount(mount_point) or process.poll() is not None, "the mount"
            )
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


@contextlib.contextmanager
def mount_twice(cluster, directory, *options):
    """Yields the two mount points. On exit, asserts that the file system is clean."""
    left, right = directory / "left", directory / "right"
    with mount_file_system(cluster, left, *options), mount_file_system(cluster, right, *options):
        yield left, right
    report = cluster.run_json("fs", "check")
    assert report["consistent"] and report["unlinked_inode_count"] == 0


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def start_script(script, *arguments):
    """Runs Python code with piped stdin and stdout. Yields the Popen, and kills it on exit."""
    command = [sys.executable, "-u", "-c", textwrap.dedent(script), *map(str, arguments)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def repeat_in_background(action):
    """Calls action(index) until the block ends, and raises its exception."""
    is_stopped = threading.Event()

    def repeat():
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            action(index)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


@contextlib.contextmanager
def pause_process(pid):
    def is_paused():
        try:
            paths = Path(f"/proc/{pid}/task").glob("*/stat")
            return not any(path.read_text().rsplit(") ")[-1][0] in "RS" for path in paths)
        except (FileNotFoundError, ProcessLookupError):
            return False

    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(is_paused, f"the pause of pid={pid}")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_until_blocked_in_mount(process):
    wait_until_thread_is_blocked(process.pid)


def wait_until_thread_is_blocked(thread_id):
    wchan = Path(f"/proc/{thread_id}/wchan")
    wait_until(
        lambda: wchan.read_text().startswith(("request_wait_answer", "fuse_", "__fuse_")),
        f"a FUSE request of thread_id={thread_id}",
    )


def wait_until_blocked_in_writeback(process):
    wchan = Path(f"/proc/{process.pid}/wchan")
    wait_until(
        lambda: wchan.read_text().startswith(("folio_wait", "fuse_set_nowrite")),
        f"a wait of pid={process.pid} for a writeback",
    )


def wait_until_request_is_read(process, other_descriptor):
    """The kernel withdraws the request of a killed process if the mount has not read it yet.

    `other_descriptor` is of another regular file in that mount. Its flush needs no node.
    """
    wait_until_blocked_in_mount(process)
    os.close(os.dup(other_descriptor))


def race_with_append(cluster, directory, write, mount=mount_file_system):
    """Calls write(descriptor) on an empty file. Another mount appends b"first" after the kernel has
    built the first request. Returns the result of the call, and then the bytes of the file.
    """
    left, right = directory / "left", directory / "right"
    with mount(cluster, left) as process, mount_file_system(cluster, right):
        with open(left / "file", "w+b") as local, open(right / "file", "a+b") as other:
            with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(1) as appender:
                thread_id = writer.submit(threading.get_native_id).result()
                with pause_process(process.pid):
                    written = writer.submit(write, local.fileno())
                    wait_until_thread_is_blocked(thread_id)
                    appended = appender.submit(os.write, other.fileno(), b"first")
                    wait_until(lambda: os.fstat(other.fileno()).st_size > 0, "the append")
                assert appended.result() == 5
                return written.result(), os.pread(other.fileno(), 100, 0)


def retry_after_timeout(function, *arguments):
    """Repeats an idempotent call while a short --timeout makes it fail. Returns its result."""
    results = []

    def try_call():
        try:
            results.append(function(*arguments))
        except OSError as error:
            assert error.errno == errno.EIO
        return results

    wait_until(try_call, f"the success of function={function.__name__}")
    return results[0]


def make_directory_on_node(path, node_id):
    """Repeats mkdir until the random placement selects `node_id`. Returns `path`."""
    path.mkdir()
    while path.stat().st_ino >> 32 != node_id:
        path.rmdir()
        path.mkdir()
    return path


def submit_request(descriptor, opcode, data, flags=0):
    """Runs one IOCB_CMD_* `opcode` at offset 0 with the RWF_* `flags`. Returns its buffer."""
    setup_number, submit_number, destroy_number = AIO_CALL_NUMBERS
    call, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    with mmap.mmap(-1, len(data)) as buffer:
        buffer[:] = data
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        iocb = struct.pack("12xIHxxIQQ32x", flags, opcode, descriptor, address, len(data))
        assert call(setup_number, 1, ctypes.byref(context)) == 0
        assert call(submit_number, context, 1, ctypes.byref(ctypes.c_char_p(iocb))) == 1
        assert call(destroy_number, context) == 0
        return buffer[:]


def read_asynchronously(descriptor, length):
    """Pads the result with zeros."""
    return submit_request(descriptor, 0, bytes(length))


def write_asynchronously(descriptor, data, flags=0):
    submit_request(descriptor, 1, data, flags)


def read_with_sendfile(descriptor):
    with open(os.memfd_create("copy"), "rb") as copy:
        while os.sendfile(copy.fileno(), descriptor, os.fstat(copy.fileno()).st_size, 1 << 20):
            pass
        return os.pread(copy.fileno(), 1 << 20, 0)


def skip_without_file_handles():
    capabilities = int(re.search(r"CapEff:\s*(\w+)", Path("/proc/self/status").read_text())[1], 16)
    if not capabilities & 1 << 2:
        pytest.skip("no CAP_DAC_READ_SEARCH")


@contextlib.contextmanager
def mount_in_pid_namespace(cluster, root, may_open_handles=True, extra_options=()):
    """Yields an object with the `pid` of the mount."""
    skip_without_file_handles()
    if subprocess.run(["unshare", "--pid", "--fork", "true"]).returncode != 0:
        pytest.skip("cannot create a PID namespace")
    root.mkdir()
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    if not may_open_handles:
        prefix[:0] = ["setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-dac_read_search"]
    options = ["--cluster", cluster.cluster_file, "--timeout", "1000s", *extra_options]
    with subprocess.Popen([*prefix, MINITX, "fs", "mount", *options, root]) as process:
        try:
            wait_until(lambda: os.path.ismount(root), "the mount")
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
            yield types.SimpleNamespace(pid=int(children))
        finally:
            process.kill()
            subprocess.run(["fusermount3", "-q", "-u", "-z", root])


def observe_sizes_during_appends(path, other_path, buffer_count, buffer_bytes, user_id=os.getuid()):
    """Returns the sizes that `other_path` shows while a process with a file size limit appends."""
    script = """
        import os, resource, sys
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        os.setuid(int(sys.argv[4]))
        buffers = [bytes(int(sys.argv[3]))] * int(sys.argv[2])
        for _ in range(3):
            os.writev(descriptor, buffers) if len(buffers) > 1 else os.write(descriptor, *buffers)
    """
    sizes = set()
    with start_script(script, path, buffer_count, buffer_bytes, user_id) as writer:
        while writer.poll() is None:
            sizes.add(other_path.stat().st_size)
        assert writer.returncode == 0
    return sizes | {other_path.stat().st_size}


def read_into_dropped_mapping(cluster, root, read, drop):
    """Runs the statement `read` from root/source into a mapping of root/file, and `drop` meanwhile.

    Both can use `source`, `source_file`, `target` and `memory`.
    """
    script = """
        import ctypes, fcntl, mmap, os, sys, threading, time
        source, target = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_RDWR)
        source_file = open(source, "rb", 0)
        fcntl.flock(target, fcntl.LOCK_EX)
        memory = mmap.mmap(target, 0)
        memory[:] = memory[:]
        is_dropped = threading.Event()

        def drop_pages():
            input()
            exec(sys.argv[4])
            is_dropped.set()
            time.sleep(1000)

        dropper = threading.Thread(target=drop_pages, daemon=True)
        input("mapped\\n")
        dropper.start()
        print(dropper.native_id)
        exec(sys.argv[3])
        is_dropped.wait()
        memory.flush()
    """
    with start_script(script, root / "source", root / "file", read, drop) as process:
        assert process.stdout.readline() == "mapped\n"
        with pause_process(cluster.get_primary(0)["pid"]):
            print(file=process.stdin, flush=True)
            wait_until_blocked_in_mount(process)
            print(file=process.stdin, flush=True)
            call_file = Path(f"/proc/{process.stdout.readline().strip()}/wchan")
            wait_until(
                lambda: re.search("folio|page|fuse|request|nanosleep", call_file.read_text()),
                "the start or end of the invalidation",
            )
        assert process.wait(timeout=60) == 0


@contextlib.contextmanager
def close_after_writeback_error(path):
    """Locks and closes a file after a failed writeback. The file system must have under 4 MiB."""
    with open(path, "w+b") as file:
        file.truncate(4 << 20)
        with mmap.mmap(file.fileno(), 0) as memory:
            memory[:] = b"m" * len(memory)
            # A new mapping writes the pages back, and reports no error.
            with mmap.mmap(file.fileno(), 0):
                fcntl.lockf(file, fcntl.LOCK_EX)
                for call in [lambda: os.close(os.dup(file.fileno())), lambda: os.fsync(file)]:
                    with pytest.raises(OSError, match="No space left"):
                        call()
                yield


def map_without_descriptor(path, length):
    """Returns a function that stores bytes in a shared mapping, and then only calls munmap."""
    library = ctypes.CDLL(None)
    library.mmap.restype = ctypes.POINTER(ctypes.c_char)
    with open_descriptor(path, os.O_RDWR) as descriptor:
        address = library.mmap(None, length, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, None)

    def store_and_unmap(data):
        ctypes.memmove(address, data, length)
        assert library.munmap(address, length) == 0

    return store_and_unmap


def count_stores_lost_after_truncations(local, other, round_count, dirty_page_count):
    """Two mounts remove a byte and restore the size at once. A mapping then stores it again."""
    size, lost_count = dirty_page_count * mmap.PAGESIZE + 10, 0
    os.pwrite(local, b"x", size - 1)
    with mmap.mmap(local, 0) as memory, mmap.mmap(other, 0) as other_memory:
        for index in range(round_count):
            assert memory[-1:] == b"x"
            for offset in range(0, size - 10, mmap.PAGESIZE):
                memory[offset] = other_memory[1] = index + 1
            start_time = time.monotonic()
            with ThreadPoolExecutor(2) as executor:
                list(executor.map(os.ftruncate, [other, local], [size - 1, size]))
            # Without dirty pages, only a stalled mount makes a truncation stop waiting.
            is_stalled = dirty_page_count == 0 and time.monotonic() - start_time >= 0.5
            if os.pread(other, 1, size - 1) and not is_stalled:
                memory[-1:] = b"x"
                memory.flush()
                lost_count += os.pread(other, 1, size - 1) != b"x"
            os.pwrite(local, b"x", size - 1)
    return lost_count


def list_stale_sizes_of_untraced_caller(cluster, directory, may_open_handles):
    """Returns the wrong results of lseek after another mount's truncations, beside other users."""
    script = """
        import fcntl, mmap, os, sys
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        memory = mmap.mmap(descriptor, 1, prot=mmap.PROT_READ)
        print("mapped")
        while memory[:]:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
    """
    left, right = directory / "left/file", directory / "right/file"
    stale_sizes = []
    with (
        mount_in_pid_namespace(cluster, left.parent, may_open_handles),
        mount_file_system(cluster, right.parent),
    ):
        right.write_bytes(b"old")
        with open_descriptor(left, os.O_RDWR) as local, start_script(script, left) as process:
            assert process.stdout.readline() == "mapped\n"
            with repeat_in_background(lambda _: os.pwrite(local, b"x", 0)):
                with repeat_in_background(lambda _: os.fstat(local)):
                    for size in range(200, 0, -1):
                        os.truncate(right, size)
                        stale_sizes += {os.lseek(local, 0, os.SEEK_END)} - {size}
    return stale_sizes


def count_successes_of_racing_renames(left, right):
    """Two mounts rename each of 100 inodes to the same name. Returns the successes per inode."""
    barrier = threading.Barrier(2, timeout=120)

    def rename_inodes(root, delay_step):
        for index in range(100):
            barrier.wait()
            time.sleep(index * delay_step % 10 / 5000)
            try:
                (root / f"old-{index}").rename(root / f"new-{index}")
                yield 1
            except FileNotFoundError:
                yield 0

    for index in range(100):
        path = left / f"old-{index}"
        path.mkdir() if index % 3 == 0 else path.touch()
        if index % 3 == 1:
            os.link(path, left / f"link-{index}")
        if index % 3 == 2:
            (left / f"new-{index}").touch()
    with ThreadPoolExecutor(2) as executor:
        results = executor.map(list, [rename_inodes(left, 1), rename_inodes(right, 3)])
        return [sum(pair) for pair in zip(*results)]
