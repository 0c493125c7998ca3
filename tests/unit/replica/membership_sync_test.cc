// A change of the membership succeeds only once the replicas can restore it, and a node joins only
// once its replicas run.
#include <gmock/gmock.h>

#include "replica/membership_file.h"
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class MembershipSyncTest : public TestCluster {
 protected:
  // Adds the node to config_, as the command does to cluster.toml.
  void plan_node() {
    config_.nodes.push_back({kNodeBytes, {{"added0:1"}, {"added1:1"}, {"added2:1"}}});
    ASSERT_EQ(execute_request(AddNodes{1, {config_.nodes[1]}}).message(), "");
  }
  TestMachine& start_added_replica(size_t index, bool is_formatted = true) {
    TestMachine& machine = add_machine(config_.nodes[1].replicas[index].address, 1);
    if (is_formatted) format_directory(machine, config_.cluster_id);
    start_machine(machine);
    return machine;
  }
  void restart_all_with_manager_disk(const SimulatedDisk::Snapshot& snapshot) {
    for (TestMachine& machine : machines_) {
      if (machine.process) machine.lose_power();
      machine.disk.set_stalled(false);
    }
    get_manager().disk.restore_snapshot(snapshot);
    for (TestMachine& machine : machines_) start_machine(machine);
    world_.run_for(10s);
  }
  size_t get_node_count() { return get_manager().manager->get_cluster_status().nodes.size(); }
};

SAFETY_RULE_TEST_F(MembershipSyncTest, ChangeOfAStoppedNodeIsRefused,
                   SafetyRule::kSyncedMembership) {
  start_cluster(1);
  stop_gracefully(get_replica(0));
  world_.run_for(1s);
  EXPECT_EQ(execute_request(EnlargeNode{0, 2 * kNodeBytes}).code(), StatusCode::kUnavailable);
  EXPECT_EQ(get_node_status().config.size_bytes, kNodeBytes);
}

SAFETY_RULE_TEST_F(MembershipSyncTest, ChangeFailsUntilAMajorityHasSyncedIt,
                   SafetyRule::kSyncedMembership) {
  start_cluster(3);
  for (const size_t index : {1, 2}) get_replica(index).disk.set_stalled(true);
  const EnlargeNode request{0, 2 * kNodeBytes};
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(execute_request(request).message(),
                testing::HasSubstr("node_id=0 replica_count=1 required_count=2"));
  }
  get_replica(1).disk.set_stalled(false);
  EXPECT_EQ(execute_request(request).message(), "");
}

TEST_F(MembershipSyncTest, AdditionsNeedAMajorityOfEveryNode) {
  start_cluster(3, 2);
  for (const size_t index : {1, 2}) get_replica(index, 1).kill();
  world_.run_for(1s);
  EXPECT_EQ(execute_request(AddNodes{2, {{kNodeBytes, {{"added:1"}}}}}).code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(execute_request(AddManagers{{"manager:1", "second:1", "third:1"}}).code(),
            StatusCode::kUnavailable);
  EXPECT_EQ(execute_request(EnlargeNode{0, 2 * kNodeBytes}).message(), "");
}

TEST_F(MembershipSyncTest, NodeJoinsOnceAllItsReplicasRunOnFormattedDirectories) {
  start_cluster(3);
  plan_node();
  for (const size_t index : {0, 1}) start_added_replica(index);
  TestMachine& last = start_added_replica(2, /*is_formatted=*/false);
  world_.run_for(10s);
  EXPECT_EQ(get_node_count(), 1);
  last.kill();
  format_directory(last, config_.cluster_id);
  start_machine(last);
  wait_until([&] { return get_node_count() == 2; });
  wait_until_healthy();
  increment_counter(1);
}

SAFETY_RULE_TEST_F(MembershipSyncTest, AddedNodeServesOnlyOnceTheOtherNodesHaveSyncedIt,
                   SafetyRule::kSyncedMembership) {
  start_cluster(3);
  plan_node();
  for (const size_t index : {1, 2}) get_replica(index).disk.set_stalled(true);
  for (const size_t index : {0, 1, 2}) start_added_replica(index);
  world_.run_for(10s);
  EXPECT_FALSE(get_node_status(1).is_available);
  get_replica(1).disk.set_stalled(false);
  increment_counter(1);
}

TEST_F(MembershipSyncTest, CanceledPlanEndsItsReplicasAndFreesTheNodeId) {
  start_cluster(3);
  plan_node();
  const TestMachine& added = start_added_replica(0);
  const AddNodes other_plan{1, {{kNodeBytes, {{"other:1"}}}}};
  EXPECT_EQ(execute_request(other_plan).code(), StatusCode::kFailedPrecondition);
  ASSERT_EQ(execute_request(AddNodes{1}).message(), "");
  EXPECT_EQ(execute_request(other_plan).message(), "");
  wait_until([&] { return added.fatal_error.code() == StatusCode::kNotFound; });
}

TEST_F(MembershipSyncTest, MoveOfAManagerBindsNoPlannedDirectory) {
  start_cluster(3);
  const Membership membership{.version = 1, .nodes = config_.nodes, .managers = {"manager:1"}};
  plan_node();
  const TestMachine& added = start_added_replica(0);
  world_.run_for(1s);
  ASSERT_EQ(execute_request(added, SetManagers{{"moved:1"}, {"manager:1"}, membership}).message(),
            "");
  EXPECT_EQ(read_membership_record(*added.mount, config_.cluster_id)->address, "");
}

// The parameter says whether the manager's store stands for etcd.
class LostStoreTest : public MembershipSyncTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) config_.etcd_endpoints = {"http://etcd:2379"};
    start_cluster(3);
    increment_counter();
  }
};
INSTANTIATE_TEST_SUITE_P(, LostStoreTest, testing::Bool());

TEST_P(LostStoreTest, ConfirmedChangesSurviveAnImmediatePowerLoss) {
  for (const size_t index : {0, 1, 2}) {
    get_replica(index).disk.get_options().sync_latency = {50ms, 50ms};
  }
  ASSERT_EQ(execute_request(EnlargeNode{0, 2 * kNodeBytes}).message(), "");
  restart_all_with_manager_disk({});
  EXPECT_EQ(get_node_status().config.size_bytes, 2 * kNodeBytes);
  ASSERT_EQ(execute_request(ReplaceReplica{0, "node0-2:1", {"spare:1"}}).message(), "");
  restart_all_with_manager_disk({});
  EXPECT_EQ(get_node_status().config.replicas.at(2).address, "spare:1");
}

TEST_P(LostStoreTest, RestartDoesNotWaitForAPlannedNodeThatTheFileLists) {
  plan_node();
  for (const auto& snapshot : {get_manager().disk.take_snapshot(), SimulatedDisk::Snapshot{}}) {
    restart_all_with_manager_disk(snapshot);
    EXPECT_EQ(get_node_count(), 1);
    EXPECT_EQ(read_counter(), 1);
  }
  for (const size_t index : {0, 1, 2}) start_added_replica(index);
  wait_until([&] { return get_node_count() == 2; });
  increment_counter(1);
}

TEST_P(LostStoreTest, ManagerFromBeforeThePlanDoesNotWaitForThePlannedNode) {
  const SimulatedDisk::Snapshot disk_before_plan = get_manager().disk.take_snapshot();
  plan_node();
  restart_all_with_manager_disk(disk_before_plan);
  ASSERT_TRUE(get_node_status().is_available) << get_node_status().wait_reason;
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(LostStoreTest, PlannedReplicasConfirmNoEmptiedManager) {
  plan_node();
  for (const size_t index : {0, 1}) start_added_replica(index);
  for (size_t index = 0; index < 4; ++index) machines_[index].kill();
  get_manager().disk.restore_snapshot({});
  start_machine(get_manager());
  world_.run_for(5s);
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index));
  world_.run_for(10s);
  ASSERT_EQ(get_node_count(), 1);
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(LostStoreTest, RestartDoesNotWaitForACanceledNodeThatTheFileLists) {
  const SimulatedDisk::Snapshot disk_before_plan = get_manager().disk.take_snapshot();
  plan_node();
  ASSERT_EQ(execute_request(AddNodes{1}).message(), "");
  for (const auto& snapshot :
       {get_manager().disk.take_snapshot(), disk_before_plan, SimulatedDisk::Snapshot{}}) {
    restart_all_with_manager_disk(snapshot);
    EXPECT_EQ(get_node_count(), 1);
    ASSERT_TRUE(get_node_status().is_available) << get_node_status().wait_reason;
    EXPECT_EQ(read_counter(), 1);
  }
  EXPECT_THAT(execute_request(AddNodes{1, {config_.nodes[1]}}).message(),
              testing::HasSubstr("canceled process cannot be used again"));
}

TEST_P(LostStoreTest, ReplicaThatMissedThePlanMakesNoPlannedNodeAMember) {
  get_replica(2).kill();
  plan_node();
  for (TestMachine* machine : {&get_manager(), &get_replica(0), &get_replica(1)}) machine->kill();
  get_manager().disk.restore_snapshot({});
  start_machine(get_manager());
  for (const size_t index : {0, 2, 1}) {
    start_machine(get_replica(index));
    world_.run_for(5s);
  }
  ASSERT_EQ(get_node_count(), 1);
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(LostStoreTest, AddressOfAnAddedManagerStaysReserved) {
  ASSERT_EQ(execute_request(AddManagers{{"manager:1", "second:1", "third:1"}}).message(), "");
  const auto expect_refusals = [&] {
    for (const char* address : {"manager:1", "second:1"}) {
      const auto names_manager = testing::HasSubstr("the address of a manager");
      EXPECT_THAT(execute_request(ReplaceReplica{0, "node0-2:1", {address}}).message(),
                  names_manager);
      EXPECT_THAT(execute_request(AddNodes{1, {{kNodeBytes, {{address}}}}}).message(),
                  names_manager);
    }
  };
  expect_refusals();
  // The manager's file is from before the addition.
  restart_all_with_manager_disk(get_manager().disk.take_snapshot());
  expect_refusals();
  EXPECT_EQ(execute_request(ReplaceReplica{0, "node0-2:1", {"spare:1"}}).message(), "");
}

}  // namespace
}  // namespace minitx
