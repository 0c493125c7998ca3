#include "protocol/durability_table.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include "protocol/data_loss.h"
#include "unit/loss_acceptance.h"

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

TEST(DurabilityTableTest, EarlierFailoverHidesNoLaterLoss) {
  DurabilityTable table = make_table();
  table.append_failure_entries(std::vector<FailureEntry>{{0, 5, make_lsn(1, 20)}});
  EXPECT_FALSE(table.is_lost({{0, make_lsn(1, 20)}}));
  EXPECT_TRUE(table.is_lost({{0, make_lsn(1, 21)}}));
  EXPECT_FALSE(table.is_persisted({0, make_lsn(1, 21)}));
}

TEST(DurabilityTableTest, OnlyAnEntryWithAChainHashImpliesAnAcceptance) {
  std::vector<FailureEntry> entries = {
      {0, 1, 0}, {kMarkerNodeId, 0, 0}, {0, 2, make_lsn(1, 100)}, {0, 3, make_lsn(1, 50)}};
  uint64_t chain_hash = 0;
  for (FailureEntry& entry : entries) {
    const Bytes encoded = encode(entry.node_id, entry.ballot, entry.end_lsn, entry.primary_address);
    entry.digest = chain_hash = XXH3_64bits_withSeed(encoded.data(), encoded.size(), chain_hash);
  }
  DurabilityTable migrated;
  migrated.append_failure_entries(entries);
  EXPECT_TRUE(migrated.get_data_losses().empty());

  // A snapshot has the digests of this release.
  const std::span<const FailureEntry> stored = migrated.get_failure_log().get_entries_after(0);
  DurabilityTable restarted;
  restarted.append_failure_entries(
      *decode<std::vector<FailureEntry>>(encode(std::vector(stored.begin(), stored.end()))));
  EXPECT_TRUE(restarted.get_data_losses().empty());
  EXPECT_TRUE(restarted.is_lost({{0, make_lsn(1, 51)}}));

  restarted.append_failure_entries(std::vector<FailureEntry>{{0, 4, make_lsn(1, 20)}});
  EXPECT_EQ(restarted.get_data_losses(), (std::map<NodeId, Lsn>{{0, make_lsn(1, 50)}}));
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

TEST(FailureLogTest, AcceptanceKeepsOnlyTheDependentsOfItsOwnLoss) {
  FailureLog log;
  log.append_entry({0, 4, make_lsn(1, 100)});
  log.append_entry(make_loss_acceptance(0, 5, AcceptanceScope::kDependencies));
  log.append_entry({0, 5, make_lsn(1, 20)});
  log.append_entry({0, 6, make_lsn(5, 7)});
  for (const Lsn lsn : {make_lsn(1, 21), make_lsn(4, 9)}) {
    EXPECT_TRUE(log.is_lost(0, lsn));
    EXPECT_FALSE(log.requires_undo(0, lsn));
  }
  for (const Lsn lsn : {make_lsn(1, 101), make_lsn(5, 8)}) EXPECT_TRUE(log.requires_undo(0, lsn));
}

TEST(FailureLogTest, RecoveryThatMissedABallotUndoesNoneOfItsDependents) {
  FailureLog log;
  log.append_entry({0, 2, make_lsn(1, 20)});
  log.append_entry(make_loss_acceptance(0, 9, AcceptanceScope::kWitnesses, 2));
  log.append_entry({0, 9, make_lsn(1, 20)});
  EXPECT_TRUE(log.requires_undo(0, make_lsn(1, 21)));
  EXPECT_FALSE(log.requires_undo(0, make_lsn(2, 1)));
}

TEST(FailureLogTest, MergeAcceptsOverlapAndRejectsGaps) {
  const DurabilityTable table = make_table();
  const auto entries = table.get_failure_log().get_entries_after(0);
  FailureLog copy;
  EXPECT_EQ(copy.merge_entries(1, entries.subspan(1)).code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(copy.merge_entries(0, entries.first(2)).ok());
  EXPECT_TRUE(copy.merge_entries(1, entries.subspan(1)).ok());
  EXPECT_EQ(copy.get_epoch(), 3);
}

TEST(FailureLogTest, DivergedCopiesMergeIntoEquivalentLogs) {
  FailureLog first;
  first.append_entry({0, 1, 0});
  FailureLog second = first;
  first.append_entry({0, 3, make_lsn(2, 9)});
  first.append_entry({.node_id = kMarkerNodeId});
  second.append_entry({0, 2, make_lsn(1, 5)});
  EXPECT_EQ(first.find_common_epoch(second.create_summary()), 1);
  EXPECT_EQ(first.find_common_epoch(1, second.get_entries_after(1)), 0);

  const FailureLog old_first = first;
  ASSERT_TRUE(first.merge_entries(1, second.get_entries_after(1)).ok());
  ASSERT_TRUE(second.merge_entries(0, old_first.get_entries_after(0)).ok());
  EXPECT_EQ(first.find_common_epoch(second.create_summary()), 4);
  for (const FailureLog* log : {&first, &second}) {
    EXPECT_EQ(log->get_epoch(), 4);
    EXPECT_EQ(log->find_latest_entry(0)->ballot, 3);
    EXPECT_FALSE(log->is_lost(0, make_lsn(1, 5)));
    EXPECT_TRUE(log->is_lost(0, make_lsn(1, 6)));
  }
}

TEST(FailureLogTest, SummaryOfALongerCopyCostsAtMostItsLeadInRepeatedEntries) {
  FailureLog longer;
  for (Ballot ballot = 1; ballot <= 1000; ++ballot) longer.append_entry({0, ballot, 0});
  FailureLog shorter;
  for (const FailureEntry& entry : longer.get_entries_after(0)) {
    shorter.append_entry(entry);
    const FailureEpoch common_epoch = shorter.find_common_epoch(longer.create_summary());
    ASSERT_LE(shorter.get_epoch() - common_epoch, longer.get_epoch() - shorter.get_epoch());
    ASSERT_EQ(longer.find_common_epoch(shorter.create_summary()), shorter.get_epoch());
  }
}

}  // namespace
}  // namespace minitx
