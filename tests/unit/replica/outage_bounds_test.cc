// What the outage of one node may cost the log, and the clients of other nodes.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using OutageBoundsTest = TestCluster;

TEST_F(OutageBoundsTest, RecordsDoNotRepeatEveryUnresolvedAttempt) {
  constexpr uint64_t kUpdateCount = 2000;
  start_cluster(3);
  increment_counter();
  const auto get_log_bytes = [this] {
    const auto statistics = get_replica(0).get_status().statistics;
    return std::ranges::find(statistics, "log_written_bytes", &Statistic::name)->value;
  };
  const uint64_t start_bytes = get_log_bytes();
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  for (int round = 0; round < 2; ++round) {
    for (uint64_t index = 0; index < kUpdateCount; ++index) {
      coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1), {.timeout = 50ms},
                            [](const TransactionResult&) {});
    }
    world_.run_for(60ms);
  }
  for (const size_t index : {1, 2}) get_replica(index).process->resume();
  wait_until([&] { return coordinator_->get_transaction_count() == 0; });
  EXPECT_EQ(read_counter(), 1 + 2 * kUpdateCount);
  EXPECT_LT(get_log_bytes() - start_bytes, 2 * kUpdateCount * 256);
}

TEST_F(OutageBoundsTest, GracefulStopOfAllReplicasLeavesTheBytesOfOtherNodesReadable) {
  start_cluster(3, 2);
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  ASSERT_TRUE(execute(update).committed);
  for (size_t index = 0; index < 3; ++index) {
    get_replica(index).disk.get_options().sync_latency = {30ms, 30ms};
  }
  const TransactionResult result = execute(update, {Acknowledgment::kEarly});
  ASSERT_TRUE(result.committed && !result.durable);
  stop_gracefully({&get_replica(2), &get_replica(1), &get_replica(0)});
  const TransactionResult read = execute(Minitransaction().read(1, 0, 8), {.timeout = 10s});
  EXPECT_TRUE(read.committed);
}

TEST_F(OutageBoundsTest, GracefulStopOfTheFollowersLeavesTheBytesOfOtherNodesReadable) {
  start_cluster(3, 2);
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  ASSERT_TRUE(execute(update).committed);
  for (size_t index = 0; index < 3; ++index) {
    const Duration latency = index == 0 ? 40ms : 20ms;
    get_replica(index).disk.get_options().sync_latency = {latency, latency};
  }
  const TransactionResult result = execute(update, {Acknowledgment::kEarly});
  ASSERT_TRUE(result.committed && !result.durable);
  EXPECT_LT(stop_gracefully({&get_replica(2), &get_replica(1)}),
            replica_options_.disk_stall_timeout);
  EXPECT_EQ(read_counter(1), 2);
}

class SecondClientTest : public TestCluster {
 protected:
  SecondClientTest() {
    start_cluster(1, 3);
    client_.emplace(config_, process_, process_);
    other_session_id_ = client_->create_session({});
  }
  void start_transaction(const Minitransaction& transaction, ExecuteOptions options = {}) {
    result_.reset();
    client_->execute(other_session_id_, transaction, options,
                     [this](const TransactionResult& result) { result_ = result; });
  }
  bool commit_transaction(const Minitransaction& transaction, ExecuteOptions options = {}) {
    start_transaction(transaction, options);
    wait_until([this] { return result_.has_value(); });
    return result_->committed;
  }
  void close_during_pause_of_node(const Minitransaction& transaction) {
    ASSERT_TRUE(commit_transaction(transaction));
    world_.run_for(100ms);
    get_replica(0, 1).process->pause();
    start_transaction(transaction);
    world_.run_for(10ms);
    client_->announce_disconnect();
    world_.run_for(1ms);
    client_.reset();
  }

  SimulatedProcess process_{world_, "second_client"};
  std::optional<Coordinator> client_;
  SessionId other_session_id_ = 0;
  std::optional<TransactionResult> result_;
};

TEST_F(SecondClientTest, CloseFreesTheLocksOfAReadOfAPausedNode) {
  close_during_pause_of_node(Minitransaction().read(0, 0, 8).read(1, 0, 8));
  EXPECT_LT(increment_counter(), 50ms);
}

TEST_F(SecondClientTest, CloseFreesTheLocksOfAnUpdateOfAPausedNode) {
  close_during_pause_of_node(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  EXPECT_EQ(read_counter(0), 1);
  get_replica(0, 1).process->resume();
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(SecondClientTest, ReadOfAReachableNodeNeedsNoLinkToTheNodeOfAnInheritedPoint) {
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  ASSERT_TRUE(commit_transaction(update));
  world_.get_network().partition_hosts("client", get_replica(0, 1).address);
  get_replica(0, 1).disk.get_options().sync_latency = {10ms, 10ms};
  for (uint64_t count = 2; count < 6; ++count) {
    ASSERT_TRUE(commit_transaction(update, {Acknowledgment::kEarly}));
    const TimePoint start_time = client_process_.read_clock();
    ASSERT_EQ(read_counter(), count);
    EXPECT_LT(client_process_.read_clock() - start_time, count == 2 ? 2s : 200ms);
  }
}

TEST_F(SecondClientTest, GracefulStopLeavesTheBytesOfOtherNodesReadable) {
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  get_replica(0).disk.get_options().sync_latency = {10ms, 10ms};
  ASSERT_TRUE(commit_transaction(update));
  ASSERT_TRUE(commit_transaction(update, {Acknowledgment::kEarly}));
  ASSERT_FALSE(result_->durable);
  stop_gracefully(get_replica(0));
  EXPECT_EQ(read_counter(1), 2);
  EXPECT_TRUE(commit_transaction(Minitransaction().add(2, 0, 1)));
}

TEST_F(SecondClientTest, NodeWithoutAConnectionToAStoppedNodeLearnsItsWatermark) {
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  for (TestMachine& machine : machines_) machine.disk.get_options().sync_latency = {10ms, 10ms};
  ASSERT_TRUE(commit_transaction(Minitransaction().add(1, 8, 1).add(2, 8, 1)));
  ASSERT_TRUE(commit_transaction(update));
  world_.get_network().partition_hosts(get_replica(0, 0).address, get_replica(0, 2).address);
  ASSERT_TRUE(commit_transaction(update, {Acknowledgment::kEarly}));
  ASSERT_TRUE(commit_transaction(Minitransaction().add(2, 0, 1), {Acknowledgment::kEarly}));
  stop_gracefully(get_replica(0));
  EXPECT_EQ(read_counter(2), 1);
}

}  // namespace
}  // namespace minitx
