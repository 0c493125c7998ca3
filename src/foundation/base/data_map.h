// Finds the parts of a sparse node that are worth reading.
//
// A read item at kDataMapOffset, far outside every address space, returns the node's data map: one
// bit for each kDataMapUnitBytes. A clear bit means that no update that committed before the read
// has written there. The read takes no lock on the address space.
#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "minitx/minitransaction.h"

namespace minitx {

inline constexpr uint64_t kDataMapOffset = 0x6d61'7000'0000'0000;
// An application's reads have operand 0, so for them the offset is out of range.
inline constexpr uint64_t kDataMapOperand = 1;
inline constexpr uint64_t kDataMapUnitBytes = uint64_t{2} << 20;
inline constexpr uint64_t kDataMapBytes = kMaxNodeBytes / kDataMapUnitBytes / 8;

// `Item` is Minitransaction::Item or PrepareItem.
template <typename Item>
bool is_data_map_read(const Item& item) {
  return item.offset == kDataMapOffset && item.kind == ItemKind::kRead &&
         item.operand == kDataMapOperand && item.length <= kDataMapBytes;
}

// Reads the map of the node's first `size_bytes`. Precondition: size_bytes > 0.
inline Minitransaction make_data_map_read(NodeId node_id, uint64_t size_bytes) {
  Minitransaction transaction;
  transaction.append_item(ItemKind::kRead, node_id, kDataMapOffset,
                          (size_bytes - 1) / kDataMapUnitBytes / 8 + 1, kDataMapOperand);
  return transaction;
}

// Sets the bits of the units that overlap [offset, end). `map` has kDataMapBytes.
inline void mark_data_range(uint64_t offset, uint64_t end, Bytes& map) {
  for (uint64_t index = offset / kDataMapUnitBytes; index * kDataMapUnitBytes < end; ++index) {
    map[index / 8] = static_cast<char>(map[index / 8] | 1 << index % 8);
  }
}

struct DataRange {
  uint64_t offset = 0;
  uint64_t length = 0;  // At most kDataMapUnitBytes.

  uint64_t get_end() const { return offset + length; }
};

// Returns, in ascending order, the ranges in [begin, end) outside which every byte is zero.
// Precondition: `map` describes at least `end` bytes.
inline std::vector<DataRange> list_data_ranges(ByteView map, uint64_t begin, uint64_t end) {
  std::vector<DataRange> ranges;
  while (begin < end) {
    const uint64_t index = begin / kDataMapUnitBytes;
    const uint64_t unit_end = std::min(end, (index + 1) * kDataMapUnitBytes);
    if ((map[index / 8] >> index % 8 & 1) != 0) ranges.push_back({begin, unit_end - begin});
    begin = unit_end;
  }
  return ranges;
}

}  // namespace minitx
