#include "salvage/chunk_repair.h"

#include "storage/log.h"

namespace minitx {
namespace {

// Both lists and the result are sorted, and have no overlapping ranges.
std::vector<NodeRange> subtract_ranges(std::span<const NodeRange> ranges,
                                       std::span<const NodeRange> removed_ranges) {
  std::vector<NodeRange> result;
  auto removed = removed_ranges.begin();
  for (const NodeRange& range : ranges) {
    uint64_t offset = range.offset;
    for (; removed != removed_ranges.end() && removed->offset < range.get_end(); ++removed) {
      if (offset < removed->offset) {
        result.push_back({range.node_id, offset, removed->offset - offset});
      }
      offset = std::max(offset, removed->get_end());
      if (offset > range.get_end()) break;
    }
    if (offset < range.get_end())
      result.push_back({range.node_id, offset, range.get_end() - offset});
  }
  return result;
}

}  // namespace

void plan_chunk_repairs(std::span<const SurvivingLog* const> other_logs, SurvivingLog& log) {
  log.damaged_ranges = log.source->copy.damaged_ranges;
  for (const SurvivingLog* other : other_logs) {
    const CopySummary& copy = other->source->copy;
    // The replay of a log only overwrites bytes, so it gives the same result on the state after any
    // of its records from the checkpoint on.
    const Lsn lsn = find_common_lsn(log.ballot_ends, other->ballot_ends);
    if (lsn <
            std::max({log.source->copy.checkpoint_lsn, copy.checkpoint_lsn, copy.consistent_lsn}) ||
        !other->has_record(copy.consistent_lsn)) {
      continue;
    }
    std::vector<NodeRange> ranges = subtract_ranges(log.damaged_ranges, copy.damaged_ranges);
    if (ranges.empty()) continue;
    log.damaged_ranges = subtract_ranges(log.damaged_ranges, ranges);
    log.repairs.push_back({other->source->address, copy.fingerprint, lsn, std::move(ranges)});
  }
}

}  // namespace minitx
