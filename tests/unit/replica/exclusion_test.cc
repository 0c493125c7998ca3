// Restarts of a node of three replicas while one has been absent for 10 s.
#include "unit/known_bugs.h"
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

  // Replica 1 runs on an empty directory for a while, and then on its own again.
  bool commits_after_start_without_disk() {
    get_replica(1).kill();
    const SimulatedDisk::Snapshot current_disk = get_replica(1).disk.take_snapshot();
    restart_on_snapshot(get_replica(1), {});
    world_.run_for(10s);
    restart_on_snapshot(get_replica(1), current_disk);
    return execute(Minitransaction().add(0, 0, 1), {.timeout = 20s}).committed;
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

TEST_F(ExclusionTest, ReplicaServesAgainAfterAStartWithoutItsDisk) {
  exclude_last_replica();
  EXPECT_TRUE(commits_after_start_without_disk());
}

TEST_F(ExclusionTest, StartWithoutADiskNeedsNoReplicaThatHasJustBeenPaused) {
  start_cluster(ManagerProof::kSecondNode);
  increment_counter();
  get_replica(2).process->pause();
  EXPECT_TRUE(commits_after_start_without_disk());
}

TEST_F(ExclusionTest, StartWithoutADiskNeedsNoReplicaWithAStalledDisk) {
  start_cluster(ManagerProof::kSecondNode);
  increment_counter();
  get_replica(2).disk.set_stalled(true);
  const bool is_committed = commits_after_start_without_disk();
  EXPECT_KNOWN_BUG("QZ2", EXPECT_TRUE(is_committed));
}

// The manager still has the session of the former process when the empty one registers.
TEST_F(ExclusionTest, StartWithoutADiskAfterAPowerFailureNeedsNoPausedReplica) {
  start_cluster(ManagerProof::kSecondNode);
  increment_counter();
  get_replica(2).process->pause();
  get_replica(1).lose_power();
  const SimulatedDisk::Snapshot current_disk = get_replica(1).disk.take_snapshot();
  get_replica(1).disk.restore_snapshot({});
  start_machine(get_replica(1));
  world_.run_for(10s);
  restart_on_snapshot(get_replica(1), current_disk);
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {.timeout = 20s}).committed);
}

TEST_F(ExclusionTest, NewDirectoryAfterAPowerFailureWaitsForNoSessionTimeout) {
  start_cluster(3);
  increment_counter();
  get_replica(1).lose_power();
  const WorldTime start_time = world_.get_time();
  restart_on_snapshot(get_replica(1), {});
  wait_until([&] { return is_voter(get_replica(1).get_status()); });
  EXPECT_LT(world_.get_time() - start_time, 1s);
}

TEST_F(ExclusionTest, NodeIsAddedBesideARevertedFollowerThatCannotCatchUp) {
  start_cluster(3);
  increment_counter();
  wait_until_synced(1);
  const SimulatedDisk::Snapshot old_disk = get_replica(1).disk.take_snapshot();
  increment_counter();
  world_.run_for(3s);
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(1).address);
  restart_on_snapshot(get_replica(1), old_disk);
  world_.run_for(3s);
  increment_counter();
  const Status status = execute_request(AddNodes{1, {{kNodeBytes, {{"added:1"}}}}});
  EXPECT_EQ(status.message(), "");
}

// A revert of the managers and of one replica would look the same.
TEST_F(ExclusionTest, NodeWaitsAfterPowerFailures) {
  exclude_last_replica(/*manager_count=*/3);
  for (const uint64_t expected_counter : {2, 3}) {
    restart_without_last_replica();
    expect_resume({&get_replica(2)});
    EXPECT_EQ(read_counter(), expected_counter);
    increment_counter();
  }
  start_machine(get_replica(2));
  wait_until_healthy();
  expect_equal_images();
  EXPECT_FALSE(get_node_status().replicas[2].is_excluded);
}

TEST_F(ExclusionTest, NodeServesAfterPowerFailuresIfTheManagersHaveOwnDisks) {
  config_.settings.managers_have_own_disks = true;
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

TEST_F(ExclusionTest, ExclusionOutlastsTheLeadingManager) {
  exclude_last_replica(/*manager_count=*/3);
  get_leading_manager().kill();
  kill_replicas();
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ExclusionTest, NextLeaderOnEtcdDoesNotRelyOnTheExclusion) {
  config_.etcd_endpoints = {"http://etcd:2379"};
  exclude_last_replica();
  expect_wait_for_last_replica(2);
}

TEST_F(ExclusionTest, WitnessesWithoutNewEntriesDelayNoRestart) {
  exclude_last_replica();
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_manager().address);
  world_.get_network().partition_hosts(get_replica(2).address, get_manager().address);
  world_.get_network().block_link(get_replica(0).address, get_replica(2).address);
  start_machine(get_replica(2));
  world_.run_for(15s);
  ASSERT_TRUE(get_node_status().replicas[2].is_excluded);
  get_replica(0).kill();
  start_machine(get_replica(0));
  wait_until([&] { return get_node_status().is_available; });
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ExclusionTest, UndetectedRevertLosesNothing) {
  exclude_last_replica();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  for (const size_t index : {0, 1}) get_replica(index).lose_power();
  replace_client();
  get_replica(0).disk.restore_snapshot(old_disk);
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(ExclusionTest, UndetectedRevertInAPowerFailureLosesNothing) {
  exclude_last_replica();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  cut_power();
  get_replica(0).disk.restore_snapshot(old_disk);
  restart_without_last_replica();
  expect_resume({&get_replica(2)});
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(ExclusionTest, FollowerWithAFrozenDiskIsExcludedUntilItSyncs) {
  start_cluster(3);
  get_replica(2).disk.set_stalled(true);
  increment_counter();
  world_.run_for(10s);
  EXPECT_TRUE(get_node_status().replicas[2].is_excluded);
  get_replica(1).kill();
  get_replica(2).disk.set_stalled(false);
  increment_counter();
  EXPECT_FALSE(get_node_status().replicas[2].is_excluded);
}

TEST_F(ExclusionTest, FailbackDoesNotPostponeTheExclusion) {
  start_cluster(3, 1, /*manager_count=*/3);
  stop_gracefully(get_replica(0));
  start_machine(get_replica(0));
  wait_until_healthy();
  ASSERT_FALSE(get_replica(0).get_status().is_serving);
  get_replica(2).kill();
  world_.run_for(10s);
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  EXPECT_TRUE(get_node_status().replicas[2].is_excluded);
}

TEST_F(ExclusionTest, FailoverDoesNotPostponeTheExclusionOfAFrozenDisk) {
  start_cluster(3);
  get_replica(2).disk.set_stalled(true);
  increment_counter();
  world_.run_for(5s);
  get_replica(0).kill();
  start_machine(get_replica(0));
  world_.run_for(5s);
  EXPECT_TRUE(get_node_status().replicas[2].is_excluded);
}

TEST_F(ExclusionTest, NoExclusionStartsWithoutAManager) {
  start_cluster(3);
  increment_counter();
  get_manager().kill();
  isolate_machine(get_replica(2));
  world_.run_for(11s);
  world_.get_network().heal_partitions();
  wait_until([&] { return get_replica(2).get_status().has_primary; });
  get_replica(1).kill();
  increment_counter();
}

TEST_F(ExclusionTest, PrimaryNamesTheWaitForTheStoredEnd) {
  isolate_last_replica();
  get_manager().kill();
  world_.get_network().heal_partitions();
  wait_until(
      [&] { return get_replica(0).get_status().problem.starts_with("it counts the excluded"); });
}

TEST_F(ExclusionTest, CrashLoopOfTheExcludedReplicaDelaysNoRestart) {
  exclude_last_replica();
  for (const size_t index : {0, 1}) get_replica(index).kill();
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  bool is_available = false;
  for (int crash_count = 0; crash_count < 30 && !is_available; ++crash_count) {
    start_machine(get_replica(2));
    wait_until([&] { return get_node_status().replicas[2].role != ReplicaRole::kDown; });
    get_replica(2).kill();
    // The timeout is the RestartSec of the systemd units.
    is_available = world_.run_until([&] { return get_node_status().is_available; }, 1s);
  }
  EXPECT_TRUE(is_available);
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
  config_.settings.managers_have_own_disks = true;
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

// The exclusion of replica 2 ends, and that replica and a second one raise the counter to 2. The
// disks of the second one and of the managers then return to the time of the exclusion.
class RevertedExclusionTest : public ExclusionTest {
 protected:
  // The witnesses matter only to managers that rely on a stored exclusion.
  RevertedExclusionTest() { config_.settings.managers_have_own_disks = true; }

  void take_snapshots_during_exclusion(size_t node_count = 1, size_t manager_count = 1) {
    start_cluster(3, node_count, manager_count);
    isolate_machine(get_replica(2));
    wait_until([&] { return get_node_status().replicas[2].is_excluded; });
    increment_counter();
    world_.run_for(3s);
    for (TestMachine& machine : machines_) old_disks_[&machine] = machine.disk.take_snapshot();
  }

  // Replica 1 misses the update of replicas 0 and 2, and the ballot stays.
  void commit_without_second_replica() {
    get_replica(1).lose_power();
    world_.get_network().heal_partitions();
    increment_counter();
  }

  // Replica 0 remains a primary, and misses the failover and the update of replicas 1 and 2.
  void commit_without_first_replica() {
    world_.get_network().heal_partitions();
    isolate_machine(get_replica(0));
    world_.run_for(10s);
    increment_counter();
    world_.get_network().get_options().reset_after_partition_probability = 1;
  }

  void revert_machines(const std::vector<TestMachine*>& machines) {
    for (TestMachine* machine : machines) restart_on_snapshot(*machine, old_disks_.at(machine));
  }

  void restart_on_old_disks() {
    revert_machines({&get_manager(), &get_replica(0)});
    start_machine(get_replica(1));
  }

  void partition_from_machines(const std::string& host, const std::vector<TestMachine*>& machines) {
    for (const TestMachine* machine : machines) {
      world_.get_network().partition_hosts(host, machine->address);
    }
  }

  // A witness tries the replicas in turn, and has found replica 0 before the election starts.
  void restart_replicas_one_by_one() {
    revert_machines({&get_replica(0)});
    world_.run_for(10s);
    start_machine(get_replica(1));
  }

  void expect_wait() {
    for (int step = 0; step < 2000; ++step) {
      world_.run_for(10ms);
      ASSERT_FALSE(get_replica(1).get_status().has_primary);
    }
  }

  void expect_wait_and_no_loss() {
    expect_wait();
    start_machine(get_replica(2));
    EXPECT_EQ(read_counter(), 2);
  }

  std::map<const TestMachine*, SimulatedDisk::Snapshot> old_disks_;
};

TEST_F(RevertedExclusionTest, RevertWithoutWitnessLosesNothing) {
  config_.settings.managers_have_own_disks = false;
  take_snapshots_during_exclusion();
  commit_without_second_replica();
  cut_power();
  restart_on_old_disks();
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, ReturningReplicaStopsNodeAfterLoss) {
  take_snapshots_during_exclusion();
  commit_without_second_replica();
  world_.run_for(3 * replica_options_.storage.idle_frame_delay);
  cut_power();
  restart_on_old_disks();
  world_.run_for(20s);
  start_machine(get_replica(2));
  wait_until([&] { return get_node_status().wait_kind == WaitKind::kDataLoss; });
}

TEST_F(RevertedExclusionTest, UnrevertedReplicaIsWitnessOfInclusion) {
  take_snapshots_during_exclusion();
  world_.get_network().heal_partitions();
  wait_until_healthy();
  world_.run_for(1s);
  commit_without_second_replica();
  cut_power();
  restart_on_old_disks();
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, OtherNodeIsWitnessOfInclusion) {
  take_snapshots_during_exclusion(/*node_count=*/2);
  commit_without_second_replica();
  world_.run_for(100ms);
  cut_power();
  restart_on_old_disks();
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index, 1));
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, IdleClientIsWitnessOfInclusion) {
  take_snapshots_during_exclusion();
  const std::unique_ptr<Coordinator> idle_client = std::move(coordinator_);
  replace_client();
  commit_without_second_replica();
  get_manager().kill();
  cut_power();
  restart_on_old_disks();
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, IdleClientThatReachesOnlyReplicasIsWitnessOfInclusion) {
  take_snapshots_during_exclusion();
  SimulatedProcess process(world_, "idle-client");
  const Coordinator idle_client(config_, process, process);
  commit_without_second_replica();
  world_.run_for(100ms);
  partition_from_machines(process.get_host_name(), {&get_manager()});
  cut_power();
  revert_machines({&get_manager()});
  // The client notices the silent manager within 9 s.
  world_.run_for(10s);
  restart_replicas_one_by_one();
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, IdleClientThatReachesOnlyStandbyManagerIsWitnessOfInclusion) {
  take_snapshots_during_exclusion(/*node_count=*/1, /*manager_count=*/3);
  SimulatedProcess process(world_, "idle-client");
  const Coordinator idle_client(config_, process, process);
  commit_without_second_replica();
  world_.run_for(100ms);
  process.pause();
  cut_power();
  revert_machines({&get_manager(), &machines_[machines_.size() - 2]});
  world_.run_for(5s);
  partition_from_machines(process.get_host_name(), {&get_leading_manager(), &get_replica(0),
                                                    &get_replica(1), &get_replica(2)});
  process.resume();
  world_.run_for(30s);
  revert_machines({&get_replica(0)});
  start_machine(get_replica(1));
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, ExcludedReplicaThatReachesNoManagerIsWitnessOfInclusion) {
  take_snapshots_during_exclusion();
  commit_without_second_replica();
  cut_power();
  partition_from_machines(get_replica(2).address, {&get_manager()});
  start_machine(get_replica(2));
  revert_machines({&get_manager()});
  restart_replicas_one_by_one();
  expect_wait();
  world_.get_network().heal_partitions();
  EXPECT_EQ(read_counter(), 2);
}

// The witness spends most of its time in attempts to connect to replica 0.
TEST_F(RevertedExclusionTest, ExcludedReplicaThatReachesOnlyLastReplicaIsWitnessOfInclusion) {
  take_snapshots_during_exclusion();
  commit_without_second_replica();
  cut_power();
  partition_from_machines(get_replica(2).address, {&get_manager(), &get_replica(0)});
  start_machine(get_replica(2));
  revert_machines({&get_manager()});
  restart_replicas_one_by_one();
  expect_wait();
}

TEST_F(RevertedExclusionTest, ManagerThatReachesOnlyReplicasIsWitnessOfInclusion) {
  manager_options_.persisted_lsn_store_interval = 1000s;
  take_snapshots_during_exclusion(/*node_count=*/1, /*manager_count=*/3);
  commit_without_second_replica();
  world_.run_for(100ms);
  cut_power();
  const std::vector<TestMachine*> managers = {&get_manager(), &machines_[machines_.size() - 2]};
  partition_from_machines(machines_.back().address, managers);
  revert_machines(managers);
  start_machine(machines_.back());
  restart_replicas_one_by_one();
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, ManagerThatMissesLeaderElectionIsWitnessOfInclusion) {
  manager_options_.persisted_lsn_store_interval = 1000s;
  take_snapshots_during_exclusion(/*node_count=*/1, /*manager_count=*/3);
  commit_without_second_replica();
  world_.run_for(100ms);
  cut_power();
  revert_machines({&get_manager(), &machines_[machines_.size() - 2]});
  world_.run_for(5s);
  start_machine(machines_.back());
  world_.run_for(1s);
  revert_machines({&get_replica(0)});
  start_machine(get_replica(1));
  expect_wait_and_no_loss();
}

TEST_F(RevertedExclusionTest, DeposedPrimaryGainsNoFollowerBeforeWitnessesAnswer) {
  take_snapshots_during_exclusion(/*node_count=*/2);
  commit_without_first_replica();
  replace_client();
  get_replica(2).lose_power();
  for (const size_t index : {0, 1, 2}) get_replica(index, 1).lose_power();
  revert_machines({&get_manager(), &get_replica(1)});
  world_.get_network().heal_partitions();
  world_.run_for(20s);
  EXPECT_FALSE(get_replica(1).get_status().has_primary);
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index, 1));
  expect_wait_and_no_loss();
}

// The primary could be deposed, and the other two disks reverted.
TEST_F(ExclusionTest, RestartOfFollowerAndManagerWaitsBesideRunningPrimary) {
  exclude_last_replica();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->lose_power();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) start_machine(*machine);
  expect_resume({&get_replica(2)});
  increment_counter();
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(ExclusionTest, FollowerAndManagerWithOwnDiskRestartBesideRunningPrimary) {
  config_.settings.managers_have_own_disks = true;
  exclude_last_replica();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->lose_power();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) start_machine(*machine);
  wait_until([&] { return get_replica(1).get_status().has_primary; });
  increment_counter();
  EXPECT_EQ(read_counter(), 3);
}

}  // namespace
}  // namespace minitx
