// Reads that the proxies confirm.
#include <map>

#include "config/address.h"
#include "links/relay.h"
#include "links/routed_network.h"
#include "replica/replication_messages.h"
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class BallotCheckTest : public TestCluster {
 protected:
  struct Proxy {
    Proxy(SimulatedWorld& world, const std::string& host, ClusterId cluster_id)
        : process(world, host + "-proxy"),
          relay(process, process, [](ByteView) { return Credential::kCluster; },
                {.cluster_id = cluster_id, .port = 100}),
          listener(*process.listen(host + ":0", [this](std::unique_ptr<Connection> connection) {
            relay.add_process(std::move(connection), TrafficClass::kServer);
          })) {}

    SimulatedProcess process;
    Relay relay;
    std::unique_ptr<Listener> listener;
  };

  // Only the ballot tags of a replica go through its proxy, so that a partition between two
  // machines leaves the client's checks alone.
  class ReplicaNetwork final : public Network {
   public:
    ReplicaNetwork(SimulatedProcess& process, std::unique_ptr<Network> routed_network)
        : process_(process), routed_network_(std::move(routed_network)) {}

    std::unique_ptr<Connection> connect(const std::string& address,
                                        ConnectionHandler& handler) override {
      return process_.connect(address, handler);
    }
    StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                               AcceptCallback callback) override {
      return routed_network_->listen(address, std::move(callback));
    }
    void publish_ballot_tag(BallotTag tag, LogEnd log_end) override {
      routed_network_->publish_ballot_tag(tag, log_end);
    }

   private:
    SimulatedProcess& process_;
    const std::unique_ptr<Network> routed_network_;
  };

  std::unique_ptr<Network> create_network(SimulatedProcess& process) override {
    const bool is_client = &process == &client_process_;
    const std::string host = is_client ? "client" : get_address_host(process.get_host_name());
    proxies_.try_emplace(host, world_, host, config_.cluster_id);
    auto network = std::make_unique<RoutedNetwork>(
        process, std::shared_ptr<Network>(&process, [](Network*) {}),
        [&process, host] {
          std::vector<std::unique_ptr<Connection>> connections;
          connections.push_back(process.connect(host + ":0", get_idle_handler()));
          return connections;
        },
        RoutingOptions{.cluster_id = config_.cluster_id});
    if (is_client) return network;
    return std::make_unique<ReplicaNetwork>(process, std::move(network));
  }

  void start_checked_cluster(size_t replica_count) {
    start_cluster(replica_count);
    increment_counter();
    open_check();
  }

  // The first read gets the voters, and the second one opens the check.
  void open_check() {
    for (int index = 0; index < 2; ++index) {
      world_.run_for(2s);
      read_counter();
    }
    world_.run_for(10ms);
  }

  // Returns how many messages the primary sends its followers during 20 reads.
  uint64_t count_appends_of_reads(size_t primary_index = 0) {
    const auto get_append_count = [&] {
      const auto statistics = get_replica(primary_index).get_status().statistics;
      return std::ranges::find_if(
                 statistics,
                 [](const auto& statistic) { return statistic.name == "sent_append_count"; })
          ->value;
    };
    const uint64_t start_count = get_append_count();
    for (int index = 0; index < 20; ++index) read_counter();
    return get_append_count() - start_count;
  }

  TransactionResult execute_read() {
    return execute(Minitransaction().read(0, 0, 8), {.timeout = 1s});
  }

  std::map<std::string, Proxy> proxies_;  // By host.
};

TEST_F(BallotCheckTest, PrimaryOfThreeSendsNoConfirmations) {
  start_checked_cluster(3);
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, PrimaryOfFiveSendsNoConfirmations) {
  start_checked_cluster(5);
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, ReadNeedsNoStepOfAFollower) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  EXPECT_TRUE(execute_read().committed);
}

TEST_F(BallotCheckTest, FollowerLeavesAPrimaryThatRepeatsAnAppend) {
  start_checked_cluster(3);
  size_t lead_count = 0;
  bool has_repeated = false;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    lead_count += get_message_type(event.data) == Lead::kType;
    const bool repeats =
        get_message_type(event.data) == Append::kType && !std::exchange(has_repeated, true);
    return std::vector(1 + repeats, Bytes(event.data));
  });
  world_.run_for(1s);
  world_.get_network().set_message_editor({});
  EXPECT_EQ(lead_count, 1);
}

// A second cluster with the same seed runs ahead, and the followers get its next batch. To them,
// the primary has then been reverted to before a durable update.
class RevertedBallotCheckTest : public BallotCheckTest {
 protected:
  static Bytes record_next_batch() {
    RevertedBallotCheckTest later;
    later.start_checked_cluster(3);
    Bytes message;
    later.world_.get_network().add_observer([&](const MessageEvent& event) {
      const std::optional<Append> append = decode_message<Append>(event.data);
      if (message.empty() && append && append->kind == AppendKind::kBatch) message = event.data;
    });
    later.increment_counter();
    return message;
  }

  // No later message passes between the replicas.
  void revert_primary() {
    message_ = record_next_batch();
    start_checked_cluster(3);
    world_.get_network().set_message_editor(
        [this, remaining_count = 2](const MessageEvent& event) mutable -> std::vector<Bytes> {
          if (get_message_type(event.data) == AppendReply::kType) return {};
          const std::optional<Append> heartbeat = decode_message<Append>(event.data);
          if (!heartbeat) return {Bytes(event.data)};
          if (remaining_count-- <= 0) return {};
          Append batch = decode_message<Append>(message_).value();
          batch.sequence_number = heartbeat->sequence_number;
          return {encode(Append::kType, batch)};
        });
    const Lsn last_lsn = get_replica(0).get_status().last_lsn;
    wait_until([&] {
      return get_replica(1).get_status().last_lsn > last_lsn &&
             get_replica(2).get_status().last_lsn > last_lsn;
    });
  }

 private:
  void TestBody() override {}

  Bytes message_;
};

TEST_F(RevertedBallotCheckTest, TagsConfirmNoReadOfAPrimaryThatLacksARecord) {
  revert_primary();
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 20ms}).committed);
}

TEST_F(RevertedBallotCheckTest, TagsConfirmNoReadOfAPrimaryThatHasRegainedItsLogLength) {
  revert_primary();
  const SessionId session_id = coordinator_->create_session({});
  for (uint64_t offset = 64; offset < 256; offset += 64) {
    coordinator_->execute(session_id, Minitransaction().add(0, offset, 1), {},
                          [](const TransactionResult&) {});
    world_.run_for(1ms);
  }
  ASSERT_GT(get_replica(0).get_status().last_lsn, get_replica(1).get_status().last_lsn);
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 20ms}).committed);
}

TEST_F(BallotCheckTest, UnpersistedBatchesRepeatFewReads) {
  start_checked_cluster(3);
  for (size_t index = 0; index < 3; ++index) {
    get_replica(index).disk.get_options().sync_latency = {5ms, 5ms};
  }
  const SessionId session_id = coordinator_->create_session({});
  constexpr size_t kReadCount = 500;
  size_t attempt_count = 0;
  for (size_t index = 0; index < kReadCount; ++index) {
    coordinator_->execute(session_id, Minitransaction().add(0, 64 + 8 * index, 1), {},
                          [](const TransactionResult&) {});
    const TransactionResult result = execute_read();
    ASSERT_TRUE(result.committed);
    attempt_count += result.attempt_count;
  }
  RecordProperty("attempt_count", static_cast<int>(attempt_count));
  EXPECT_LT(attempt_count, kReadCount * 11 / 10);
}

TEST_F(BallotCheckTest, IndirectReadNeedsNoStepOfAFollower) {
  start_checked_cluster(3);
  ASSERT_TRUE(execute(Minitransaction().write(0, 64, "data")).committed);
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  const ReadPointer counter = {.scale = 64};
  const TransactionResult result =
      execute(Minitransaction().read(0, 0, 8).read_indirect(0, counter, 4), {.timeout = 1s});
  ASSERT_TRUE(result.committed);
  EXPECT_EQ(result.reads[1], "data");
}

TEST_F(BallotCheckTest, QueuedReadsNeedNoStepOfAFollower) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  // Their cost exceeds the budget of a pass, so the primary keeps most of them encoded.
  constexpr size_t kReadCount = 2000;
  const SessionId session_id = coordinator_->create_session({});
  size_t committed_count = 0;
  for (size_t index = 0; index < kReadCount; ++index) {
    coordinator_->execute(session_id, Minitransaction().read(0, 0, 8), {.timeout = 1s},
                          [&](const TransactionResult& result) {
                            EXPECT_EQ(result.attempt_count, 1);
                            committed_count += result.committed;
                          });
  }
  world_.run_for(2s);
  EXPECT_EQ(committed_count, kReadCount);
}

TEST_F(BallotCheckTest, OneSilentProxyDelaysNoRead) {
  start_checked_cluster(3);
  for (const char* host : {"node0-1", "node0-2"}) {
    proxies_.at(host).process.pause();
    EXPECT_EQ(execute_read().attempt_count, 1);
    proxies_.at(host).process.resume();
  }
}

TEST_F(BallotCheckTest, PrimaryConfirmsReadsWhileBothProxiesAreSilent) {
  start_checked_cluster(3);
  for (const char* host : {"node0-1", "node0-2"}) proxies_.at(host).process.pause();
  const TransactionResult result = execute_read();
  EXPECT_TRUE(result.committed);
  EXPECT_EQ(result.attempt_count, 2);
  for (int index = 0; index < 50; ++index) {
    EXPECT_EQ(execute_read().attempt_count, 1);
    world_.run_for(100ms);
  }
  for (const char* host : {"node0-1", "node0-2"}) proxies_.at(host).process.resume();
  open_check();
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, SilentOrRestartedFollowerCausesNoError) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2, 1}) {
    get_replica(index).process->pause();
    EXPECT_EQ(read_counter(), 1);
    get_replica(index).kill();
    EXPECT_EQ(read_counter(), 1);
    start_machine(get_replica(index));
    wait_until_healthy();
    open_check();
    EXPECT_LT(count_appends_of_reads(), 10);
  }
}

TEST_F(BallotCheckTest, PrimaryConfirmsTheReadUnlessTheCheckedFollowersAreItsVoters) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2}) {
    world_.get_network().block_link(get_replica(index).address, get_replica(0).address);
  }
  get_manager().kill();
  // The followers still publish the primary's ballot.
  world_.run_for(2 * replica_options_.follower_timeout);
  EXPECT_FALSE(execute_read().status.ok());
}

SAFETY_RULE_TEST_F(BallotCheckTest, ReplyOfADeposedPrimaryIsNotUsed, SafetyRule::kFreshBallotTags) {
  start_checked_cluster(3);
  SimulatedNetwork& network = world_.get_network();
  for (const TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) {
    network.partition_hosts(get_replica(0).address, machine->address);
  }
  network.partition_hosts(client_process_.get_host_name(), get_manager().address);
  wait_until([&] {
    return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
  });
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  ASSERT_LT(coordinator_->get_failure_epoch(), get_failure_epoch());
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(coordinator_->get_failure_epoch(), get_failure_epoch());
}

// The paused primary is in the state of one whose memory has been reverted to the start of the
// pause. Its followers could then have later updates of the same ballot.
TEST_F(BallotCheckTest, FollowersThatHaveLostThePrimaryConfirmNoReadUntilItHearsFromThem) {
  start_checked_cluster(3);
  get_manager().kill();
  get_replica(0).process->pause();
  for (const size_t index : {1, 2}) {
    world_.get_network().partition_hosts(get_replica(0).address, get_replica(index).address);
  }
  wait_until([&] {
    return !get_replica(1).get_status().has_primary && !get_replica(2).get_status().has_primary;
  });
  get_replica(0).process->resume();
  EXPECT_FALSE(execute_read().committed);
  world_.get_network().heal_partitions();
  open_check();
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, ChecksResumeAfterAFailover) {
  start_checked_cluster(3);
  get_replica(0).kill();
  increment_counter();
  EXPECT_EQ(execute_read().attempt_count, 1);
  open_check();
  EXPECT_LT(count_appends_of_reads(get_replica(1).get_status().is_serving ? 1 : 2), 10);
}

}  // namespace
}  // namespace minitx
