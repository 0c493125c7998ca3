// Standby managers as witnesses of old disks, and during graceful stops.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ManagerWitnessTest : public TestCluster {
 protected:
  // Machine 0 leads. The node's replicas follow it, and then the two standbys.
  void start_with_three_managers(size_t replica_count = 1) {
    config_.managers = {{"manager:1"}, {"second:1"}, {"third:1"}};
    config_.nodes = {{kNodeBytes}};
    add_machine("manager:1", std::nullopt);
    for (size_t index = 0; index < replica_count; ++index) {
      TestMachine& machine = add_machine("replica" + std::to_string(index) + ":1", 0);
      config_.nodes[0].replicas.push_back({machine.address});
      format_directory(machine, config_.cluster_id);
    }
    for (const char* address : {"second:1", "third:1"}) add_machine(address, std::nullopt);
    for (TestMachine& machine : machines_) start_machine(machine);
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
    wait_until_healthy();
    increment_counter();
    world_.run_for(5s);
  }
  void expect_waiting_node(std::string_view reason_prefix = "the data directory is old") {
    world_.run_for(10s);
    const auto leader = std::ranges::find_if(machines_, [](const TestMachine& machine) {
      return machine.manager && machine.manager->is_leader();
    });
    ASSERT_NE(leader, machines_.end());
    const NodeStatus node = leader->manager->get_cluster_status().nodes[0];
    EXPECT_TRUE(node.needs_operator);
    EXPECT_TRUE(node.wait_reason.starts_with(reason_prefix)) << node.wait_reason;
    EXPECT_FALSE(get_replica(0).get_status().is_serving);
  }
};

TEST_F(ManagerWitnessTest, StandbysThatStopFirstStoreTheLastPersistedLsn) {
  start_with_three_managers();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  coordinator_.reset();
  for (const size_t index : {3, 2, 1, 0}) stop_gracefully(machines_[index]);
  get_replica(0).disk.restore_snapshot(old_disk);
  for (TestMachine& machine : machines_) start_machine(machine);
  expect_waiting_node();
}

TEST_F(ManagerWitnessTest, StandbyThatStopsWithAPrimaryCompletesTheElection) {
  start_with_three_managers(3);
  machines_[5].kill();
  machines_[4].disk.get_options().sync_latency = {80ms, 80ms};
  stop_gracefully({&machines_[4], &get_replica(0)});
  increment_counter();
}

TEST_F(ManagerWitnessTest, LateManagerStopsANodeOnAnOldDisk) {
  start_with_three_managers();
  const std::array old_disks = {machines_[0].disk.take_snapshot(),
                                machines_[1].disk.take_snapshot()};
  machines_[2].kill();
  increment_counter();
  coordinator_.reset();
  world_.run_for(4s);
  for (TestMachine& machine : machines_) machine.kill();
  for (const size_t index : {0, 1}) machines_[index].disk.restore_snapshot(old_disks[index]);
  for (const size_t index : {0, 1, 2}) start_machine(machines_[index]);
  expect_waiting_node("the restart waits for manager");
  start_machine(machines_[3]);
  expect_waiting_node();
}

TEST_F(ManagerWitnessTest, RestartDoesNotWaitForALeaderThatItsVotersHaveReplaced) {
  start_with_three_managers();
  get_manager().kill();
  get_replica(0).kill();
  start_machine(get_replica(0));
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerWitnessTest, NextLeaderDoesNotWaitForAnAddedNodeThatNeverStarted) {
  start_with_three_managers();
  ASSERT_EQ(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).message(), "");
  world_.run_for(1s);
  get_manager().kill();
  get_replica(0).kill();
  start_machine(get_replica(0));
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerWitnessTest, RestartedManagersDoNotWaitForAnAddedNodeThatNeverStarted) {
  start_with_three_managers();
  ASSERT_EQ(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).message(), "");
  world_.run_for(1s);
  // One standby keeps running, which is no majority.
  for (const size_t index : {0, 1, 3}) machines_[index].kill();
  for (const size_t index : {0, 1, 3}) start_machine(machines_[index]);
  world_.run_for(10s);
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
}

TEST_F(ManagerWitnessTest, RestartOfAllManagersWaitsForTheLastOne) {
  start_with_three_managers();
  for (TestMachine& machine : machines_) machine.kill();
  for (const size_t index : {0, 1, 2}) start_machine(machines_[index]);
  expect_waiting_node("the restart waits for manager");
  start_machine(machines_[3]);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ManagerWitnessTest, RepeatedFirstStartWaitsForTheLastManager) {
  start_with_three_managers();
  for (TestMachine& machine : machines_) machine.kill();
  const SimulatedDisk::Snapshot witness_disk = machines_[3].disk.take_snapshot();
  // The other disks return to their state before the node's first start.
  for (TestMachine& machine : machines_) machine.disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  coordinator_.reset();
  // The replica runs only until it has confirmed the managers' list.
  const SimulatedDisk::Snapshot formatted_disk = get_replica(0).disk.take_snapshot();
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until([&] { return get_leading_manager().manager->is_leader(); });
  get_replica(0).kill();
  get_replica(0).disk.restore_snapshot(formatted_disk);
  world_.run_for(5s);
  for (TestMachine& machine : machines_) machine.kill();
  machines_[3].disk.restore_snapshot(witness_disk);
  for (const size_t index : {0, 1, 2}) start_machine(machines_[index]);
  expect_waiting_node("the first start waits for manager");
  start_machine(machines_[3]);
  expect_waiting_node("no quorum");
}

}  // namespace
}  // namespace minitx
