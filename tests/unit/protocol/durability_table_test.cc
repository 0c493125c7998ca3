#include "protocol/durability_table.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

// Node 0 kept 100 records of ballot 1, and none of ballot 3.
DurabilityTable make_table() {
  FailureLog log;
  log.append_entry({0, 1, 0});
  log.append_entry({0, 3, make_lsn(1, 100)});
  log.append_entry({0, 4, make_lsn(1, 100)});
  DurabilityTable table;
  table.append_failure_entries(log.get_entries_after(0));
  return table;
}

TEST(DurabilityTableTest, PointsAfterTheEndOfTheirBallotAreLost) {
  const DurabilityTable table = make_table();
  EXPECT_FALSE(table.is_lost({{0, make_lsn(1, 100)}}));
  EXPECT_TRUE(table.is_lost({{0, make_lsn(1, 101)}}));
  EXPECT_TRUE(table.is_lost({{0, make_lsn(3, 1)}}));
  EXPECT_FALSE(table.is_lost({{0, make_lsn(4, 1)}}));
}

TEST(DurabilityTableTest, NewerLsnHidesNoLoss) {
  const DurabilityTable table = make_table();
  const Point lost{0, make_lsn(1, 101)};
  const Point newer{0, make_lsn(4, 7)};
  for (const auto& [first, second] : {std::pair(lost, newer), std::pair(newer, lost)}) {
    DependencyVector vector{first};
    table.merge_point(second, vector);
    table.prune_vector(vector);
    EXPECT_TRUE(table.is_lost(vector));
  }
}

TEST(DurabilityTableTest, MergeKeepsTheHighestUnpersistedPointWithItsOwnAge) {
  DurabilityTable table = make_table();
  table.advance_persisted_lsn(0, make_lsn(4, 5));
  DependencyVector vector;
  table.merge_point({0, make_lsn(4, 5)}, vector);
  EXPECT_TRUE(vector.empty());
  table.merge_point({0, make_lsn(4, 6), TimePoint(1s)}, vector);
  table.merge_point({0, make_lsn(4, 8), TimePoint(2s)}, vector);
  EXPECT_EQ(find_point_lsn(vector, 0), make_lsn(4, 8));
  EXPECT_EQ(get_oldest_origin_time(vector), TimePoint(2s));
}

TEST(FailureLogTest, MergeAcceptsOverlapAndRejectsDivergenceAndGaps) {
  const DurabilityTable table = make_table();
  const auto entries = table.get_failure_log().get_entries_after(0);
  FailureLog copy;
  EXPECT_EQ(copy.merge_entries(1, entries.subspan(1)).code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(copy.merge_entries(0, entries.first(2)).ok());
  EXPECT_TRUE(copy.merge_entries(1, entries.subspan(1)).ok());
  EXPECT_EQ(copy.get_epoch(), 3);

  FailureLog diverged;
  diverged.append_entry({0, 2, 0});
  EXPECT_EQ(diverged.merge_entries(0, entries).code(), StatusCode::kCorruption);
  EXPECT_EQ(diverged.merge_entries(1, entries.subspan(1)).code(), StatusCode::kCorruption);
  EXPECT_EQ(diverged.get_epoch(), 1);
}

}  // namespace
}  // namespace minitx
