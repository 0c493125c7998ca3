// A node has one serving configuration, whatever happens to replacements of replicas and managers.
#include <gmock/gmock.h>

#include "control/former_addresses.h"
#include "control/replacement_rule.h"
#include "manager/file_state_store.h"
#include "replica/membership_file.h"
#include "unit/known_bugs.h"
#include "unit/replica/recovery_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class SingleConfigurationTest : public RecoveryCluster {
 protected:
  void partition_machines(const Machines& left_machines, const Machines& right_machines) {
    for (const TestMachine* left : left_machines) {
      for (const TestMachine* right : right_machines) {
        world_.get_network().partition_hosts(left->address, right->address);
      }
    }
  }

  // Also changes config_. The new manager is not started.
  TestMachine& move_manager(const Machines& approving_replicas) {
    TestMachine& manager = add_machine("moved:1", std::nullopt);
    config_.managers = {{.address = manager.address, .former_addresses = {"manager:1"}}};
    for (const TestMachine* replica : approving_replicas) {
      EXPECT_EQ(execute_request(*replica, SetManagers{{"moved:1"}, {"manager:1"}}).message(), "");
    }
    return manager;
  }

  Status replace_last_replica() {
    return execute_request(
        get_manager(), ReplaceReplica{0, config_.nodes[0].replicas.back().address, {"spare:1"}});
  }

  // Only the manager and replica 0 get the replacement.
  void replace_in_partition() {
    start_cluster(3);
    increment_counter();
    partition_machines({&get_manager(), &get_replica(0)}, {&get_replica(1), &get_replica(2)});
    EXPECT_THAT(replace_last_replica().message(), testing::HasSubstr("too few replicas have"));
  }

  TestMachine& start_spare_replica() {
    TestMachine& spare = add_machine("spare:1", 0);
    config_.nodes[0].replicas.back().address = spare.address;
    start_machine(spare);
    return spare;
  }

  bool becomes_voter(const TestMachine& replica) {
    return world_.run_until([&] { return is_voter(replica.get_status()); }, 15s);
  }
};

SAFETY_RULE_TEST_F(SingleConfigurationTest, NewReplicaVotesOnlyOnceTheOldOnesHaveSyncedIt,
                   SafetyRule::kSyncedReplacement) {
  start_cluster(3);
  get_replica(2).kill();
  get_replica(1).disk.set_stalled(true);
  world_.run_for(1s);
  EXPECT_FALSE(replace_last_replica().ok());
  const TestMachine& spare = start_spare_replica();
  EXPECT_FALSE(becomes_voter(spare));
  EXPECT_FALSE(execute_request(ReplaceReplica{0, get_replica(2).address, {"spare:1"}}).ok());
  get_replica(1).disk.set_stalled(false);
  EXPECT_TRUE(becomes_voter(spare));
}

TEST_F(SingleConfigurationTest, UnsyncedReplacementGivesNoSecondMajority) {
  replace_in_partition();
  const ClusterConfig old_config = config_;
  const TestMachine& spare = start_spare_replica();
  config_ = old_config;
  TestMachine& manager = move_manager({&get_replica(1), &get_replica(2)});
  partition_machines({&get_manager(), &get_replica(0), &spare}, {&manager});
  partition_machines({&spare}, {&get_replica(1), &get_replica(2)});
  start_machine(manager);
  EXPECT_FALSE(becomes_voter(spare));
  replace_client();
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

SAFETY_RULE_TEST_F(SingleConfigurationTest, UnsyncedReplacementEvictsNoCurrentCopy,
                   SafetyRule::kDroppedReplacement) {
  replace_in_partition();
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) machine->kill();
  TestMachine& manager = move_manager({&get_replica(1), &get_replica(2)});
  start_machine(manager);
  replace_client();
  increment_counter();
  get_replica(1).kill();
  world_.get_network().heal_partitions();
  start_machine(get_replica(0));
  world_.run_for(5s);
  ASSERT_EQ(get_node_status().config.replicas[2].address, get_replica(2).address);
  if (!get_node_status().is_available) expect_resume({&get_replica(1)});
  EXPECT_EQ(read_counter(), 2);
  EXPECT_EQ(read_stored_membership(*get_replica(0).mount, config_.cluster_id)
                ->nodes[0]
                .replicas[2]
                .address,
            get_replica(2).address);
}

TEST_F(SingleConfigurationTest, RestartedManagerEvictsNoCurrentCopy) {
  replace_in_partition();
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) machine->kill();
  TestMachine& manager = move_manager({&get_replica(1), &get_replica(2)});
  start_machine(manager);
  replace_client();
  increment_counter();
  for (TestMachine* machine : {&manager, &get_replica(1)}) machine->kill();
  world_.get_network().heal_partitions();
  for (TestMachine* machine : {&manager, &get_replica(0)}) start_machine(*machine);
  world_.run_for(10s);
  ASSERT_TRUE(manager.manager->is_leader());
  EXPECT_EQ(get_node_status().config.replicas[2].address, get_replica(2).address);
}

TEST_F(SingleConfigurationTest, EmptiedManagerEvictsNoCurrentCopy) {
  replace_in_partition();
  get_replica(0).kill();
  get_manager().kill();
  // The partition still holds the messages with the replacement.
  world_.get_network().set_message_editor([](const MessageEvent&) { return std::vector<Bytes>(); });
  world_.get_network().heal_partitions();
  world_.run_for(1s);
  world_.get_network().set_message_editor({});
  restart_on_snapshot(get_manager(), {});
  replace_client();
  increment_counter();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->kill();
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) start_machine(*machine);
  world_.run_for(10s);
  ASSERT_TRUE(get_manager().manager->is_leader());
  EXPECT_KNOWN_BUG("GX8",
                   EXPECT_EQ(get_node_status().config.replicas[2].address, get_replica(2).address));
}

TEST_F(SingleConfigurationTest, ManagerLeadsAfterAMoveThatOneOfTwoReplicasHasStored) {
  start_cluster(2);
  increment_counter();
  const ClusterConfig old_config = config_;
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->kill();
  TestMachine& manager = move_manager({&get_replica(0)});
  // The failed command has not written its file.
  const ClusterConfig new_config = std::exchange(config_, old_config);
  start_machine(get_manager());
  wait_until([&] { return !get_manager().fatal_error.ok(); });
  get_manager().kill();

  // The old manager has stored its replacement, so it does not lead beside the other replica
  // either.
  partition_machines({&get_manager()}, {&get_replica(0)});
  start_machine(get_manager());
  wait_until([&] { return !get_manager().fatal_error.ok(); });
  config_ = new_config;
  start_machine(manager);
  world_.run_for(10s);
  ASSERT_EQ(execute_request(ReplaceReplica{0, get_replica(1).address, {"spare:1"}}).message(), "");
  start_spare_replica();
  EXPECT_EQ(read_counter(), 1);
}

// Replica 1 syncs the replacement, and hears nothing of its withdrawal.
TEST_F(SingleConfigurationTest, WithdrawnReplacementStaysWithdrawnAfterARestart) {
  start_cluster(3);
  increment_counter();
  const Machines others = {&get_manager(), &get_replica(0), &get_replica(2)};
  for (const TestMachine* other : others) {
    world_.get_network().block_link(get_replica(1).address, other->address);
  }
  ASSERT_THAT(replace_last_replica().message(), testing::HasSubstr("too few replicas have"));
  const auto has_old_replica = [&] {
    return get_node_status().config.replicas[2].address == get_replica(2).address;
  };
  wait_until(has_old_replica);
  for (TestMachine& machine : machines_) machine.kill();
  world_.get_network().heal_partitions();
  for (TestMachine& machine : machines_) start_machine(machine);
  world_.run_for(10s);
  ASSERT_TRUE(has_old_replica());
  EXPECT_EQ(read_counter(), 1);

  // The same command, once it has succeeded, survives a revert of the manager to the withdrawal.
  wait_until_healthy();
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  ASSERT_EQ(replace_last_replica().message(), "");
  for (TestMachine& machine : machines_) machine.kill();
  restart_on_snapshot(get_manager(), old_disk);
  start_machine(get_replica(1));
  world_.run_for(10s);
  EXPECT_EQ(get_node_status().config.replicas[2].address, "spare:1");
}

TEST_F(SingleConfigurationTest, UndecidedReplacementIsWithdrawnIfTheOldReplicaRuns) {
  start_cluster(3);
  increment_counter();
  get_replica(1).lose_power();
  EXPECT_THAT(replace_last_replica().message(), testing::HasSubstr("too few replicas have"));
  world_.run_for(10s);
  EXPECT_EQ(get_replica(2).fatal_error.message(), "");
  increment_counter();
  start_machine(get_replica(1));
  wait_until_healthy();
  EXPECT_EQ(replace_last_replica().message(), "");
  wait_until([&] { return get_replica(2).fatal_error.code() == StatusCode::kNotFound; });
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(SingleConfigurationTest, OldReplicaCountsAgainAfterItsSuccessorHasRegistered) {
  start_cluster(3);
  increment_counter();
  get_replica(1).disk.set_stalled(true);
  EXPECT_THAT(replace_last_replica().message(), testing::HasSubstr("too few replicas have"));
  const TestMachine& spare = start_spare_replica();
  wait_until([&] { return get_node_status().replicas[2].role == ReplicaRole::kRecovering; });
  wait_until([&] { return get_node_status().config.replicas[2].address != spare.address; });
  config_.nodes[0].replicas[2].address = get_replica(2).address;
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {.timeout = 20s}).committed);
}

TEST_F(SingleConfigurationTest, ReplacedReplicaIsAWitnessOfALoss) {
  start_cluster(3);
  increment_counter();
  world_.run_for(3s);
  const Snapshots old_disks = take_snapshots();
  get_replica(1).kill();
  increment_counter();
  world_.run_for(10s);
  crash_cluster();
  for (const size_t index : {0, 1, 2}) restart_on_snapshot(machines_[index], old_disks[index]);
  expect_resume({&get_replica(2)});
  ASSERT_EQ(read_counter(), 1);
  ASSERT_EQ(replace_last_replica().message(), "");
  start_machine(get_replica(2));
  wait_until([&] { return !get_replica(2).fatal_error.ok(); });
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kDataLoss);
}

// Replica 1 of two is replaced, and the disks of replica 0 and of the manager are lost.
class ReplacedReplicaTest : public SingleConfigurationTest {
 protected:
  void replace_second_replica() {
    start_cluster(2);
    ASSERT_EQ(execute_request(EnlargeNode{0, 2 * kNodeBytes}).message(), "");
    increment_counter();
    get_replica(1).kill();
    world_.run_for(1s);
    ASSERT_EQ(replace_last_replica().message(), "");
    start_spare_replica();
    increment_counter();
  }

  void expect_wait_for_spare_replica() {
    crash_cluster();
    for (TestMachine* machine : {&get_manager(), &get_replica(0)})
      restart_on_snapshot(*machine, {});
    start_machine(get_replica(1));
    world_.run_for(10s);
    ASSERT_FALSE(get_node_status().is_available);
    start_machine(machines_.back());
    EXPECT_EQ(read_counter(), 2);
  }
};

SAFETY_RULE_TEST_F(ReplacedReplicaTest, RestartWaitsForAReplicaThatOnlyTheFileLists,
                   SafetyRule::kListedReplicas) {
  replace_second_replica();
  expect_wait_for_spare_replica();
}

TEST_F(ReplacedReplicaTest, RefusedReplicaStoresItsRemoval) {
  replace_second_replica();
  config_.nodes[0].replicas[1].address = get_replica(1).address;
  start_machine(get_replica(1));
  wait_until([&] { return !get_replica(1).fatal_error.ok(); });
  expect_wait_for_spare_replica();
}

SAFETY_RULE_TEST_F(SingleConfigurationTest, ReplacedManagerConfirmsNoBallot,
                   SafetyRule::kUnreplacedManagers) {
  start_cluster(3);
  increment_counter();
  world_.run_for(3s);
  const ClusterConfig old_config = config_;
  const SimulatedDisk::Snapshot old_disk = get_replica(2).disk.take_snapshot();
  TestMachine& manager = move_manager({});
  partition_machines({&get_manager(), &get_replica(0)},
                     {&get_replica(1), &get_replica(2), &manager});
  for (const size_t index : {1, 2}) {
    ASSERT_EQ(
        execute_request(get_replica(index), SetManagers{{"moved:1"}, {"manager:1"}}).message(), "");
  }
  start_machine(manager);
  replace_client();
  increment_counter();

  get_replica(2).kill();
  world_.get_network().heal_partitions();
  partition_machines({&get_manager(), &get_replica(0), &get_replica(2)},
                     {&get_replica(1), &manager});
  config_ = old_config;
  restart_on_snapshot(get_replica(2), old_disk);
  EXPECT_FALSE(becomes_voter(get_replica(2)));
}

SAFETY_RULE_TEST_F(SingleConfigurationTest, ReplacedManagerMakesNoValidItemInvalid,
                   SafetyRule::kUnreplacedManagers) {
  start_cluster(3);
  const auto read_beyond_node = [&] {
    return execute(Minitransaction().read(0, kNodeBytes, 1)).status.code();
  };
  ASSERT_EQ(read_beyond_node(), StatusCode::kInvalidArgument);
  const Machines majority = {&get_replica(1), &get_replica(2)};
  partition_machines({&get_manager(), &get_replica(0)}, majority);
  TestMachine& manager = move_manager(majority);
  partition_machines({&get_manager(), &get_replica(0)}, {&manager});
  start_machine(manager);
  world_.run_for(5s);
  ASSERT_EQ(execute_request(manager, EnlargeNode{0, 2 * kNodeBytes}).message(), "");
  for (const TestMachine* machine : Machines{&get_replica(1), &get_replica(2), &manager}) {
    world_.get_network().partition_hosts(client_process_.get_host_name(), machine->address);
  }
  EXPECT_NE(read_beyond_node(), StatusCode::kInvalidArgument);
}

TEST_F(SingleConfigurationTest, RestartBesideAnAbsentReplicaWaitsForResume) {
  start_cluster(3);
  increment_counter();
  for (const size_t index : {1, 2}) get_replica(index).kill();
  start_machine(get_replica(2));
  wait_until_operator_is_needed();
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("confirms its ballot"));
  expect_resume({&get_replica(1)});
  EXPECT_EQ(read_counter(), 1);
}

// Replica 1 has lost the move of the manager, and is below its watermark.
TEST_F(SingleConfigurationTest, RevertedCopyProvesNoManagerCurrent) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_disk = get_replica(1).disk.take_snapshot();
  increment_counter();
  world_.run_for(3s);
  const ClusterConfig old_config = config_;
  const Machines majority = {&get_replica(1), &get_replica(2)};
  partition_machines({&get_manager(), &get_replica(0)}, majority);
  stop_gracefully({&get_replica(0), &get_manager()});
  TestMachine& manager = move_manager(majority);
  start_machine(manager);
  replace_client();
  increment_counter();

  for (TestMachine* machine : {&manager, &get_replica(1), &get_replica(2)}) machine->kill();
  config_ = old_config;
  replace_client();
  world_.get_network().heal_partitions();
  restart_on_snapshot(get_replica(1), old_disk);
  restart_on_snapshot(get_replica(2), {});
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) start_machine(*machine);
  world_.run_for(10s);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies) << get_node_status().wait_reason;
}

// The former manager and replica 0 of each node keep running behind a partition.
class RevertedHostTest : public SingleConfigurationTest {
 protected:
  // Moves replica 1 of the last node to the host of replica 1 of the node before it.
  void start_with_shared_host(NodeId node_count) {
    start_cluster(3, node_count);
    const NodeId node_id = node_count - 1;
    for (NodeId index = 0; index < node_id; ++index) {
      reverted_replicas_.push_back(&get_replica(1, index));
    }
    TestMachine& replica = add_machine(fmt::format("node{}-1:2", node_id - 1), node_id);
    reverted_replicas_.push_back(&replica);
    std::string& address = config_.nodes[node_id].replicas[1].address;
    ASSERT_EQ(execute_request(ReplaceReplica{node_id, address, {replica.address}}).message(), "");
    address = replica.address;
    start_machine(replica);
    wait_until_healthy();
    world_.run_for(3s);
  }

  // Node 1 stays idle. Afterwards, replica 1 of each node is reverted and replica 2 is empty. They
  // are stopped.
  void lose_move_and_update() {
    Snapshots old_disks;
    for (TestMachine* replica : reverted_replicas_)
      old_disks.push_back(replica->disk.take_snapshot());
    Machines survivors = {&get_manager()};
    std::vector<TestMachine*> lost_machines = reverted_replicas_;
    for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) {
      if (node_id != 1) increment_counter(node_id);
      survivors.push_back(&get_replica(0, node_id));
      lost_machines.push_back(&get_replica(2, node_id));
    }
    world_.run_for(3s);
    const ClusterConfig old_config = config_;
    const Machines majority(lost_machines.begin(), lost_machines.end());
    partition_machines(survivors, majority);
    TestMachine& manager = *lost_machines.emplace_back(&move_manager(majority));
    partition_machines(survivors, {&manager});
    for (const TestMachine* machine : survivors) {
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine->address);
    }
    start_machine(manager);
    replace_client();
    increment_counter();
    world_.run_for(10s);
    config_ = old_config;
    for (TestMachine* machine : lost_machines) {
      world_.get_network().reset_connections(machine->address);
      machine->kill();
      machine->disk.restore_snapshot();
    }
    world_.get_network().reset_connections(client_process_.get_host_name());
    replace_client();
    for (size_t index = 0; index < old_disks.size(); ++index) {
      reverted_replicas_[index]->disk.restore_snapshot(old_disks[index]);
    }
    world_.get_network().heal_partitions();
  }

  // Node 0 starts last, when node 1 has voters.
  void expect_node_zero_to_wait() {
    for (TestMachine* replica : {reverted_replicas_[1], &get_replica(2, 1)})
      start_machine(*replica);
    ASSERT_TRUE(becomes_voter(get_replica(2, 1)));
    for (const size_t index : {1, 2}) start_machine(get_replica(index));
    EXPECT_FALSE(becomes_voter(get_replica(1)));
    EXPECT_FALSE(execute(Minitransaction().read(0, 0, 1), {.timeout = 2s}).committed);
  }

  std::vector<TestMachine*> reverted_replicas_;
};

TEST_F(RevertedHostTest, VotersOnARevertedHostProveNoManagerCurrent) {
  start_with_shared_host(2);
  lose_move_and_update();
  expect_node_zero_to_wait();
}

// Only the replica of node 2 shows that the host of node 1 is reverted.
TEST_F(RevertedHostTest, ProofWaitsForTheLastRegistration) {
  start_with_shared_host(3);
  lose_move_and_update();
  expect_node_zero_to_wait();
  for (TestMachine* replica : {reverted_replicas_[2], &get_replica(2, 2)}) start_machine(*replica);
  EXPECT_FALSE(becomes_voter(get_replica(1)));
}

// The parameter is whether the manager loses its state. Otherwise it misses the last update.
class FormerDirectoryTest : public SingleConfigurationTest,
                            public testing::WithParamInterface<bool> {};

TEST_P(FormerDirectoryTest, FormerDirectoryCountsTowardNoQuorum) {
  start_cluster(3);
  increment_counter();
  world_.run_for(3s);
  const SimulatedDisk::Snapshot former_disk = get_replica(2).disk.take_snapshot();
  restart_on_snapshot(get_replica(2), {});
  ASSERT_TRUE(becomes_voter(get_replica(2)));
  world_.run_for(2s);
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->kill();
  increment_counter();

  Snapshots disks = crash_cluster();
  if (GetParam()) disks[0] = {};
  const SimulatedDisk::Snapshot current_disk = std::exchange(disks[3], former_disk);
  disks[1] = {};
  start_on_snapshots(disks);
  expect_refusal();
  restart_on_snapshot(get_replica(2), current_disk);
  EXPECT_EQ(read_counter(), 2);
}

INSTANTIATE_TEST_SUITE_P(, FormerDirectoryTest, testing::Bool());

TEST_F(SingleConfigurationTest, FormerDirectoryCountsTowardNoQuorumAfterAnInterruptedCatchUp) {
  start_cluster(3);
  increment_counter();
  world_.run_for(3s);
  const SimulatedDisk::Snapshot former_disk = get_replica(2).disk.take_snapshot();
  partition_machines({&get_replica(0)}, {&get_replica(2)});
  restart_on_snapshot(get_replica(2), {});
  world_.run_for(2s);
  get_replica(2).kill();
  world_.get_network().heal_partitions();
  start_machine(get_replica(2));
  ASSERT_TRUE(becomes_voter(get_replica(2)));
  world_.run_for(2s);
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->kill();
  increment_counter();

  Snapshots disks = crash_cluster();
  disks[0] = disks[1] = {};
  disks[3] = former_disk;
  start_on_snapshots(disks);
  const bool is_committed = execute(Minitransaction().read(0, 0, 1), {.timeout = 20s}).committed;
  EXPECT_KNOWN_BUG("SV2", EXPECT_FALSE(is_committed));
}

TEST_F(SingleConfigurationTest, FormerDirectoryCatchesUpAndCountsAgain) {
  start_cluster(3);
  increment_counter();
  wait_until_synced(2);
  const SimulatedDisk::Snapshot former_disk = get_replica(2).disk.take_snapshot();
  for (const SimulatedDisk::Snapshot& disk : {SimulatedDisk::Snapshot(), former_disk}) {
    restart_on_snapshot(get_replica(2), disk);
    ASSERT_TRUE(becomes_voter(get_replica(2)));
    world_.run_for(2s);
  }
  Snapshots disks = crash_cluster();
  disks[1] = {};
  start_on_snapshots(disks);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(SingleConfigurationTest, RevertedHostIsForgottenAsSoonAsEveryNodeServes) {
  start_cluster(3, 2);
  const SimulatedDisk::Snapshot old_disk = get_replica(1, 1).disk.take_snapshot();
  for (const NodeId node_id : {0, 1}) increment_counter(node_id);
  world_.run_for(3s);
  restart_on_snapshot(get_replica(1, 1), old_disk);
  ASSERT_TRUE(becomes_voter(get_replica(1, 1)));
  world_.run_for(100ms);
  for (TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) machine->kill();
  start_machine(get_manager());
  for (const size_t index : {1, 2}) restart_on_snapshot(get_replica(index), {});
  expect_resume({&get_replica(1), &get_replica(2)});
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(SingleConfigurationTest, ResumeNamesAnAbsentReplicaOfAnotherNodeAfterARestart) {
  start_cluster(3, 2);
  increment_counter();
  for (TestMachine* machine :
       {&get_replica(1), &get_replica(2), &get_replica(2, 1), &get_manager()}) {
    machine->kill();
  }
  start_machine(get_manager());
  for (const size_t index : {1, 2}) restart_on_snapshot(get_replica(index), {});
  wait_until_operator_is_needed();
  EXPECT_FALSE(resume_without({&get_replica(1), &get_replica(2)}).ok());
  EXPECT_THAT(get_node_status().resume_addresses, testing::Contains(get_replica(2, 1).address));
  expect_resume({&get_replica(1), &get_replica(2), &get_replica(2, 1)});
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(SingleConfigurationTest, VotersOfAnotherNodeProveTheManagersCurrent) {
  start_cluster(3, 2);
  increment_counter();
  for (const size_t index : {1, 2}) get_replica(index).kill();
  start_machine(get_replica(2));
  EXPECT_LT(increment_counter(), 1s);
}

TEST_F(SingleConfigurationTest, ExclusionCountsOnlyOnceBothOtherReplicasKnowIt) {
  start_cluster(3);
  partition_machines({&get_replica(2)}, {&get_replica(0)});
  partition_machines({&get_replica(1)}, {&get_manager()});
  world_.run_for(15s);
  EXPECT_FALSE(get_node_status().replicas[2].is_excluded);
  world_.get_network().unblock_link(get_replica(1).address, get_manager().address);
  world_.get_network().unblock_link(get_manager().address, get_replica(1).address);
  wait_until([&] { return get_node_status().replicas[2].is_excluded; });
  const std::vector<ReplicaStatus> statuses = {
      {}, get_replica(1).get_status(), get_replica(2).get_status()};
  EXPECT_TRUE(is_known_as_excluded(statuses, 2));
  EXPECT_FALSE(is_known_as_excluded(statuses, 1));
}

// Replays the first messages of a registration of replica 1, as TCP does after a partition.
class DelayedRegistrationTest : public SingleConfigurationTest {
 protected:
  void record_registration() {
    start_cluster(3, 2);
    increment_counter();
    world_.get_network().add_observer([this](const MessageEvent& event) {
      const bool is_complete =
          !messages_.empty() && get_message_type(messages_.back()) == Report::kType;
      if (event.is_delivery || is_complete || event.source_host != get_replica(1).address ||
          event.destination_host != get_manager().address) {
        return;
      }
      if (const auto hello = decode_message<Hello>(event.data); hello) messages_.clear();
      if (!messages_.empty() || decode_message<Hello>(event.data))
        messages_.emplace_back(event.data);
    });
    restart_replica();
  }

  void restart_replica() {
    get_replica(1).kill();
    start_machine(get_replica(1));
    ASSERT_TRUE(becomes_voter(get_replica(1)));
    world_.run_for(1s);
  }

  void expect_no_lost_vote(bool answers_probe) {
    MessageChannel channel([](ByteView) { return true; }, [] {});
    channel.connect(client_process_, get_manager().address);
    for (const Bytes& message : messages_) channel.send_encoded(message);
    if (answers_probe) channel.send(SubscriptionProbe{});
    world_.run_for(100ms);
    channel.close();
    EXPECT_FALSE(world_.run_until(
        [&] { return get_replica(1).get_status().role != ReplicaRole::kFollower; }, 1s));
    EXPECT_EQ(superseded_count_, 0);
  }

  void count_superseded_messages() {
    world_.get_network().add_observer([this](const MessageEvent& event) {
      superseded_count_ += get_message_type(event.data) == Superseded::kType;
    });
  }

  std::vector<Bytes> messages_;
  size_t superseded_count_ = 0;
};

TEST_F(DelayedRegistrationTest, ProcessDoesNotSupersedeItself) {
  record_registration();
  count_superseded_messages();
  expect_no_lost_vote(/*answers_probe=*/true);
}

SAFETY_RULE_TEST_F(DelayedRegistrationTest, DeadProcessDoesNotSupersedeItsSuccessor,
                   SafetyRule::kLiveRegistration) {
  record_registration();
  restart_replica();
  count_superseded_messages();
  // Its directory generation is outdated, so its first registration only starts a round.
  for (int index = 0; index < 2; ++index) expect_no_lost_vote(/*answers_probe=*/false);
}

// Translates one address, like the name server of a host.
class RenamingNetwork final : public Network {
 public:
  RenamingNetwork(Network& network, std::string name, const std::string& target)
      : network_(network), name_(std::move(name)), target_(target) {}

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return network_.connect(address == name_ ? target_ : address, handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return network_.listen(address == name_ ? target_ : address, std::move(callback));
  }

 private:
  Network& network_;
  const std::string name_;
  const std::string& target_;
};

// The host of replica 2 is cut off and rebuilt under its name. Replica 1 still resolves that name
// to the former machine.
class RebuiltHostTest : public SingleConfigurationTest {
 protected:
  std::unique_ptr<Network> create_network(SimulatedProcess& process) override {
    if (process.get_host_name() != "node0-0:1") return nullptr;
    return std::make_unique<RenamingNetwork>(process, "node0-2:1", target_);
  }

  TestMachine& rebuild_host() {
    start_cluster(3);
    increment_counter();
    world_.run_for(3s);
    isolate_machine(get_replica(2));
    TestMachine& machine = add_machine(target_ = "rebuilt:1", 0);
    machine.process = std::make_unique<SimulatedProcess>(world_, machine.address);
    machine.mount = machine.disk.mount(*machine.process);
    machine.network = std::make_unique<RenamingNetwork>(*machine.process, "node0-2:1", target_);
    machine.replica = std::make_unique<Replica>(config_, 0, "node0-2:1", 2, *machine.process,
                                                *machine.network, *machine.mount, replica_options_);
    EXPECT_TRUE(machine.replica->start([](const Status&) {}).ok());
    EXPECT_TRUE(becomes_voter(machine));
    return machine;
  }

  // Only replica 0 and the rebuilt machine commit an update.
  void expect_no_election_by_former_machine(const TestMachine& rebuilt) {
    world_.get_network().heal_partitions();
    partition_machines({&get_replica(0), &rebuilt},
                       {&get_manager(), &get_replica(1), &get_replica(2)});
    increment_counter();
    EXPECT_FALSE(world_.run_until(
        [&] {
          return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
        },
        15s));
  }

  std::string target_ = "node0-2:1";
};

SAFETY_RULE_TEST_F(RebuiltHostTest, FormerMachineDoesNotVote, SafetyRule::kReplicaGenerations) {
  expect_no_election_by_former_machine(rebuild_host());
}

TEST_F(RebuiltHostTest, FormerMachineDoesNotVoteUnderAnEmptiedManager) {
  const TestMachine& rebuilt = rebuild_host();
  get_manager().kill();
  partition_machines({&get_manager()}, {&get_replica(0), &rebuilt});
  restart_on_snapshot(get_manager(), {});
  expect_no_election_by_former_machine(rebuilt);
}

// Its successor would otherwise vote without the update.
SAFETY_RULE_TEST_F(RebuiltHostTest, PrimaryDoesNotCountTheFormerMachineAgain,
                   SafetyRule::kReplicaGenerations) {
  const TestMachine& rebuilt = rebuild_host();
  world_.get_network().heal_partitions();
  get_manager().kill();
  partition_machines({&get_replica(0)}, {&get_replica(1), &rebuilt});
  target_ = get_replica(2).address;
  EXPECT_FALSE(execute(Minitransaction().add(0, 0, 1)).committed);
}

// Only the memory of replicas 0 and 1 and the manager's state have the successor's generation.
TEST_F(RebuiltHostTest, SuccessorDoesNotVoteAfterTheFormerMachineHasCounted) {
  const TestMachine& rebuilt = rebuild_host();
  world_.get_network().heal_partitions();
  isolate_machine(rebuilt);
  target_ = get_replica(2).address;
  for (const size_t index : {0, 1}) get_replica(index).kill();
  restart_on_snapshot(get_manager(), {});
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  wait_until_healthy();
  // The update is on the primary and on the former machine.
  TestMachine& lagging = get_replica(get_replica(1).get_status().is_serving ? 0 : 1);
  isolate_machine(lagging);
  increment_counter();
  for (const size_t index : {0, 1, 2}) {
    if (&get_replica(index) != &lagging) get_replica(index).kill();
  }
  replace_client();
  world_.get_network().heal_partitions();
  world_.run_for(15s);
  EXPECT_FALSE(is_voter(rebuilt.get_status()));
}

// The only manager shares the host of replica 2, and both are rebuilt. Replica 1 resolves their
// names to the new machine, and so does replica 0 until the former machine returns.
class RebuiltManagerHostTest : public SingleConfigurationTest {
 protected:
  struct Names {
    std::string replica = "node0-2:1";
    std::string manager = "manager:1";
  };

  std::unique_ptr<Network> create_network(SimulatedProcess& process) override {
    Names& names = names_[process.get_host_name()];
    Network& inner = *inner_networks_.emplace_back(
        std::make_unique<RenamingNetwork>(process, "node0-2:1", names.replica));
    return std::make_unique<RenamingNetwork>(inner, "manager:1", names.manager);
  }

  TestMachine& start_successor(const TestMachine& former, const std::string& host_name,
                               const SimulatedDisk::Snapshot& disk) {
    names_[host_name] = kRebuiltNames;
    TestMachine& machine = add_machine(host_name, former.node_id);
    machine.disk.restore_snapshot(disk);
    machine.process = std::make_unique<SimulatedProcess>(world_, host_name);
    machine.mount = machine.disk.mount(*machine.process);
    machine.network = create_network(*machine.process);
    if (former.node_id) {
      machine.replica =
          std::make_unique<Replica>(config_, 0, former.address, 2, *machine.process,
                                    *machine.network, *machine.mount, replica_options_);
      EXPECT_TRUE(machine.replica->start([](const Status&) {}).ok());
    } else {
      machine.store = create_file_state_store(*machine.process, *machine.mount);
      machine.manager =
          std::make_unique<Manager>(config_, former.address, 2, *machine.process, *machine.network,
                                    *machine.store, manager_options_);
      EXPECT_TRUE(machine.manager->start([](const Status&) {}).ok());
    }
    return machine;
  }

  // Restarts replica 1 on `disk`. It and replica 0 then reach only each other and the former
  // manager.
  void return_to_former_manager(const SimulatedDisk::Snapshot& disk, const TestMachine& manager) {
    get_replica(1).lose_power();
    world_.get_network().heal_partitions();
    partition_machines({&get_replica(0), &get_replica(1), &get_manager()},
                       {&get_replica(2), &manager});
    for (const size_t index : {0, 1}) names_[get_replica(index).address] = {};
    get_replica(1).disk.set_stalled(false);
    get_replica(1).disk.restore_snapshot(disk);
    start_machine(get_replica(1));
  }

  // Node 0 moves to a new manager, and then loses its primary, which keeps running.
  TestMachine& lose_primary_under_new_manager(absl::FunctionRef<void()> before_loss,
                                              SimulatedDisk::Snapshot* old_disk = nullptr) {
    start_cluster(3, 2);
    world_.run_for(1s);
    if (old_disk != nullptr) *old_disk = get_replica(2).disk.take_snapshot();
    increment_counter();
    world_.run_for(3s);
    const Machines replicas = {&get_replica(0), &get_replica(1), &get_replica(2)};
    partition_machines({&get_manager()}, replicas);
    for (const TestMachine* replica : replicas)
      names_[replica->address].manager = kRebuiltNames.manager;
    TestMachine& manager = start_successor(get_manager(), kRebuiltNames.manager, {});
    names_[manager.address].replica = Names().replica;
    world_.run_for(15s);
    before_loss();
    partition_machines({&get_replica(0)}, {&get_replica(1), &get_replica(2), &manager});
    return manager;
  }

  // `disk` is of replica 2, which then serves with replica 1 under `manager`.
  TestMachine& start_copy_beside_former_primary(const SimulatedDisk::Snapshot& disk,
                                                const TestMachine& manager) {
    wait_until([&] {
      return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
    });
    TestMachine& copy = start_successor(get_replica(2), kRebuiltNames.replica, disk);
    world_.get_network().heal_partitions();
    partition_machines({&get_replica(0), &get_manager(), &copy},
                       {&get_replica(1), &get_replica(2), &manager});
    names_[copy.address] = names_[get_replica(0).address] = {.replica = kRebuiltNames.replica};
    return copy;
  }

  // Afterwards replica 1 and the new machine serve, and replica 0 reaches only the former machine.
  void split_after_rebuild(bool copies_directory) {
    start_cluster(3, 2);
    increment_counter();
    ASSERT_TRUE(get_replica(0).get_status().is_serving);
    // Node 1 stays with the former manager, and proves to it that no move has replaced it.
    get_replica(2).kill();
    partition_machines({&get_manager()}, {&get_replica(0), &get_replica(1)});
    for (const size_t index : {0, 1}) names_[get_replica(index).address] = kRebuiltNames;
    const TestMachine& manager = start_successor(get_manager(), kRebuiltNames.manager, {});
    const TestMachine& rebuilt = start_successor(
        get_replica(2), kRebuiltNames.replica,
        copies_directory ? get_replica(2).disk.take_snapshot() : SimulatedDisk::Snapshot());
    ASSERT_TRUE(becomes_voter(rebuilt));
    world_.run_for(1s);

    world_.get_network().heal_partitions();
    names_[get_replica(0).address] = {};
    partition_machines({&get_replica(0)}, {&get_replica(1), &rebuilt, &manager});
    start_machine(get_replica(2));
    wait_until(
        [&] { return get_replica(1).get_status().is_serving || rebuilt.get_status().is_serving; });
  }

  const Names kRebuiltNames{"rebuilt:1", "rebuilt-manager:1"};
  // By host name.
  std::map<std::string, Names> names_;
  std::vector<std::unique_ptr<Network>> inner_networks_;
};

SAFETY_RULE_TEST_F(RebuiltManagerHostTest, FormerDirectoryGivesNoSecondMajority,
                   SafetyRule::kDirectoryGenerations) {
  split_after_rebuild(/*copies_directory=*/false);
  EXPECT_FALSE(becomes_voter(get_replica(2)));
}

TEST_F(RebuiltManagerHostTest, CopiedDirectoryGivesNoSecondMajority) {
  split_after_rebuild(/*copies_directory=*/true);
  EXPECT_FALSE(becomes_voter(get_replica(2)));
}

// To replica 0 and its manager, this is a restart of replica 2 while replica 1 is absent.
TEST_F(RebuiltManagerHostTest, CopyThatOneSideNeverSeesGivesNoSecondMajority) {
  SimulatedDisk::Snapshot disk;
  const TestMachine& manager =
      lose_primary_under_new_manager([&] { disk = get_replica(2).disk.take_snapshot(); });
  const bool has_second_majority = becomes_voter(start_copy_beside_former_primary(disk, manager));
  EXPECT_KNOWN_BUG("QY2", EXPECT_FALSE(has_second_majority));
}

TEST_F(RebuiltManagerHostTest, CopyBelowItsWatermarkGivesNoSecondMajority) {
  SimulatedDisk::Snapshot disk;
  const TestMachine& manager = lose_primary_under_new_manager([] {}, &disk);
  EXPECT_FALSE(becomes_voter(start_copy_beside_former_primary(disk, manager)));
}

TEST_F(RebuiltManagerHostTest, ElectionNeedsNoPromiseThatACrashCanLose) {
  SimulatedDisk::Snapshot disk;
  const TestMachine& manager = lose_primary_under_new_manager([&] {
    disk = get_replica(1).disk.take_snapshot();
    get_replica(1).disk.set_stalled(true);
    // The pending sync makes it decline the promotion.
    increment_counter();
    world_.run_for(2s);
  });
  const auto is_elected = [&] { return get_replica(2).get_status().role == ReplicaRole::kPrimary; };
  world_.run_until(is_elected, 10s);
  ASSERT_GT(get_replica(1).get_status().ballot, get_replica(0).get_status().ballot);
  return_to_former_manager(disk, manager);
  replace_client();
  increment_counter();
  // Its log lacks that update, and would replace the others.
  EXPECT_FALSE(is_elected());
}

TEST_F(RebuiltManagerHostTest, RevertedPromiseGivesNoSecondMajority) {
  SimulatedDisk::Snapshot disk;
  const TestMachine& manager =
      lose_primary_under_new_manager([&] { disk = get_replica(1).disk.take_snapshot(); });
  wait_until([&] {
    return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
  });
  return_to_former_manager(disk, manager);
  const bool has_second_majority = becomes_voter(get_replica(1));
  EXPECT_KNOWN_BUG("QY2", EXPECT_FALSE(has_second_majority));
}

TEST_F(SingleConfigurationTest, ReplicaKeepsTheGenerationsOfTheDirectories) {
  start_cluster(3);
  increment_counter();
  const auto read_generations = [&](size_t index) {
    return read_membership_record(*get_replica(index).mount, config_.cluster_id)->generations;
  };
  for (const bool keeps_directory : {true, false, true}) {
    const uint64_t old_generation = read_generations(2).own;
    get_replica(2).kill();
    restart_on_snapshot(get_replica(2), keeps_directory ? get_replica(2).disk.take_snapshot()
                                                        : SimulatedDisk::Snapshot());
    ASSERT_TRUE(becomes_voter(get_replica(2)));
    world_.run_for(5s);
    EXPECT_EQ(read_generations(2).own >> kGenerationRandomBitCount,
              (old_generation >> kGenerationRandomBitCount) + 1);
    for (const size_t index : {0, 1}) {
      EXPECT_EQ(read_generations(index).get_highest(2), read_generations(2).own);
    }
  }
}

// The crash can fall between any two steps of the advance of the directory's generation.
TEST_F(SingleConfigurationTest, CrashAfterARestartNeedsNoThirdReplica) {
  start_cluster(ManagerProof::kSecondNode);
  increment_counter();
  for (Duration delay = 1ms; delay < 100ms; delay = delay * 5 / 4) {
    get_replica(2).kill();
    start_machine(get_replica(2));
    world_.run_for(delay);
    for (const size_t index : {1, 2}) get_replica(index).lose_power();
    start_machine(get_replica(2));
    ASSERT_TRUE(becomes_voter(get_replica(2))) << "delay_us=" << delay / 1us;
    start_machine(get_replica(1));
    wait_until_healthy();
  }
}

TEST_F(RebuiltHostTest, FormerMachineDoesNotDisplaceItsSuccessor) {
  const TestMachine& rebuilt = rebuild_host();
  world_.get_network().heal_partitions();
  wait_until([&] { return !is_voter(get_replica(2).get_status()); });
  EXPECT_FALSE(world_.run_until([&] { return get_node_status().replicas[2].pid != 2; }, 10s));
  EXPECT_TRUE(is_voter(rebuilt.get_status()));
}

}  // namespace
}  // namespace minitx
