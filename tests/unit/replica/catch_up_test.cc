// Replicas that return with old, empty, foreign or damaged disks (S14).
#include <gmock/gmock.h>

#include "node/node_state.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using testing::HasSubstr;

class CatchUpTest : public TestCluster {
 protected:
  void restart_with_disk(TestMachine& machine, const SimulatedDisk::Snapshot& snapshot) {
    machine.kill();
    machine.disk.restore_snapshot(snapshot);
    start_machine(machine);
  }

  // Proves that replica 2 has everything, by making it half of the only quorum.
  void expect_replica_2_to_catch_up() {
    wait_until_healthy();
    expect_equal_images();
    get_replica(0).kill();
    increment_counter();
    EXPECT_EQ(read_counter(), 2);
  }

  void expect_fatal_error(TestMachine& machine, const std::string& text) {
    wait_until([&] { return !machine.fatal_error.ok(); });
    EXPECT_THAT(machine.fatal_error.message(), HasSubstr(text));
  }
};

TEST_F(CatchUpTest, EmptyDiskGetsCheckpointAndLog) {
  start_cluster(3);
  write_bulk_data();
  increment_counter();
  restart_with_disk(get_replica(2), {});
  wait_until([&] { return get_replica(2).get_status().copied_bytes > 0; });
  EXPECT_EQ(get_replica(2).get_status().role, ReplicaRole::kRecovering);
  write_bulk_data();
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, PrimaryWithoutAFreeDescriptorSendsTheCheckpointLater) {
  start_cluster(3);
  write_bulk_data();
  increment_counter();
  world_.run_for(1s);
  get_replica(0).disk.set_descriptor_shortage(true);
  restart_with_disk(get_replica(2), {});
  world_.run_for(2s);
  EXPECT_TRUE(get_replica(0).fatal_error.ok()) << get_replica(0).fatal_error.message();
  get_replica(0).disk.set_descriptor_shortage(false);
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, OldDiskCatchesUp) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_disk = get_replica(2).disk.take_snapshot();
  write_bulk_data();
  increment_counter();
  restart_with_disk(get_replica(2), old_disk);
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, InterruptedCopyStartsAgain) {
  replica_options_.catch_up_bytes_per_second = 1 << 20;
  start_cluster(3);
  write_bulk_data();
  increment_counter();
  restart_with_disk(get_replica(2), {});
  const auto is_copying = [&] { return get_replica(2).get_status().copied_bytes > (128 << 10); };
  wait_until(is_copying);
  world_.get_network().reset_connections(get_replica(2).address);
  wait_until([&] { return !is_copying(); });
  wait_until(is_copying);
  get_replica(2).lose_power();
  start_machine(get_replica(2));
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, CopyIsRepeatedIfItsLogIsRecycledMeanwhile) {
  replica_options_.catch_up_bytes_per_second = 256 << 10;
  replica_options_.follower_window_bytes = 4 << 10;
  replica_options_.storage.max_retained_log_bytes = 64 << 10;
  start_cluster(3);
  write_bulk_data();
  increment_counter();
  restart_with_disk(get_replica(2), {});
  wait_until([&] { return get_replica(2).get_status().copied_bytes > 0; });
  write_bulk_data();
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, ImportFromSilentPrimaryDoesNotBlockElection) {
  replica_options_.catch_up_bytes_per_second = 1 << 20;
  world_.get_network().get_options().keepalive_timeout = 2 * kTimeout;
  start_cluster(3);
  isolate_machine(get_replica(2));
  world_.run_for(replica_options_.follower_timeout * 2);
  write_bulk_data();
  increment_counter();
  world_.get_network().heal_partitions();
  wait_until([&] { return get_replica(2).get_status().copied_bytes > (128 << 10); });
  // With no reply left to send, the follower gets no reset from the restarted machine.
  world_.run_for(5ms);
  get_replica(0).lose_power();
  restart_with_disk(get_replica(1), {});
  start_machine(get_replica(0));
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(CatchUpTest, LaggingFollowerStaysAVoterDuringItsCopy) {
  replica_options_.catch_up_bytes_per_second = 1 << 20;
  start_cluster(3);
  isolate_machine(get_replica(2));
  world_.run_for(replica_options_.follower_timeout * 2);
  write_bulk_data();
  increment_counter();
  world_.get_network().heal_partitions();
  wait_until([&] { return get_replica(2).get_status().copied_bytes > (128 << 10); });
  get_replica(0).kill();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(CatchUpTest, ForeignFilesAreKept) {
  start_cluster(3);
  increment_counter();
  get_replica(2).kill();
  get_replica(2).disk.restore_snapshot();
  format_directory(get_replica(2), 0xabc);
  start_machine(get_replica(2));
  expect_replica_2_to_catch_up();
  EXPECT_NE(get_replica(2).disk.find_file("foreign-0000000000000abc-0-metadata.0"), nullptr);
}

TEST_F(CatchUpTest, DamagedDiskIsRepaired) {
  start_cluster(3);
  write_bulk_data();
  increment_counter();
  get_replica(2).kill();
  for (int index = 0; index < 100; ++index) get_replica(2).disk.flip_random_bit();
  start_machine(get_replica(2));
  world_.run_for(1s);
  expect_replica_2_to_catch_up();
}

TEST_F(CatchUpTest, PowerLossOfEveryMachineKeepsDurableUpdates) {
  start_cluster(3);
  increment_counter();
  for (TestMachine& machine : machines_) machine.lose_power();
  get_replica(0).disk.restore_snapshot();
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(CatchUpTest, RestartedMajorityWaitsForTheMissingReplica) {
  start_cluster(3);
  increment_counter();
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  for (const size_t index : {1, 2}) start_machine(get_replica(index));
  wait_until_operator_is_needed();
  EXPECT_THAT(get_node_status().wait_reason, HasSubstr(get_replica(0).address + " is down"));
  start_machine(get_replica(0));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(CatchUpTest, ResumeNeedsAWaitingNodeAndHalfOfItsCopies) {
  start_cluster(3);
  increment_counter();
  const auto resume_node = [&] {
    return resume_without({&get_replica(0), &get_replica(2)}).code();
  };
  EXPECT_EQ(resume_node(), StatusCode::kFailedPrecondition);
  get_replica(0).kill();
  get_replica(2).kill();
  const SimulatedDisk::Snapshot current_disk = get_replica(2).disk.take_snapshot();
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_node(), StatusCode::kFailedPrecondition);
  restart_with_disk(get_replica(2), {});
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_node(), StatusCode::kFailedPrecondition);
  restart_with_disk(get_replica(2), current_disk);
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_node(), StatusCode::kOk);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(CatchUpTest, OnlyReplicaRefusesAnEmptyOrForeignDirectory) {
  start_cluster(1, 2);
  restart_with_disk(get_replica(0), {});
  expect_fatal_error(get_replica(0), "no usable data directory");
  restart_with_disk(get_replica(0), get_replica(0, 1).disk.take_snapshot());
  expect_fatal_error(get_replica(0), "foreign");
}

TEST_F(CatchUpTest, OnlyReplicaWaitsIfAPeerHasSeenMoreOfItsLog) {
  start_cluster(1, 2);
  increment_counter();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  const Lsn old_lsn = get_replica(0).get_status().last_lsn;
  get_manager().kill();
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  const NodeState& peer_state = *get_replica(0, 1).replica->get_node_state();
  wait_until([&] { return peer_state.get_known_persisted_lsn(0) > old_lsn; });
  const SimulatedDisk::Snapshot current_disk = get_replica(0).disk.take_snapshot();
  restart_with_disk(get_replica(0), old_disk);
  start_machine(get_manager());
  wait_until_operator_is_needed();
  EXPECT_THAT(get_node_status().wait_reason, HasSubstr("the data directory is old"));
  restart_with_disk(get_replica(0), current_disk);
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(CatchUpTest, OnlyReplicaResumesAfterAFullDisk) {
  start_cluster(1);
  get_replica(0).disk.set_full(true);
  const Minitransaction large_write = Minitransaction().write(0, 8, Bytes(256 << 10, 'x'));
  while (execute(large_write, {.timeout = 1s}).committed) {
  }
  wait_until([&] { return get_replica(0).get_status().declines_promotion; });
  get_replica(0).disk.set_full(false);
  world_.run_for(1s);
  increment_counter();
  EXPECT_EQ(get_node_status().ballot, 1);
}

TEST_F(CatchUpTest, GracefulStopSyncsEarlyAcknowledgments) {
  start_cluster(1);
  get_replica(0).disk.stall_for(50ms);
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).committed);
  stop_gracefully(get_replica(0));
  get_replica(0).disk.lose_power(0);
  start_machine(get_replica(0));
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(rollback_count_, 0);
}

}  // namespace
}  // namespace minitx
