// Moves of replicas through learners.
#include <tuple>

#include "control/former_addresses.h"
#include "manager/membership_changes.h"
#include "unit/replica/move_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

using MoveTest = MoveCluster;

TEST_F(MoveTest, SourceStaysAMemberUntilTheLearnerHasCopiedTheNode) {
  start_cluster(3);
  write_bulk_data();
  TestMachine& learner = request_move(2);
  world_.run_for(5s);
  EXPECT_EQ(get_node_status().config.replicas[2].address, get_replica(2).address);
  EXPECT_TRUE(is_following(get_node_status().replicas[2]));

  const Lsn persisted_lsn = get_replica(0).get_status().persisted_lsn;
  start_machine(learner);
  wait_for_step(MoveStep::kSwapped);
  EXPECT_GE(learner.get_status().synced_lsn, persisted_lsn);
  wait_until([&] { return !get_replica(2).fatal_error.ok(); });
  wait_until_healthy();
  EXPECT_EQ(get_node_status().config.replicas[2].address, learner.address);
  EXPECT_EQ(get_node_status().ballot, 1U);
}

TEST_F(MoveTest, MoveOfThePrimaryTakesOneElection) {
  start_cluster(3);
  TestMachine& learner = request_move(0);
  start_machine(learner);
  uint64_t commit_count = 0;
  for (; !learner.get_status().is_serving && commit_count < 1000; ++commit_count) {
    increment_counter();
    world_.run_for(7ms);
  }
  EXPECT_TRUE(learner.get_status().is_serving);
  EXPECT_EQ(get_node_status().ballot, 2U);
  EXPECT_EQ(read_counter(), commit_count);
}

TEST_F(MoveTest, LearnerDoesNotCompleteAMajority) {
  start_cluster(3);
  TestMachine& learner = request_move(2);
  get_replica(1).kill();
  get_replica(2).kill();
  start_machine(learner);
  wait_until([&] { return is_following(learner.get_status()); });
  Minitransaction transaction;
  transaction.write(0, 64, "data");
  EXPECT_FALSE(execute(transaction, {.timeout = 3s}).committed);
  EXPECT_FALSE(get_cluster_status().moves.at(0).move.is_paired);
}

SAFETY_RULE_TEST_F(MoveTest, UpdateThatOnlyTheSourceAcknowledgesDoesNotCommit,
                   SafetyRule::kPairedLearner) {
  start_cluster(3);
  TestMachine& learner = request_move(2);
  start_machine(learner);
  wait_for_step(MoveStep::kSwapped);
  for (const TestMachine* machine : {&get_replica(1), &learner}) {
    world_.get_network().partition_hosts(get_replica(0).address, machine->address);
  }
  // Replica 1 and the learner can now elect a primary that lacks this update.
  increment_counter();
  get_replica(0).kill();
  EXPECT_TRUE(world_.run_until([&] { return get_node_status().is_available; }, kTimeout));
  EXPECT_EQ(read_counter(), 1U);
}

TEST_F(MoveTest, MoveWhoseLearnerNeverStartsIsCanceled) {
  manager_options_.learner_timeout = 3s;
  start_cluster(3);
  TestMachine& learner = request_move(2);
  wait_for_step(MoveStep::kEnded);
  EXPECT_EQ(get_node_status().config.replicas[2].address, get_replica(2).address);
  EXPECT_EQ(execute_request(MoveReplica{0, get_replica(2).address, {learner.address}}).code(),
            StatusCode::kInvalidArgument);
  start_machine(learner);
  wait_until([&] { return learner.fatal_error.code() == StatusCode::kNotFound; });
}

TEST_F(MoveTest, NodeHasOneMoveAtATime) {
  start_cluster(3);
  request_move(2);
  EXPECT_TRUE(execute_request(MoveReplica{0, get_replica(2).address, {"new:1"}}).ok());
  EXPECT_EQ(execute_request(MoveReplica{0, get_replica(1).address, {"other:1"}}).code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(execute_request(ReplaceReplica{0, get_replica(1).address, {"new:1"}}).code(),
            StatusCode::kInvalidArgument);
}

TEST_F(MoveTest, ReplacementSupersedesTheMoveOfItsReplica) {
  start_cluster(3);
  request_move(2);
  ASSERT_TRUE(execute_request(ReplaceReplica{0, get_replica(2).address, {"other:1"}}).ok());
  EXPECT_TRUE(get_cluster_status().moves.empty());
}

TEST_F(MoveTest, SoleReplicaIsRefused) {
  start_cluster(1);
  EXPECT_EQ(execute_request(MoveReplica{0, get_replica(0).address, {"new:1"}}).code(),
            StatusCode::kFailedPrecondition);
}

TEST(MoveMergeTest, MergeKeepsTheLaterStep) {
  std::vector<Membership> steps = {{.version = 1, .nodes = {{4096, {{"a:1"}, {"b:1"}, {"c:1"}}}}}};
  const auto append_step = [&]() -> Membership& {
    steps.push_back(Membership(steps.back()));
    ++steps.back().version;
    return steps.back();
  };
  ASSERT_TRUE(change_membership(MoveReplica{0, "c:1", {"d:1"}}, append_step()).ok());
  append_step().moves[0].is_paired = true;
  move_replica(0, 2, {"d:1"}, append_step());
  end_move(0, append_step());
  for (size_t first = 0; first < steps.size(); ++first) {
    for (size_t second = 0; second < steps.size(); ++second) {
      EXPECT_EQ(encode(*merge_memberships(steps[first], steps[second])),
                encode(steps[std::max(first, second)]))
          << first << " " << second;
    }
  }
}

// The step, the index of the moved replica, and the index of the failing machine: the manager, a
// replica, or the destination.
class MoveFailureTest : public MoveCluster,
                        public testing::WithParamInterface<std::tuple<MoveStep, size_t, size_t>> {
 protected:
  TestMachine& reach_step() {
    const auto [step, replica_index, machine_index] = GetParam();
    start_cluster(3);
    increment_counter();
    start_machine(request_move(replica_index));
    wait_for_step(step);
    return machines_[machine_index];
  }
};

TEST_P(MoveFailureTest, NodeServesAfterOneFailure) {
  TestMachine& machine = reach_step();
  machine.lose_power();
  // The only manager is needed for the election that follows the move of a primary.
  if (!machine.node_id) start_machine(machine);
  increment_counter();
  world_.run_for(10s);
  increment_counter();
  EXPECT_EQ(read_counter(), 3U);
}

TEST_P(MoveFailureTest, MoveCompletesAfterTheLossOfOneDisk) {
  TestMachine& machine = reach_step();
  machine.lose_power();
  machine.disk.restore_snapshot();
  start_machine(machine);
  increment_counter();
  wait_until([&] {
    const ClusterStatus status = get_cluster_status();
    return !status.nodes.empty() && status.moves.empty() &&
           status.nodes[0].config.replicas[std::get<1>(GetParam())].address == "new:1";
  });
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 2U);
}

INSTANTIATE_TEST_SUITE_P(, MoveFailureTest,
                         testing::Combine(testing::Values(MoveStep::kStarted, MoveStep::kPaired,
                                                          MoveStep::kSwapped, MoveStep::kEnded),
                                          testing::Values(0, 2), testing::Range<size_t>(0, 5)));

}  // namespace
}  // namespace minitx
