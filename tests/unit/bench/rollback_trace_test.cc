#include "bench/rollback_trace.h"

#include <gtest/gtest.h>

namespace minitx::bench {
namespace {

constexpr int64_t kCrashUs = 1'000'000;

// The update writes word `word_index` of each node. `start_us` is relative to the crash.
TracedUpdate create_update(uint32_t session_index, int64_t start_us, int64_t latency_us,
                           const std::vector<NodeId>& node_ids, uint64_t word_index,
                           UpdateOutcome outcome = UpdateOutcome::kSurvived) {
  TracedUpdate update{session_index, kCrashUs + start_us, kCrashUs + start_us + latency_us,
                      outcome};
  for (const NodeId node_id : node_ids)
    update.word_ids.push_back(make_word_id(node_id, word_index));
  return update;
}

RollbackTrace create_trace(std::vector<TracedUpdate> updates) {
  return {.crash_us = kCrashUs, .restart_us = 2 * kCrashUs, .updates = std::move(updates)};
}

TEST(RollbackTraceTest, ClassifiesTheDowntimeWithTheUndoneUpdatesOfAnotherHost) {
  RollbackTrace trace = create_trace({
      create_update(2, -300'000, 50, {1, 2}, 1),
      create_update(2, 10, 900, {0, 2}, 1),  // Touches the node.
      create_update(3, 10, 900, {1, 2}, 7),  // Shares a word with the undone update.
      create_update(4, 10, 50, {2, 3}, 7), create_update(5, 10, 900, {1, 2}, 1),
      create_update(6, 10, 5, {1, 2}, 2, UpdateOutcome::kFailed),
      create_update(7, kCrashUs, 900, {1, 2}, 1),  // After the restart.
  });
  merge_rollback_trace({.updates = {create_update(1, -5000, 40, {0, 1}, 7, UpdateOutcome::kUndone),
                                    create_update(1, 10, 900, {2, 3}, 1)}},  // The same session.
                       trace);
  Counters counters;
  ASSERT_TRUE(analyze_rollback_trace(trace, counters).ok());
  EXPECT_EQ(counters, (Counters{{"downtime_dependent_count", 2},
                                {"downtime_independent_count", 3},
                                {"downtime_timely_count", 1},
                                {"downtime_touching_count", 1},
                                {"last_200_ms_update_count", 1},
                                {"max_undone_age_us", 4960},
                                {"normal_p50_us", 40},
                                {"normal_p99_us", 50},
                                {"peers_per_10_ms", 0},
                                {"undone_node_count", 2},
                                {"undone_update_count", 1}}));
}

TEST(RollbackTraceTest, CountsDistinctPeersPerInterval) {
  RollbackTrace trace = create_trace({});
  for (int64_t start_us = -200'000; start_us < 0; start_us += 10'000) {
    trace.updates.push_back(create_update(1, start_us, 50, {0, 1, 2}, 1));
    trace.updates.push_back(create_update(2, start_us, 50, {0, 2, 3}, 2));
    trace.updates.push_back(create_update(3, start_us, 50, {0, 1, 3}, 3));
  }
  Counters counters;
  ASSERT_TRUE(analyze_rollback_trace(trace, counters).ok());
  EXPECT_EQ(counters["peers_per_10_ms"], 3);
}

TEST(RollbackTraceTest, RejectsARollbackBeyondThePromise) {
  Counters counters;
  const TracedUpdate update = create_update(1, -200'002, 1, {0}, 1, UpdateOutcome::kUndone);
  EXPECT_EQ(analyze_rollback_trace(create_trace({update}), counters).code(),
            StatusCode::kCorruption);
}

TEST(RollbackTraceTest, ChecksNodeCountsOnceEveryClientIsAccountedFor) {
  for (const uint64_t stored_count : {5, 6}) {
    RollbackTrace trace = create_trace({});
    trace.surviving_counts = {2};
    trace.stored_counts = {4};
    trace.accounted_client_count = 1;
    trace.total_client_count = 2;
    Counters counters;
    EXPECT_TRUE(analyze_rollback_trace(trace, counters).ok());
    merge_rollback_trace(
        {.surviving_counts = {3}, .stored_counts = {stored_count}, .accounted_client_count = 1},
        trace);
    EXPECT_EQ(analyze_rollback_trace(trace, counters).ok(), stored_count == 5);
  }
}

}  // namespace
}  // namespace minitx::bench
