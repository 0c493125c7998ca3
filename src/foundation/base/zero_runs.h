// A fast compression of sparse bytes, such as a structure with unused fields or a hash table.
//
// The packed form is a sequence of segments: the length of a run of zeros, the length of the
// literal bytes that follow it, and those bytes. Lengths are LEB128 integers. A packed string is
// always shorter than the original, so a receiver that knows the original length needs no flag.
#pragma once

#include "minitx/types.h"

namespace minitx {

// Longer strings stay unpacked: bulk data is rarely sparse, and the scan would delay other work.
inline constexpr size_t kMaxPackedInputBytes = size_t{256} << 10;

// Writes the packed form of `input` to `output`, which has input.size() bytes, and returns it.
// Returns `input` itself if that would not be shorter, or if it exceeds kMaxPackedInputBytes.
[[nodiscard]] ByteView pack_zero_runs(ByteView input, char* output);

// Replaces `output` with the `length` bytes that `packed` encodes. Returns false if `packed` is
// malformed or encodes another length. `packed` must not point into `output`.
[[nodiscard]] bool unpack_zero_runs(ByteView packed, size_t length, Bytes& output);

}  // namespace minitx
