#include "node/state/outcome_table.h"

#include <gtest/gtest.h>

#include <ctime>

namespace minitx {
namespace {

TEST(OutcomeTableTest, DeepRollbackHasLinearCost) {
  constexpr uint64_t kCommitCount = 50'000;
  // A scan of all pending votes per removal costs over 100 times as much as the insertions.
  constexpr std::clock_t kMaxCostRatio = 20;
  OutcomeTable table(/*node_id=*/0);
  table.add_client(/*client_id=*/1, /*first_token=*/0);
  const std::clock_t start_time = std::clock();
  for (uint64_t sequence = 0; sequence < kCommitCount; ++sequence) {
    // Two attempts can have the same vote LSN.
    const Lsn vote_lsn = make_lsn(1, 1 + sequence / 2);
    table.add_outcome(make_lsn(1, 1 + sequence),
                      {.attempt_id = {1, sequence}, .votes = {{0, vote_lsn}, {1, vote_lsn}}});
  }
  const std::clock_t rollback_time = std::clock();
  for (uint64_t sequence = kCommitCount - 1; sequence > 0; --sequence) {
    table.remove_outcome({1, sequence});
  }
  EXPECT_LT(std::clock() - rollback_time, kMaxCostRatio * (rollback_time - start_time));
  EXPECT_EQ(table.get_pending_votes()[1].size(), 1);
  EXPECT_TRUE(table.find_peer_outcome({1, 0}));
  EXPECT_FALSE(table.find_peer_outcome({1, 1}));
}

}  // namespace
}  // namespace minitx
