// What the outage of one node may cost the log, and the clients of other nodes.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using OutageBoundsTest = TestCluster;

TEST_F(OutageBoundsTest, RecordsDoNotRepeatEveryUnresolvedAttempt) {
  constexpr uint64_t kUpdateCount = 2000;
  start_cluster(3);
  increment_counter();
  const auto get_log_bytes = [this] {
    const auto statistics = get_replica(0).get_status().statistics;
    return std::ranges::find(statistics, "log_written_bytes", &Statistic::name)->value;
  };
  const uint64_t start_bytes = get_log_bytes();
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  for (int round = 0; round < 2; ++round) {
    for (uint64_t index = 0; index < kUpdateCount; ++index) {
      coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1), {.timeout = 50ms},
                            [](const TransactionResult&) {});
    }
    world_.run_for(60ms);
  }
  for (const size_t index : {1, 2}) get_replica(index).process->resume();
  wait_until([&] { return coordinator_->get_transaction_count() == 0; });
  EXPECT_EQ(read_counter(), 1 + 2 * kUpdateCount);
  EXPECT_LT(get_log_bytes() - start_bytes, 2 * kUpdateCount * 256);
}

}  // namespace
}  // namespace minitx
