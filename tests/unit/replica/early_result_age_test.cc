// An early result becomes durable within 200 ms while the disks keep syncing (P4).
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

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

SAFETY_RULE_TEST_F(EarlyResultAgeTest, CrashAfterABurstOnASlowDiskUndoesNoOldAcknowledgment,
                   SafetyRule::kMeasuredBacklog) {
  start_cluster(1);
  increment_counter();
  get_replica(0).disk.get_options().write_latency_per_kibibyte = 1ms;
  ASSERT_TRUE(
      execute(Minitransaction().write(0, 8, Bytes(400 << 10, 'x')), {Acknowledgment::kEarly})
          .committed);
  world_.run_for(300ms);
  get_replica(0).lose_power();
  start_machine(get_replica(0));
  wait_until_healthy();
  world_.run_for(1s);
  EXPECT_EQ(rollback_count_, 0);
}

TEST_F(EarlyResultAgeTest, FastDiskGivesEarlyResultsOfLargeUpdatesAfterTheFirst) {
  start_cluster(1);
  const Minitransaction update = Minitransaction().write(0, 8, Bytes(400 << 10, 'x'));
  ASSERT_TRUE(execute(update, {Acknowledgment::kEarly}).durable);
  const TransactionResult result = execute(update, {Acknowledgment::kEarly});
  EXPECT_TRUE(result.committed && !result.durable);
}

// The parameters are the replica count, the participant count, the size of each write, and the
// disk's time per KiB in microseconds.
class SlowDiskBurstTest : public TestCluster,
                          public testing::WithParamInterface<std::tuple<int, int, int, int>> {};

TEST_P(SlowDiskBurstTest, EveryEarlyResultIsDurableWithinTheBound) {
  const auto [replica_count, node_count, write_bytes, kibibyte_time_us] = GetParam();
  start_cluster(replica_count, node_count);
  for (TestMachine& machine : machines_) {
    machine.disk.get_options().write_latency_per_kibibyte = kibibyte_time_us * 1us;
    machine.journal_disk.get_options() = machine.disk.get_options();
  }
  Minitransaction small_update;
  for (int node_id = 0; node_id < node_count; ++node_id) small_update.add(node_id, 0, 1);
  ASSERT_TRUE(execute(small_update).committed);

  int open_count = 0;
  int early_count = 0;
  const auto start_update = [&](const Minitransaction& update) {
    ++open_count;
    const SessionId session_id = coordinator_->create_session({});
    const auto handle_result = [&, session_id](const TransactionResult& result) {
      EXPECT_TRUE(result.committed) << result.status.message();
      early_count += !result.durable;
      coordinator_->wait_until_durable(session_id, 200ms, [&](const Status& status) {
        EXPECT_TRUE(status.ok()) << status.message();
        --open_count;
      });
    };
    coordinator_->execute(session_id, update, {Acknowledgment::kEarly, kTimeout}, handle_result);
  };
  start_update(small_update);
  // The disk needs at least 300 ms for the burst.
  for (int offset = 8; offset < (300'000 / kibibyte_time_us) << 10; offset += write_bytes) {
    Minitransaction update;
    for (int node_id = 0; node_id < node_count; ++node_id) {
      update.write(node_id, offset % (kNodeBytes - write_bytes), Bytes(write_bytes, 'x'));
    }
    start_update(update);
  }
  wait_until([&] { return open_count == 0; });
  EXPECT_GT(early_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, SlowDiskBurstTest,
                         testing::Combine(testing::Values(1, 3), testing::Values(1, 2),
                                          testing::Values(2000, 30'000, 70'000),
                                          testing::Values(100, 1000, 5000)));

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
