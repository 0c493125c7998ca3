// What a forced recovery keeps, what it drops, and what an interrupted one leaves behind.
#include <gmock/gmock.h>

#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ForcedRecoveryTest : public TestCluster {
 protected:
  void kill_replicas() {
    for (TestMachine& machine : machines_) {
      if (machine.node_id) machine.kill();
    }
  }

  // Restarts the replicas of node 0, all but one on an empty disk.
  void lose_disks_except(size_t survivor_index) {
    kill_replicas();
    for (size_t index = 0; index < 3; ++index) {
      if (index != survivor_index) get_replica(index).disk.restore_snapshot();
      start_machine(get_replica(index));
    }
  }

  void force_recovery(NodeId node_id = 0) {
    wait_until_operator_is_needed(node_id);
    ASSERT_EQ(execute_request(ForceRecovery{node_id}).message(), "");
  }

  void wait_for_promotion(size_t index) {
    wait_until([&] { return get_replica(index).get_status().role == ReplicaRole::kPrimary; });
  }

  void replace_client() {
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
  }

  // Nodes 0 and 1 vote for an update, whose revocation only replicas 0 and 1 of node 0 persist.
  // Kills every server, and returns the disk of replica 1 from before the revocation.
  SimulatedDisk::Snapshot abort_update_and_crash() {
    start_cluster(3, 2);
    EXPECT_TRUE(execute(Minitransaction().add(0, 8, 1).add(1, 8, 1)).committed);
    world_.run_for(10s);
    get_manager().kill();
    SimulatedNetwork& network = world_.get_network();
    for (size_t index = 0; index < 9; ++index) {
      network.partition_hosts(get_replica(index / 3).address, get_replica(index % 3, 1).address);
    }
    network.block_link(get_replica(0, 1).address, client_process_.get_host_name());
    std::optional<TransactionResult> result;
    const auto store_result = [&](TransactionResult value) { result = std::move(value); };
    coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = 1s},
                          store_result);
    world_.run_for(100ms);
    network.block_link(client_process_.get_host_name(), get_replica(0, 1).address);
    get_replica(2).kill();
    SimulatedDisk::Snapshot old_disk = get_replica(1).disk.take_snapshot();
    wait_until([&] { return result.has_value(); });
    EXPECT_EQ(result->status.code(), StatusCode::kAborted);

    kill_replicas();
    replace_client();
    network.heal_partitions();
    return old_disk;
  }
};

TEST_F(ForcedRecoveryTest, IntactMajorityKeepsAnUpdateWhoseVotesAreOpen) {
  start_cluster(3, 2);
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  kill_replicas();
  replace_client();
  for (const NodeId node_id : {0, 1}) {
    for (const size_t index : {0, 1}) start_machine(get_replica(index, node_id));
  }
  for (const NodeId node_id : {0, 1}) force_recovery(node_id);
  EXPECT_EQ(read_counter(0), 1);
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(ForcedRecoveryTest, ProofOfAnAbandonedTermAbortsNoUpdateWhoseVotesAreOpen) {
  start_cluster(3, 2);
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  kill_replicas();
  replace_client();
  std::vector<SimulatedDisk::Snapshot> snapshots;
  for (TestMachine& machine : machines_) snapshots.push_back(machine.disk.take_snapshot());
  const auto restart_on_snapshots = [&] {
    for (TestMachine& machine : machines_) machine.kill();
    for (size_t index = 0; index < machines_.size(); ++index) {
      machines_[index].disk.restore_snapshot(snapshots[index]);
      start_machine(machines_[index]);
    }
  };
  restart_on_snapshots();
  for (const NodeId node_id : {0, 1}) ASSERT_EQ(read_counter(node_id), 1);
  // The votes stay open until the client's proofs have stopped both nodes.
  SimulatedNetwork& network = world_.get_network();
  for (size_t index = 0; index < 9; ++index) {
    network.partition_hosts(get_replica(index / 3).address, get_replica(index % 3, 1).address);
  }
  restart_on_snapshots();
  for (const NodeId node_id : {0, 1}) force_recovery(node_id);
  network.heal_partitions();
  world_.run_for(10s);
  replace_client();
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 1);
}

TEST_F(ForcedRecoveryTest, ReusedBallotAbortsNoUpdateOnTheCurrentDisks) {
  const auto crash_and_take_snapshots = [&] {
    std::vector<SimulatedDisk::Snapshot> snapshots;
    for (TestMachine& machine : machines_) {
      machine.kill();
      snapshots.push_back(machine.disk.take_snapshot());
    }
    replace_client();
    return snapshots;
  };
  const auto start_on_snapshots = [&](const std::vector<SimulatedDisk::Snapshot>& snapshots) {
    for (size_t index = 0; index < machines_.size(); ++index) {
      machines_[index].disk.restore_snapshot(snapshots[index]);
      start_machine(machines_[index]);
    }
    world_.run_for(10s);
  };
  start_cluster(3, 2);
  const auto old_disks = crash_and_take_snapshots();
  start_on_snapshots(old_disks);
  const TransactionResult result = execute(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  ASSERT_TRUE(result.committed && result.durable);
  auto current_disks = crash_and_take_snapshots();
  // The manager issues the update's ballot again, and keeps its disk from that run.
  start_on_snapshots(old_disks);
  current_disks.front() = crash_and_take_snapshots().front();
  start_on_snapshots(current_disks);
  for (const NodeId node_id : {0, 1}) {
    ASSERT_THAT(get_node_status(node_id).wait_reason, testing::HasSubstr("reused_ballot"));
    force_recovery(node_id);
  }
  world_.run_for(10s);
  replace_client();
  const uint64_t counter = read_counter(0);
  EXPECT_EQ(read_counter(1), counter);
  EXPECT_LE(counter, 1);
  EXPECT_KNOWN_BUG("SCOPE3", EXPECT_EQ(counter, 1));
}

TEST_F(ForcedRecoveryTest, RecoveryFromTwoOldDisksAcceptsTheLoss) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  const std::array old_disks = {get_replica(0).disk.take_snapshot(),
                                get_replica(1).disk.take_snapshot()};
  get_manager().kill();
  increment_counter();
  kill_replicas();
  start_machine(get_manager());
  for (const size_t index : {0, 1}) {
    get_replica(index).disk.restore_snapshot(old_disks[index]);
    start_machine(get_replica(index));
  }
  force_recovery();
  wait_until([&] { return get_node_status().is_available; });
  EXPECT_EQ(execute(Minitransaction().add(0, 0, 1)).status.message(), "");
  start_machine(get_replica(2));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 2);
}

// The parameter is ForceRecovery::has_old_disks.
class LostRevocationTest : public ForcedRecoveryTest, public testing::WithParamInterface<bool> {};

TEST_P(LostRevocationTest, AbortedUpdateDoesNotCommit) {
  const SimulatedDisk::Snapshot old_disk = abort_update_and_crash();
  get_replica(1).disk.restore_snapshot(old_disk);
  for (TestMachine& machine : machines_) {
    if (&machine != &get_replica(0)) start_machine(machine);
  }
  wait_until_operator_is_needed();
  ASSERT_EQ(execute_request(ForceRecovery{.has_old_disks = GetParam()}).message(), "");
  const uint64_t counter = read_counter();
  if (GetParam()) {
    EXPECT_EQ(counter, 0);
  } else {
    EXPECT_KNOWN_BUG("FORCE1", EXPECT_EQ(counter, 0));
  }
}

INSTANTIATE_TEST_SUITE_P(, LostRevocationTest, testing::Bool());

TEST_F(ForcedRecoveryTest, ManagerCrashAfterThePromotionCommitsNoAbortedUpdate) {
  abort_update_and_crash();
  for (const size_t index : {0, 1}) get_replica(index).disk.restore_snapshot();
  for (TestMachine& machine : machines_) start_machine(machine);
  force_recovery();
  wait_for_promotion(2);
  get_manager().lose_power();
  start_machine(get_manager());
  wait_until_healthy();
  EXPECT_EQ(read_counter(0), 0);
  EXPECT_EQ(read_counter(1), 0);
}

TEST_F(ForcedRecoveryTest, ReconnectedClientClosesTheVotesOfARevokedAttempt) {
  start_cluster(1, 2);
  ASSERT_TRUE(execute(Minitransaction().add(0, 8, 1).add(1, 8, 1)).committed);
  get_manager().kill();
  SimulatedNetwork& network = world_.get_network();
  network.partition_hosts(get_replica(0).address, get_replica(0, 1).address);
  network.block_link(get_replica(0, 1).address, client_process_.get_host_name());
  world_.schedule_task(100ms, [&] {
    network.block_link(client_process_.get_host_name(), get_replica(0, 1).address);
  });
  ASSERT_EQ(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = 1s}).status.code(),
            StatusCode::kAborted);
  get_replica(0).kill();
  network.get_options().reset_after_partition_probability = 1;
  network.heal_partitions();
  ASSERT_TRUE(execute(Minitransaction().add(1, 8, 1)).committed);
  EXPECT_EQ(get_replica(0, 1).get_status().lock_count, 0);
}

TEST_F(ForcedRecoveryTest, TwoRecoveriesFromOneBallotGetDifferentBallots) {
  start_cluster(3);
  increment_counter();
  kill_replicas();
  for (const size_t index : {1, 2}) start_machine(get_replica(index));
  force_recovery();
  increment_counter();
  const Ballot abandoned_ballot = get_node_status().ballot;
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  start_machine(get_replica(0));
  for (TestMachine* machine : {&get_manager(), &get_replica(2)}) {
    machine->disk.restore_snapshot();
    start_machine(*machine);
  }
  force_recovery();
  wait_until([&] { return get_node_status().is_available; });
  EXPECT_GT(get_node_status().ballot, abandoned_ballot);
}

TEST_F(ForcedRecoveryTest, WaitingNodeWithARunningPrimaryCanBeForced) {
  start_cluster(3);
  increment_counter();
  get_replica(2).kill();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) machine->kill();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) start_machine(*machine);
  world_.run_for(20s);
  force_recovery();
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ForcedRecoveryTest, ElectionWaitsForASlowReplicaWithABetterLog) {
  start_cluster(5);
  get_replica(0).kill();
  increment_counter();
  kill_replicas();
  for (const size_t index : {2, 3}) get_replica(index).disk.restore_snapshot();
  for (const size_t index : {0, 1, 2, 3}) start_machine(get_replica(index));
  wait_until_operator_is_needed();
  get_replica(1).process->pause();
  ASSERT_TRUE(execute_request(ForceRecovery{0}).ok());
  world_.run_for(200ms);
  get_replica(1).process->resume();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ForcedRecoveryTest, LossAcceptanceIsStoredBeforeThePromotion) {
  start_cluster(3);
  increment_counter();
  lose_disks_except(2);
  force_recovery();
  wait_for_promotion(2);
  get_manager().lose_power();
  start_machine(get_manager());
  wait_until_healthy();
  EXPECT_GT(get_manager().manager->get_failure_log().get_accepted_ballot(0), 1);
}

TEST_F(ForcedRecoveryTest, InterruptedRecoveryDoesNotAdmitOlderDisks) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  world_.run_for(3s);
  lose_disks_except(2);
  force_recovery();
  wait_for_promotion(2);
  kill_replicas();
  for (size_t index = 0; index < 3; ++index) {
    get_replica(index).disk.restore_snapshot(old_disk);
    start_machine(get_replica(index));
  }
  wait_until_operator_is_needed();
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("the data directory is old"));
}

class DeposedPrimaryTest : public ForcedRecoveryTest {
 protected:
  // Replica 0 stops with an update in its log that the client then learns to be aborted.
  DeposedPrimaryTest() {
    start_cluster(3);
    increment_counter();
    for (const size_t index : {1, 2}) {
      world_.get_network().partition_hosts(get_replica(0).address, get_replica(index).address);
    }
    const TransactionResult result = execute(Minitransaction().add(0, 0, 100), {.timeout = 50ms});
    EXPECT_EQ(result.status.code(), StatusCode::kOutcomeUnknown);
    get_replica(0).kill();
    std::optional<TransactionResult> outcome;
    coordinator_->get_outcome(session_id_, result.transaction_id, 10s,
                              [&](TransactionResult value) { outcome = std::move(value); });
    wait_until([&] { return outcome.has_value(); });
    EXPECT_EQ(outcome->status.code(), StatusCode::kAborted);
    world_.get_network().heal_partitions();
  }
};

TEST_F(DeposedPrimaryTest, ForcedRecoveryDoesNotApplyAnAbortedUpdate) {
  lose_disks_except(0);
  force_recovery();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(DeposedPrimaryTest, AbortOutlastsEveryCopyOfItsFailureEntry) {
  coordinator_.reset();
  get_manager().kill();
  get_manager().disk.restore_snapshot();
  lose_disks_except(0);
  start_machine(get_manager());
  force_recovery();
  replace_client();
  const uint64_t counter = read_counter();
  EXPECT_KNOWN_BUG("REP8", EXPECT_EQ(counter, 1));
}

TEST_F(ForcedRecoveryTest, EntryOfAnOldDiskTruncatesNoDurableUpdate) {
  start_cluster(1);
  const auto swap_disk = [&](const SimulatedDisk::Snapshot& snapshot) {
    get_replica(0).kill();
    SimulatedDisk::Snapshot previous_snapshot = get_replica(0).disk.take_snapshot();
    get_replica(0).disk.restore_snapshot(snapshot);
    start_machine(get_replica(0));
    return previous_snapshot;
  };
  increment_counter();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  get_manager().kill();
  increment_counter();
  replace_client();
  const SimulatedDisk::Snapshot current_disk = swap_disk(old_disk);
  start_machine(get_manager());
  wait_until_healthy();
  swap_disk(current_disk);
  force_recovery();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ForcedRecoveryTest, ReplicaOfAnInterruptedRecoveryCompletesAMajority) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  kill_replicas();
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(1).address);
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  force_recovery();
  wait_for_promotion(0);
  world_.run_for(100ms);
  get_replica(0).kill();
  world_.get_network().heal_partitions();
  start_machine(get_replica(2));
  increment_counter();
  get_replica(2).kill();
  start_machine(get_replica(0));
  increment_counter();
}

TEST_F(ForcedRecoveryTest, SharedTermThatNeverServedIsNoDivergence) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  const auto restart_two_replicas = [&] {
    kill_replicas();
    for (const size_t index : {0, 1}) start_machine(get_replica(index));
  };
  restart_two_replicas();
  force_recovery();
  wait_until([&] { return get_lsn_ballot(get_replica(0).get_status().synced_lsn) > 1; });
  restart_two_replicas();
  wait_until(
      [&] { return get_manager().manager->get_failure_log().find_latest_entry(0)->ballot > 1; });
  restart_two_replicas();
  force_recovery();
  increment_counter();
}

TEST_F(ForcedRecoveryTest, PausedPrimaryOfAnAbandonedRecoveryOverwritesNothing) {
  start_cluster(3);
  increment_counter();
  kill_replicas();
  const std::array old_disks = {get_manager().disk.take_snapshot(),
                                get_replica(1).disk.take_snapshot()};
  get_replica(1).disk.restore_snapshot();
  for (const size_t index : {1, 2}) start_machine(get_replica(index));
  force_recovery();
  increment_counter();
  get_replica(2).process->pause();
  coordinator_.reset();
  for (TestMachine* machine : {&get_manager(), &get_replica(1)}) {
    machine->lose_power();
    machine->disk.restore_snapshot(old_disks[machine->node_id.has_value()]);
    start_machine(*machine);
  }
  start_machine(get_replica(0));
  force_recovery();
  replace_client();
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 100)).committed);
  // It reaches replica 0 while it still counts replica 1 as connected.
  for (const TestMachine* machine : {&get_manager(), &get_replica(1)}) {
    world_.get_network().partition_hosts(get_replica(2).address, machine->address);
  }
  world_.get_network().partition_hosts(get_replica(0).address, get_manager().address);
  const Ballot ballot = get_node_status().ballot;
  get_replica(2).process->resume();
  world_.run_for(1s);
  EXPECT_EQ(get_lsn_ballot(get_replica(0).get_status().last_lsn), ballot);
  world_.get_network().heal_partitions();
  world_.run_for(10s);
  if (get_node_status().needs_operator) force_recovery();
  EXPECT_EQ(read_counter(), 101);
}

TEST_F(ForcedRecoveryTest, RevertedRecoveryDoesNotWinAgainstAMajority) {
  start_cluster(3);
  increment_counter();
  kill_replicas();
  std::vector<SimulatedDisk::Snapshot> snapshots;
  for (TestMachine& machine : machines_) snapshots.push_back(machine.disk.take_snapshot());
  for (const size_t index : {1, 2}) start_machine(get_replica(index));
  force_recovery();
  increment_counter();
  const SimulatedDisk::Snapshot abandoned_disk = get_replica(2).disk.take_snapshot();
  coordinator_.reset();
  for (size_t index = 0; index < machines_.size(); ++index) {
    machines_[index].kill();
    machines_[index].disk.restore_snapshot(snapshots[index]);
    start_machine(machines_[index]);
  }
  wait_until_healthy();
  replace_client();
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 100)).committed);
  kill_replicas();
  get_replica(2).disk.restore_snapshot(abandoned_disk);
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index));
  force_recovery();
  EXPECT_EQ(read_counter(), 101);
}

// Replica 1 is down with one history, while the others and the manager continue a second that does
// not know of it. The parameters: whether each began with a forced recovery or with a restart, and
// the number of ballots of the first.
class DivergedHistoryTest : public ForcedRecoveryTest,
                            public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  DivergedHistoryTest() {
    const auto [is_forced, ballot_count] = GetParam();
    start_cluster(3);
    increment_counter();
    std::vector<SimulatedDisk::Snapshot> snapshots;
    for (TestMachine& machine : machines_) {
      const bool is_lost =
          is_forced && (&machine == &get_replica(1) || &machine == &get_replica(2));
      snapshots.push_back(is_lost ? SimulatedDisk::Snapshot() : machine.disk.take_snapshot());
    }
    start_history(snapshots);
    for (int count = 1; count < ballot_count; ++count) {
      increment_counter();
      restart_replicas();
    }
    for (int count = 0; count < 30; ++count) increment_counter();
    world_.run_for(10s);
    abandoned_disk_ = get_replica(1).disk.take_snapshot();
    start_history(snapshots);
    EXPECT_TRUE(execute(Minitransaction().add(0, 0, 100)).committed);
    get_replica(1).kill();
    get_replica(1).disk.restore_snapshot(abandoned_disk_);
  }

  void start_history(const std::vector<SimulatedDisk::Snapshot>& snapshots) {
    coordinator_.reset();
    for (TestMachine& machine : machines_) machine.kill();
    for (size_t index = 0; index < machines_.size(); ++index) {
      machines_[index].disk.restore_snapshot(snapshots[index]);
      start_machine(machines_[index]);
    }
    if (std::get<0>(GetParam())) force_recovery();
    wait_until_healthy();
    replace_client();
  }

  void restart_replicas() {
    kill_replicas();
    for (size_t index = 0; index < 3; ++index) start_machine(get_replica(index));
  }

  void expect_second_history_after_recovery() {
    world_.run_for(3s);
    force_recovery();
    wait_until_healthy();
    EXPECT_EQ(read_counter(), 101);
    expect_equal_images();
  }

  SimulatedDisk::Snapshot abandoned_disk_;
};

TEST_P(DivergedHistoryTest, ReturningReplicaDoesNotJoinTheOtherHistory) {
  start_machine(get_replica(1));
  expect_second_history_after_recovery();
}

TEST_P(DivergedHistoryTest, HistoryOfTheMajorityWinsAfterARestart) {
  restart_replicas();
  expect_second_history_after_recovery();
}

TEST_P(DivergedHistoryTest, OperatorChoosesIfNoHistoryHasAMajority) {
  get_replica(2).kill();
  get_replica(2).disk.restore_snapshot();
  restart_replicas();
  world_.run_for(3s);
  EXPECT_THAT(execute_request(ForceRecovery{0}).message(), testing::HasSubstr("diverged"));
  lose_disks_except(0);
  expect_second_history_after_recovery();
}

INSTANTIATE_TEST_SUITE_P(, DivergedHistoryTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 3)));

using LaterAbandonedBallotTest = DivergedHistoryTest;

TEST_P(LaterAbandonedBallotTest, NoticeListsNoSurvivingUpdate) {
  for (const size_t index : {0, 2}) get_replica(index).disk.stall_for(90ms);
  ASSERT_FALSE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).durable);
  start_machine(get_replica(1));
  force_recovery();
  wait_until_healthy();
  EXPECT_FALSE(coordinator_->get_rollback_notice(session_id_).has_value());
  replace_client();
  EXPECT_EQ(read_counter(), 102);
}

INSTANTIATE_TEST_SUITE_P(, LaterAbandonedBallotTest,
                         testing::Combine(testing::Bool(), testing::Values(3)));

// The parameter is the number of ballots of the abandoned history.
class AbandonedHistoryTest : public ForcedRecoveryTest, public testing::WithParamInterface<int> {};

TEST_P(AbandonedHistoryTest, ReturningReplicaDoesNotReplaceLaterUpdates) {
  start_cluster(3);
  get_replica(0).kill();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  for (int count = 1; count < GetParam(); ++count) {
    kill_replicas();
    for (size_t index = 0; index < 3; ++index) start_machine(get_replica(index));
    wait_until_healthy();
    increment_counter();
  }
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  get_replica(0).disk.restore_snapshot(old_disk);
  start_machine(get_replica(0));
  for (TestMachine* machine : {&get_manager(), &get_replica(2)}) {
    machine->disk.restore_snapshot();
    start_machine(*machine);
  }
  force_recovery();
  replace_client();
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(execute(Minitransaction().add(0, 0, 100).write(0, 8 + count, "x")).committed);
  }

  kill_replicas();
  for (size_t index = 0; index < 3; ++index) start_machine(get_replica(index));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 500);
  expect_equal_images();
}

INSTANTIATE_TEST_SUITE_P(, AbandonedHistoryTest, testing::Values(1, 3));

}  // namespace
}  // namespace minitx
