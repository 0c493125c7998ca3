// What a client confirms to the nodes, and what it concludes after a forced recovery.
#include "control/control_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ClientOutcomeTest : public TestCluster {
 protected:
  ClientOutcomeTest() {
    start_cluster(1, 2);
    coordinator_ =
        std::make_unique<Coordinator>(config_, application_process_, application_process_);
    session_id_ = coordinator_->create_session({});
    execute(make_increments());
    world_.run_for(5s);
    old_disk_ = get_replica(0).disk.take_snapshot();
  }
  ~ClientOutcomeTest() override { coordinator_.reset(); }

  static Minitransaction make_increments() { return Minitransaction().add(0, 0, 1).add(1, 0, 1); }

  uint64_t get_statistic(NodeId node_id, const std::string& name) {
    for (const Statistic& statistic : get_replica(0, node_id).get_status().statistics) {
      if (statistic.name == name) return statistic.value;
    }
    throw std::out_of_range("no such statistic: name=" + name);
  }

  void start_transaction(const Minitransaction& transaction,
                         Acknowledgment ack = Acknowledgment::kDurable) {
    coordinator_->execute(session_id_, transaction, {.ack = ack, .timeout = 100s},
                          [this](TransactionResult result) { result_ = std::move(result); });
  }

  void set_client_blocked(const TestMachine& machine, bool is_blocked) {
    const std::string& client_host = application_process_.get_host_name();
    if (is_blocked) return world_.get_network().partition_hosts(client_host, machine.address);
    world_.get_network().unblock_link(client_host, machine.address);
    world_.get_network().unblock_link(machine.address, client_host);
  }

  // Waits until the nodes have committed without the client, and forces node 0 from `old_disk_`.
  void lose_commit_on_node0() {
    world_.run_for(3s);
    ASSERT_EQ(get_statistic(1, "commit_count"), 2);
    get_replica(0).kill();
    get_replica(0).disk.restore_snapshot(old_disk_);
    start_machine(get_replica(0));
    wait_until_operator_is_needed();
    ASSERT_TRUE(execute_request(ForceRecovery{0}).ok());
    wait_until_healthy();
  }

  void expect_unknown_outcome_and_one_commit() {
    wait_until([&] { return result_.has_value(); });
    EXPECT_EQ(result_->status.code(), StatusCode::kOutcomeUnknown);
    EXPECT_EQ(read_counter(1), 2);
  }

  // Leaves the counter of node 0 locked, starts `waiter`, and commits updates of other bytes.
  void expect_confirmations_beside(const Minitransaction& waiter) {
    SimulatedProcess process(world_, "other_client");
    Coordinator other(config_, process, process);
    const SessionId session_id = other.create_session({});
    other.execute(session_id, make_increments(), {}, [](const TransactionResult&) {});
    world_.run_for(5s);
    get_replica(0, 1).process->pause();
    other.execute(session_id, make_increments(), {}, [](const TransactionResult&) {});
    wait_until([&] { return get_statistic(0, "open_vote_count") == 1; });
    process.pause();

    start_transaction(waiter);
    for (int index = 0; index < 100; ++index) {
      ASSERT_TRUE(execute(Minitransaction().read(0, 4096, 4096).add(0, 8, 1)).committed);
    }
    ASSERT_FALSE(result_);
    EXPECT_LT(get_statistic(0, "kept_outcome_count"), 10);
  }

  // Unlike `client_process_`, which sends the operator's requests, it is cut off.
  SimulatedProcess application_process_{world_, "application"};
  SimulatedDisk::Snapshot old_disk_;
  std::optional<TransactionResult> result_;
};

TEST_F(ClientOutcomeTest, IdleClientConfirmsItsResults) {
  ASSERT_TRUE(execute(Minitransaction().read(0, 4096, 1024).add(0, 8, 1)).committed);
  world_.run_for(1s);
  EXPECT_EQ(get_statistic(0, "kept_outcome_count"), 0);
}

TEST_F(ClientOutcomeTest, WaitingReadDelaysNoConfirmation) {
  expect_confirmations_beside(Minitransaction().read(0, 0, 8));
}

TEST_F(ClientOutcomeTest, WaitingUpdateDelaysNoConfirmation) {
  expect_confirmations_beside(Minitransaction().write(0, 0, "a"));
}

TEST_F(ClientOutcomeTest, AbortByAForcedNodeCausesNoRetry) {
  start_transaction(make_increments());
  wait_until([&] {
    return get_statistic(0, "open_vote_count") + get_statistic(1, "open_vote_count") == 2;
  });
  for (const TestMachine& machine : machines_) set_client_blocked(machine, true);
  lose_commit_on_node0();
  set_client_blocked(get_replica(0, 0), false);
  set_client_blocked(get_manager(), false);
  world_.run_for(10s);
  set_client_blocked(get_replica(0, 1), false);
  expect_unknown_outcome_and_one_commit();
}

TEST_F(ClientOutcomeTest, VoteLostInAForcedRecoveryCausesNoRetry) {
  world_.get_network().block_link(get_replica(0, 1).address, application_process_.get_host_name());
  get_replica(0).disk.stall_for(3ms);
  start_transaction(make_increments(), Acknowledgment::kEarly);
  wait_until([&] { return get_statistic(0, "open_vote_count") == 1; });
  world_.run_for(1ms);
  for (const TestMachine& machine : machines_) set_client_blocked(machine, true);
  lose_commit_on_node0();
  set_client_blocked(get_manager(), false);
  world_.run_for(10s);
  world_.get_network().heal_partitions();
  expect_unknown_outcome_and_one_commit();
}

TEST_F(ClientOutcomeTest, ForcedRecoveryDuringTheWaitForDurabilityCausesNoRetry) {
  get_replica(0).disk.stall_for(300ms);
  start_transaction(make_increments(), Acknowledgment::kEarly);
  wait_until([&] { return get_statistic(0, "open_vote_count") == 1; });
  // The vote of node 0 becomes too old for an early acknowledgment.
  application_process_.pause();
  world_.run_for(150ms);
  application_process_.resume();
  world_.run_for(1ms);
  for (const TestMachine& machine : machines_) set_client_blocked(machine, true);
  lose_commit_on_node0();
  world_.get_network().heal_partitions();
  expect_unknown_outcome_and_one_commit();
}

TEST_F(ClientOutcomeTest, AttemptThatNoParticipantKeepsIsRetriedAfterAForcedRecovery) {
  ASSERT_TRUE(execute(make_increments()).committed);
  world_.run_for(1ms);
  set_client_blocked(get_replica(0), true);
  start_transaction(make_increments());
  lose_commit_on_node0();
  world_.get_network().heal_partitions();
  wait_until([&] { return result_.has_value(); });
  EXPECT_TRUE(result_->committed) << result_->status.message();
  EXPECT_EQ(read_counter(1), 3);
}

}  // namespace
}  // namespace minitx
