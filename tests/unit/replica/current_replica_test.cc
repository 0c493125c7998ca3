// Voters that cannot sync the next record, and replicas that are late during a graceful stop.
#include <gmock/gmock.h>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class CurrentReplicaTest : public TestCluster {
 protected:
  // Replica 2 stays a voter, and copies the checkpoint for longer than stop_timeout.
  void start_with_copying_voter() {
    replica_options_.catch_up_bytes_per_second = 32 << 10;
    start_cluster(3);
    isolate_machine(get_replica(2));
    world_.run_for(2 * replica_options_.follower_timeout);
    write_bulk_data();
    world_.run_for(1s);
    write_bulk_data();
    world_.get_network().heal_partitions();
    wait_until([&] { return get_node_status().replicas[2].copy_total_bytes > 0; });
    ASSERT_TRUE(is_voter(get_node_status().replicas[2]));
    EXPECT_TRUE(get_replica(2).get_status().is_catching_up);
  }
};

TEST_F(CurrentReplicaTest, StopWaitsForACopyingVoter) {
  start_with_copying_voter();
  stop_gracefully(get_replica(1));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(CurrentReplicaTest, StopWaitsForACopyingVoterThatMissesAPoll) {
  start_with_copying_voter();
  get_replica(2).process->pause();
  world_.schedule_task(1s, [&] { get_replica(2).process->resume(); });
  ASSERT_TRUE(execute_request(GetClusterStatus{}).ok());
  stop_gracefully(get_replica(1));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(CurrentReplicaTest, StopWaitsForACopyingVoterThatOnlyThePrimaryReaches) {
  start_with_copying_voter();
  world_.get_network().partition_hosts(get_manager().address, get_replica(2).address);
  wait_until([&] { return get_node_status().replicas[2].role == ReplicaRole::kDown; });
  world_.schedule_task(1s, [&] { world_.get_network().heal_partitions(); });
  stop_gracefully(get_replica(1));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(CurrentReplicaTest, CopyingVoterPermitsNoReplacementAndMakesNoMajority) {
  start_with_copying_voter();
  EXPECT_EQ(execute_request(ReplaceReplica{0, get_replica(1).address, {"spare:1"}}).code(),
            StatusCode::kFailedPrecondition);
  get_replica(1).kill();
  world_.run_for(100ms);
  EXPECT_FALSE(get_node_status().is_available);
}

TEST_F(CurrentReplicaTest, LaggingFollowerIsReportedAndAwaitedByAStop) {
  replica_options_.disk_stall_timeout = 1h;
  start_cluster(3);
  get_replica(2).disk.stall_for(8s);
  increment_counter();
  world_.run_for(4s);
  EXPECT_THAT(get_node_status().replicas[2].problem, testing::HasSubstr("lagging"));
  stop_gracefully(get_replica(1));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(CurrentReplicaTest, StopWaitsForAFollowerWhoseLagIsNotYetDetected) {
  replica_options_.disk_stall_timeout = 1h;
  start_cluster(3);
  get_replica(2).disk.stall_for(3s);
  increment_counter();
  world_.run_for(200ms);
  stop_gracefully(get_replica(1));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(CurrentReplicaTest, NodeWithAFullDiskIsUnavailable) {
  start_cluster(1);
  get_replica(0).disk.set_full(true);
  const Bytes data(32 << 10, 'x');
  for (int count = 0; execute(Minitransaction().write(0, 0, data)).committed; ++count) {
    ASSERT_LT(count, 1000);
  }
  world_.run_for(2 * replica_options_.report_interval);
  EXPECT_FALSE(get_node_status().is_available);
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("full disk"));
  get_replica(0).disk.set_full(false);
  wait_until_healthy();
}

TEST_F(CurrentReplicaTest, StoppingManagerWaitsForThePersistedLsnOfALatePrimary) {
  start_cluster(1);
  increment_counter();
  world_.run_for(2s);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  coordinator_.reset();
  get_replica(0).process->pause();
  world_.schedule_task(3 * manager_options_.poll_timeout,
                       [&] { get_replica(0).process->resume(); });
  stop_gracefully(get_manager());
  world_.run_for(1s);
  get_replica(0).kill();
  get_replica(0).disk.restore_snapshot(old_disk);
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_operator_is_needed();
}

}  // namespace
}  // namespace minitx
