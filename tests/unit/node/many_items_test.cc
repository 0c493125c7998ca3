// The cost of a minitransaction is nearly linear in its item count, wherever the items are.
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "node/locking/access_merging.h"
#include "node/serving/unpersisted_writes.h"
#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr uint64_t kItemCount = kMaxItemCount - 1;
constexpr uint64_t kSpreadStrideBytes = 128;
// A quadratic search costs 5 to 30 times as much as the spread items.
constexpr std::clock_t kMaxCostRatio = 4;

using ItemAdder = absl::FunctionRef<void(Minitransaction&, uint64_t offset, uint64_t index)>;

// Returns the CPU time of the commit and the undo of a speculative update.
std::clock_t measure_cpu_time(uint64_t stride_bytes, ItemAdder add_item) {
  ScriptedCluster cluster(2, (kMaxItemCount + 64) * kSpreadStrideBytes);
  ScriptedClient client(cluster, 1);
  Minitransaction transaction;
  for (uint64_t index = 0; index < kItemCount; ++index) {
    add_item(transaction, index * stride_bytes, index);
  }
  const std::clock_t start_time = std::clock();
  EXPECT_EQ(client.execute_transaction(transaction.add(1, 0, 1)), Verdict::kCommitted);
  cluster.crash_node(1);
  const std::clock_t cpu_time = std::clock() - start_time;
  EXPECT_EQ(cluster.get_statistics(0).undone_count, 1);
  EXPECT_EQ(cluster.read_image(0, 0, 8192), Bytes(8192, '\0'));
  return cpu_time;
}

void expect_linear_cost(ItemAdder add_item) {
  const std::clock_t spread_time = measure_cpu_time(kSpreadStrideBytes, add_item);
  EXPECT_LT(measure_cpu_time(0, add_item), kMaxCostRatio * spread_time);
}

TEST(ManyItemsTest, OverlappingReadsHaveLinearCost) {
  expect_linear_cost([](Minitransaction& transaction, uint64_t offset, uint64_t index) {
    transaction.read(0, offset + index % 900, 1 + index / 900);
  });
}

TEST(ManyItemsTest, AllocateItemsOfFewBitmapsHaveLinearCost) {
  expect_linear_cost([](Minitransaction& transaction, uint64_t offset, uint64_t index) {
    const bool is_spread = offset > 0;
    transaction.allocate(0, is_spread ? offset : index % 16 * kBucketBytes / 2,
                         is_spread ? 8 : kBucketBytes / 2);
  });
}

TEST(ManyItemsTest, MaximizeItemsOfOneIntegerHaveLinearCost) {
  expect_linear_cost([](Minitransaction& transaction, uint64_t offset, uint64_t index) {
    transaction.maximize(0, offset, index);
  });
}

TEST(ManyItemsTest, UndoOfRepeatedMaximaKeepsThoseOfLaterCommits) {
  ScriptedCluster cluster(3);
  ScriptedClient client(cluster, 1);
  client.execute_transaction(
      Minitransaction().maximize(0, 0, 'b').maximize(0, 0, 'z').add(1, 0, 1));
  client.execute_transaction(
      Minitransaction().maximize(0, 0, 'c').maximize(0, 0, 'y').add(2, 0, 1));
  client.execute_transaction(Minitransaction().maximize(0, 0, 'e').maximize(0, 0, 'd'));
  cluster.crash_node(1);
  EXPECT_EQ(cluster.read_image(0, 0, 1), "y");
  cluster.crash_node(2);
  EXPECT_EQ(cluster.read_image(0, 0, 1), "e");
}

TEST(ManyItemsTest, MergedAccessesHaveTheSameConflicts) {
  std::mt19937 generator(1);
  Bytes mask_bytes(64, '\0');
  for (char& byte : mask_bytes) byte = static_cast<char>(1 << generator() % 8);
  const auto draw_access = [&] {
    Access access{generator() % 2048, 8, static_cast<AccessMode>(generator() % 4)};
    if (access.mode > AccessMode::kWrite) return access;
    access.length = 1 + generator() % 16;
    if (generator() % 2 == 0) access.mask = mask_bytes.data() + generator() % 32;
    return access;
  };
  for (int round = 0; round < 50; ++round) {
    AccessList accesses(200);
    std::generate(accesses.begin(), accesses.end(), draw_access);
    AccessList merged = accesses;
    AccessMasks masks;
    merge_accesses(merged, masks);
    ASSERT_LT(merged.size(), accesses.size());
    for (int probe_index = 0; probe_index < 1000; ++probe_index) {
      const auto conflicts = [probe = draw_access()](const Access& access) {
        return has_conflict(probe, access);
      };
      ASSERT_EQ(std::any_of(merged.begin(), merged.end(), conflicts),
                std::any_of(accesses.begin(), accesses.end(), conflicts));
    }
  }
}

TEST(ManyItemsTest, GapsBetweenMergedWritesCreateNoDependency) {
  AccessList accesses;
  AccessMasks masks;
  for (uint64_t index = 0; index < kItemCount; ++index) {
    accesses.push_back({16 * index, 8, AccessMode::kWrite});
  }
  merge_accesses(accesses, masks);
  UnpersistedWrites writes;
  writes.add_writes(accesses, 7);
  constexpr uint64_t kLastOffset = 16 * (kItemCount - 1);
  EXPECT_EQ(writes.find_highest_lsn(std::array{Access{kLastOffset, 8, AccessMode::kRead}}), 7);
  EXPECT_EQ(writes.find_highest_lsn(std::array{Access{kLastOffset - 8, 8, AccessMode::kRead}}), 0);
}

}  // namespace
}  // namespace minitx
