// Power failures after which hosts stay absent, or return with empty or reverted disks.
#include "control/control_messages.h"
#include "unit/replica/salvage_helper.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

using Machines = std::vector<const TestMachine*>;

class RestartRuleTest : public TestCluster {
 protected:
  // The new client is no witness of earlier updates.
  void replace_client() {
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
  }

  void cut_power() {
    for (TestMachine& machine : machines_) {
      if (machine.process) machine.lose_power();
    }
    replace_client();
  }

  void start_machines_except(const Machines& absent_machines) {
    for (TestMachine& machine : machines_) {
      if (!machine.process && std::ranges::count(absent_machines, &machine) == 0) {
        start_machine(machine);
      }
    }
    world_.run_for(10s);
  }

  void destroy_disk(TestMachine& machine) {
    machine.kill();
    machine.disk.restore_snapshot();
  }

  // Only the first replicas, a bare majority, sync the third update. Power then fails, and replica
  // 1 is reverted to before the second update if `is_revert_witnessed`, or else to before the
  // third.
  void revert_one_of_a_bare_majority(size_t replica_count, bool is_revert_witnessed) {
    start_cluster(replica_count);
    increment_counter();
    world_.run_for(3s);
    SimulatedDisk::Snapshot old_disk = get_replica(1).disk.take_snapshot();
    increment_counter();
    world_.run_for(60s);
    if (!is_revert_witnessed) old_disk = get_replica(1).disk.take_snapshot();
    get_manager().lose_power();
    for (size_t index = replica_count / 2 + 1; index < replica_count; ++index) {
      get_replica(index).lose_power();
    }
    increment_counter();
    cut_power();
    get_replica(1).disk.restore_snapshot(old_disk);
  }

  void expect_refused_resume(const Machines& machines, WaitKind expected_kind) {
    EXPECT_EQ(get_node_status().resume_addresses.size(), 0);
    EXPECT_EQ(resume_without(machines).code(), StatusCode::kFailedPrecondition);
    wait_until_operator_is_needed();
    EXPECT_EQ(get_node_status().wait_kind, expected_kind) << get_node_status().wait_reason;
  }
};

SAFETY_RULE_TEST_F(RestartRuleTest, RevertedCopyBesideAnEmptyOneIsNoQuorum,
                   SafetyRule::kReplicaWatermarks) {
  revert_one_of_a_bare_majority(3, /*is_revert_witnessed=*/true);
  const SimulatedDisk::Snapshot current_disk = get_replica(0).disk.take_snapshot();
  destroy_disk(get_replica(0));
  start_machines_except({});
  ASSERT_FALSE(execute(Minitransaction().read(0, 0, 8)).committed);
  expect_refused_resume({&get_replica(0), &get_replica(1)}, WaitKind::kOldCopies);

  get_replica(0).kill();
  get_replica(0).disk.restore_snapshot(current_disk);
  start_machines_except({});
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(RestartRuleTest, ResumeIsRefusedBesideARevertedCopy) {
  revert_one_of_a_bare_majority(3, /*is_revert_witnessed=*/true);
  start_machines_except({&get_replica(0)});
  expect_refused_resume({&get_replica(0)}, WaitKind::kAbsentReplica);
}

TEST_F(RestartRuleTest, LateManagerBringsBackTheWatermarks) {
  start_cluster(3, 1, /*manager_count=*/3);
  increment_counter();
  world_.run_for(60s);
  machines_[4].kill();
  const std::array old_disks = {get_manager().disk.take_snapshot(),
                                get_replica(1).disk.take_snapshot()};
  increment_counter();
  world_.run_for(3s);
  get_replica(2).kill();
  increment_counter();
  cut_power();
  get_manager().disk.restore_snapshot(old_disks[0]);
  get_replica(1).disk.restore_snapshot(old_disks[1]);
  start_machines_except({&get_replica(0), &machines_[5]});
  start_machines_except({&get_replica(0)});
  expect_refused_resume({&get_replica(0)}, WaitKind::kAbsentReplica);
}

SAFETY_RULE_TEST_F(RestartRuleTest, TwoOfThreeReplicasWaitForTheThird, SafetyRule::kRestartQuorum) {
  revert_one_of_a_bare_majority(3, /*is_revert_witnessed=*/false);
  start_machines_except({&get_replica(0)});
  start_machines_except({});
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(RestartRuleTest, EmptyCopyDoesNotStandInForAnAbsentOne) {
  revert_one_of_a_bare_majority(4, /*is_revert_witnessed=*/false);
  destroy_disk(get_replica(2));
  start_machines_except({&get_replica(0)});
  start_machines_except({});
  EXPECT_EQ(read_counter(), 3);
}

// The parameter is the replica count.
class AbsentHostTest : public RestartRuleTest, public testing::WithParamInterface<size_t> {};

TEST_P(AbsentHostTest, RevertWithoutAWitnessLosesNothing) {
  revert_one_of_a_bare_majority(GetParam(), /*is_revert_witnessed=*/false);
  start_machines_except({&get_replica(0)});
  EXPECT_EQ(get_node_status().is_available, GetParam() > 3);
  start_machines_except({});
  EXPECT_EQ(read_counter(), 3);
}

TEST_P(AbsentHostTest, OnlyThreeReplicasWithOneOnThatHostNeedAResume) {
  constexpr NodeId kNodeCount = 24;
  constexpr size_t kHostCount = 12;
  start_cluster(GetParam(), kNodeCount, /*manager_count=*/3);
  Machines absent_machines = {&get_manager()};
  std::set<NodeId> affected_ids;
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    const NodeId next_id = (node_id + 1) % kNodeCount;
    ASSERT_TRUE(execute(Minitransaction().add(node_id, 0, 1).add(next_id, 0, 1)).committed);
    if (node_id % kHostCount >= GetParam()) continue;
    absent_machines.push_back(&get_replica(node_id % kHostCount, node_id));
    affected_ids.insert(node_id);
  }
  cut_power();
  start_machines_except(absent_machines);
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    const NodeStatus node = get_node_status(node_id);
    EXPECT_EQ(node.is_available, GetParam() > 3 || !affected_ids.contains(node_id))
        << node_id << ": " << node.wait_reason;
  }
  EXPECT_EQ(resume_without(absent_machines).ok(), GetParam() == 3);
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) EXPECT_EQ(read_counter(node_id), 2);
}

INSTANTIATE_TEST_SUITE_P(, AbsentHostTest, testing::Values(3, 4, 5, 6, 7));

// The followers alone make the update durable. The primary's disk returns without it.
TEST_F(RestartRuleTest, UpdateThatThePrimaryHasNotSyncedSurvivesAPowerFailure) {
  start_cluster(3, 2);
  for (const NodeId node_id : {0, 1}) get_replica(0, node_id).disk.set_stalled(true);
  const TransactionResult result = execute(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  ASSERT_TRUE(result.committed && result.durable);
  for (const NodeId node_id : {0, 1}) {
    const ReplicaStatus status = get_replica(0, node_id).get_status();
    ASSERT_TRUE(status.is_serving);
    ASSERT_LT(status.synced_lsn, status.persisted_lsn);
  }
  cut_power();
  for (const NodeId node_id : {0, 1}) {
    get_replica(0, node_id).disk.set_stalled(false);
    destroy_disk(get_replica(1 + node_id, node_id));
  }
  start_machines_except({});
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 1);
}

using ResumeTest = RestartRuleTest;

TEST_F(ResumeTest, WaiverEndsWithTheFailureEntry) {
  start_cluster(3);
  increment_counter();
  cut_power();
  start_machines_except({&get_replica(0)});
  ASSERT_EQ(resume_without({&get_replica(0)}).message(), "");
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(get_node_status().ballot, 2);
  EXPECT_EQ(get_failure_epoch(), 2);
  EXPECT_FALSE(get_node_status().replicas[0].is_declared_destroyed);
}

TEST_F(ResumeTest, WaiverEndsWhenAReplicaReconnects) {
  start_cluster(3);
  increment_counter();
  cut_power();
  start_machines_except({&get_replica(0)});
  world_.get_network().partition_hosts(get_replica(1).address, get_replica(2).address);
  ASSERT_EQ(resume_without({&get_replica(0)}).message(), "");
  get_replica(1).kill();
  world_.get_network().heal_partitions();
  start_machines_except({&get_replica(0)});
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kAbsentReplica);
}

TEST_F(ResumeTest, DiskThatReturnsWithALostUpdateStopsTheNode) {
  start_cluster(3);
  increment_counter();
  world_.run_for(60s);
  const SimulatedDisk::Snapshot old_disk = get_replica(1).disk.take_snapshot();
  for (TestMachine* machine : {&get_manager(), &get_replica(2)}) machine->kill();
  increment_counter();
  world_.run_for(2 * replica_options_.storage.scrub_interval);
  cut_power();
  get_replica(1).disk.restore_snapshot(old_disk);
  start_machines_except({&get_replica(0)});
  ASSERT_EQ(resume_without({&get_replica(0)}).message(), "");
  wait_until([&] { return get_node_status().is_available; });
  start_machines_except({});
  expect_refused_resume({&get_replica(0)}, WaitKind::kDataLoss);
}

// The destroyed replicas may have approved a move of the manager, and have elected another primary.
TEST_F(ResumeTest, NoSurvivorIsCompleteIfTheManagerMayHaveBeenReplaced) {
  start_cluster(3);
  increment_counter();
  get_manager().kill();
  for (const size_t index : {1, 2}) destroy_disk(get_replica(index));
  start_machines_except({});
  expect_refused_resume({&get_replica(1), &get_replica(2)}, WaitKind::kLostCopies);
  const StatusOr<SalvageResult> result = salvage_machines(world_, config_, machines_);
  ASSERT_EQ(result.status().message(), "");
  EXPECT_FALSE(result->plan.is_lossless());
  EXPECT_EQ(result->read_counter(), 1);
}

class SurvivorTest : public RestartRuleTest, public testing::WithParamInterface<ManagerProof> {};
INSTANTIATE_TEST_SUITE_P(, SurvivorTest,
                         testing::Values(ManagerProof::kEtcd, ManagerProof::kSecondNode));

TEST_P(SurvivorTest, RunningPrimaryIsACompleteSurvivor) {
  start_cluster(GetParam());
  increment_counter();
  get_manager().kill();
  increment_counter();
  for (const size_t index : {1, 2}) destroy_disk(get_replica(index));
  start_machines_except({});
  ASSERT_FALSE(get_node_status().is_available);
  EXPECT_FALSE(resume_without({&get_replica(1)}).ok());
  ASSERT_EQ(resume_without({&get_replica(1), &get_replica(2)}).message(), "");
  EXPECT_EQ(read_counter(), 2);
  expect_equal_images();
}

TEST_P(SurvivorTest, CopyIsACompleteSurvivorAfterAGracefulStop) {
  start_cluster(GetParam());
  increment_counter();
  stop_gracefully({&get_replica(0), &get_replica(1), &get_replica(2), &get_manager()});
  for (const size_t index : {1, 2}) destroy_disk(get_replica(index));
  start_machines_except({&get_replica(2)});
  ASSERT_EQ(resume_without({&get_replica(1), &get_replica(2)}).message(), "");
  EXPECT_EQ(read_counter(), 1);
}

// The reports are edited to those of replicas that commit the second update between two reports,
// and whose memory is then reverted to before the first.
TEST_P(SurvivorTest, FinalLsnOfARevertedPrimaryProvesNoCopyComplete) {
  start_cluster(GetParam());
  const Lsn reverted_lsn = get_replica(0).get_status().persisted_lsn;
  increment_counter();
  world_.run_for(60s);
  const Lsn reported_lsn = get_replica(2).get_status().persisted_lsn;
  get_replica(2).kill();
  world_.get_network().set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    std::optional<Report> report = decode_message<Report>(event.data);
    const bool is_of_first_node = event.source_host.starts_with("node0-");
    if (!report || !is_of_first_node || event.destination_host != get_manager().address)
      return {Bytes(event.data)};
    report->status.persisted_lsn = report->status.synced_lsn = report->status.last_lsn =
        report->end_lsn = report->watermark_lsn =
            report->status.has_primary ? reported_lsn : reverted_lsn;
    return {encode(Report::kType, *report)};
  });
  increment_counter();
  replace_client();
  stop_gracefully({&get_replica(0), &get_replica(1)});
  world_.run_for(1s);
  world_.get_network().set_message_editor({});
  for (const size_t index : {0, 1}) destroy_disk(get_replica(index));
  start_machines_except({});
  expect_refused_resume({&get_replica(0), &get_replica(1)}, WaitKind::kLostCopies);
}

SAFETY_RULE_TEST_F(ResumeTest, RunningFollowerIsNoCompleteSurvivor, SafetyRule::kCompleteSurvivor) {
  start_cluster(ManagerProof::kSecondNode);
  increment_counter();
  world_.run_for(60s);
  get_manager().kill();
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(2).address);
  increment_counter();
  replace_client();
  for (const size_t index : {0, 1}) destroy_disk(get_replica(index));
  start_machines_except({});
  expect_refused_resume({&get_replica(0), &get_replica(1)}, WaitKind::kLostCopies);
}

// Node 1 has not witnessed the failover. Its copies rule out a move of the managers, so only the
// loss of their state can refuse the survivor.
TEST_F(ResumeTest, SecondNodeMakesNoDeposedPrimaryASurvivorAfterALossOfManagerState) {
  start_cluster(3, 2, /*manager_count=*/3);
  increment_counter();
  for (const size_t index : {0, 1, 2}) get_replica(index, 1).kill();
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) isolate_machine(*machine);
  increment_counter();
  replace_client();
  for (const size_t index : {2, 3, 7, 8}) destroy_disk(machines_[index]);
  for (const TestMachine* machine : {&get_manager(), &get_replica(0)}) {
    world_.get_network().reset_connections(machine->address);
  }
  world_.get_network().heal_partitions();
  // In the second round, every manager has a copy of the remaining state.
  for (int round = 0; round < 2; ++round) {
    start_machines_except({});
    ASSERT_TRUE(get_replica(0).get_status().is_serving);
    expect_refused_resume({&get_replica(1), &get_replica(2)}, WaitKind::kLostCopies);
    for (const size_t index : {0, 7, 8}) machines_[index].kill();
  }
}

TEST_F(ResumeTest, DeposedPrimaryIsNoSurvivorBesideTheOnlyRemainingManagerState) {
  start_cluster(3, 1, /*manager_count=*/3);
  increment_counter();
  for (TestMachine* machine : {&get_manager(), &get_replica(0)}) isolate_machine(*machine);
  increment_counter();
  replace_client();
  for (size_t index = 2; index < machines_.size(); ++index) destroy_disk(machines_[index]);
  for (const TestMachine* machine : {&get_manager(), &get_replica(0)}) {
    world_.get_network().reset_connections(machine->address);
  }
  world_.get_network().heal_partitions();
  // In the second round, every manager has a copy of that state.
  for (int round = 0; round < 2; ++round) {
    start_machines_except({});
    ASSERT_TRUE(get_replica(0).get_status().is_serving);
    expect_refused_resume({&get_replica(1), &get_replica(2)}, WaitKind::kLostCopies);
    for (const size_t index : {0, 4, 5}) machines_[index].kill();
  }
}

}  // namespace
}  // namespace minitx
