// Restarts of a node of three replicas while one has been absent for 10 s.
#include "unit/replica/recovery_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class ExclusionTest : public RecoveryCluster {
 protected:
  // The counter is 2 afterwards.
  void exclude_last_replica(size_t manager_count = 1) {
    start_cluster(3, 1, manager_count);
    increment_counter();
    get_replica(2).lose_power();
    world_.run_for(10s);
    EXPECT_TRUE(get_node_status().replicas[2].is_excluded);
    increment_counter();
  }

  // The replica stays a voter. The counter is 1 afterwards.
  void isolate_last_replica() {
    start_cluster(3);
    isolate_machine(get_replica(2));
    wait_until([&] { return get_node_status().replicas[2].is_excluded; });
    increment_counter();
  }

  void cut_power() {
    for (TestMachine& machine : machines_) {
      if (machine.process) machine.lose_power();
    }
    replace_client();
  }

  void restart_without_last_replica() {
    cut_power();
    for (TestMachine& machine : machines_) {
      if (&machine != &get_replica(2)) start_machine(machine);
    }
  }

  // Replicas 0 and 2 persist a third update. Then the disks of `reverted_machines` lose it.
  void revert_after_inclusion(const std::vector<TestMachine*>& reverted_machines) {
    world_.run_for(3s);
    std::map<TestMachine*, SimulatedDisk::Snapshot> old_disks;
    for (TestMachine* machine : reverted_machines)
      old_disks[machine] = machine->disk.take_snapshot();
    get_replica(1).lose_power();
    start_machine(get_replica(2));
    increment_counter();
    cut_power();
    for (const auto& [machine, old_disk] : old_disks) machine->disk.restore_snapshot(old_disk);
  }

  void expect_wait_for_last_replica(uint64_t expected_counter) {
    restart_without_last_replica();
    wait_until_operator_is_needed();
    if (get_node_status().is_available) return;
    start_machine(get_replica(2));
    EXPECT_EQ(read_counter(), expected_counter);
  }
};

TEST_F(ExclusionTest, EitherOtherReplicaRestartsRepeatedly) {
  exclude_last_replica();
  for (const size_t index : {0, 1, 0, 0, 1}) {
    get_replica(index).kill();
    start_machine(get_replica(index));
    increment_counter();
  }
  EXPECT_EQ(read_counter(), 7);
}

TEST_F(ExclusionTest, NodeServesAfterPowerFailures) {
  exclude_last_replica(/*manager_count=*/3);
  for (const uint64_t expected_counter : {2, 3}) {
    restart_without_last_replica();
    EXPECT_EQ(read_counter(), expected_counter);
    increment_counter();
  }
  start_machine(get_replica(2));
  wait_until_healthy();
  expect_equal_images();
  EXPECT_FALSE(get_node_status().replicas[2].is_excluded);
}

TEST_F(ExclusionTest, UndetectedRevertLosesNothing) {
  exclude_last_replica();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  cut_power();
  get_replica(0).disk.restore_snapshot(old_disk);
  restart_without_last_replica();
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(ExclusionTest, EmptyDiskIsNoQuorum) {
  exclude_last_replica();
  cut_power();
  get_replica(0).disk.restore_snapshot();
  expect_wait_for_last_replica(2);
}

TEST_F(ExclusionTest, ExcludedVoterElectsSuccessorOfDeadPrimary) {
  isolate_last_replica();
  get_replica(0).lose_power();
  world_.get_network().heal_partitions();
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ExclusionTest, ReturnEndsExclusion) {
  exclude_last_replica();
  revert_after_inclusion({&get_replica(0)});
  expect_wait_for_last_replica(3);
}

SAFETY_RULE_TEST_F(ExclusionTest, ReturnCountsOnlyOnceStored, SafetyRule::kStoredInclusion) {
  isolate_last_replica();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  get_manager().lose_power();
  get_replica(1).lose_power();
  world_.get_network().heal_partitions();
  const bool is_durable = execute(Minitransaction().add(0, 0, 1)).committed;
  cut_power();
  get_replica(0).disk.restore_snapshot(old_disk);
  restart_without_last_replica();
  EXPECT_EQ(read_counter(), 1 + is_durable);
}

SAFETY_RULE_TEST_F(ExclusionTest, RevertedHostWithManagerRestoresNoExclusion,
                   SafetyRule::kIndependentManagers) {
  config_.managers = {{"node0-0:2"}};
  exclude_last_replica();
  revert_after_inclusion({&get_replica(0), &get_manager()});
  expect_wait_for_last_replica(3);
}

TEST_F(ExclusionTest, ManagerWithOwnDiskMayShareHost) {
  config_.managers = {{"node0-0:2"}};
  config_.settings.managers_have_own_disks = true;
  exclude_last_replica();
  restart_without_last_replica();
  EXPECT_EQ(read_counter(), 2);
}

}  // namespace
}  // namespace minitx
