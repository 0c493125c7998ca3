// Managers that start from an old or empty state, while some replicas are out of reach.
#include <gmock/gmock.h>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ManagerStateTest : public TestCluster {
 protected:
  void restart_manager(const SimulatedDisk::Snapshot& disk) {
    get_manager().kill();
    get_manager().disk.restore_snapshot(disk);
    start_machine(get_manager());
  }
  // Starts node 0, and resumes it without node 1.
  void start_without_peer() {
    start_machine(get_replica(0));
    wait_until_operator_is_needed();
    ASSERT_EQ(resume_without({&get_replica(0, 1)}).message(), "");
  }
  void restart_machine(TestMachine& machine) {
    machine.kill();
    start_machine(machine);
  }
};

TEST_F(ManagerStateTest, UnreachableNodeDelaysNoFailoverOfAnother) {
  manager_options_.adoption_timeout = 1h;
  start_cluster(3, 2);
  for (const size_t index : {0, 1, 2}) isolate_machine(get_replica(index, 1));
  restart_manager({});
  get_replica(0).kill();
  increment_counter();
  EXPECT_EQ(get_node_status().ballot, 2);
}

TEST_F(ManagerStateTest, DivergedFailureLogsMergeUnderARunningClient) {
  start_cluster(1, 2);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  get_replica(0).kill();
  stop_gracefully(get_replica(0, 1));
  start_machine(get_replica(0, 1));
  increment_counter(1);
  get_replica(0, 1).kill();
  restart_manager(old_disk);
  start_without_peer();
  increment_counter(0);
  start_machine(get_replica(0, 1));
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  EXPECT_EQ(read_counter(0), 2);
  EXPECT_EQ(read_counter(1), 2);
  EXPECT_EQ(get_failure_epoch(), 5);
  EXPECT_EQ(coordinator_->get_failure_epoch(), 5);
}

TEST_F(ManagerStateTest, ClientKeepsWorkingWithEntriesThatNoServerHas) {
  // Two default polls of the clients would last until the manager appends the lost marker itself.
  manager_options_.witness_attempt_timeout = 0s;
  world_.get_network().assign_client_credential(client_process_.get_host_name());
  start_cluster(1);
  increment_counter();
  world_.run_for(1s);
  // The primary of ballot 2 and a marker reach the client, but not the node's log.
  get_replica(0).kill();
  start_machine(get_replica(0));
  wait_until([&] { return get_failure_epoch() == 2; });
  get_replica(0).lose_power();
  SimulatedProcess tool_process(world_, "tool");
  MessageChannel tool([](ByteView) { return true; }, [] {});
  tool.connect(tool_process, get_manager().address);
  tool.send(Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  tool.send(AppendMarker{});
  wait_until([&] { return coordinator_->get_failure_epoch() == 3; });
  tool.close();
  restart_manager({});
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_machine(get_replica(0));
    wait_until_healthy();
    world_.run_for(1s);
  }
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
  EXPECT_EQ(coordinator_->get_failure_epoch(), get_failure_epoch() + 2);
}

// Replica 0 is a deposed primary. Only replica 2, which is unreachable, has the later updates.
TEST_F(ManagerStateTest, OldBallotGivesADeposedPrimaryNoMajority) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_manager_disk = get_manager().disk.take_snapshot();
  const SimulatedDisk::Snapshot old_replica_disk = get_replica(1).disk.take_snapshot();
  get_replica(0).process->pause();
  isolate_machine(get_replica(0));
  increment_counter();
  get_replica(1).kill();
  get_replica(1).disk.restore_snapshot(old_replica_disk);
  world_.get_network().reset_connections(get_replica(0).address, 1.0);
  restart_manager(old_manager_disk);
  world_.get_network().heal_partitions();
  isolate_machine(get_replica(2));
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_manager().address);
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0).address);
  get_replica(0).process->resume();
  start_machine(get_replica(1));
  world_.run_for(5s);
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  EXPECT_FALSE(is_voter(get_replica(1).get_status()));
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("replica node0-2:1 is down"));
  EXPECT_TRUE(get_node_status().needs_operator);
  world_.get_network().heal_partitions();
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerStateTest, ChangesOnBothSidesOfARevertMerge) {
  start_cluster(1, 2);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  get_replica(0).kill();
  ASSERT_TRUE(execute_request(EnlargeNode{1, 2 * kNodeBytes}).ok());
  world_.run_for(1s);
  get_replica(0, 1).kill();
  restart_manager(old_disk);
  start_without_peer();
  increment_counter(0);
  ASSERT_TRUE(execute_request(EnlargeNode{0, 3 * kNodeBytes}).ok());
  // Node 1 might know of a node 2, and of the marker's epoch.
  const AddNodes addition{2, {{kNodeBytes, {{"added:1"}}}}};
  EXPECT_EQ(execute_request(addition).code(), StatusCode::kUnavailable);
  EXPECT_EQ(execute_request(AppendMarker{}).code(), StatusCode::kUnavailable);

  start_machine(get_replica(0, 1));
  wait_until_healthy();
  EXPECT_TRUE(execute(Minitransaction().add(0, 2 * kNodeBytes, 1).add(1, kNodeBytes, 1)).committed);
  EXPECT_TRUE(execute_request(addition).ok());
}

TEST_F(ManagerStateTest, RepeatedAdditionDoesNotWaitForTheAddedNode) {
  start_cluster(1);
  const AddNodes addition{1, {{kNodeBytes, {{"added:1"}}}}};
  ASSERT_TRUE(execute_request(addition).ok());
  restart_manager(get_manager().disk.take_snapshot());
  world_.run_for(2 * manager_options_.adoption_timeout);

  EXPECT_TRUE(execute_request(addition).ok());
  EXPECT_EQ(execute_request(AddNodes{2, {{kNodeBytes, {{"added:2"}}}}}).code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(ManagerStateTest, ReplicaOfAnUnknownAddressWaitsForTheMembership) {
  start_cluster(3);
  TestMachine& spare = add_machine("spare:1", 0);
  get_replica(2).kill();
  ASSERT_TRUE(execute_request(ReplaceReplica{0, get_replica(2).address, {spare.address}}).ok());
  increment_counter();
  world_.run_for(1s);
  for (const size_t index : {0, 1}) get_replica(index).lose_power();
  restart_manager({});
  start_machine(spare);
  world_.run_for(10s);
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  wait_until_healthy();
  EXPECT_TRUE(is_voter(spare.get_status())) << spare.fatal_error.message();
  EXPECT_EQ(read_counter(), 1);
}

}  // namespace
}  // namespace minitx
