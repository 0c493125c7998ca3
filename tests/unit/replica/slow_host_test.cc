// Hosts that run but are slow, and followers that lag.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class SlowHostTest : public TestCluster {
 protected:
  // Gives `machines` one tenth of the time for `duration`, in stops too short for a failover.
  void throttle_machines(const std::vector<TestMachine*>& machines, Duration duration) {
    for (const WorldTime end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      for (TestMachine* machine : machines) machine->process->pause();
      for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) {
        coordinator_->execute(session_id_, Minitransaction().add(node_id, 0, 1), {},
                              [](const TransactionResult&) {});
      }
      world_.run_for(world_.get_random().draw_duration({30ms, 45ms}));
      for (TestMachine* machine : machines) machine->process->resume();
      world_.run_for(4ms);
    }
  }

  bool is_primary(size_t index) { return get_replica(index).get_status().is_serving; }
};

TEST_F(SlowHostTest, SlowPrimaryHandsOverAndReturnsOnlyAfterItHasRecovered) {
  start_cluster(3, 2);
  const FailureEpoch old_epoch = get_failure_epoch();
  throttle_machines({&get_replica(0)}, 8s);
  EXPECT_TRUE(is_primary(1));
  EXPECT_TRUE(get_node_status().replicas[0].is_on_slow_host);
  throttle_machines({&get_replica(0)}, 2 * manager_options_.slow_host_hold_time);
  EXPECT_EQ(get_failure_epoch(), old_epoch + 1);
  world_.run_for(manager_options_.slow_host_hold_time);
  wait_until([&] { return is_primary(0); });
  EXPECT_EQ(rollback_count_, 0);
}

TEST_F(SlowHostTest, NoPrimaryMovesIfAllHostsAreSlowOrOnlyBriefly) {
  start_cluster(3, 2);
  const FailureEpoch old_epoch = get_failure_epoch();
  for (int round = 0; round < 5; ++round) {
    throttle_machines({&get_replica(0)}, 200ms);
    world_.run_for(3s);
  }
  throttle_machines({&get_replica(1), &get_replica(2), &get_replica(1, 1), &get_replica(2, 1)},
                    20s);
  EXPECT_EQ(get_failure_epoch(), old_epoch);
}

TEST_F(SlowHostTest, PrimaryReportsTheLagOfAFollower) {
  start_cluster(3);
  const auto get_lag = [&](size_t index) {
    return get_replica(0).get_status().followers.at(index).lag;
  };
  get_replica(2).disk.set_stalled(true);
  increment_counter();
  world_.run_for(1500ms);
  EXPECT_EQ(get_lag(0), 0s);
  EXPECT_GE(get_lag(1), 1500ms);
  get_replica(2).disk.set_stalled(false);
  wait_until([&] { return get_lag(1) == 0s; });
}

}  // namespace
}  // namespace minitx
