#include "storage/compaction_policy.h"

#include <algorithm>

namespace minitx {
namespace {

// A chunk is compacted when it has more extents than this, or wastes 1/kCompactionRatio of its
// size. Compaction thus writes about kCompactionRatio times as much as the changed lines.
constexpr size_t kMaxChunkExtentCount = 48;
constexpr uint64_t kCompactionRatio = 4;

// Returns an upper bound for the size of a full copy.
uint64_t estimate_full_bytes(std::span<const Extent> extents, const ChunkUsage& usage) {
  uint64_t run_bytes = usage.changed_bytes;
  for (const Extent& extent : extents) run_bytes += extent.size;
  return std::min(run_bytes, usage.resident_bytes);
}

}  // namespace

uint64_t CompactionPolicy::get_max_stored_bytes(uint64_t full_bytes) const {
  const uint64_t padding_bytes = (full_bytes / step_bytes_ + 2) * kDiskBlockBytes;
  return full_bytes + full_bytes / kCompactionRatio + padding_bytes;
}

bool CompactionPolicy::can_merge_deltas(std::span<const Extent> extents,
                                        const ChunkUsage& usage) const {
  const std::span<const Extent> base = get_base_extents(extents, step_bytes_);
  if (!usage.merged_bytes || usage.is_damaged || base.size() == extents.size()) return false;
  // A merge must leave as much room for new deltas as it writes.
  const uint64_t needed_bytes = 2 * round_up_to_block(*usage.merged_bytes);
  const uint64_t full_bytes = estimate_full_bytes(extents, usage);
  return needed_bytes < full_bytes &&
         sum_padded_sizes(base) + needed_bytes <= get_max_stored_bytes(full_bytes);
}

// Under uniform writes all chunks need compaction at the same time. The credit, which incremental
// extents earn, spreads that over many checkpoints and so keeps each one short.
bool CompactionPolicy::choose_compaction(std::span<const Extent> extents, const ChunkUsage& usage) {
  if (usage.is_damaged) return true;
  if (usage.changed_bytes == 0) return false;
  const uint64_t full_bytes = estimate_full_bytes(extents, usage);
  if (2 * usage.changed_bytes >= full_bytes) return true;

  const uint64_t incremental_bytes = round_up_to_block(usage.changed_bytes);
  const uint64_t cost_bytes = can_merge_deltas(extents, usage)
                                  ? round_up_to_block(usage.merged_bytes.value_or(0))
                                  : full_bytes;
  if (cost_bytes == incremental_bytes) return true;

  const uint64_t earned_bytes =
      std::max(kCompactionRatio * incremental_bytes, cost_bytes / kCompactionPeriod);
  credit_bytes_ = std::min<int64_t>(credit_bytes_ + earned_bytes, 2 * chunk_bytes_);
  const bool needs_compaction =
      extents.size() >= kMaxChunkExtentCount ||
      sum_padded_sizes(extents) + incremental_bytes > get_max_stored_bytes(full_bytes);
  if (!needs_compaction || credit_bytes_ <= 0) return false;
  credit_bytes_ -= static_cast<int64_t>(cost_bytes);
  return true;
}

}  // namespace minitx
