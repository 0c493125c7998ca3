// Decides how much of a changed chunk a checkpoint writes.
//
// The extents of a chunk are its base, from its last full copy, and then its deltas. Compaction
// replaces either all of them, or only the deltas. See journal/checkpoint-interference.md.
#pragma once

#include "storage/memory_image.h"

namespace minitx {

// Within this many checkpoints, a changing chunk earns the credit for its own compaction.
inline constexpr uint64_t kCompactionPeriod = 32;

class CompactionPolicy {
 public:
  CompactionPolicy(uint64_t chunk_bytes, uint64_t step_bytes)
      : chunk_bytes_(chunk_bytes), step_bytes_(step_bytes) {}

  // Call it once per checkpoint for each changed chunk, with the chunk's stored `extents`.
  bool choose_compaction(std::span<const Extent> extents, const ChunkUsage& usage);
  // Returns whether replacing the deltas is enough for a compaction.
  bool can_merge_deltas(std::span<const Extent> extents, const ChunkUsage& usage) const;

 private:
  uint64_t get_max_stored_bytes(uint64_t full_bytes) const;

  const uint64_t chunk_bytes_;
  const uint64_t step_bytes_;
  // Compaction may write this much.
  int64_t credit_bytes_ = 0;
};

}  // namespace minitx
