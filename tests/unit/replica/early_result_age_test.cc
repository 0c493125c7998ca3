// An early result becomes durable within 200 ms while the disks keep syncing (P4).
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using EarlyResultAgeTest = TestCluster;

TEST_F(EarlyResultAgeTest, ThreeSyncsMustFitIntoTheBound) {
  start_cluster(1);
  increment_counter();
  get_replica(0).disk.get_options().sync_latency = {70ms, 70ms};
  increment_counter();
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).durable);
}

TEST_F(EarlyResultAgeTest, SteadilySlowDisksGiveNoOlderUndurableResult) {
  start_cluster(3);
  const auto set_sync_latency = [this](Duration latency) {
    for (const size_t index : {0, 1, 2})
      get_replica(index).disk.get_options().sync_latency = {latency, latency};
  };
  const auto execute_early_update = [this] {
    return execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly});
  };
  increment_counter();
  set_sync_latency(150ms);
  increment_counter();
  for (int round = 0; round < 4; ++round) {
    // The second update waits for the sync of the first, and then for its own.
    execute_early_update();
    world_.run_for(10ms);
    execute_early_update();
    std::optional<Status> status;
    coordinator_->wait_until_durable(session_id_, 200ms,
                                     [&](const Status& result) { status = result; });
    wait_until([&] { return status.has_value(); });
    EXPECT_TRUE(status->ok()) << "round=" << round;
  }

  set_sync_latency(1ms);
  for (int count = 0; count < 20; ++count) increment_counter();
  EXPECT_FALSE(execute_early_update().durable);
}

// The parameter is the sync latency of one follower in ms.
class SlowMajorityTest : public TestCluster, public testing::WithParamInterface<int> {};

TEST_P(SlowMajorityTest, PartitionThatLeavesAKnownSlowDiskStopsEarlyResults) {
  const Duration sync_latency = GetParam() * 1ms;
  start_cluster(3);
  get_replica(2).disk.get_options().sync_latency = {sync_latency, sync_latency};
  increment_counter();
  world_.run_for(1s);
  const Minitransaction update = Minitransaction().add(0, 0, 1);
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(1).address);
  world_.run_for(4 * replica_options_.heartbeat_interval);
  EXPECT_TRUE(execute(update, {Acknowledgment::kEarly, kTimeout}).durable);
}

INSTANTIATE_TEST_SUITE_P(, SlowMajorityTest, testing::Values(300, 3000));

TEST_F(EarlyResultAgeTest, PowerFailureAfterAPartitionUndoesNoEarlyResult) {
  start_cluster(3, 2);
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  for (TestMachine& machine : machines_) machine.disk.get_options().sync_latency = {10ms, 10ms};
  ASSERT_TRUE(execute(update).committed);
  const TransactionResult result = execute(update, {Acknowledgment::kEarly});
  ASSERT_TRUE(result.committed && !result.durable);
  for (TestMachine& machine : machines_) isolate_machine(machine);
  world_.run_for(200ms);
  for (TestMachine& machine : machines_) machine.lose_power();
  world_.get_network().heal_partitions();
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_healthy();
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 2);
  EXPECT_EQ(rollback_count_, 0);
}

}  // namespace
}  // namespace minitx
