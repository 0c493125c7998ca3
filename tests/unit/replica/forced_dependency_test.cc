// What the other nodes and the sessions do with the dependents of records that a forced node lacks.
#include <gmock/gmock.h>

#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ForcedDependencyTest : public TestCluster {
 protected:
  ~ForcedDependencyTest() override { coordinator_.reset(); }

  void start_three_nodes(size_t replica_count = 1) {
    start_cluster(replica_count, 3);
    coordinator_ =
        std::make_unique<Coordinator>(config_, application_process_, application_process_);
    session_id_ = coordinator_->create_session({});
    execute(Minitransaction().add(0, 8, 1).add(1, 8, 1).add(2, 8, 1));
    world_.run_for(10s);
    old_disk_ = get_replica(0).disk.take_snapshot();
  }

  // Returns the ids of early `updates`, which node 0 persists only 50 ms later.
  std::vector<TransactionId> execute_early(const std::vector<Minitransaction>& updates) {
    for (TestMachine& machine : machines_) {
      if (machine.node_id == NodeId{0}) machine.disk.stall_for(50ms);
    }
    std::vector<TransactionId> ids;
    for (const Minitransaction& update : updates) {
      const TransactionResult result = execute(update, {Acknowledgment::kEarly});
      EXPECT_TRUE(result.committed && !result.durable);
      ids.push_back(result.transaction_id);
    }
    return ids;
  }

  // Node 1 sees the dependency of an update of nodes 1 and 2 persisted, and node 2 crashes first.
  void crash_node2_with_a_speculative_commit() {
    execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1).add(2, 0, 1)});
    world_.run_for(20ms);
    get_replica(0, 2).kill();
    world_.run_for(3s);
  }

  void revert_node0() {
    get_replica(0).kill();
    get_replica(0).disk.restore_snapshot(old_disk_);
    start_machine(get_replica(0));
  }

  void force_recovery(const ForceRecovery& request = {}) {
    wait_until_operator_is_needed();
    ASSERT_EQ(execute_request(request).message(), "");
    wait_until([&] { return get_node_status().is_available; });
  }

  void revert_node0_without_the_client() {
    SimulatedNetwork& network = world_.get_network();
    for (const TestMachine& machine : machines_) {
      network.partition_hosts(application_process_.get_host_name(), machine.address);
    }
    world_.run_for(3s);
    revert_node0();
    force_recovery();
    network.get_options().reset_after_partition_probability = 1;
    network.heal_partitions();
    wait_until([&] { return coordinator_->get_failure_epoch() == get_failure_epoch(); });
  }

  std::vector<TransactionId> acknowledge_notice() {
    wait_until([&] { return coordinator_->get_rollback_notice(session_id_).has_value(); });
    const RollbackNotice notice = *coordinator_->get_rollback_notice(session_id_);
    EXPECT_TRUE(coordinator_->acknowledge_rollback(session_id_, notice.failure_epoch).ok());
    return notice.transaction_ids;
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

TEST_F(ForcedDependencyTest, ForcedRecoverySplitsNoUpdateOfOtherNodes) {
  start_three_nodes();
  crash_node2_with_a_speculative_commit();
  revert_node0();
  force_recovery();
  start_machine(get_replica(0, 2));
  wait_until_healthy();
  EXPECT_EQ(read_counter(1), 1);
  EXPECT_EQ(read_counter(2), 1);
}

TEST_F(ForcedDependencyTest, NodesAgreeAlthoughTheOnlyWitnessWasDown) {
  start_three_nodes();
  get_manager().kill();
  crash_node2_with_a_speculative_commit();
  get_replica(0, 1).kill();
  revert_node0();
  start_machine(get_manager());
  force_recovery({.has_old_disks = true});
  for (const NodeId node_id : {1, 2}) start_machine(get_replica(0, node_id));
  wait_until_healthy();
  EXPECT_EQ(read_counter(1), 1);
  EXPECT_EQ(read_counter(2), 1);
}

TEST_F(ForcedDependencyTest, UpdateStaysIfOnlyItsClientHasSeenItDurable) {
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
  force_recovery();
  world_.run_for(1s);
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(ForcedDependencyTest, UpdateStaysIfNoServerKnowsThatTheLastDiskLags) {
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
  force_recovery();
  const uint64_t counter = read_counter(1);
  EXPECT_KNOWN_BUG("NODE1", EXPECT_EQ(counter, 1));
}

TEST_F(ForcedDependencyTest, NodesAgreeIfOnlyAnAbsentNodeKnowsThatTheLastDiskLags) {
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
  coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
  session_id_ = coordinator_->create_session({});
  start_machine(get_manager());
  for (const NodeId node_id : {0, 2}) start_node(node_id);
  wait_until_operator_is_needed();
  world_.run_for(5s);
  EXPECT_THAT(execute_request(ForceRecovery{0}).message(), testing::HasSubstr("absent_node_id=1"));
  start_node(1);
  world_.run_for(5s);
  force_recovery();
  wait_until_healthy();
  ASSERT_EQ(read_counter(1), 1);
  EXPECT_EQ(read_counter(2), 1);
}

// The parameter is whether the operator overrides the wait.
class PausedWitnessTest : public ForcedDependencyTest, public testing::WithParamInterface<bool> {};

TEST_P(PausedWitnessTest, RecoveryFromTheLastDiskWaitsForAnAttachedNodeThatDoesNotAnswer) {
  start_three_nodes(3);
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  for (const size_t index : {0, 1}) get_replica(index).disk.restore_snapshot();
  for (const size_t index : {0, 1, 2}) start_machine(get_replica(index));
  world_.run_for(3s);
  for (const size_t index : {0, 1, 2}) get_replica(index, 1).process->pause();
  ASSERT_EQ(execute_request(ForceRecovery{0}).message(), "");
  world_.run_for(10s);
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("the replicas of node 1"));
  if (GetParam()) {
    force_recovery({.ignores_absent_nodes = true});
  } else {
    for (const size_t index : {0, 1, 2}) get_replica(index, 1).process->resume();
  }
  increment_counter();
}

INSTANTIATE_TEST_SUITE_P(, PausedWitnessTest, testing::Bool());

TEST_F(ForcedDependencyTest, ClientLearnsOfTheAcceptanceAfterItsManagerLostPower) {
  start_three_nodes();
  get_manager().kill();
  increment_counter();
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
  force_recovery();
  get_result_code();
  world_.run_for(1s);
  EXPECT_EQ(get_result_code(), StatusCode::kOk);
}

TEST_F(ForcedDependencyTest, NoticeAfterAForcedRecoveryListsNoSurvivingUpdate) {
  start_three_nodes();
  const std::vector<TransactionId> ids =
      execute_early({Minitransaction().add(0, 0, 1), Minitransaction().add(1, 0, 1)});
  revert_node0_without_the_client();
  EXPECT_THAT(acknowledge_notice(), testing::ElementsAre(ids[0]));
  EXPECT_EQ(wait_until_durable(), StatusCode::kOk);
  EXPECT_EQ(read_counter(0), 0);
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(ForcedDependencyTest, IncompleteUpdateIsReportedNeitherUndoneNorDurable) {
  start_three_nodes();
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  revert_node0_without_the_client();
  EXPECT_EQ(execute(Minitransaction().add(1, 0, 1)).status.code(), StatusCode::kDataLoss);
  EXPECT_EQ(wait_until_durable(), StatusCode::kDataLoss);
  ASSERT_EQ(wait_until_durable(), StatusCode::kOk);
  EXPECT_EQ(read_counter(1), 1);
}

// The parameter is whether another node is absent.
class CurrentLastDiskTest : public ForcedDependencyTest,
                            public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(, CurrentLastDiskTest, testing::Bool());

TEST_P(CurrentLastDiskTest, LastDiskWithEveryPersistedRecordCausesAnOrdinaryRollback) {
  start_three_nodes(3);
  if (GetParam()) {
    for (const size_t index : {0, 1, 2}) get_replica(index, 2).kill();
  }
  const std::vector<TransactionId> ids =
      execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  world_.run_for(5ms);
  for (const size_t index : {1, 2}) {
    get_replica(index).kill();
    get_replica(index).disk.restore_snapshot();
    start_machine(get_replica(index));
  }
  revert_node0();
  force_recovery({.ignores_absent_nodes = GetParam()});
  EXPECT_EQ(acknowledge_notice(), ids);
  EXPECT_EQ(read_counter(1), 0);
}

TEST_F(ForcedDependencyTest, RecoveryOnCurrentDisksLeavesNoOutcomeUnknown) {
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
  force_recovery();
  wait_until([&] { return result.has_value(); });
  EXPECT_TRUE(result->committed) << result->status.message();
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 1);
}

TEST_F(ForcedDependencyTest, OperatorCanReleaseTheLocksThatAwaitALostNode) {
  start_three_nodes();
  get_replica(0).lose_power();
  coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1).add(1, 0, 1), {},
                        [](const TransactionResult&) {});
  wait_until([&] { return get_replica(0, 1).get_status().lock_count == 1; });
  application_process_.lose_power();
  get_replica(0).disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  start_machine(get_replica(0));
  wait_until_operator_is_needed();
  EXPECT_EQ(execute_request(ForceRecovery{0}).code(), StatusCode::kFailedPrecondition);
  force_recovery({.is_node_lost = true});
  wait_until([&] { return get_replica(0, 1).get_status().lock_count == 0; });
}

TEST_F(ForcedDependencyTest, OperatorCanReleaseTheBytesThatDependOnALostNode) {
  start_three_nodes();
  execute_early({Minitransaction().add(0, 0, 1).add(1, 0, 1)});
  get_replica(0).lose_power();
  session_id_ = coordinator_->create_session({});
  ASSERT_FALSE(execute(Minitransaction().read(1, 0, 8), {.timeout = 1s}).status.ok());
  get_replica(0).disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  start_machine(get_replica(0));
  force_recovery({.is_node_lost = true});
  EXPECT_EQ(read_counter(0), 0);
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(ForcedDependencyTest, NodeWithARecordCannotBeDeclaredLost) {
  start_three_nodes();
  increment_counter();
  world_.run_for(3s);
  revert_node0();
  wait_until_operator_is_needed();
  EXPECT_THAT(execute_request(ForceRecovery{.is_node_lost = true}).message(),
              testing::HasSubstr("last_lsn="));
}

}  // namespace
}  // namespace minitx
