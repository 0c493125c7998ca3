// When primaries connect to each other, and how many round trips a failover takes.
#include "base/errors.h"
#include "control/control_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

constexpr Duration kOneWayDelay = 5ms;

class PeerConnectionsTest : public TestCluster {
 protected:
  struct Delivery {
    WorldTime time;
    std::string source_host;
    std::string destination_host;
    MessageType type;
    std::optional<ConnectionPurpose> purpose;  // Of a Hello.
  };

  void record_deliveries() {
    world_.get_network().add_observer([this](const MessageEvent& event) {
      if (!event.is_delivery) return;
      const std::optional<Hello> hello = decode_message<Hello>(event.data);
      deliveries_.push_back({world_.get_time(), event.source_host, event.destination_host,
                             get_message_type(event.data),
                             hello ? std::optional(hello->purpose) : std::nullopt});
    });
  }

  // Returns the time of the first matching delivery; throws if there is none.
  WorldTime find_delivery_time(MessageType type, const std::string& source_host,
                               const std::string& destination_host) const {
    for (const Delivery& delivery : deliveries_) {
      if (delivery.type == type && delivery.source_host == source_host &&
          delivery.destination_host == destination_host) {
        return delivery.time;
      }
    }
    throw std::runtime_error(fmt::format("no delivery: type={} source_host={}", type, source_host));
  }

  size_t count_peer_hellos() const {
    return std::ranges::count(deliveries_, ConnectionPurpose::kPeer, &Delivery::purpose);
  }

  Minitransaction create_wide_update() const {
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) {
      transaction.add(node_id, 0, 1);
    }
    return transaction;
  }

  std::vector<Delivery> deliveries_;
};

TEST_F(PeerConnectionsTest, WideUpdateOnAColdClusterOpensOneConnectionPerNodeAtATime) {
  constexpr size_t kNodeCount = 12;
  start_cluster(1, kNodeCount);
  record_deliveries();
  ASSERT_TRUE(execute(create_wide_update()).committed);
  world_.run_for(2ms);
  EXPECT_EQ(count_peer_hellos(), kNodeCount);
  world_.run_for(kNodeCount * 2 * LinkOpeningQueue::kMinPause);
  EXPECT_EQ(count_peer_hellos(), kNodeCount * (kNodeCount - 1));
}

TEST_F(PeerConnectionsTest, VotesThatBlockNobodyAreResolvedWithoutABurstOfConnections) {
  constexpr size_t kNodeCount = 12;
  start_cluster(1, kNodeCount);
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) increment_counter(node_id);
  world_.get_network().get_options().delay = {2 * kOneWayDelay, 2 * kOneWayDelay};
  record_deliveries();
  coordinator_->execute(session_id_, create_wide_update(), {}, [](const TransactionResult&) {});
  wait_until([&] { return get_replica(0).get_status().lock_count > 0; });
  client_process_.pause();
  world_.run_for(400ms);
  EXPECT_EQ(count_peer_hellos(), kNodeCount);
  wait_until([&] { return get_replica(0).get_status().lock_count == 0; });
}

TEST_F(PeerConnectionsTest, SilentNodeDoesNotBlockTheConnectionsToOthers) {
  start_cluster(1, 3);
  world_.get_network().partition_hosts(get_replica(0, 0).address, get_replica(0, 1).address);
  record_deliveries();
  ASSERT_TRUE(execute(create_wide_update()).committed);
  world_.run_for(2s);
  EXPECT_EQ(count_peer_hellos(), 4);
}

TEST_F(PeerConnectionsTest, PeersConnectToANewPrimaryAfterItHasServedTheWaitingUpdate) {
  constexpr size_t kNodeCount = 6;
  // Long enough for every peer to start resolving the update.
  replica_options_.primary_timeout = 400ms;
  start_cluster(3, kNodeCount);
  ASSERT_TRUE(execute(create_wide_update()).committed);
  world_.run_for(1s);
  record_deliveries();
  get_replica(0).lose_power();
  const TransactionResult result = execute(create_wide_update());
  EXPECT_TRUE(result.committed);
  EXPECT_EQ(result.attempt_count, 2);
  world_.run_for(2ms);
  // The first of the new primary's own connections.
  EXPECT_EQ(count_peer_hellos(), 1);
  world_.run_for(2s);
  EXPECT_EQ(count_peer_hellos(), 2 * (kNodeCount - 1));
}

TEST_F(PeerConnectionsTest, VoteOfADeadClientIsResolvedRightAfterTheFailover) {
  start_cluster(3, 2);
  ASSERT_TRUE(execute(create_wide_update()).committed);
  world_.run_for(1s);
  get_replica(0).lose_power();
  coordinator_->execute(session_id_, create_wide_update(), {}, [](const TransactionResult&) {});
  wait_until([&] { return get_replica(0, 1).get_status().lock_count > 0; });
  coordinator_.reset();
  wait_until([&] { return get_replica(1).get_status().is_serving; });
  world_.run_for(1ms);
  EXPECT_EQ(get_replica(0, 1).get_status().lock_count, 0);
}

TEST_F(PeerConnectionsTest, FailureEntryGoesFirstToTheClientThatHasWaitedLongest) {
  start_cluster(3);
  std::deque<SimulatedProcess> processes;
  std::deque<Coordinator> clients;
  const auto start_update = [&](size_t index) {
    clients[index].execute(clients[index].create_session({}), create_wide_update(), {},
                           [](const TransactionResult&) {});
    world_.run_for(20ms);
  };
  for (const char* host : {"second", "former", "first"}) {
    SimulatedProcess& process = processes.emplace_back(world_, host);
    clients.emplace_back(config_, process, process);
    start_update(clients.size() - 1);
  }
  const std::string& primary = get_replica(0).address;
  world_.get_network().partition_hosts("former", primary);
  start_update(1);
  world_.run_for(100ms);
  world_.get_network().heal_partitions();
  world_.run_for(5s);

  std::vector<std::string> hosts;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    if (!event.is_delivery && event.source_host == get_manager().address &&
        get_message_type(event.data) == FailureEntries::kType &&
        !event.destination_host.starts_with("node")) {
      hosts.push_back(event.destination_host);
    }
  });
  get_replica(0).lose_power();
  start_update(2);
  start_update(0);
  world_.run_for(400ms);
  EXPECT_EQ(hosts, (std::vector<std::string>{"first", "second", "client", "former"}));
}

// The kernel takes over 100 ms to close 4,000 sockets of a killed process, and its listener last.
TEST_F(PeerConnectionsTest, ClientSuspectsAPrimaryThatClosesAndThenIgnoresItsConnections) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  record_deliveries();
  get_replica(0).process->pause();
  coordinator_->execute(session_id_, create_wide_update(), {}, [](const TransactionResult&) {});
  world_.run_for(10ms);
  world_.get_network().reset_connections("client");
  world_.run_for(100ms);
  EXPECT_EQ(std::ranges::count(deliveries_, SubscriptionProbe::kType, &Delivery::type), 2);
}

class FailoverRoundTripTest : public PeerConnectionsTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    increment_counter();
    world_.run_for(1s);
    world_.get_network().get_options().delay = {kOneWayDelay, kOneWayDelay};
    record_deliveries();
    get_replica(0).lose_power();
    increment_counter();
    ASSERT_EQ(read_counter(), 2);
  }
};

TEST_F(FailoverRoundTripTest, RevocationDoesNotWaitForTheWelcome) {
  const std::string& successor = get_replica(1).address;
  EXPECT_LT(find_delivery_time(Query::kType, "client", successor),
            find_delivery_time(Welcome::kType, successor, "client"));
}

TEST_F(FailoverRoundTripTest, SuccessorConnectsToItsFollowerDuringTheElection) {
  const std::string& successor = get_replica(1).address;
  EXPECT_LT(find_delivery_time(Hello::kType, successor, get_replica(2).address) -
                find_delivery_time(Promote::kType, get_manager().address, successor),
            2 * kOneWayDelay);
}

TEST_F(PeerConnectionsTest, RevocationWaitsAtAPrimaryThatLoadsTheRangeOfARecoveredVote) {
  replica_options_.in_memory_replica_count = 1;
  replica_options_.storage.background_load_delay = 1h;
  start_cluster(3, 2);
  write_bulk_data();
  ASSERT_TRUE(execute(create_wide_update()).committed);
  world_.run_for(1s);
  const uint64_t initial_value = read_counter();
  get_replica(1).disk.get_options().read_slowdown = 500;
  world_.get_network().block_link(get_replica(0).address, "client");
  std::optional<TransactionResult> result;
  coordinator_->execute(session_id_, create_wide_update(), {},
                        [&](TransactionResult value) { result = std::move(value); });
  world_.run_for(10ms);
  record_deliveries();
  get_replica(0).lose_power();
  // A successor refuses a client that gets the failure entry first.
  wait_until([&] { return get_replica(1).get_status().role == ReplicaRole::kPrimary; });
  client_process_.pause();
  wait_until([&] { return get_replica(1).get_status().is_serving; });
  client_process_.resume();
  wait_until([&] { return result.has_value(); });
  EXPECT_TRUE(result->committed);
  EXPECT_EQ(read_counter(), initial_value + 1);
  const std::string& successor = get_replica(1).address;
  EXPECT_GT(find_delivery_time(Welcome::kType, successor, "client") -
                find_delivery_time(Query::kType, "client", successor),
            1ms);
  EXPECT_EQ(std::ranges::count(deliveries_, Refusal::kType, &Delivery::type), 0);
}

}  // namespace
}  // namespace minitx
