#include "coordinator/attempt_timing.h"

#include <gtest/gtest.h>

#include "simulated_env/process.h"

namespace minitx {
namespace {

TEST(AttemptTimingTest, ArrivalTimeoutCountsOnlySentBytesAndAborts) {
  constexpr uint64_t kRangeBytes = uint64_t{16} << 20;
  SimulatedWorld world(1);
  SimulatedProcess process(world, "client");
  Transaction transaction(process);
  const std::vector<NodeConfig> nodes(2, {.size_bytes = kRangeBytes});
  Minitransaction items;
  items.allocate(0, 0, kRangeBytes).read(1, 0, kRangeBytes);
  ASSERT_TRUE(transaction.plan.assign_transaction(items, nodes).ok());
  transaction.attempt_count = 20;
  EXPECT_LT(get_arrival_timeout(transaction), 2ms);
  transaction.abort_count = 3;
  EXPECT_GT(get_arrival_timeout(transaction), 8ms);
}

}  // namespace
}  // namespace minitx
