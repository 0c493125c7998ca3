// The bitmap of the allocate workload, which is the only benchmark data that is not made of words.
//
// A header of words precedes it on node 0, and each other node counts allocations in its first
// word. A later run recognizes the bitmap by its initial bits and by the sum of those counters.
#pragma once

#include <optional>

#include "bench/words.h"
#include "minitx/client.h"

namespace minitx::bench {

inline constexpr uint64_t kBitmapOffset = 64;
inline constexpr uint64_t kMaxBitmapBytes = (uint64_t{4} << 20) - kBitmapOffset;
inline constexpr uint64_t kAllocationCounterOffset = 0;
inline constexpr uint64_t kFillDenominator = 1'000'000'000;

struct BitmapHeader {
  uint64_t bitmap_bytes = 0;
  // Each bit is initially set with a probability of this over kFillDenominator.
  uint64_t fill_numerator = 0;
  uint64_t node_count = 0;
  // A random value, so that a compare item tells one run's bitmap from the next.
  uint64_t run_id = 0;
};

// Returns kBitmapOffset bytes.
Bytes encode_bitmap_header(const BitmapHeader& header);
// Returns the same bits on every host.
Bytes generate_initial_bitmap(const BitmapHeader& header);
uint64_t count_set_bits(ByteView bitmap);

// Returns the header of the cluster's bitmap, unless there is none or something else changed it.
StatusOr<std::optional<BitmapHeader>> find_stored_bitmap(Client& client);
// Has no effect if another host has erased or replaced the bitmap.
Status erase_stored_bitmap(Client& client, const BitmapHeader& header);

}  // namespace minitx::bench
