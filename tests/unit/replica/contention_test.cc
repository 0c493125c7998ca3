// Throughput and fairness at hot words, in simulated time.
#include "unit/replica/contention_load.h"

namespace minitx {
namespace {

TEST(HotWordTest, DurableLoopOverTwoNodesNeedsOneSyncPerCommit) {
  const ContentionResult result =
      ContentionLoad::measure_contention({.private_node_count = 1,
                                          .ack = Acknowledgment::kDurable,
                                          .session_count = 8,
                                          .duration = 2s,
                                          .sync_latency = 8ms,
                                          .has_bystander = false});
  EXPECT_GT(result.commits_per_second, 0.9 * (1s / 8ms));
}

}  // namespace
}  // namespace minitx
