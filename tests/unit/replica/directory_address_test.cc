// A data directory counts only at its own address, and moves only through a release.
#include <gmock/gmock.h>

#include "replica/directory_release.h"
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class DirectoryAddressTest : public TestCluster {
 protected:
  Status release_machine(TestMachine& machine, const DirectoryRelease& release) {
    machine.kill();
    SimulatedProcess process(world_, machine.address);
    const std::unique_ptr<Disk> mount = machine.disk.mount(process);
    std::optional<Status> result;
    release_directory(process, *mount, release, [&](const Status& status) { result = status; });
    wait_until([&] { return result.has_value(); });
    return *result;
  }
  Status try_start(TestMachine& machine) {
    SimulatedProcess process(world_, machine.address);
    const std::unique_ptr<Disk> mount = machine.disk.mount(process);
    return Replica(config_, 0, machine.address, 1, process, process, *mount)
        .start([](const Status&) {});
  }
  TestMachine& copy_directory(TestMachine& source, const std::string& address) {
    TestMachine& destination = add_machine(address, 0);
    destination.disk.restore_snapshot(source.disk.take_snapshot());
    return destination;
  }
};

// The old host also has the only manager, which may never hear of the move.
SAFETY_RULE_TEST_F(DirectoryAddressTest, SourceOfAMoveDoesNotStartAgain,
                   SafetyRule::kDirectoryAddress) {
  start_cluster(1);
  increment_counter();
  get_replica(0).kill();
  world_.run_for(1s);
  EXPECT_EQ(execute_request(ReplaceReplica{0, "node0-0:1", {"spare:1"}}).code(),
            StatusCode::kFailedPrecondition);
  ASSERT_EQ(release_machine(get_replica(0), {{"spare:1"}}).message(), "");
  get_replica(0).disk.lose_power(0);
  EXPECT_THAT(try_start(get_replica(0)).message(), testing::HasSubstr("has been released"));
}

TEST_F(DirectoryAddressTest, CopyWithoutAReleaseDoesNotServe) {
  start_cluster(1);
  increment_counter();
  stop_gracefully(get_replica(0));
  TestMachine& spare = copy_directory(get_replica(0), "spare:1");
  start_machine(spare);
  world_.run_for(1s);
  EXPECT_THAT(spare.fatal_error.message(), testing::HasSubstr("`minitx release`"));
}

TEST_F(DirectoryAddressTest, MovesOfASoleReplicaReachAManagerWithAnyState) {
  start_cluster(1);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  uint64_t expected_count = 0;
  for (const SimulatedDisk::Snapshot& snapshot : {old_disk, SimulatedDisk::Snapshot{}, old_disk}) {
    increment_counter();
    const std::string address = "spare" + std::to_string(++expected_count) + ":1";
    TestMachine& source = machines_.back();
    ASSERT_EQ(release_machine(source, {{address}}).message(), "");
    get_manager().kill();
    get_manager().disk.restore_snapshot(snapshot);
    start_machine(get_manager());
    start_machine(copy_directory(source, address));
    EXPECT_EQ(read_counter(), expected_count);
    EXPECT_EQ(get_node_status().config.replicas.at(0).address, address);
  }
}

TEST_F(DirectoryAddressTest, DirectoryOfACanceledPlanServesAtAnotherAddress) {
  start_cluster(1);
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{"canceled:1"}}}}}).ok());
  ASSERT_TRUE(execute_request(AddNodes{1}).ok());
  TestMachine& canceled = add_machine("canceled:1", 1);
  format_directory(canceled, config_.cluster_id);
  isolate_machine(canceled);
  start_machine(canceled);
  world_.run_for(1s);
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}}).ok());
  TestMachine& added = add_machine("added:1", 1);
  added.disk.restore_snapshot(canceled.disk.take_snapshot());
  start_machine(added);
  EXPECT_TRUE(world_.run_until([&] { return added.get_status().is_serving; }, kTimeout));
}

TEST_F(DirectoryAddressTest, SecondReleaseMustNameTheFirst) {
  start_cluster(1);
  increment_counter();
  TestMachine& source = get_replica(0);
  for (const char* used_address : {"node0-0:1", "manager:1"}) {
    EXPECT_FALSE(release_machine(source, {{used_address}}).ok());
  }
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(release_machine(source, {{"wrong:1"}}).ok());
  EXPECT_EQ(release_machine(source, {{"spare:1"}}).code(), StatusCode::kFailedPrecondition);
  ASSERT_TRUE(release_machine(source, {{"spare:1"}, "wrong:1"}).ok());
  start_machine(copy_directory(source, "spare:1"));
  EXPECT_EQ(read_counter(), 1);
}

// Replicas 0 and 1 have the update. Their disks are lost, and one gets a copy of the lagging third.
SAFETY_RULE_TEST_F(DirectoryAddressTest, CopyOfAnotherReplicaIsNoSecondDisk,
                   SafetyRule::kDirectoryAddress) {
  start_cluster(3);
  increment_counter();
  world_.run_for(5s);
  get_manager().kill();
  get_replica(2).kill();
  increment_counter();
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  get_replica(0).disk.restore_snapshot();
  get_replica(1).disk.restore_snapshot(get_replica(2).disk.take_snapshot());
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_operator_is_needed();
}

TEST_F(DirectoryAddressTest, ReplicaOnTheDirectoryOfAnotherCatchesUpAndThenOwnsIt) {
  start_cluster(3);
  increment_counter();
  get_replica(1).kill();
  get_replica(1).disk.restore_snapshot(get_replica(2).disk.take_snapshot());
  start_machine(get_replica(1));
  wait_until_healthy();
  expect_equal_images();
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  get_replica(0).disk.restore_snapshot();
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index));
  EXPECT_EQ(read_counter(), 1);
}

}  // namespace
}  // namespace minitx
