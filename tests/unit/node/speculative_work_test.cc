// The undo or retirement of speculative commits delays no early result and no heartbeat (P4).
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

class SpeculativeWorkTest : public testing::Test {
 protected:
  // Leaves the commit speculative on node 0, whose own log is persisted.
  void commit_speculatively(Minitransaction update) {
    ASSERT_EQ(client_.execute_transaction(update.add(1, 0, 1)), Verdict::kCommitted);
    cluster_.persist_log(0);
  }
  bool allows_early_result() {
    auto attempt = client_.create_attempt(Minitransaction().add(0, 0, 1));
    EXPECT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kCommitted);
    cluster_.persist_log(0);
    return get_oldest_origin_time(client_.get_reply(attempt, 0).vector) >
           client_.get_time() - kSpeculationLimit;
  }

  ScriptedCluster cluster_{2, 16 << 20};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(SpeculativeWorkTest, UndoRecordsAboveTheBacklogLimitStopEarlyResults) {
  commit_speculatively(Minitransaction().write(0, 8, Bytes(100 << 10, 'x')));
  EXPECT_TRUE(allows_early_result());
  cluster_.get_log(0).set_backlog_limit(32 << 10);
  EXPECT_FALSE(allows_early_result());
  cluster_.crash_node(1);
  cluster_.persist_log(0);
  EXPECT_TRUE(allows_early_result());
}

TEST_F(SpeculativeWorkTest, LongRetirementStopsEarlyResultsAndIsAnnounced) {
  constexpr size_t kItemCount = 60'000;
  Minitransaction update;
  for (uint64_t index = 1; index <= kItemCount; ++index) update.add(0, 8 * index, 1);
  commit_speculatively(update);
  EXPECT_FALSE(allows_early_result());
  EXPECT_GT(cluster_.get_log(0).get_announced_bytes(), kMaxShortStepBytes);
  cluster_.persist_log(1);
  EXPECT_TRUE(allows_early_result());
  EXPECT_LT(cluster_.get_log(0).get_announced_bytes(), kMaxShortStepBytes);
}

TEST(RangeIndexTest, LargeBucketKeepsTheOwnersOfEachAccess) {
  std::mt19937 generator(1);
  std::array<int, 3> owners{};
  RangeIndex<int> index;
  std::map<std::pair<uint64_t, AccessMode>, std::vector<int*>> expected_owners;
  for (int step = 0; step < 50'000; ++step) {
    const Access access{generator() % 500, 8, static_cast<AccessMode>(generator() % 4)};
    int* owner = &owners[generator() % owners.size()];
    std::vector<int*>& expected = expected_owners[{access.offset, access.mode}];
    if (std::erase(expected, owner) > 0) {
      index.remove_access(access, owner);
    } else {
      index.insert_access(access, owner);
      expected.push_back(owner);
    }
    if (!is_shareable(access)) continue;
    ASSERT_TRUE(std::ranges::equal(index.get_sharing_owners(access), expected)) << "step=" << step;
  }
}

}  // namespace
}  // namespace minitx
