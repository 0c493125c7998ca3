// Graceful stops of replicas and the manager. All times are simulated.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

// Above the manager's two polls, and far below stop_timeout.
constexpr Duration kPromptStopDuration = 300ms;
// Far below every protocol timeout.
constexpr Duration kNormalLatency = 10ms;

class GracefulStopTest : public TestCluster {
 protected:
  void SetUp() override {
    start_cluster(3, 1, manager_count_);
    ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).committed);
  }

  void expect_service_without_loss() {
    EXPECT_TRUE(std::ranges::any_of(
        machines_, [](const TestMachine& machine) { return machine.get_status().is_serving; }));
    EXPECT_LT(increment_counter(), kNormalLatency);
    EXPECT_EQ(read_counter(), 2);
    EXPECT_EQ(rollback_count_, 0);
  }

  // The replica registers with the manager, and stays a non-voter for about 2 s.
  void restart_with_slow_catch_up(TestMachine& machine) {
    stop_gracefully(machine);
    ASSERT_TRUE(execute(Minitransaction().add(0, 8, 1)).committed);
    world_.get_network().partition_hosts(get_replica(0).address, machine.address);
    world_.schedule_task(2s, [this] { world_.get_network().heal_partitions(); });
    start_machine(machine);
    wait_until([&] { return get_node_status().replicas[2].role == ReplicaRole::kRecovering; });
  }

  // After the reset, replica 0 reconnects to `late_peer` last.
  void schedule_reset_of_primary(const TestMachine& late_peer) {
    world_.schedule_task(300ms, [this, &late_peer] {
      world_.get_network().reset_connections(get_replica(0).address);
    });
    world_.schedule_task(301ms, [this, &late_peer] {
      world_.get_network().block_link(get_replica(0).address, late_peer.address);
    });
    world_.schedule_task(400ms, [this, &late_peer] {
      world_.get_network().unblock_link(get_replica(0).address, late_peer.address);
    });
  }

  size_t manager_count_ = 1;
};

// A failback needs a spare manager.
class GracefulLeaderStopTest : public GracefulStopTest {
 protected:
  GracefulLeaderStopTest() { manager_count_ = 3; }
};

TEST_F(GracefulStopTest, PrimaryExitsWhenItsSuccessorServes) {
  EXPECT_LT(stop_gracefully(get_replica(0)), kPromptStopDuration);
  get_manager().kill();
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, ManagerThatStopsWithThePrimaryCompletesTheElection) {
  get_manager().disk.stall_for(1s);
  stop_gracefully({&get_manager(), &get_replica(0)});
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, ManagerCompletesTheElectionAfterACrash) {
  get_manager().disk.stall_for(1s);
  get_replica(0).kill();
  stop_gracefully(get_manager());
  expect_service_without_loss();
}

TEST_F(GracefulLeaderStopTest, ManagerStartsNoFailbackWhileItStops) {
  stop_gracefully(get_replica(0));
  start_machine(get_replica(0));
  wait_until_healthy();
  const Ballot ballot = get_node_status().ballot;
  world_.run_for(manager_options_.failback_delay - manager_options_.stop_poll_interval / 2);
  stop_gracefully(get_leading_manager());
  EXPECT_EQ(get_replica(1).get_status().ballot, ballot);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, PrimaryServesUntilARestartedFollowerHasCaughtUp) {
  restart_with_slow_catch_up(get_replica(2));
  world_.schedule_task(1s, [this] { EXPECT_TRUE(get_replica(0).get_status().is_serving); });
  EXPECT_GT(stop_gracefully(get_replica(0)), 1s);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, PrimaryServesWhileARecoveringFollowerReconnects) {
  restart_with_slow_catch_up(get_replica(2));
  world_.schedule_task(300ms, [this] {
    world_.get_network().reset_connections(get_replica(2).address);
    world_.get_network().block_link(get_manager().address, get_replica(2).address);
  });
  world_.schedule_task(400ms, [this] {
    world_.get_network().unblock_link(get_manager().address, get_replica(2).address);
  });
  const Duration stop_duration = stop_gracefully(get_replica(0));
  EXPECT_GE(stop_duration, 300ms);
  EXPECT_GT(stop_duration, 1s);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, FormerPrimaryWaitsWhileItsSuccessorReconnects) {
  bool is_stopped = false;
  get_replica(0).replica->stop([&] { is_stopped = true; });
  wait_until([&] { return get_node_status().replicas[1].role == ReplicaRole::kPrimary; });
  world_.get_network().reset_connections(get_replica(1).address);
  world_.get_network().block_link(get_manager().address, get_replica(1).address);
  world_.schedule_task(100ms, [this] { world_.get_network().heal_partitions(); });
  wait_until([&] { return is_stopped; });
  EXPECT_TRUE(get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving);
}

TEST_F(GracefulStopTest, PrimaryKeepsWaitingAfterAResetOfItsOwnConnections) {
  restart_with_slow_catch_up(get_replica(2));
  schedule_reset_of_primary(/*late_peer=*/get_manager());
  // If the manager got the follower's report before the reset, it would start an election.
  world_.schedule_task(299ms, [this] {
    world_.get_network().block_link(get_replica(1).address, get_manager().address);
  });
  world_.schedule_task(302ms, [this] {
    world_.get_network().unblock_link(get_replica(1).address, get_manager().address);
  });
  world_.schedule_task(1s, [this] { EXPECT_TRUE(get_replica(0).get_status().is_serving); });
  EXPECT_GT(stop_gracefully(get_replica(0)), 1s);
  expect_service_without_loss();
}

// Two replicas report no primary when the manager regains its quorum, so it elects the follower.
TEST_F(GracefulStopTest, PrimaryKeepsWaitingAfterAResetHasDeposedIt) {
  restart_with_slow_catch_up(get_replica(2));
  world_.get_network().partition_hosts(get_replica(1).address, get_replica(2).address);
  schedule_reset_of_primary(/*late_peer=*/get_replica(1));
  world_.schedule_task(1s, [this] { EXPECT_TRUE(get_replica(1).get_status().is_serving); });
  EXPECT_GT(stop_gracefully(get_replica(0)), 1s);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, FollowerKeepsWaitingAfterAResetOfItsOwnConnections) {
  restart_with_slow_catch_up(get_replica(2));
  world_.schedule_task(300ms,
                       [this] { world_.get_network().reset_connections(get_replica(1).address); });
  EXPECT_GT(stop_gracefully(get_replica(1)), 1s);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, CrashedFollowerDelaysAStopByAtMostOneSecond) {
  get_replica(2).kill();
  EXPECT_LT(stop_gracefully(get_replica(0)), 1s + kPromptStopDuration);
}

TEST_F(GracefulStopTest, ReplicaStopsPromptlyIfAllOtherServersCrash) {
  for (TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) machine->kill();
  EXPECT_LT(stop_gracefully(get_replica(0)), kPromptStopDuration);
}

TEST_F(GracefulStopTest, FollowerVotesUntilARestartedFollowerHasCaughtUp) {
  restart_with_slow_catch_up(get_replica(2));
  EXPECT_GT(stop_gracefully(get_replica(1)), 1s);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, PrimaryWaitsForAManagerThatHasJustRestarted) {
  stop_gracefully(get_manager());
  world_.run_for(10s);
  start_machine(get_manager());
  stop_gracefully(get_replica(0));
  get_manager().kill();
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, NextHostWaitsForAHostThatHasJustRestartedWithTheManager) {
  for (const size_t index : {1, 2}) {
    stop_gracefully({&get_manager(), &get_replica(0)});
    world_.run_for(10s);
    start_machine(get_manager());
    start_machine(get_replica(0));
    stop_gracefully(get_replica(index));
    EXPECT_TRUE(get_node_status().is_available) << "index=" << index;
    start_machine(get_replica(index));
    wait_until_healthy();
  }
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, WholeClusterStopsPromptlyAtOnce) {
  EXPECT_LT(stop_gracefully({&get_manager(), &get_replica(0), &get_replica(1), &get_replica(2)}),
            kPromptStopDuration);
}

TEST_F(GracefulStopTest, WholeClusterStopsPromptlyInEveryOrder) {
  std::vector<size_t> indexes = {0, 1, 2, 3};
  do {
    for (const size_t index : indexes) {
      EXPECT_LT(stop_gracefully(machines_[index]), kPromptStopDuration)
          << "index=" << index << " order=" << testing::PrintToString(indexes);
    }
    for (TestMachine& machine : machines_) start_machine(machine);
    wait_until_healthy();
  } while (std::ranges::next_permutation(indexes).found);
  expect_service_without_loss();
}

TEST_F(GracefulStopTest, PausedManagerDelaysAStopByOneManagerTimeout) {
  get_manager().process->pause();
  EXPECT_LT(stop_gracefully(get_replica(0)),
            replica_options_.manager_timeout + 2 * replica_options_.report_interval);
}

TEST_F(GracefulStopTest, StopsEndAfterTheirTimeoutsIfTheElectionDoesNot) {
  get_manager().disk.stall_for(2 * kTimeout);
  EXPECT_LT(stop_gracefully({&get_manager(), &get_replica(0)}),
            manager_options_.stop_timeout + kPromptStopDuration);
}

TEST_F(GracefulStopTest, ReplicaReportsTheTimeoutOfItsStop) {
  get_manager().disk.stall_for(2 * kTimeout);
  bool is_stopped = false;
  get_replica(0).replica->stop([&] { is_stopped = true; });
  wait_until([&] { return is_stopped; });
  EXPECT_TRUE(get_replica(0).replica->has_stop_timed_out());
}

}  // namespace
}  // namespace minitx
