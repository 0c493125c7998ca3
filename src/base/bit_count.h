// Counts the set bits of many bitmaps at the node, so that `df` need not transfer them.
//
// A read item of 8 bytes whose offset encodes a BitCountQuery, far outside every address space,
// returns the count as a little-endian integer. It takes no lock on the address space, so it omits
// the updates of several nodes whose decision has not arrived.
#pragma once

#include <bit>
#include <cstring>
#include <optional>

#include "minitx/minitransaction.h"

namespace minitx {

// Names `bitmap_count` ranges of `length` bytes, kStrideBytes apart, from `offset` on.
struct BitCountQuery {
  static constexpr uint64_t kStrideBytes = uint64_t{4} << 20;
  static constexpr uint64_t kMaxLength = 4096;
  static constexpr uint64_t kMaxBitmapCount = 256;
  static constexpr uint64_t kTag = 0xb;

  uint64_t get_bitmap_offset(uint64_t index) const { return offset + index * kStrideBytes; }
  uint64_t get_end() const { return get_bitmap_offset(bitmap_count - 1) + length; }
  // Precondition: offset < kMaxNodeBytes, and the other two are from 1 to their limit.
  uint64_t encode_offset() const {
    return kTag << 60 | (bitmap_count - 1) << 52 | (length - 1) << 40 | offset;
  }

  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t bitmap_count = 0;
};

// `Item` is Minitransaction::Item or PrepareItem.
template <typename Item>
std::optional<BitCountQuery> find_bit_count_query(const Item& item) {
  if (item.offset >> 60 != BitCountQuery::kTag || item.kind != ItemKind::kRead ||
      item.length != sizeof(uint64_t)) {
    return std::nullopt;
  }
  return BitCountQuery{item.offset % kMaxNodeBytes,
                       (item.offset >> 40) % BitCountQuery::kMaxLength + 1,
                       (item.offset >> 52) % BitCountQuery::kMaxBitmapCount + 1};
}

inline uint64_t count_set_bits(ByteView bytes) {
  uint64_t count = 0;
  for (; bytes.size() >= sizeof(uint64_t); bytes.remove_prefix(sizeof(uint64_t))) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof(word));
    count += std::popcount(word);
  }
  for (const char byte : bytes) count += std::popcount(static_cast<uint8_t>(byte));
  return count;
}

}  // namespace minitx
