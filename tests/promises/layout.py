"""Offsets and encodings of the objects that the workload keeps on every node.

account    balance, transfer count and maximum: three 64-bit integers
bitmap     target of allocate items
registers  version, tag of the last writer, and a payload that follows from the tag
slots      per session: one marker bit per operation, then the allocation records

An operation sets its marker on every node that it modifies, so the final markers tell exactly
which operations survived, whatever their clients saw.
"""

import hashlib
import itertools
import struct

ACCOUNT_OFFSET = 0
ACCOUNT = struct.Struct("<qQQ")
# Eight bytes that no operation uses.
UNUSED_OFFSET = 32
BITMAP_OFFSET = 64
BITMAP_BYTES = 256

ZIPF_REGISTER_COUNT = 64
MAX_REPEATED_BYTES = 6000
REGISTER_HEADER = struct.Struct("<QQ")
# Small registers share sectors, and large ones span pages.
REGISTER_BYTES = [MAX_REPEATED_BYTES if key % 8 == 7 else 48 for key in range(ZIPF_REGISTER_COUNT)]
# One exceeds a frame of the proxy. The other exceeds a stream's credit, and spans two chunks.
REGISTER_BYTES += [100_000, 2 << 20]
REGISTER_COUNT = len(REGISTER_BYTES)
REGISTER_OFFSETS = list(itertools.accumulate(REGISTER_BYTES, initial=1024))
TORN_TAG = -1
# No operation uses the bytes from here to SLOTS_OFFSET.
SPARE_OFFSET = REGISTER_OFFSETS[-1]

SLOTS_OFFSET = 3 << 20
SLOT_BYTES = 8192
MAX_OPERATIONS_PER_SESSION = 16384
MARKER_BYTES = MAX_OPERATIONS_PER_SESSION // 8
# Up to two allocated bit indexes, each stored as index + 1.
ALLOCATION_RECORD = struct.Struct("<HH")
MAX_ALLOCATIONS_PER_SESSION = (SLOT_BYTES - MARKER_BYTES) // ALLOCATION_RECORD.size


def get_tag(session_id: int, sequence: int) -> int:
    """Returns the unique identifier of an operation. Tag 0 is the initial state."""
    return session_id * MAX_OPERATIONS_PER_SESSION + sequence + 1


def get_slot_offset(session_id: int) -> int:
    return SLOTS_OFFSET + session_id * SLOT_BYTES


def get_allocation_record_offset(record_index: int) -> int:
    """Returns the offset within a slot."""
    return MARKER_BYTES + record_index * ALLOCATION_RECORD.size


def generate_payload(tag: int, register_bytes: int) -> bytes:
    """Returns all but the version. A long payload is aperiodic, which reveals reordered pieces."""
    word = struct.pack("<Q", tag)
    if tag == 0 or register_bytes <= MAX_REPEATED_BYTES:
        return word * (register_bytes // 8 - 1)
    return word * 2 + hashlib.shake_128(word).digest(register_bytes - 24)


def encode_register(key: int, version: int, tag: int) -> bytes:
    return struct.pack("<Q", version) + generate_payload(tag, REGISTER_BYTES[key])


def decode_register(data: bytes) -> tuple[int, int]:
    """Returns (version, tag), with TORN_TAG if the payload does not match the tag."""
    version, tag = REGISTER_HEADER.unpack_from(data)
    is_whole = data[8:] == generate_payload(tag, len(data))
    return version, tag if is_whole else TORN_TAG
