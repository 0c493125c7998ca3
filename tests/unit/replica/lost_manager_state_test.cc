// Changes that no reachable server knows of.
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using LostManagerStateTest = TestCluster;

TEST_F(LostManagerStateTest, BackupWaitsForAStoppedAddedNode) {
  start_cluster(1);
  coordinator_.reset();
  world_.run_for(2s);
  const std::array old_disks = {machines_[0].disk.take_snapshot(),
                                machines_[1].disk.take_snapshot()};
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).ok());
  TestMachine& added = add_machine("added:1", 1);
  format_directory(added, config_.cluster_id);
  start_machine(added);
  wait_until([&] { return added.get_status().is_serving; });
  for (TestMachine& machine : machines_) machine.kill();
  for (const size_t index : {0, 1}) machines_[index].disk.restore_snapshot(old_disks[index]);
  for (const size_t index : {0, 1}) start_machine(machines_[index]);
  wait_until_healthy();
  EXPECT_KNOWN_BUG("KB22", EXPECT_FALSE(execute_request(AppendMarker{}).ok()));
}

}  // namespace
}  // namespace minitx
