// State that a client keeps from one minitransaction to the next.
#include <ctime>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using ClientStateTest = TestCluster;

TEST_F(ClientStateTest, EmptyMinitransactionCommitsAfterASkippedRead) {
  start_cluster(1);
  ASSERT_EQ(execute(Minitransaction().read(0, 0, 8).read_indirect(0, ReadPointer{}, 8)).reads.at(1),
            "");
  EXPECT_TRUE(execute(Minitransaction()).committed);
}

TEST_F(ClientStateTest, ManyOutcomeWaitersHaveLinearCost) {
  constexpr TransactionId kCount = 30'000;
  const DurabilityTable durability;
  CallbackQueue callbacks(client_process_, [](SessionId) { return true; });
  SessionState::Context context{durability, client_process_, callbacks, {}};
  SessionState session(1, {}, nullptr, context);
  TransactionId delivered_count = 0;
  const std::clock_t start_time = std::clock();
  for (TransactionId id = 1; id <= kCount; ++id) {
    session.add_unknown_outcome(id);
    session.get_outcome(
        id, 1h, [&](const TransactionResult& result) { delivered_count += result.committed; });
  }
  const std::clock_t wait_time = std::clock();
  for (TransactionId id = 1; id <= kCount; ++id) {
    TransactionResult result{.transaction_id = id};
    result.committed = true;
    session.set_outcome(std::move(result));
  }
  EXPECT_LT(std::clock() - wait_time, 20 * (wait_time - start_time));
  world_.run_for(1ms);
  EXPECT_EQ(delivered_count, kCount);
}

}  // namespace
}  // namespace minitx
