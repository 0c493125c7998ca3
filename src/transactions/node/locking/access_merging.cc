#include "node/locking/access_merging.h"

namespace minitx {
namespace {

constexpr size_t kMaxUnmergedCount = 64;
// Leaves at most 32 reads and 32 writes in a bucket.
constexpr uint64_t kMaxGapBytes = kBucketBytes / 32;

}  // namespace

void merge_accesses(AccessList& accesses, AccessMasks& masks) {
  if (accesses.size() <= kMaxUnmergedCount) return;
  std::sort(accesses.begin(), accesses.end(), [](const Access& first, const Access& second) {
    return std::pair(first.mode, first.offset) < std::pair(second.mode, second.offset);
  });
  size_t merged_count = 0;
  for (size_t begin = 0, end = 0; begin < accesses.size(); begin = end) {
    Access merged = accesses[begin];
    const bool is_integer = merged.mode == AccessMode::kAdd || merged.mode == AccessMode::kMaximize;
    bool needs_mask = false;
    for (end = begin + 1; end < accesses.size(); ++end) {
      const Access& next = accesses[end];
      const uint64_t max_offset = is_integer ? merged.offset : merged.get_end() + kMaxGapBytes;
      if (next.mode != merged.mode || next.offset > max_offset) break;
      needs_mask |=
          next.offset > merged.get_end() || next.mask != nullptr || merged.mask != nullptr;
      merged.length =
          static_cast<uint32_t>(std::max(merged.get_end(), next.get_end()) - merged.offset);
    }
    if (needs_mask) {
      std::vector<char>& mask = masks.emplace_back(merged.length);
      for (size_t index = begin; index < end; ++index) {
        mark_accessed_bits(accesses[index], merged.offset,
                           {reinterpret_cast<uint8_t*>(mask.data()), mask.size()});
      }
      merged.mask = mask.data();
    }
    accesses[merged_count++] = merged;
  }
  accesses.resize(merged_count);
}

}  // namespace minitx
