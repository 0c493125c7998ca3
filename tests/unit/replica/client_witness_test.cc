// A running client as the only witness of reverted disks.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "protocol/witness_link.h"
#include "unit/known_bugs.h"
#include "unit/replica/late_witness.h"
#include "unit/replica/recovery_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class ClientWitnessTest : public RecoveryCluster {
 protected:
  struct OtherClient {
    OtherClient(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, fmt::format("client{}", index)), coordinator(config, process, process) {}
    SimulatedProcess process;
    Coordinator coordinator;
    std::optional<TransactionResult> result;
  };

  // Each new client reads the counter once.
  void add_readers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      OtherClient& client = other_clients_.emplace_back(world_, config_, other_clients_.size());
      client.coordinator.execute(
          client.coordinator.create_session({}), Minitransaction().read(0, 0, sizeof(uint64_t)), {},
          [&client](TransactionResult value) { client.result = std::move(value); });
      wait_until([&] { return client.result.has_value(); });
    }
  }

  bool can_new_client_read() {
    add_readers(1);
    return other_clients_.back().result->committed;
  }

  void partition_client_from_managers() {
    for (const ManagerConfig& manager : config_.managers) {
      world_.get_network().partition_hosts(client_process_.get_host_name(), manager.address);
    }
  }

  // The manager keeps no silent subscription, which would make it repeat each poll.
  void start_client_without_managers() {
    coordinator_.reset();
    world_.run_for(1s);
    partition_client_from_managers();
    replace_client();
    read_counter();
  }

  void connect_client_to(const TestMachine& machine) {
    world_.get_network().unblock_link(client_process_.get_host_name(), machine.address);
    world_.get_network().unblock_link(machine.address, client_process_.get_host_name());
  }

  // Restarts every server on `old_disks`, and then the replicas on their current disks.
  void expect_wait_for_current_disks(const Snapshots& old_disks, uint64_t expected_counter = 1) {
    for (TestMachine& machine : machines_) machine.kill();
    const Snapshots current_disks = take_snapshots();
    start_on_snapshots(old_disks);
    // After a failure entry of the old disks, this would be WaitKind::kDataLoss.
    ASSERT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies) << get_node_status().wait_reason;
    EXPECT_FALSE(can_new_client_read());
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (machines_[index].node_id) restart_on_snapshot(machines_[index], current_disks[index]);
    }
    EXPECT_EQ(read_counter(), expected_counter);
  }

  // Returns the time from the start of the replicas of node 0 until it serves.
  Duration measure_restart() {
    kill_replicas();
    const WorldTime start_time = world_.get_time();
    for (TestMachine& machine : machines_) {
      if (machine.node_id) start_machine(machine);
    }
    wait_until_healthy();
    return world_.get_time() - start_time;
  }

  // The time from the registration of a node's last replica until the poll, in docs/recovery.md.
  static Duration get_poll_delay() { return 2650ms; }

  void count_proof_requests() {
    world_.get_network().add_observer([this](const MessageEvent& event) {
      request_count_ += !event.is_delivery && event.destination_host.starts_with("client") &&
                        get_message_type(event.data) == ProofRequest::kType;
    });
  }

  std::deque<OtherClient> other_clients_;
  size_t request_count_ = 0;
};

SAFETY_RULE_TEST_F(ClientWitnessTest, RestartAsksASubscriber, SafetyRule::kClientConsultation) {
  start_cluster(1);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  expect_wait_for_current_disks(old_disks);
}

// The parameters are the number of replicas and of managers, whether the client reaches the
// managers, and the seconds for which the servers are down.
class ClientWitnessOutageTest : public ClientWitnessTest,
                                public testing::WithParamInterface<std::tuple<int, bool, int>> {};

TEST_P(ClientWitnessOutageTest, RevertedClusterWaitsForItsCurrentDisks) {
  const auto [server_count, reaches_managers, outage_seconds] = GetParam();
  start_cluster(server_count, 2, server_count);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  if (!reaches_managers) {
    partition_client_from_managers();
    world_.run_for(15s);
  }
  for (TestMachine& machine : machines_) machine.kill();
  world_.run_for(outage_seconds * 1s);
  expect_wait_for_current_disks(old_disks);
}

INSTANTIATE_TEST_SUITE_P(, ClientWitnessOutageTest,
                         testing::Combine(testing::Values(1, 3), testing::Bool(),
                                          testing::Values(0, 1, 7, 60)));

TEST_F(ClientWitnessTest, RunningManagerAsksAClientThroughAReplica) {
  start_cluster(1, 2);
  read_counter();
  partition_client_from_managers();
  world_.run_for(15s);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  // The replica crashes before its next report.
  increment_counter();
  restart_on_snapshot(get_replica(0), old_disk);
  wait_until_operator_is_needed();
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
}

// The client's witness link ends with the replica, and its next attempt goes to a silent host.
SAFETY_RULE_TEST_F(ClientWitnessTest, RestartWaitsForTheAttemptOfAWitnessLink,
                   SafetyRule::kWitnessReconnection) {
  start_cluster(1, 2);
  read_counter();
  partition_client_from_managers();
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0, 1).address);
  world_.run_for(15s);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  get_replica(0).kill();
  world_.run_for(4s);
  restart_on_snapshot(get_replica(0), old_disk);
  world_.run_for(10s);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
}

// The client reaches only the sole replica of node 0, and eight other servers are silent.
class SilentServersTest : public ClientWitnessTest {
 protected:
  void partition_client_from_other_servers() {
    for (const TestMachine& machine : machines_) {
      if (machine.node_id == 0) continue;
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine.address);
    }
  }

  // Returns the disk of node 0 from before an update.
  SimulatedDisk::Snapshot update_beside_silent_servers(NodeId node_count = 8) {
    if (machines_.empty()) start_cluster(1, node_count);
    read_counter();
    partition_client_from_other_servers();
    world_.run_for(40s);
    SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
    increment_counter();
    return old_disk;
  }
};

TEST_F(SilentServersTest, ClientReturnsToARestartedReplicaBeforeThePoll) {
  const SimulatedDisk::Snapshot old_disk = update_beside_silent_servers();
  get_replica(0).kill();
  world_.run_for(4s);
  restart_on_snapshot(get_replica(0), old_disk);
  EXPECT_FALSE(can_new_client_read());
}

TEST_F(SilentServersTest, ClientReturnsBeforeThePollAfterAPowerLoss) {
  const SimulatedDisk::Snapshot old_disk = update_beside_silent_servers();
  get_replica(0).lose_power();
  world_.run_for(6s);
  restart_on_snapshot(get_replica(0), old_disk);
  EXPECT_FALSE(can_new_client_read());
}

// Each connection of the client tries three hosts in turn.
SAFETY_RULE_TEST_F(SilentServersTest, ClientBehindManySilentHostsIsAsked,
                   SafetyRule::kParallelWitnessLinks) {
  const SimulatedDisk::Snapshot old_disk = update_beside_silent_servers(3 * kMaxWitnessGroupCount);
  for (int count = 0; count < 3; ++count) {
    get_replica(0).lose_power();
    world_.run_for(6s + count * 2s);
    restart_on_snapshot(get_replica(0), old_disk);
    // Only the client knows of the update, also after a former restart.
    restart_on_snapshot(get_manager(), {});
    world_.run_for(15s);
    ASSERT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
  }
}

class HighUsageNetwork final : public Network {
 public:
  explicit HighUsageNetwork(Network& network) : network_(network) {}

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return network_.connect(address, handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return network_.listen(address, std::move(callback));
  }
  DescriptorUsage get_descriptor_usage() const override { return DescriptorUsage::kHigh; }

 private:
  Network& network_;
};

// All replicas share one host name, and so one connection of the client.
class SharedHostTest : public SilentServersTest {
 protected:
  void start_shared_host(NodeId node_count, size_t replica_count = 1) {
    add_machine(config_.managers[0].address, std::nullopt);
    for (NodeId node_id = 0; node_id < node_count; ++node_id) {
      config_.nodes.push_back({kNodeBytes, {}});
      for (size_t index = 0; index < replica_count; ++index) {
        const std::string address = fmt::format("shared:{}", machines_.size());
        add_machine(address, node_id);
        config_.nodes.back().replicas.push_back({address});
      }
    }
    for (TestMachine& machine : machines_) {
      if (machine.node_id) format_directory(machine, config_.cluster_id);
    }
    for (TestMachine& machine : machines_) start_machine(machine);
    replace_client();
    wait_until_healthy();
  }
};

// Each function returns whether a restart after `outage` serves old bytes.
class MissedPollScenario : public SharedHostTest {
 public:
  bool restart_beside_silent_replicas(Duration outage) {
    start_shared_host(kMaxUngroupedReplicaCount + 1);
    const SimulatedDisk::Snapshot old_disk = update_beside_silent_servers();
    get_replica(0).lose_power();
    world_.run_for(outage);
    restart_on_snapshot(get_replica(0), old_disk);
    return can_new_client_read();
  }

  bool restart_with_few_free_descriptors(Duration outage) {
    start_cluster(1, 64);
    HighUsageNetwork network(client_process_);
    const absl::Cleanup destroy_client = [this] { coordinator_.reset(); };
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, network);
    session_id_ = coordinator_->create_session({});
    const SimulatedDisk::Snapshot old_disk = update_beside_silent_servers();
    get_replica(0).lose_power();
    world_.run_for(outage);
    restart_on_snapshot(get_replica(0), old_disk);
    return can_new_client_read();
  }

  // The client reaches only two replicas, one of which reaches no leader.
  bool restart_beside_leaderless_replica(Duration outage) {
    start_shared_host(kMaxUngroupedReplicaCount / 3 + 1, 3);
    const Snapshots old_disks = take_snapshots();
    increment_counter();
    for (TestMachine& machine : machines_) {
      if (machine.node_id == 0) machine.lose_power();
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine.address);
    }
    world_.get_network().partition_hosts(get_replica(0, 1).address, get_manager().address);
    world_.run_for(outage);
    connect_client_to(get_replica(0, 1));
    connect_client_to(get_replica(2));
    world_.run_for(5s);
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (machines_[index].node_id == 0) restart_on_snapshot(machines_[index], old_disks[index]);
    }
    world_.run_for(15s);
    return can_new_client_read();
  }

 private:
  void TestBody() override {}
};

// The link that tries all replicas in turn can reach node 0 by chance.
constexpr Duration kMissedPollOutages[] = {10s, 30s, 50s, 70s, 90s};

TEST(ClientWitnessKnownBugTest, ClientReachesTheOnlyAnsweringReplicaOfAHost) {
  const bool has_served_old_bytes = std::ranges::any_of(kMissedPollOutages, [](Duration outage) {
    return MissedPollScenario().restart_beside_silent_replicas(outage);
  });
  EXPECT_KNOWN_BUG("WIT7", EXPECT_FALSE(has_served_old_bytes));
}

TEST(ClientWitnessKnownBugTest, ClientWithFewFreeDescriptorsIsAsked) {
  const bool has_served_old_bytes = std::ranges::any_of(kMissedPollOutages, [](Duration outage) {
    return MissedPollScenario().restart_with_few_free_descriptors(outage);
  });
  EXPECT_KNOWN_BUG("WIT7", EXPECT_FALSE(has_served_old_bytes));
}

TEST(ClientWitnessKnownBugTest, ClientLeavesAReplicaThatIsCutOffFromTheLeader) {
  const bool has_served_old_bytes = std::ranges::any_of(kMissedPollOutages, [](Duration outage) {
    return MissedPollScenario().restart_beside_leaderless_replica(outage);
  });
  EXPECT_KNOWN_BUG("WIT7", EXPECT_FALSE(has_served_old_bytes));
}

// The client reaches the leader only through the replica of node 1, until just before the poll.
class RelayedClientTest : public ClientWitnessTest {
 protected:
  void SetUp() override {
    start_cluster(1, 2);
    start_client_without_managers();
    const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
    increment_counter();
    // The replica crashes before its next report.
    get_replica(0).kill();
    world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0).address);
    world_.run_for(15s);
    restart_on_snapshot(get_replica(0), old_disk);
    world_.run_for(get_poll_delay() - 100ms);
  }

  void expect_wait_after_interruption() {
    world_.run_for(1ms);
    world_.get_network().partition_hosts(client_process_.get_host_name(),
                                         get_replica(0, 1).address);
    world_.run_for(200ms);
    connect_client_to(get_replica(0));
    EXPECT_FALSE(can_new_client_read());
    EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
  }
};

TEST_F(RelayedClientTest, IsAskedAfterAResetJustBeforeThePoll) {
  world_.get_network().reset_connections(client_process_.get_host_name());
  expect_wait_after_interruption();
}

TEST_F(RelayedClientTest, IsAskedAfterAResetOfItsRelayJustBeforeThePoll) {
  world_.get_network().reset_connections(get_replica(0, 1).address);
  expect_wait_after_interruption();
}

// The parameters are the milliseconds for which the client is idle, and the servers have no power.
class ClientWitnessPowerLossTest : public ClientWitnessTest,
                                   public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ClientWitnessPowerLossTest, IdleClientWithAHalfOpenConnectionIsAsked) {
  const auto [idle_milliseconds, outage_milliseconds] = GetParam();
  start_cluster(3, 1, 3);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  world_.run_for(idle_milliseconds * 1ms);
  for (TestMachine& machine : machines_) machine.lose_power();
  world_.run_for(outage_milliseconds * 1ms);
  expect_wait_for_current_disks(old_disks);
}

INSTANTIATE_TEST_SUITE_P(, ClientWitnessPowerLossTest,
                         testing::Combine(testing::Values(0, 700, 1400, 2100),
                                          testing::Values(0, 500, 1500, 3000, 6000, 20000)));

// A node that is restored from a salvage has records and no failure entry, as these snapshots do.
TEST_F(ClientWitnessTest, NodeWithoutAFailureEntryWaitsForTheOtherNodes) {
  Snapshots old_disks;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    const auto report = decode_message<Report>(event.data);
    if (old_disks.empty() && report && report->awaits_failure_entry &&
        get_replica(0).get_status().synced_lsn != 0 &&
        get_manager().manager->get_failure_log().find_latest_entry(0) == nullptr) {
      old_disks = take_snapshots();
    }
  });
  start_cluster(1, 2);
  ASSERT_FALSE(old_disks.empty());
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  world_.run_for(1s);
  crash_cluster();
  for (const size_t index : {0, 1}) restart_on_snapshot(machines_[index], old_disks[index]);
  world_.run_for(10s);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kAbsentWitness);
  start_machine(get_replica(0, 1));
  wait_until([&] { return get_node_status().wait_kind == WaitKind::kOldCopies; });
}

TEST_F(ClientWitnessTest, FirstStartAsksTheClients) {
  start_cluster(1);
  increment_counter();
  for (TestMachine& machine : machines_) machine.kill();
  const Snapshots current_disks = take_snapshots();
  for (TestMachine& machine : machines_) machine.disk.restore_snapshot();
  format_directory(get_replica(0), config_.cluster_id);
  const Snapshots formatted_disks = take_snapshots();
  get_replica(0).disk.restore_snapshot(current_disks[1]);
  expect_wait_for_current_disks(formatted_disks);
}

TEST_F(ClientWitnessTest, ReadInALaterBallotProvesTheEarlierUpdates) {
  start_cluster(1);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  measure_restart();
  replace_client();
  ASSERT_EQ(read_counter(), 1);
  expect_wait_for_current_disks(old_disks);
}

TEST_F(ClientWitnessTest, ProofOutlastsItsClientAndTheLeader) {
  start_cluster(1);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  start_on_snapshots(old_disks);
  start_on_snapshots(crash_cluster());
  EXPECT_FALSE(can_new_client_read());
  EXPECT_EQ(salvage_after_refusal().read_counter(), 0);
}

TEST_F(ClientWitnessTest, ProofOutlastsAChangeOfTheClusterToken) {
  start_cluster(1);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  config_.server_secret = "rotated";
  expect_wait_for_current_disks(old_disks);
}

TEST_F(ClientWitnessTest, InvalidProofsDelayNoRestart) {
  start_cluster(1);
  increment_counter();
  world_.get_network().set_message_editor([](const MessageEvent& event) -> std::vector<Bytes> {
    std::optional<ProofReply> reply = decode_message<ProofReply>(event.data);
    if (!reply || reply->proofs.empty()) return {Bytes(event.data)};
    reply->proofs[0].persisted_lsn += 100;
    reply->proofs.push_back({.node_id = kMaxNodeCount, .persisted_lsn = make_lsn(1, 100)});
    return {encode(ProofReply::kType, *reply)};
  });
  EXPECT_LT(measure_restart(), get_poll_delay() + 100ms);
  EXPECT_EQ(read_counter(), 1);
}

// The parameter is whether the log is still busy at the crash.
class RecentDiskTest : public RecoveryCluster, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RecentDiskTest, testing::Bool());

TEST_P(RecentDiskTest, DiskThatIsJustAheadStopsTheNodeAndKeepsItsRecords) {
  replica_options_.storage.scrub_interval = 1h;
  start_cluster(3);
  const Snapshots old_disks = take_snapshots();
  for (int count = 0; count < (GetParam() ? 10 : 1); ++count) increment_counter();
  if (!GetParam()) world_.run_for(3 * replica_options_.storage.idle_frame_delay);
  wait_until_synced(2);
  const Lsn synced_lsn = get_replica(2).get_status().synced_lsn;
  const Snapshots current_disks = crash_cluster();
  start_on_snapshots(old_disks);
  ASSERT_TRUE(get_node_status().is_available);
  restart_on_snapshot(get_replica(2), current_disks[3]);
  world_.run_for(5s);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kDataLoss);
  EXPECT_EQ(get_replica(2).get_status().last_lsn, synced_lsn);
}

TEST_F(ClientWitnessTest, FailoverAsksNoClient) {
  start_cluster(3);
  add_readers(1);
  other_clients_[0].process.pause();
  count_proof_requests();
  get_replica(0).kill();
  EXPECT_LT(increment_counter(), 100ms);
  EXPECT_EQ(request_count_, 0);
}

// The parameter is the milliseconds from the restart until the partition.
class SilentLeaderLinkTest : public ClientWitnessTest, public testing::WithParamInterface<int> {};

TEST_P(SilentLeaderLinkTest, ClientThatLosesTheLeaderJustBeforeThePollIsAsked) {
  const SimulatedDisk::Snapshot old_disk = [&] {
    start_cluster(1, 8);
    read_counter();
    for (const TestMachine& machine : machines_) {
      if (machine.node_id.value_or(0) == 0) continue;
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine.address);
    }
    return get_replica(0).disk.take_snapshot();
  }();
  increment_counter();
  restart_on_snapshot(get_replica(0), old_disk);
  world_.run_for(GetParam() * 1ms);
  partition_client_from_managers();
  EXPECT_FALSE(can_new_client_read());
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
}

INSTANTIATE_TEST_SUITE_P(, SilentLeaderLinkTest, testing::Values(0, 700, 1400, 2100, 2600));

TEST_F(ClientWitnessTest, ClientWhoseSubscriptionIsResetJustBeforeThePollIsAsked) {
  start_cluster(1);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  restart_on_snapshot(get_replica(0), old_disk);
  world_.run_for(get_poll_delay() - 100ms);
  world_.get_network().reset_connections(client_process_.get_host_name());
  world_.run_for(1ms);
  partition_client_from_managers();
  EXPECT_FALSE(can_new_client_read());
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
}

TEST_F(ClientWitnessTest, ClientThatClosesJustBeforeThePollDelaysNoRestart) {
  start_cluster(1);
  add_readers(1);
  world_.schedule_task(get_poll_delay() - 100ms, [this] {
    other_clients_[0].coordinator.announce_disconnect();
    world_.schedule_task(10ms, [this] { other_clients_.clear(); });
  });
  EXPECT_LT(measure_restart(), get_poll_delay() + 100ms);
}

TEST_F(ClientWitnessTest, RelayedClientThatClosesJustBeforeThePollDelaysNoRestart) {
  start_cluster(1, 2);
  start_client_without_managers();
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0).address);
  world_.run_for(15s);
  world_.schedule_task(get_poll_delay() - 100ms, [this] {
    coordinator_->announce_disconnect();
    world_.schedule_task(10ms, [this] { coordinator_.reset(); });
  });
  const WorldTime start_time = world_.get_time();
  restart_on_snapshot(get_replica(0), get_replica(0).disk.take_snapshot());
  wait_until([&] { return !get_node_status().is_available; });
  wait_until_healthy();
  EXPECT_LT(world_.get_time() - start_time, get_poll_delay() + 100ms);
}

TEST_F(ClientWitnessTest, SilentClientsDelayARestartByOneMorePoll) {
  start_cluster(3);
  increment_counter();
  add_readers(2);
  other_clients_[0].process.pause();
  other_clients_[1].process.lose_power();
  EXPECT_LT(measure_restart(),
            get_poll_delay() + kSecondPollDelay + manager_options_.client_reply_timeout + 100ms);
  EXPECT_EQ(read_counter(), 1);
}

// The replies take the manager longer than client_reply_timeout, and the witness is asked last.
TEST_F(ClientWitnessTest, OnePollFindsTheWitnessAmongThousandsOfClients) {
  constexpr size_t kReaderCount = 4000;
  start_cluster(1, 8);
  // A client that ends without a close would cause a second poll.
  coordinator_->announce_disconnect();
  coordinator_.reset();
  add_readers(kReaderCount);
  replace_client();
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  increment_counter();
  kill_replicas();
  get_replica(0).disk.restore_snapshot(old_disk);
  count_proof_requests();
  get_manager().process->set_cpu_costs({.per_message = 200us});
  for (TestMachine& machine : machines_) {
    if (machine.node_id) start_machine(machine);
  }
  world_.run_for(get_poll_delay());
  wait_until_operator_is_needed();
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
  wait_until([&] { return get_node_status(7).is_available; });
  EXPECT_EQ(request_count_, kReaderCount + 1);
}

// The cost of each message stands for that of a TLS handshake.
TEST_F(ClientWitnessTest, OutageOfTheManagerDelaysNoUpdateOfABusyNode) {
  start_cluster(1, 8);
  add_readers(400);
  get_replica(0).process->set_cpu_costs({.per_message = 1ms});
  const auto measure_max_latency = [this] {
    Duration max_latency = {};
    for (int count = 0; count < 50; ++count) {
      world_.run_for(100ms);
      max_latency = std::max(max_latency, increment_counter());
    }
    return max_latency;
  };
  world_.run_for(10s);
  ASSERT_LT(measure_max_latency(), 200ms);
  get_manager().kill();
  const Duration max_latency = measure_max_latency();
  EXPECT_KNOWN_BUG("RV5", EXPECT_LT(max_latency, 200ms));
}

TEST_F(ClientWitnessTest, OldDiskServesNoOldBytesWhileItsClientIsPaused) {
  start_cluster(1);
  const Snapshots old_disks = take_snapshots();
  increment_counter();
  client_process_.pause();
  start_on_snapshots(old_disks);
  const bool has_read_old_bytes = can_new_client_read();
  EXPECT_KNOWN_BUG("KB7(a)", EXPECT_FALSE(has_read_old_bytes));
  client_process_.resume();
  wait_until_operator_is_needed();
  EXPECT_FALSE(can_new_client_read());
}

}  // namespace
}  // namespace minitx
