// Changes that no reachable server knows of.
#include <gmock/gmock.h>

#include "unit/known_bugs.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class LostManagerStateTest : public RecoveryCluster {
 protected:
  // Adds and updates node 1, kills every server, and reverts the disks of the two others.
  LostManagerStateTest() {
    start_cluster(1);
    world_.run_for(2s);
    const Snapshots old_disks = take_snapshots();
    EXPECT_TRUE(execute_request(AddNodes{1, {added_node_}}).ok());
    TestMachine& added = add_machine("added:1", 1);
    format_directory(added, config_.cluster_id);
    start_machine(added);
    wait_until([&] { return added.get_status().is_serving; });
    increment_counter(1);
    for (TestMachine& machine : machines_) machine.kill();
    for (const size_t index : {0, 1}) machines_[index].disk.restore_snapshot(old_disks[index]);
  }

  void start_reverted_servers() {
    for (const size_t index : {0, 1}) start_machine(machines_[index]);
    world_.run_for(10s);
  }

  const NodeConfig added_node_{kNodeBytes, {{"added:1"}}};
};

TEST_F(LostManagerStateTest, BackupWaitsForAStoppedAddedNode) {
  coordinator_.reset();
  start_reverted_servers();
  wait_until_healthy();
  EXPECT_KNOWN_BUG("KB22", EXPECT_FALSE(execute_request(AppendMarker{}).ok()));
}

TEST_F(LostManagerStateTest, BackupWaitsForAnAddedNodeThatOnlyAClientKnows) {
  start_reverted_servers();
  EXPECT_THAT(execute_request(AppendMarker{}).message(), testing::HasSubstr("node_id=1"));
  start_machine(machines_.back());
  EXPECT_EQ(read_counter(1), 1);
  EXPECT_EQ(execute_request(AppendMarker{}).message(), "");
}

// A backup copies only from serving primaries.
TEST_F(LostManagerStateTest, RestartWaitsForAnAddedNodeThatOnlyTheManagersFileLists) {
  coordinator_.reset();
  start_machine(get_replica(0));
  config_.nodes.push_back(added_node_);
  start_machine(get_manager());
  world_.run_for(10s);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kAbsentWitness);
}

using ForgottenTermTest = RecoveryCluster;

TEST_F(ForgottenTermTest, ClientStopsNoAddedNodeThatHadPersistedNothing) {
  start_cluster(1);
  world_.run_for(2s);
  const Snapshots old_disks = take_snapshots();
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).ok());
  TestMachine& added = add_machine("added:1", 1);
  format_directory(added, config_.cluster_id);
  start_machine(added);
  wait_until([&] { return added.get_status().persisted_lsn != 0; });
  added.disk.stall_for(1s);
  wait_until([&] { return added.get_status().is_serving; });
  execute(Minitransaction().read(1, 0, 8), {.timeout = 500ms});
  added.lose_power();
  for (const size_t index : {0, 1}) restart_on_snapshot(machines_[index], old_disks[index]);
  world_.run_for(3s);
  world_.get_network().partition_hosts(client_process_.get_host_name(), added.address);
  start_machine(added);
  world_.run_for(3s);
  // The client repeats its claims on each new subscription.
  world_.get_network().reset_connections(client_process_.get_host_name());
  world_.run_for(3s);
  world_.get_network().heal_partitions();
  EXPECT_EQ(read_counter(1), 0);
}

}  // namespace
}  // namespace minitx
