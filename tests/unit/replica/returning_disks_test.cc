// What happens to the open votes after a cluster has served from reverted disks.
#include <gmock/gmock.h>

#include "unit/known_bugs.h"
#include "unit/replica/recovery_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class ReturningDisksTest : public RecoveryCluster {
 protected:
  explicit ReturningDisksTest(size_t replica_count = 3, size_t node_count = 2) {
    start_cluster(replica_count, node_count);
  }

  // The votes of the last update are still open on return.
  void update_both_nodes(int update_count = 1) {
    for (int count = 0; count < update_count; ++count) {
      const TransactionResult result = execute(Minitransaction().add(0, 0, 1).add(1, 0, 1));
      ASSERT_TRUE(result.committed && result.durable);
    }
    for (const NodeId node_id : {0, 1}) wait_until_synced(0, node_id);
  }

  // The manager and both nodes have stored the persisted LSNs on return.
  void write_witnessed_updates() {
    update_both_nodes(20);
    world_.run_for(3s);
  }

  void connect_client() {
    ASSERT_TRUE(execute(Minitransaction().add(0, 8, 1).add(1, 8, 1)).committed);
    world_.run_for(10s);
  }

  // Both nodes vote. They do not reach each other, and the client lacks the vote of node 1.
  void start_blocked_update() {
    SimulatedNetwork& network = world_.get_network();
    partition_nodes();
    network.block_link(get_replica(0, 1).address, client_process_.get_host_name());
    coordinator_->execute(
        session_id_, Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = 1s},
        [this](TransactionResult result) { blocked_result_ = std::move(result); });
    world_.run_for(100ms);
    network.block_link(client_process_.get_host_name(), get_replica(0, 1).address);
  }

  // Returns the disks from before the revocation on node 0, whose LSN the manager has stored.
  Snapshots revoke_update() {
    connect_client();
    start_blocked_update();
    Snapshots disks = take_snapshots();
    world_.run_for(5s);
    EXPECT_EQ(blocked_result_.status.code(), StatusCode::kAborted);
    return disks;
  }

  SalvageChoices choose_first_replicas() {
    return {.chosen_addresses = {get_replica(0, 0).address, get_replica(0, 1).address}};
  }

  static void expect_counters(const SalvageResult& result, uint64_t expected) {
    for (const NodeId node_id : {0, 1}) EXPECT_EQ(result.read_counter(node_id), expected);
  }

  void expect_salvage_keeps_the_update() {
    expect_counters(salvage_after_refusal(choose_first_replicas()), 1);
  }

  // The disks do not show the abort, so the salvage must name the attempt, and abort it on request.
  void expect_salvage_reports_the_update(uint64_t previous_counter = 0) {
    SalvageChoices choices = choose_first_replicas();
    const SalvageResult default_result = salvage_after_refusal(choices);
    EXPECT_EQ(default_result.read_counter(0), default_result.read_counter(1));
    // The report also has the commits that a failure entry of the other history has lost.
    const std::vector<AttemptReport>& attempts = default_result.plan.attempts;
    EXPECT_THAT(attempts,
                testing::Each(testing::Field(&AttemptReport::kind, AttemptDoubt::kUndecided)));
    choices.aborts_undecided = true;
    const SalvageResult result = salvage_cluster(choices);
    EXPECT_EQ(result.plan.attempts.size(), attempts.size());
    EXPECT_EQ(std::ranges::count(result.plan.attempts, false, &AttemptReport::is_applied), 1);
    expect_counters(result, previous_counter);
  }

  uint64_t read_equal_counters() {
    const uint64_t counter = read_counter(0);
    EXPECT_EQ(read_counter(1), counter);
    return counter;
  }

  TransactionResult blocked_result_;
};

// Two histories start from one snapshot. The parameters: whether the cluster kept running after the
// snapshot, and the number of restarts in the first and in the second history.
class ReusedBallotTest : public ReturningDisksTest,
                         public testing::WithParamInterface<std::tuple<bool, int, int>> {
 protected:
  // The history at `kept_index` ends with open votes. The other one has longer ballots.
  std::array<Snapshots, 2> create_histories(size_t kept_index) {
    const auto [is_live, first_restart_count, second_restart_count] = GetParam();
    const Snapshots old_disks = take_snapshots();
    if (is_live) {
      EXPECT_TRUE(execute(Minitransaction().add(0, 8, 1).add(1, 8, 1)).committed);
    }
    std::array histories = {crash_cluster(), old_disks};
    for (const size_t index : {0, 1}) {
      const int restart_count = index == 0 ? first_restart_count : second_restart_count;
      for (int count = 0; count < restart_count; ++count) {
        start_on_snapshots(histories[index]);
        if (index != kept_index) write_witnessed_updates();
        if (count + 1 == restart_count) update_both_nodes();
        histories[index] = crash_cluster();
      }
    }
    return histories;
  }
};

TEST_P(ReusedBallotTest, ManagerOfTheOtherHistoryAbortsNoDurableUpdate) {
  auto [disks, other_disks] = create_histories(/*kept_index=*/0);
  disks[0] = other_disks[0];
  start_on_snapshots(disks);
  // The manager then reads its persisted LSN together with the entries of both histories.
  start_on_snapshots(crash_cluster());
  expect_salvage_keeps_the_update();
}

TEST_P(ReusedBallotTest, HostOfTheOtherHistoryAbortsNoDurableUpdate) {
  auto [other_disks, disks] = create_histories(/*kept_index=*/1);
  for (const size_t index : {2, 5}) disks[index] = other_disks[index];
  start_on_snapshots(disks);
  expect_salvage_keeps_the_update();
}

TEST_P(ReusedBallotTest, WitnessOfTheSameHistoryMakesTheNodeIncomplete) {
  const auto [old_disks, other_disks] = create_histories(/*kept_index=*/0);
  start_on_snapshots(old_disks);
  const Snapshots incomplete_disks = take_snapshots();
  write_witnessed_updates();
  Snapshots disks = crash_cluster();
  disks[0] = other_disks[0];
  for (const size_t index : {1, 2, 3}) disks[index] = incomplete_disks[index];
  start_on_snapshots(disks);
  ASSERT_THAT(get_node_status().wait_reason, testing::HasSubstr("reused_ballot"));
  EXPECT_FALSE(salvage_after_refusal(choose_first_replicas()).plan.nodes[0].is_complete());
}

// The servers have the same evidence as in ManagerOfTheOtherHistoryAbortsNoDurableUpdate.
TEST_P(ReusedBallotTest, RevokedUpdateWithoutAWitnessDoesNotCommit) {
  const auto [old_disks, other_disks] = create_histories(/*kept_index=*/0);
  start_on_snapshots(old_disks);
  const uint64_t counter = read_equal_counters();
  Snapshots disks = revoke_update();
  crash_cluster();
  disks[0] = other_disks[0];
  world_.get_network().heal_partitions();
  start_on_snapshots(disks);
  expect_salvage_reports_the_update(counter);
}

INSTANTIATE_TEST_SUITE_P(, ReusedBallotTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 3),
                                          testing::Values(1, 3)));

TEST_F(ReturningDisksTest, LossInAnEarlierBallotAbortsNoLaterUpdate) {
  const Snapshots old_disks = take_snapshots();
  write_witnessed_updates();
  const Snapshots lost_disks = crash_cluster();
  start_on_snapshots(old_disks);
  update_both_nodes();
  Snapshots disks = crash_cluster();
  disks[0] = lost_disks[0];
  start_on_snapshots(disks);
  expect_salvage_keeps_the_update();
}

// The servers have the same evidence as in the previous test, but the client has an abort.
TEST_F(ReturningDisksTest, RevokedVoteAfterAnEarlierLossDoesNotCommit) {
  const Snapshots old_disks = take_snapshots();
  write_witnessed_updates();
  const Snapshots lost_disks = crash_cluster();
  start_on_snapshots(old_disks);
  Snapshots disks = revoke_update();
  crash_cluster();
  disks[0] = lost_disks[0];
  world_.get_network().heal_partitions();
  start_on_snapshots(disks);
  expect_salvage_reports_the_update();
}

TEST_F(ReturningDisksTest, RevokedVoteOfAnEarlierBallotDoesNotCommit) {
  const Snapshots old_disks = revoke_update();
  const Snapshots lost_disks = crash_cluster();
  start_on_snapshots(old_disks);
  for (const NodeId node_id : {0, 1}) {
    ASSERT_TRUE(execute(Minitransaction().add(node_id, 8, 1)).committed);
  }
  Snapshots disks = crash_cluster();
  disks[0] = lost_disks[0];
  world_.get_network().heal_partitions();
  start_on_snapshots(disks);
  expect_salvage_reports_the_update();
}

TEST_F(ReturningDisksTest, LaterBallotOfOldDisksAbortsNoUpdateOnTheCurrentDisks) {
  const Snapshots old_disks = take_snapshots();
  update_both_nodes();
  Snapshots disks = crash_cluster();
  start_on_snapshots(old_disks);
  disks[0] = crash_cluster()[0];
  start_on_snapshots(disks);
  expect_salvage_keeps_the_update();
}

// The servers have the same evidence as in the previous test, but the client has an abort.
TEST_F(ReturningDisksTest, UpdateThatALaterBallotOfOldDisksAbortedDoesNotCommit) {
  connect_client();
  const Snapshots old_disks = take_snapshots();
  world_.get_network().block_link(get_replica(0).address, client_process_.get_host_name());
  start_blocked_update();
  for (TestMachine& machine : machines_) machine.kill();
  Snapshots disks = take_snapshots();
  wait_until([&] { return blocked_result_.status.code() == StatusCode::kOutcomeUnknown; });
  world_.get_network().get_options().reset_after_partition_probability = 1;
  world_.get_network().heal_partitions();
  start_on_snapshots(old_disks);
  coordinator_->get_outcome(
      session_id_, blocked_result_.transaction_id, kTimeout,
      [this](TransactionResult result) { blocked_result_ = std::move(result); });
  wait_until([&] { return blocked_result_.status.code() == StatusCode::kAborted; });
  disks[0] = crash_cluster()[0];
  start_on_snapshots(disks);
  expect_salvage_reports_the_update();
}

// The parameter is the time in ms between an update of both nodes and its overwrite on node 1.
class UnloggedWatermarkTest : public ReturningDisksTest, public testing::WithParamInterface<int> {};

TEST_P(UnloggedWatermarkTest, OldDisksOfAnotherNodeUndoNoDurableOverwrite) {
  write_witnessed_updates();
  const Snapshots old_disks = take_snapshots();
  get_manager().kill();
  const Bytes first_value = encode(uint64_t{100});
  const Bytes second_value = encode(uint64_t{200});
  ASSERT_TRUE(
      execute(Minitransaction().add(0, 0, 1).write(1, 0, first_value), {Acknowledgment::kEarly})
          .committed);
  world_.run_for(GetParam() * 1ms);
  ASSERT_TRUE(execute(Minitransaction().write(1, 0, second_value)).committed);
  Snapshots disks = crash_cluster();
  for (const size_t index : {1, 2, 3}) disks[index] = old_disks[index];
  start_on_snapshots(disks);
  const uint64_t counter = read_counter(1);
  if (GetParam() == 0) {
    // Node 1 has logged the overwrite before it received the watermark, so no witness is left.
    EXPECT_KNOWN_BUG("KB7(a)", EXPECT_EQ(counter, 200));
  } else {
    EXPECT_EQ(counter, 200);
    EXPECT_TRUE(get_node_status(0).needs_operator);
  }
}

INSTANTIATE_TEST_SUITE_P(, UnloggedWatermarkTest, testing::Values(0, 1, 5, 10, 30));

class PartialWatermarkTest : public ReturningDisksTest {
 protected:
  PartialWatermarkTest() : ReturningDisksTest(1, 3) {}

  // Node 1 overwrites a commit that awaits only the slow node. The cluster then crashes. Returns
  // its disks, with an old one for `old_node_id`.
  Snapshots overwrite_commit(NodeId old_node_id, NodeId slow_node_id) {
    get_replica(0, slow_node_id).disk.get_options().sync_latency = {4ms, 4ms};
    for (const NodeId node_id : {0, 2}) {
      const Minitransaction update = Minitransaction().add(node_id, 8, 1).add(1, 8, 1);
      EXPECT_TRUE(execute(update, {Acknowledgment::kEarly}).committed);
    }
    world_.run_for(3s);
    const SimulatedDisk::Snapshot old_disk = get_replica(0, old_node_id).disk.take_snapshot();
    const Minitransaction update = Minitransaction().add(0, 0, 1).write(1, 0, "first").add(2, 0, 1);
    EXPECT_TRUE(execute(update, {Acknowledgment::kEarly}).committed);
    world_.run_for(2ms);
    session_id_ = coordinator_->create_session({});
    EXPECT_TRUE(execute(Minitransaction().write(1, 0, "later").write(1, 64, "later")).committed);
    Snapshots disks = crash_cluster();
    disks[1 + old_node_id] = old_disk;
    return disks;
  }

  void expect_refusal_and_a_whole_overwrite() {
    expect_refusal(2);
    const SalvageResult result = salvage_cluster();
    for (const size_t offset : {0, 64}) EXPECT_EQ(result.images[1].substr(offset, 5), "later");
  }

  Bytes read_value(uint64_t offset) {
    const TransactionResult result = execute(Minitransaction().read(1, offset, 5));
    EXPECT_TRUE(result.committed);
    return result.committed ? result.reads[0] : Bytes();
  }
};

TEST_F(PartialWatermarkTest, OldDiskTearsNoOverwriteOfACommitThatAwaitsAThirdNode) {
  start_on_snapshots(overwrite_commit(0, 2));
  EXPECT_EQ(read_value(0), "later");
  EXPECT_EQ(read_value(64), "later");
}

TEST_F(PartialWatermarkTest, OldDiskWaitsForTheWitnessAndTearsNoOverwrite) {
  const Snapshots disks = overwrite_commit(2, 0);
  isolate_machine(get_replica(0, 1));
  start_on_snapshots(disks);
  wait_until_operator_is_needed(2);
  world_.run_for(3s);
  world_.get_network().heal_partitions();
  world_.run_for(10s);
  EXPECT_EQ(read_value(64), "later");
  EXPECT_EQ(read_value(0), "later");
  expect_refusal_and_a_whole_overwrite();
}

// The operator is wrong: the disk of the witness is not destroyed.
SAFETY_RULE_TEST_F(PartialWatermarkTest, ResumeWithoutTheWitnessTearsNoOverwrite,
                   SafetyRule::kKeptDependents) {
  const Snapshots disks = overwrite_commit(2, 0);
  isolate_machine(get_replica(0, 1));
  start_on_snapshots(disks);
  ASSERT_EQ(resume_without({&get_replica(0, 1)}).message(), "");
  world_.run_for(3s);
  world_.get_network().heal_partitions();
  world_.run_for(10s);
  EXPECT_EQ(read_value(64), "later");
  EXPECT_THAT(execute(Minitransaction().read(1, 0, 5)).status.message(),
              testing::HasSubstr("lost_node_id=2"));
  expect_refusal_and_a_whole_overwrite();
}

}  // namespace
}  // namespace minitx
