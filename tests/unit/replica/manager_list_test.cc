// The replicas decide which list of managers may have a leader.
#include "control/manager_list.h"

#include <fmt/core.h>

#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class ManagerListTest : public TestCluster {
 protected:
  TestMachine& find_machine(const std::string& address) {
    return *std::ranges::find(machines_, address, &TestMachine::address);
  }
  // Adds a machine, and gives its address to the manager at `index` of config_.
  TestMachine& plan_move(size_t index) {
    TestMachine& machine = add_machine(fmt::format("spare{}:1", machines_.size()), std::nullopt);
    ManagerConfig& manager = config_.managers[index];
    manager.former_addresses.push_back(std::exchange(manager.address, machine.address));
    return machine;
  }
  Status announce_managers(const TestMachine& replica) {
    const ManagerList list = make_manager_list(config_.managers);
    return execute_request(replica, SetManagers{list.addresses, list.former_addresses});
  }
  TestMachine& move_manager(size_t index) {
    TestMachine& machine = plan_move(index);
    for (const size_t replica_index : {1, 2}) {
      EXPECT_EQ(announce_managers(get_replica(replica_index)).message(), "");
    }
    return machine;
  }
  // Managers 1 and 2 keep their list and elect a leader.
  void start_without_first_manager() {
    start_cluster(3, 1, /*manager_count=*/3);
    increment_counter();
    get_manager().kill();
    world_.run_for(5s);
  }
  // The started managers reach every replica, but neither manager 1 nor manager 2.
  void start_partitioned_managers(const std::vector<TestMachine*>& machines) {
    for (TestMachine* machine : machines) {
      for (const char* address : {"manager1:1", "manager2:1"}) {
        world_.get_network().partition_hosts(machine->address, address);
      }
      start_machine(*machine);
    }
  }
  size_t count_leaders() {
    return std::ranges::count_if(machines_, [](const TestMachine& machine) {
      return machine.manager && machine.manager->is_leader();
    });
  }
  void expect_single_leader() {
    // The restarted replica has the new file, and tries the managers from the first one on.
    get_replica(2).kill();
    start_machine(get_replica(2));
    EXPECT_FALSE(world_.run_until([&] { return count_leaders() != 1; }, 10s));
  }
  void expect_failover() {
    wait_until_healthy();
    get_replica(0).kill();
    EXPECT_EQ(read_counter(), 1);
  }
};

SAFETY_RULE_TEST_F(ManagerListTest, MovesThatOnlyTheFileHasGiveNoSecondLeader,
                   SafetyRule::kConfirmedManagers) {
  start_without_first_manager();
  start_partitioned_managers({&get_manager(), &plan_move(1), &plan_move(2)});
  expect_single_leader();
}

SAFETY_RULE_TEST_F(ManagerListTest, CopiesAtNewAddressesGiveNoSecondLeader,
                   SafetyRule::kConfirmedManagers) {
  start_without_first_manager();
  const std::vector<TestMachine*> copies = {&plan_move(0), &plan_move(1), &plan_move(2)};
  for (ManagerConfig& manager : config_.managers) manager.former_addresses.clear();
  for (TestMachine* copy : copies) copy->disk.restore_snapshot(get_manager().disk.take_snapshot());
  start_partitioned_managers(copies);
  expect_single_leader();
}

SAFETY_RULE_TEST_F(ManagerListTest, EmptiedManagerWithAnOutdatedFileIsNoSecondLeader,
                   SafetyRule::kConfirmedManagers) {
  start_without_first_manager();
  config_.managers.resize(1);
  get_manager().disk.restore_snapshot();
  // A replica on the same host has lost its disk too.
  get_replica(2).kill();
  get_replica(2).disk.restore_snapshot();
  start_partitioned_managers({&get_manager()});
  expect_single_leader();
}

SAFETY_RULE_TEST_F(ManagerListTest, ManagerFromBeforeAnAdditionElectsNoPrimary,
                   SafetyRule::kLatestManagers) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  config_.managers = {{"manager:1"}, {"manager1:1"}, {"manager2:1"}};
  ASSERT_EQ(execute_request(AddManagers{list_manager_addresses(config_.managers)}).message(), "");
  for (const char* address : {"manager1:1", "manager2:1"}) {
    start_machine(add_machine(address, std::nullopt));
  }
  world_.run_for(5s);
  ASSERT_EQ(get_leading_manager().manager->get_cluster_status().manager_count, 3);
  for (const ManagerConfig& manager : config_.managers) find_machine(manager.address).kill();
  config_.managers.resize(1);
  get_manager().disk.restore_snapshot(old_disk);
  start_machine(get_manager());
  const Ballot ballot = get_replica(1).get_status().ballot;
  get_replica(0).kill();
  world_.run_for(10s);
  EXPECT_EQ(get_replica(1).get_status().ballot, ballot);
  EXPECT_EQ(count_leaders(), 0);
}

TEST_F(ManagerListTest, RunningManagersThatTheReplicasHaveReplacedStopLeading) {
  start_without_first_manager();
  TestMachine& second = move_manager(1);
  TestMachine& third = move_manager(2);
  world_.run_for(5s);
  EXPECT_EQ(count_leaders(), 0);
  start_partitioned_managers({&get_manager(), &second, &third});
  expect_failover();
}

TEST_F(ManagerListTest, AllLostManagersMove) {
  start_without_first_manager();
  for (const ManagerConfig& manager : config_.managers) find_machine(manager.address).kill();
  for (TestMachine* machine : {&move_manager(0), &move_manager(1), &move_manager(2)}) {
    start_machine(*machine);
  }
  // This replica has missed the moves, and takes the list from the new file.
  get_replica(0).kill();
  start_machine(get_replica(0));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerListTest, ReplicaAcceptsOneOfTwoConcurrentMovesAndTheMoveThatFollowsBoth) {
  start_cluster(3);
  increment_counter();
  get_manager().kill();
  const std::vector<ManagerConfig> old_managers = config_.managers;
  const TestMachine& first_spare = plan_move(0);
  ASSERT_TRUE(announce_managers(get_replica(0)).ok());
  config_.managers = old_managers;
  plan_move(0);
  EXPECT_EQ(announce_managers(get_replica(0)).code(), StatusCode::kFailedPrecondition);
  ASSERT_TRUE(announce_managers(get_replica(1)).ok());
  config_.managers[0].former_addresses.push_back(first_spare.address);
  start_machine(move_manager(0));
  ASSERT_TRUE(announce_managers(get_replica(0)).ok());
  expect_failover();
}

TEST_F(ManagerListTest, ApprovalSurvivesAPowerLossAndAnOutdatedFile) {
  start_cluster(1);
  increment_counter();
  get_manager().kill();
  const std::vector<ManagerConfig> old_managers = config_.managers;
  get_replica(0).disk.get_options().sync_latency = {50ms, 50ms};
  TestMachine& spare = plan_move(0);
  ASSERT_TRUE(announce_managers(get_replica(0)).ok());
  get_replica(0).lose_power();
  start_machine(spare);
  config_.managers = old_managers;
  start_machine(get_replica(0));
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerListTest, OneOfTwoReplicasConfirmsAnEmptiedManager) {
  start_cluster(2);
  increment_counter();
  get_replica(1).kill();
  get_manager().kill();
  get_manager().disk.restore_snapshot();
  start_machine(get_manager());
  world_.run_for(5s);
  ASSERT_EQ(execute_request(ReplaceReplica{0, "node0-1:1", {"spare:1"}}).message(), "");
  start_machine(add_machine("spare:1", 0));
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

}  // namespace
}  // namespace minitx
