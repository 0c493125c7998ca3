// An update that its client has seen aborted, after the disks with that outcome are lost.
#include <gmock/gmock.h>

#include "unit/known_bugs.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class LostAbortTest : public RecoveryCluster {
 protected:
  // Nodes 0 and 1 vote for an update, whose revocation only replicas 0 and 1 of node 0 persist.
  // Kills every server, and returns the disk of replica 1 from before the revocation.
  SimulatedDisk::Snapshot abort_update_and_crash(bool is_manager_a_witness) {
    start_cluster(3, 2);
    EXPECT_TRUE(execute(Minitransaction().add(0, 8, 1).add(1, 8, 1)).committed);
    world_.run_for(10s);
    if (!is_manager_a_witness) get_manager().kill();
    SimulatedNetwork& network = world_.get_network();
    partition_nodes();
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

    if (is_manager_a_witness) world_.run_for(3s);
    crash_cluster();
    network.heal_partitions();
    return old_disk;
  }

  // Replica 0 is destroyed, and replica 1 is reverted.
  void restart_without_the_revocation(bool is_manager_a_witness) {
    const SimulatedDisk::Snapshot old_disk = abort_update_and_crash(is_manager_a_witness);
    get_replica(0).disk.restore_snapshot();
    get_replica(1).disk.restore_snapshot(old_disk);
    start_all_except_first_replica();
  }

  void start_all_except_first_replica() {
    for (TestMachine& machine : machines_) {
      if (&machine != &get_replica(0)) start_machine(machine);
    }
  }

  void expect_refusal_and_an_undecided_attempt() {
    const SalvageResult default_result = salvage_after_refusal();
    EXPECT_THAT(default_result.plan.attempts, testing::ElementsAre(testing::Field(
                                                  &AttemptReport::kind, AttemptDoubt::kUndecided)));
    EXPECT_EQ(default_result.read_counter(0), default_result.read_counter(1));
    const SalvageResult result = salvage_cluster({.aborts_undecided = true});
    for (const NodeId node_id : {0, 1}) EXPECT_EQ(result.read_counter(node_id), 0);
  }
};

TEST_F(LostAbortTest, RevertedDiskWithAWitnessCommitsNoAbortedUpdate) {
  restart_without_the_revocation(/*is_manager_a_witness=*/true);
  expect_refusal_and_an_undecided_attempt();
}

TEST_F(LostAbortTest, RevertedDiskWithoutAWitnessCommitsNoAbortedUpdate) {
  restart_without_the_revocation(/*is_manager_a_witness=*/false);
  expect_resume({&get_replica(0)});
  const uint64_t counter = read_counter();
  EXPECT_KNOWN_BUG("FORCE1", EXPECT_EQ(counter, 0));
}

TEST_F(LostAbortTest, ManagerCrashAfterThePromotionCommitsNoAbortedUpdate) {
  abort_update_and_crash(/*is_manager_a_witness=*/false);
  start_all_except_first_replica();
  expect_resume({&get_replica(0)});
  wait_until([&] { return get_replica(1).get_status().role == ReplicaRole::kPrimary; });
  get_manager().lose_power();
  start_machine(get_manager());
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 0);
}

TEST_F(LostAbortTest, LastDiskCommitsNoAbortedUpdate) {
  abort_update_and_crash(/*is_manager_a_witness=*/false);
  for (const size_t index : {0, 1}) get_replica(index).disk.restore_snapshot();
  for (TestMachine& machine : machines_) start_machine(machine);
  expect_refusal();
  get_manager().lose_power();
  start_machine(get_manager());
  expect_refusal_and_an_undecided_attempt();
}

TEST_F(LostAbortTest, SalvageOfTheLastDiskAppliesNoAbortedUpdate) {
  abort_update_and_crash(/*is_manager_a_witness=*/false);
  for (const size_t index : {0, 1}) get_replica(index).disk.restore_snapshot();
  const SalvageResult result = salvage_cluster();
  ASSERT_EQ(result.plan.attempts.size(), 1);
  EXPECT_KNOWN_BUG("SALV1", EXPECT_EQ(result.read_counter(), 0));
}

class DeposedPrimaryTest : public RecoveryCluster {
 protected:
  // Only the aborted update writes this offset, which identifies it in a salvage report.
  static constexpr uint64_t kMarkerOffset = 64;

  // Replica 0 stops with an update in its log that the client then learns to be aborted.
  DeposedPrimaryTest() {
    start_cluster(3);
    increment_counter();
    for (const size_t index : {1, 2}) {
      world_.get_network().partition_hosts(get_replica(0).address, get_replica(index).address);
    }
    const TransactionResult result =
        execute(Minitransaction().add(0, 0, 100).add(0, kMarkerOffset, 1), {.timeout = 50ms});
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

TEST_F(DeposedPrimaryTest, SalvageDoesNotApplyAnAbortedUpdate) {
  lose_disks_except(0);
  EXPECT_EQ(salvage_after_refusal().read_counter(), 1);
}

// No surviving disk knows of the abort, so the salvage can only report the update as undecided.
TEST_F(DeposedPrimaryTest, NodeWithoutAnyCopyOfItsFailureEntryServesNoAbortedUpdate) {
  coordinator_.reset();
  get_manager().kill();
  get_manager().disk.restore_snapshot();
  lose_disks_except(0);
  start_machine(get_manager());
  expect_refusal();
  replace_client();
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8)).committed);
  const SalvagePlan plan = salvage_cluster().plan;
  EXPECT_FALSE(plan.nodes[0].is_complete());
  const auto writes_marker = testing::Contains(testing::Field(&NodeRange::offset, kMarkerOffset));
  EXPECT_THAT(plan.attempts, testing::Contains(testing::AllOf(
                                 testing::Field(&AttemptReport::kind, AttemptDoubt::kUndecided),
                                 testing::Field(&AttemptReport::ranges, writes_marker))));
}

}  // namespace
}  // namespace minitx
