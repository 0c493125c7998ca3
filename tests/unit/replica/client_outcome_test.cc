// What a client confirms to the nodes, and what it concludes if a node loses its commit.
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class ClientOutcomeTest : public RecoveryCluster {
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

  // Waits until the nodes have committed without the client, and restarts node 0 on `old_disk_`.
  void lose_commit_on_node0() {
    world_.run_for(3s);
    ASSERT_EQ(get_statistic(1, "commit_count"), 2);
    restart_on_snapshot(get_replica(0), old_disk_);
    expect_refusal();
  }

  void expect_one_commit(StatusCode expected_code) {
    world_.run_for(100s);
    wait_until([&] { return result_.has_value(); });
    EXPECT_EQ(result_->status.code(), expected_code);
    EXPECT_EQ(result_->attempt_count, 1);
    EXPECT_EQ(read_counter(1), 2);
    EXPECT_EQ(salvage_after_refusal().read_counter(1), 2);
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

TEST_F(ClientOutcomeTest, LostCommitCausesNoRetry) {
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
  expect_one_commit(StatusCode::kOk);
}

TEST_F(ClientOutcomeTest, LostVoteCausesNoRetry) {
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
  expect_one_commit(StatusCode::kOk);
}

TEST_F(ClientOutcomeTest, LossDuringTheWaitForDurabilityCausesNoRetry) {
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
  expect_one_commit(StatusCode::kOutcomeUnknown);
}

TEST_F(ClientOutcomeTest, AttemptThatNoParticipantKeepsIsNotSalvaged) {
  ASSERT_TRUE(execute(make_increments()).committed);
  world_.run_for(1ms);
  set_client_blocked(get_replica(0), true);
  start_transaction(make_increments());
  lose_commit_on_node0();
  world_.get_network().heal_partitions();
  world_.run_for(100s);
  wait_until([&] { return result_.has_value(); });
  EXPECT_FALSE(result_->committed);
  EXPECT_EQ(salvage_after_refusal().read_counter(1), 2);
}

using RevokedAttemptTest = TestCluster;

TEST_F(RevokedAttemptTest, ReconnectedClientClosesTheVotesOfARevokedAttempt) {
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

}  // namespace
}  // namespace minitx
