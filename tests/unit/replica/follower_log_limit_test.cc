// The log of a voter whose checkpoints are slower than its primary's updates.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class FollowerLogLimitTest : public TestCluster {
 protected:
  FollowerLogLimitTest() {
    start_cluster(3);
    write_bulk_data();
    // The image of this follower is on disk, so its checkpoints read each chunk that they change.
    get_replica(2).disk.get_options().read_slowdown = 1000;
  }

  // Writes 8 MiB, and returns the largest replay_log_bytes of the slow follower.
  uint64_t measure_log_peak() {
    const Bytes data(8 << 10, 'x');
    uint64_t peak_bytes = 0;
    for (uint64_t index = 0; index < 1024; ++index) {
      EXPECT_TRUE(execute(Minitransaction().write(0, (index % 8) << 16, data)).committed);
      for (const auto& statistic : get_replica(2).get_status().statistics) {
        if (statistic.name != "replay_log_bytes") continue;
        peak_bytes = std::max<uint64_t>(peak_bytes, statistic.value);
      }
    }
    return peak_bytes;
  }

  uint64_t get_limit_bytes() const {
    return replica_options_.storage.get_max_replay_bytes() +
           2 * replica_options_.follower_window_bytes;
  }
};

TEST_F(FollowerLogLimitTest, LogStaysWithinTheLimitBesideAHealthyMajority) {
  const WorldTime start_time = world_.get_time();
  EXPECT_LT(measure_log_peak(), get_limit_bytes());
  EXPECT_LT(world_.get_time() - start_time, 1s);
  wait_until_healthy();
  expect_equal_images();
}

TEST_F(FollowerLogLimitTest, LogStaysWithinTheLimitIfTheQuorumNeedsTheFollower) {
  get_replica(1).kill();
  EXPECT_LT(measure_log_peak(), get_limit_bytes());
  EXPECT_EQ(get_node_status().ballot, 1);
}

}  // namespace
}  // namespace minitx
