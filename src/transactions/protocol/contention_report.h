// What delays the requests of one primary, for `minitx top`.
#pragma once

#include <vector>

#include "base/codec.h"

namespace minitx {

struct ContendedRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  // Lock waits and failed compares in the last full second. Never an overestimate.
  uint64_t conflict_count = 0;
  MINITX_FIELDS(offset, length, conflict_count)
};

// An undecided vote.
struct LockHolder {
  uint64_t client_id = 0;
  // The range of its first item.
  uint64_t offset = 0;
  uint64_t length = 0;
  Duration hold_duration{};
  // The requests that wait directly for it.
  uint64_t waiter_count = 0;
  MINITX_FIELDS(client_id, offset, length, hold_duration, waiter_count)
};

// Another node whose unpersisted points delay commits or requests here.
struct AwaitedNode {
  NodeId node_id = 0;
  uint64_t dependent_count = 0;
  // The age of the oldest point whose age is known.
  Duration point_age{};
  MINITX_FIELDS(node_id, dependent_count, point_age)
};

// Each list holds the worst kMaxEntryCount entries.
struct ContentionReport {
  static constexpr size_t kMaxEntryCount = 8;

  std::vector<ContendedRange> ranges;
  std::vector<LockHolder> holders;
  std::vector<AwaitedNode> awaited_nodes;
  MINITX_FIELDS(ranges, holders, awaited_nodes)
};

}  // namespace minitx
