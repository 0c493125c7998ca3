// The pointers of an indirect read item, which are its data.
#pragma once

#include <bit>
#include <cstring>
#include <optional>

#include "minitx/minitransaction.h"

namespace minitx {

static_assert(sizeof(ReadPointer) == 32, "a Prepare has the bytes of this type");

inline ReadPointer get_read_pointer(ByteView pointers, size_t index) {
  ReadPointer pointer;
  std::memcpy(&pointer, pointers.data() + index * sizeof(pointer), sizeof(pointer));
  return pointer;
}

// Returns the number of bytes up to the highest bit of `pointer.mask`.
constexpr size_t get_pointer_width(const ReadPointer& pointer) {
  return (std::bit_width(pointer.mask) + 7) / 8;
}

// Returns the offset that an indirect read of `length` bytes reads, or nothing if it is skipped.
// `get_read(read_index)` returns the result of an earlier read. Precondition: the item is valid.
template <typename GetRead>
std::optional<uint64_t> follow_read_pointers(ByteView pointers, uint64_t length,
                                             uint64_t node_bytes, GetRead get_read) {
  for (size_t index = 0; index < pointers.size() / sizeof(ReadPointer); ++index) {
    const ReadPointer pointer = get_read_pointer(pointers, index);
    const ByteView source = get_read(pointer.read_index);
    if (source.empty()) continue;
    uint64_t value = 0;
    std::memcpy(&value, source.data() + pointer.data_offset, get_pointer_width(pointer));
    value &= pointer.mask;
    if (value == 0) continue;
    const uint64_t offset = pointer.base + value * pointer.scale;
    if (offset > node_bytes || length > node_bytes - offset) break;
    return offset;
  }
  return std::nullopt;
}

}  // namespace minitx
