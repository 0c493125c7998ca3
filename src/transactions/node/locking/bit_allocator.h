// Chooses the bits of allocate items.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "minitx/types.h"

namespace minitx {

// What one allocate item needs.
struct AllocationDemand {
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint32_t item_position = 0;
  // One element per requested bit. Receives the bit indexes, counted from `offset`.
  std::span<uint64_t> bit_indexes;
  bool is_satisfied = false;
};

// Searches each bitmap from where its last search ended, which skips the bits that are still
// locked or not yet durable.
class BitAllocator {
 public:
  // Sets in the window, which lies inside one bucket, the bits that must not be chosen.
  using BitFilter = absl::FunctionRef<void(uint64_t window_offset, std::span<uint8_t> window)>;

  // Gives each of `demands` distinct clear bits that `filter` leaves clear. `bitmap` is the bytes
  // at `offset`, and the union of their ranges. Returns false only if no such assignment exists.
  // Sets `is_satisfied` in either case, and may reorder `demands`.
  bool choose_bits(uint64_t offset, ByteView bitmap, std::span<AllocationDemand> demands,
                   BitFilter filter);

 private:
  static constexpr int kCursorIndexBits = 10;

  bool choose_in_equal_ranges(uint64_t offset, ByteView bitmap, std::span<AllocationDemand> demands,
                              BitFilter filter);
  bool choose_in_overlapping_ranges(uint64_t offset, ByteView bitmap,
                                    std::span<AllocationDemand> demands, BitFilter filter);

  std::vector<uint64_t> bit_indexes_;  // Reused for its capacity.
  // Byte positions, by a hash of the bitmap's offset. A collision only costs a longer search.
  std::array<uint32_t, size_t{1} << kCursorIndexBits> cursors_{};
};

}  // namespace minitx
