// What the other nodes and the sessions do with the dependents of records that a node has lost.
#include <gmock/gmock.h>

#include "unit/replica/late_witness.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class LostDependencyTest : public RecoveryCluster {
 protected:
  ~LostDependencyTest() override { coordinator_.reset(); }

  void start_three_nodes(size_t replica_count = 1) {
    start_cluster(replica_count, 3);
    coordinator_ =
        std::make_unique<Coordinator>(config_, application_process_, application_process_);
    session_id_ = coordinator_->create_session({});
    execute(Minitransaction().add(0, 8, 1).add(1, 8, 1).add(2, 8, 1));
    world_.run_for(10s);
    old_disk_ = get_replica(0).disk.take_snapshot();
  }

  // Commits early `updates`, which node 0 persists only 50 ms later.
  void execute_early(const std::vector<Minitransaction>& updates) {
    for (TestMachine& machine : machines_) {
      if (machine.node_id == NodeId{0}) machine.disk.stall_for(50ms);
    }
    for (const Minitransaction& update : updates) {
      const TransactionResult result = execute(update, {Acknowledgment::kEarly});
      EXPECT_TRUE(result.committed && !result.durable);
    }
  }

  // Node 1 sees the dependency of an update of nodes 1 and 2 persisted, and node 2 crashes first.
  void crash_node2_with_a_speculative_commit() {
    execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1).add(2, 0, 1)});
    world_.run_for(20ms);
    get_replica(0, 2).kill();
    world_.run_for(3s);
  }

  void revert_node0() { restart_on_snapshot(get_replica(0), old_disk_); }

  void expect_refusal_and_update_on(std::initializer_list<NodeId> node_ids) {
    const SalvageResult result = salvage_after_refusal();
    for (const NodeId node_id : node_ids) EXPECT_EQ(result.read_counter(node_id), 1) << node_id;
  }

  void revert_node0_without_the_client() {
    SimulatedNetwork& network = world_.get_network();
    for (const TestMachine& machine : machines_) {
      network.partition_hosts(application_process_.get_host_name(), machine.address);
    }
    world_.run_for(3s);
    revert_node0();
    expect_refusal();
    network.get_options().reset_after_partition_probability = 1;
    network.heal_partitions();
    world_.run_for(10s);
  }

  StatusCode wait_until_durable() {
    std::optional<Status> result;
    coordinator_->wait_until_durable(session_id_, 10s,
                                     [&](const Status& status) { result = status; });
    wait_until([&] { return result.has_value(); });
    return result->code();
  }

  // Unlike `client_process_`, which sends the operator's requests, it is cut off.
  SimulatedProcess application_process_{world_, "application"};
  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(LostDependencyTest, SalvageSplitsNoUpdateOfOtherNodes) {
  start_three_nodes();
  crash_node2_with_a_speculative_commit();
  revert_node0();
  expect_refusal();
  start_machine(get_replica(0, 2));
  expect_refusal_and_update_on({1, 2});
}

TEST_F(LostDependencyTest, NodesAgreeAlthoughTheOnlyWitnessWasDown) {
  start_three_nodes();
  get_manager().kill();
  crash_node2_with_a_speculative_commit();
  get_replica(0, 1).kill();
  revert_node0();
  start_machine(get_manager());
  wait_until_operator_is_needed();
  for (const NodeId node_id : {1, 2}) start_machine(get_replica(0, node_id));
  expect_refusal_and_update_on({1, 2});
}

TEST_F(LostDependencyTest, UpdateStaysIfOnlyItsClientHasSeenItDurable) {
  start_three_nodes();
  for (const TestMachine* machine : {&get_manager(), &get_replica(0, 1)}) {
    increment_counter();
    world_.run_for(1500ms);
    world_.get_network().partition_hosts(get_replica(0).address, machine->address);
  }
  execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1)});
  ASSERT_EQ(wait_until_durable(), StatusCode::kOk);
  get_replica(0).lose_power();
  world_.get_network().get_options().reset_after_partition_probability = 1;
  world_.get_network().heal_partitions();
  revert_node0();
  expect_refusal_and_update_on({1});
}

TEST_F(LostDependencyTest, UpdateStaysIfNoServerKnowsThatTheLastDiskLags) {
  start_three_nodes(3);
  SimulatedNetwork& network = world_.get_network();
  get_replica(2).kill();
  get_manager().kill();
  network.partition_hosts(get_replica(0).address, get_replica(0, 1).address);
  execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1)});
  ASSERT_EQ(wait_until_durable(), StatusCode::kOk);
  for (const size_t index : {0, 1}) {
    get_replica(index).lose_power();
    get_replica(index).disk.restore_snapshot();
  }
  network.get_options().reset_after_partition_probability = 1;
  network.heal_partitions();
  start_machine(get_manager());
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index));
  expect_refusal_and_update_on({1});
}

TEST_F(LostDependencyTest, NodesAgreeIfOnlyAnAbsentNodeKnowsThatTheLastDiskLags) {
  start_three_nodes(3);
  const auto kill_node = [&](NodeId node_id) {
    for (const size_t index : {0, 1, 2}) get_replica(index, node_id).kill();
  };
  const auto start_node = [&](NodeId node_id) {
    for (const size_t index : {0, 1, 2}) start_machine(get_replica(index, node_id));
  };
  get_replica(2).kill();
  get_manager().kill();
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1).add(2, 0, 1)});
  world_.run_for(20ms);
  kill_node(2);
  world_.run_for(1s);
  for (const NodeId node_id : {0, 1}) kill_node(node_id);
  for (const size_t index : {0, 1}) get_replica(index).disk.restore_snapshot();
  replace_client();
  start_machine(get_manager());
  for (const NodeId node_id : {0, 2}) start_node(node_id);
  expect_refusal();
  start_node(1);
  expect_refusal_and_update_on({1, 2});
}

// The parameter is whether the operator names that node too.
class PausedWitnessTest : public LostDependencyTest, public testing::WithParamInterface<bool> {};

TEST_P(PausedWitnessTest, ResumeWaitsForAnAttachedNodeThatDoesNotAnswer) {
  start_three_nodes(3);
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  wait_until_operator_is_needed();
  for (const size_t index : {0, 1, 2}) get_replica(index, 1).process->pause();
  const Status refusal = resume_without({&get_replica(2)});
  EXPECT_EQ(refusal.code(), StatusCode::kFailedPrecondition);
  EXPECT_NE(refusal.message().find(get_replica(0, 1).address), std::string::npos);
  wait_until_operator_is_needed();
  if (GetParam()) {
    expect_resume({&get_replica(2), &get_replica(0, 1), &get_replica(1, 1), &get_replica(2, 1)});
  } else {
    for (const size_t index : {0, 1, 2}) get_replica(index, 1).process->resume();
    expect_resume({&get_replica(2)});
  }
  increment_counter();
}

INSTANTIATE_TEST_SUITE_P(, PausedWitnessTest, testing::Bool());

TEST_F(LostDependencyTest, DataLossOutlastsAPowerFailureOfTheManager) {
  start_three_nodes();
  get_manager().kill();
  increment_counter();
  pause_beyond_client_poll(world_, application_process_);
  revert_node0();
  start_machine(get_manager());
  world_.run_for(10s);
  const auto get_result_code = [&] {
    return execute(Minitransaction().read(0, 0, 8)).status.code();
  };
  ASSERT_EQ(get_result_code(), StatusCode::kDataLoss);
  get_manager().lose_power();
  for (const NodeId node_id : {0, 2}) get_replica(0, node_id).lose_power();
  start_machine(get_manager());
  start_machine(get_replica(0));
  expect_refusal();
  EXPECT_EQ(get_result_code(), StatusCode::kDataLoss);
  EXPECT_EQ(salvage_after_refusal().read_counter(), 0);
}

TEST_F(LostDependencyTest, NoNoticeListsASurvivingUpdate) {
  start_three_nodes();
  execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1)});
  revert_node0_without_the_client();
  EXPECT_NE(wait_until_durable(), StatusCode::kOk);
  EXPECT_FALSE(coordinator_->get_rollback_notice(session_id_).has_value());
  const SalvageResult result = salvage_after_refusal();
  EXPECT_EQ(result.read_counter(0), 0);
  EXPECT_EQ(result.read_counter(1), 1);
}

TEST_F(LostDependencyTest, IncompleteUpdateIsReportedNeitherUndoneNorDurable) {
  start_three_nodes();
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  revert_node0_without_the_client();
  EXPECT_FALSE(execute(Minitransaction().read(1, 0, 8)).committed);
  EXPECT_NE(wait_until_durable(), StatusCode::kOk);
  EXPECT_FALSE(coordinator_->get_rollback_notice(session_id_).has_value());
  expect_refusal_and_update_on({1});
}

// The parameter is whether another node is absent.
class CurrentLastDiskTest : public LostDependencyTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, CurrentLastDiskTest, testing::Bool());

TEST_P(CurrentLastDiskTest, LastDiskWithEveryPersistedRecordIsNotProvablyComplete) {
  start_three_nodes(3);
  if (GetParam()) {
    for (const size_t index : {0, 1, 2}) get_replica(index, 2).kill();
  }
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  world_.run_for(5ms);
  for (const size_t index : {1, 2}) {
    get_replica(index).kill();
    get_replica(index).disk.restore_snapshot();
    start_machine(get_replica(index));
  }
  revert_node0();
  // The vote of node 0 may have been persisted on the two lost disks.
  const SalvageResult result = salvage_after_refusal();
  EXPECT_THAT(result.plan.attempts,
              testing::ElementsAre(
                  testing::Field(&AttemptReport::missing_node_ids, testing::ElementsAre(0))));
  EXPECT_EQ(result.read_counter(0, 8), 1);
}

TEST_F(LostDependencyTest, ResumeOnCurrentDisksLeavesNoOutcomeUnknown) {
  start_three_nodes();
  SimulatedNetwork& network = world_.get_network();
  network.block_link(get_replica(0).address, application_process_.get_host_name());
  get_replica(0).disk.stall_for(1s);
  std::optional<TransactionResult> result;
  coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = 100s},
                        [&](TransactionResult value) { result = std::move(value); });
  // The resolvers commit on the unpersisted vote of node 0.
  world_.run_for(500ms);
  ASSERT_EQ(get_replica(0, 1).get_status().lock_count, 0);
  get_replica(0, 2).kill();
  revert_node0();
  network.heal_partitions();
  expect_resume({&get_replica(0, 2)});
  wait_until([&] { return result.has_value(); });
  EXPECT_TRUE(result->committed) << result->status.message();
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 1);
}

TEST_F(LostDependencyTest, SalvageClosesTheVotesThatAwaitALostNode) {
  start_three_nodes();
  get_replica(0).lose_power();
  coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1).add(1, 0, 1), {},
                        [](const TransactionResult&) {});
  wait_until([&] { return get_replica(0, 1).get_status().lock_count == 1; });
  application_process_.lose_power();
  get_replica(0).disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  start_machine(get_replica(0));
  EXPECT_EQ(salvage_after_refusal({.zeroed_node_ids = {0}}).read_counter(1), 0);
  EXPECT_EQ(salvage_machines(world_, config_, machines_).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(LostDependencyTest, SalvageKeepsTheBytesThatDependOnALostNode) {
  start_three_nodes();
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  get_replica(0).lose_power();
  session_id_ = coordinator_->create_session({});
  ASSERT_FALSE(execute(Minitransaction().read(1, 0, 8), {.timeout = 1s}).status.ok());
  get_replica(0).disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  start_machine(get_replica(0));
  const SalvageResult result = salvage_after_refusal({.zeroed_node_ids = {0}});
  EXPECT_EQ(result.read_counter(0), 0);
  EXPECT_EQ(result.read_counter(1), 1);
}

TEST_F(LostDependencyTest, NodeWithARecordCannotBeZeroed) {
  start_three_nodes();
  increment_counter();
  world_.run_for(3s);
  revert_node0();
  expect_refusal();
  EXPECT_FALSE(salvage_machines(world_, config_, machines_, {.zeroed_node_ids = {0}}).ok());
}

}  // namespace
}  // namespace minitx
