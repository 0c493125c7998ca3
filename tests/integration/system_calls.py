"""Reads, writes and mappings through the system calls that the `os` module does not wrap."""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import struct

import pytest

IO_SETUP, IO_DESTROY, IO_SUBMIT, IO_GETEVENTS = (
    (206, 207, 209, 208) if platform.machine() == "x86_64" else (0, 1, 2, 4)
)
IO_URING_SETUP, IO_URING_ENTER = 425, 426
IORING_OP_READ, IORING_OP_WRITE, IORING_OFF_SQES = 22, 23, 0x10000000
RWF_NOAPPEND = 0x20
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_long


def get_error_number(function, *arguments, **options):
    """Returns 0 if the call succeeds."""
    try:
        function(*arguments, **options)
    except OSError as error:
        return error.errno
    return 0


def check_result(result):
    """Returns `result`, or raises OSError if it is a negated error number."""
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def run_aio_request(descriptor, is_write, address, length, offset, flags):
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    iocb = struct.pack("12xIHxxIQQq16x", flags, is_write, descriptor, address, length, offset)
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    assert LIBC.syscall(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(iocb))) == 1
    assert LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1
    assert LIBC.syscall(IO_DESTROY, context) == 0
    return struct.unpack_from("16xq", event)[0]


def run_io_uring_request(descriptor, is_write, address, length, offset, flags):
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(IO_URING_SETUP, 1, parameters)
    if ring < 0:
        pytest.skip(f"io_uring_setup failed: errno={errno.errorcode[ctypes.get_errno()]}")
    # These are sq_off.tail and cq_off.cqes of `struct io_uring_params`.
    tail_offset, completions_offset = struct.unpack_from("44xI52xI", parameters)
    opcode = IORING_OP_WRITE if is_write else IORING_OP_READ
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, ring)
        queues = stack.enter_context(mmap.mmap(ring, mmap.PAGESIZE))
        entries = stack.enter_context(mmap.mmap(ring, mmap.PAGESIZE, offset=IORING_OFF_SQES))
        struct.pack_into("B3xiQQII", entries, 0, opcode, descriptor, offset, address, length, flags)
        queues[tail_offset] = 1
        assert LIBC.syscall(IO_URING_ENTER, ring, 1, 1, 1, None, None) == 1
        return struct.unpack_from("8xi", queues, completions_offset)[0]


def transfer_bytes(run_request, descriptor, is_write, data, offset, flags=0):
    """Returns the transferred bytes. The buffer is aligned for O_DIRECT."""
    with mmap.mmap(-1, len(data)) as buffer:
        buffer[:] = data
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        result = run_request(descriptor, is_write, address, len(data), offset, flags)
        return buffer[:check_result(result)]


def read_with_aio(descriptor, length, offset):
    return transfer_bytes(run_aio_request, descriptor, False, bytes(length), offset)


def read_with_io_uring(descriptor, length, offset):
    return transfer_bytes(run_io_uring_request, descriptor, False, bytes(length), offset)


def read_with_sendfile(descriptor, length=1 << 20, offset=0):
    with open(os.memfd_create("copy"), "rb") as copy:
        total_bytes = 0
        while byte_count := os.sendfile(
            copy.fileno(), descriptor, offset + total_bytes, length - total_bytes
        ):
            total_bytes += byte_count
        return os.pread(copy.fileno(), length, 0)


@contextlib.contextmanager
def open_pipe():
    read_end, write_end = os.pipe()
    with open(read_end, "rb"), open(write_end, "wb"):
        yield read_end, write_end


def read_with_splice(descriptor, length, offset):
    with open_pipe() as (read_end, write_end):
        return os.read(read_end, os.splice(descriptor, write_end, length, offset))


def write_with_pwritev(descriptor, data, offset, flags=0):
    return os.pwritev(descriptor, [data], offset, flags)


def write_without_retry(descriptor, data, offset):
    """Unlike os.pwrite, this raises InterruptedError after EINTR."""
    result = LIBC.pwrite(descriptor, data, ctypes.c_long(len(data)), ctypes.c_long(offset))
    return check_result(-ctypes.get_errno() if result < 0 else result)


def write_with_aio(descriptor, data, offset, flags=0):
    return len(transfer_bytes(run_aio_request, descriptor, True, data, offset, flags))


def write_with_io_uring(descriptor, data, offset, flags=0):
    return len(transfer_bytes(run_io_uring_request, descriptor, True, data, offset, flags))


def write_with_splice(descriptor, data, offset):
    with open_pipe() as (read_end, write_end):
        return os.splice(read_end, descriptor, os.write(write_end, data), None, offset)


def write_without_append(descriptor, data, offset):
    with open(os.memfd_create("probe"), "wb") as probe:
        if get_error_number(os.pwritev, probe.fileno(), [data], 0, RWF_NOAPPEND):
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    return os.pwritev(descriptor, [data], offset, RWF_NOAPPEND)


def map_privately(file, length=0):
    return mmap.mmap(file.fileno(), length, mmap.MAP_PRIVATE)


@contextlib.contextmanager
def map_for_reading(descriptor, length, flags=mmap.MAP_SHARED):
    """Yields load_bytes(length, offset), which returns None where a load would give SIGBUS.

    Unlike mmap.mmap, this calls no fstat, and `length` may exceed the size of the file.
    """
    address = LIBC.mmap(None, ctypes.c_long(length), mmap.PROT_READ, flags, descriptor, None)
    check_result(-ctypes.get_errno() if address == -1 else 0)

    def load_bytes(byte_count, offset=0):
        with open("/proc/self/mem", "rb") as memory, contextlib.suppress(OSError):
            return os.pread(memory.fileno(), byte_count, address + offset)
        return None

    try:
        yield load_bytes
    finally:
        assert LIBC.munmap(ctypes.c_long(address), ctypes.c_long(length)) == 0


def read_kernel_size(descriptor):
    """Returns the size at which mappings and cached reads end, without a request to the mount."""
    values, empty_path_flag, no_sync_flag = ctypes.create_string_buffer(256), 0x1000, 0x4000
    assert LIBC.statx(descriptor, b"", empty_path_flag | no_sync_flag, 0, values) == 0
    return ctypes.c_uint64.from_buffer(values, 40).value


READ_FUNCTIONS = [os.pread, read_with_sendfile, read_with_splice, read_with_aio, read_with_io_uring]
# These functions take RWF_* flags.
WRITE_FUNCTIONS = [write_with_pwritev, write_with_aio, write_with_io_uring]
