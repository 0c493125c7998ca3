// The updates around one node's crash, and the figures of rollback depth that follow from them.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "bench/workload.h"

namespace minitx::bench {

inline constexpr Duration kPromisedRollbackDepth = std::chrono::milliseconds(200);

// Names one word of one node.
using WordId = uint32_t;
inline constexpr int kWordIndexBits = 20;

inline WordId make_word_id(NodeId node_id, uint64_t word_index) {
  return node_id << kWordIndexBits | static_cast<WordId>(word_index);
}
inline NodeId get_node_id(WordId word_id) { return word_id >> kWordIndexBits; }

enum class UpdateOutcome : uint8_t { kSurvived, kUndone, kFailed };

// All times of a trace are microseconds on one clock.
struct TracedUpdate {
  uint32_t session_index = 0;
  int64_t start_us = 0;
  int64_t end_us = 0;
  UpdateOutcome outcome = UpdateOutcome::kSurvived;
  std::vector<WordId> word_ids;  // One per participant; the update reads and writes each.
};

struct RollbackTrace {
  NodeId crashed_node_id = 0;
  // Both are 0 in the trace of a host that did not cause the crash.
  int64_t crash_us = 0;
  int64_t restart_us = 0;
  // Every undone update, and every update that overlaps an interval around the downtime.
  std::vector<TracedUpdate> updates;
  // Per node: the acknowledged updates of the whole run that no notice named, and the node's own
  // count of its updates after the run.
  std::vector<uint64_t> surviving_counts;
  std::vector<uint64_t> stored_counts;
  // The clients whose outcomes are all in surviving_counts, and the clients of the run.
  uint32_t accounted_client_count = 0;
  uint32_t total_client_count = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TracedUpdate, session_index, start_us, end_us, outcome, word_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RollbackTrace, crashed_node_id, crash_us, restart_us, updates,
                                   surviving_counts, stored_counts, accounted_client_count,
                                   total_client_count)

// Adds the trace of another host in the same run to `total`.
void merge_rollback_trace(const RollbackTrace& part, RollbackTrace& total);

// Sets the counters that docs/benchmarks.md lists, unless the trace lacks the crash. Fails if the
// rollback was deeper than promised, or a node's count differs from its surviving updates.
Status analyze_rollback_trace(const RollbackTrace& trace, Counters& counters);

}  // namespace minitx::bench
