// Changes that no reachable server knows of.
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class LostManagerStateTest : public TestCluster {
 protected:
  // The manager stores `request` while the node is stopped, and then returns to its earlier state.
  template <typename Request>
  void revert_change(const Request& request) {
    start_cluster(1);
    increment_counter();
    coordinator_.reset();
    stop_gracefully(get_replica(0));
    world_.run_for(1s);
    const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
    ASSERT_TRUE(execute_request(request).ok());
    get_manager().kill();
    get_manager().disk.restore_snapshot(old_disk);
    for (TestMachine& machine : machines_) start_machine(machine);
    world_.run_for(10s);
  }
};

TEST_F(LostManagerStateTest, ChangeThatNoReplicaStoredSurvives) {
  revert_change(EnlargeNode{0, 2 * kNodeBytes});
  EXPECT_KNOWN_BUG("W20", EXPECT_EQ(get_node_status().config.size_bytes, 2 * kNodeBytes));
}

TEST_F(LostManagerStateTest, BackupWaitsForAStoppedAddedNode) {
  start_cluster(1);
  coordinator_.reset();
  world_.run_for(2s);
  const std::array old_disks = {machines_[0].disk.take_snapshot(),
                                machines_[1].disk.take_snapshot()};
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).ok());
  for (TestMachine& machine : machines_) machine.kill();
  for (const size_t index : {0, 1}) machines_[index].disk.restore_snapshot(old_disks[index]);
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_healthy();
  EXPECT_KNOWN_BUG("KB22", EXPECT_FALSE(execute_request(AppendMarker{}).ok()));
}

// The directories of the old host are from before the move, as after a revert.
TEST_F(LostManagerStateTest, IsolatedOldHostOfTheManagerAndASoleReplicaDoesNotServe) {
  revert_change(ReplaceReplica{0, "node0-0:1", {"spare:1"}});
  EXPECT_KNOWN_BUG("KB31", EXPECT_FALSE(get_replica(0).get_status().is_serving));
}

}  // namespace
}  // namespace minitx
