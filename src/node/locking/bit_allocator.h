// Chooses the bits of allocate items.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "minitx/types.h"

namespace minitx {

// Searches each bitmap from where its last search ended, which skips the bits that are still
// locked or not yet durable.
class BitAllocator {
 public:
  // Sets in the window, which lies inside one bucket, the bits that must not be chosen.
  using BitFilter = absl::FunctionRef<void(uint64_t window_offset, std::span<uint8_t> window)>;

  // Appends to `bit_indexes` `count` clear bits of `bitmap`, the bytes at `offset`, that `filter`
  // leaves clear. Returns false, and appends nothing, if there are too few.
  bool choose_bits(uint64_t offset, ByteView bitmap, uint64_t count, BitFilter filter,
                   std::vector<uint64_t>& bit_indexes);

 private:
  static constexpr int kCursorIndexBits = 10;

  // Byte positions, by a hash of the bitmap's offset. A collision only costs a longer search.
  std::array<uint32_t, size_t{1} << kCursorIndexBits> cursors_{};
};

}  // namespace minitx
