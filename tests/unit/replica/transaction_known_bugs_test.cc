// The open bugs of the commit protocol; see docs/known-issues.md.
#include "control/control_messages.h"
#include "replica/replication_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class TransactionKnownBugTest : public TestCluster {
 protected:
  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, "client" + std::to_string(index)), coordinator(config, process, process) {}
    void start_transaction(const Minitransaction& transaction, ExecuteOptions options = {}) {
      result.reset();
      coordinator.execute(session_id, transaction, options,
                          [this](TransactionResult value) { result = std::move(value); });
    }
    SimulatedProcess process;
    Coordinator coordinator;
    SessionId session_id = coordinator.create_session({});
    std::optional<TransactionResult> result;
  };

  Client& add_client() { return clients_.emplace_back(world_, config_, clients_.size()); }
  TransactionResult await_result(Client& client) {
    wait_until([&] { return client.result.has_value(); });
    return *client.result;
  }
  // Returns a client that has a connection to each of the first `node_count` nodes.
  Client& connect_client(NodeId node_count = 1) {
    Client& client = add_client();
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < node_count; ++node_id) transaction.add(node_id, 8, 1);
    client.start_transaction(transaction);
    world_.run_for(3s);
    return client;
  }

  std::deque<Client> clients_;
};

TEST_F(TransactionKnownBugTest, OutcomeIsKnownAfterALongDisconnection) {
  config_.settings.client_expiry = 5s;
  start_cluster(1);
  Client& client = connect_client();
  client.start_transaction(Minitransaction().add(0, 0, 1), {.timeout = 100s});
  world_.get_network().block_link(get_replica(0).address, client.process.get_host_name());
  world_.run_for(1s);
  world_.get_network().block_link(client.process.get_host_name(), get_replica(0).address);
  // The restart closes the client's connection.
  get_replica(0).kill();
  start_machine(get_replica(0));
  world_.run_for(30s);
  world_.get_network().heal_partitions();
  const TransactionResult result = await_result(client);
  EXPECT_KNOWN_BUG("KB30", EXPECT_TRUE(result.committed));
}

TEST_F(TransactionKnownBugTest, CrashAfterADiskStallUndoesNoOldAcknowledgment) {
  start_cluster(1);
  increment_counter();
  get_replica(0).disk.stall_for(400ms);
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).committed);
  world_.run_for(300ms);
  get_replica(0).lose_power();
  start_machine(get_replica(0));
  wait_until_healthy();
  world_.run_for(1s);
  EXPECT_KNOWN_BUG("KB18", EXPECT_EQ(rollback_count_, 0));
}

TEST_F(TransactionKnownBugTest, StoppedClockGivesNoEarlyResultThatIsAlreadyLost) {
  start_cluster(1);
  Client& client = connect_client();
  const SimulatedDisk::Snapshot synced_disk = get_replica(0).disk.take_snapshot();
  get_replica(0).disk.stall_for(50ms);
  const Lsn last_lsn = get_replica(0).get_status().last_lsn;
  client.start_transaction(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly, 1s});
  wait_until([&] { return get_replica(0).get_status().last_lsn > last_lsn; });
  client.process.freeze();
  world_.run_for(10ms);
  // The pause stands in for a power failure, of which no sign reaches the client. lose_power would
  // also drop the unread reply at random.
  get_replica(0).process->pause();
  world_.run_for(1s);
  client.process.resume();
  const TransactionResult result = await_result(client);
  get_replica(0).kill();
  get_replica(0).disk.restore_snapshot(synced_disk);
  start_machine(get_replica(0));
  ASSERT_EQ(read_counter(), 0);
  EXPECT_KNOWN_BUG("KB17", EXPECT_FALSE(result.committed));
}

TEST_F(TransactionKnownBugTest, LargeMaskedUpdateDelaysOtherRequestsLittle) {
  start_cluster(1);
  Client& client = connect_client();
  // A real primary has needed 1.3 s for 32 MiB of data and as much of mask.
  get_replica(0).process->set_cpu_costs({.per_kibibyte = 20us});
  const Bytes data(kNodeBytes / 2, 'a');
  Minitransaction update;
  for (int count = 0; count < 16; ++count) update.write(0, data.size(), data, data);
  client.start_transaction(update);
  Duration max_latency{};
  while (!client.result) {
    const WorldTime start_time = world_.get_time();
    read_counter();
    max_latency = std::max(max_latency, world_.get_time() - start_time);
  }
  ASSERT_TRUE(client.result->committed);
  EXPECT_KNOWN_BUG("KB27", EXPECT_LT(max_latency, 100ms));
}

TEST_F(TransactionKnownBugTest, BurstOfLargeReadsDelaysALogWriteLittle) {
  start_cluster(1);
  for (int count = 0; count < 40; ++count) {
    add_client().start_transaction(Minitransaction().read(0, 0, 1));
  }
  for (Client& client : clients_) ASSERT_TRUE(await_result(client).committed);
  Minitransaction read;
  for (uint64_t index = 0; index < 60'000; ++index) read.read(0, 4096 + index % 4096, 1);
  SimulatedProcess& primary = *get_replica(0).process;
  primary.set_cpu_costs({.per_request = 15ms});
  // The pause makes all requests arrive in one pass, as one read from a proxy can.
  primary.pause();
  Client& writer = clients_.front();
  writer.start_transaction(Minitransaction().add(0, 0, 1));
  world_.run_for(5ms);
  for (Client& client : clients_) {
    if (&client != &writer) client.start_transaction(read);
  }
  world_.run_for(20ms);
  primary.resume();
  const WorldTime start_time = world_.get_time();
  ASSERT_TRUE(await_result(writer).committed);
  EXPECT_LT((world_.get_time() - start_time) / 1ms, 200);
  for (Client& client : clients_) EXPECT_TRUE(await_result(client).committed);
}

TEST_F(TransactionKnownBugTest, BurstOfReservedRetriesDelaysALogWriteLittle) {
  start_cluster(1);
  const auto make_update = [](uint64_t index, char expected) {
    return Minitransaction().compare(0, 64 * index, Bytes(1, expected)).write(0, 64 * index, "y");
  };
  for (int count = 0; count < 40; ++count) {
    add_client().start_transaction(Minitransaction().read(0, 0, 1));
  }
  for (Client& client : clients_) ASSERT_TRUE(await_result(client).committed);
  Client& writer = clients_.front();
  const auto start_retries = [&](char expected) {
    uint64_t index = 0;
    for (Client& client : clients_) {
      if (&client != &writer) client.start_transaction(make_update(++index, expected));
    }
  };
  // The second failure gives each client a reservation.
  for (const char expected : {'a', 'b'}) {
    start_retries(expected);
    for (Client& client : clients_)
      ASSERT_TRUE(&client == &writer || !await_result(client).committed);
  }
  SimulatedProcess& primary = *get_replica(0).process;
  primary.set_cpu_costs({.per_request = 15ms});
  primary.pause();
  writer.start_transaction(Minitransaction().add(0, 0, 1));
  world_.run_for(200us);
  start_retries(0);
  world_.run_for(300us);
  primary.resume();
  const WorldTime start_time = world_.get_time();
  ASSERT_TRUE(await_result(writer).committed);
  EXPECT_LT((world_.get_time() - start_time) / 1ms, 200);
  for (Client& client : clients_) EXPECT_TRUE(await_result(client).committed);
}

TEST_F(TransactionKnownBugTest, AbandonedReservationsOfManyClientsDelayAnUpdateLittle) {
  start_cluster(1);
  for (int count = 0; count < 200; ++count)
    add_client().start_transaction(Minitransaction().read(0, 0, 1));
  world_.run_for(1s);
  for (const char* expected : {"a", "b"}) {
    for (Client& client : clients_) {
      client.start_transaction(Minitransaction().compare(0, 0, expected).write(0, 0, "c"));
    }
    world_.run_for(5ms);
  }
  const Duration latency = increment_counter();
  EXPECT_LT(latency, 200ms);
}

TEST_F(TransactionKnownBugTest, ImmediateRetryListsFailedAllocations) {
  start_cluster(1, 2);
  Client& client = connect_client(2);
  Client& writer = connect_client(2);
  Bytes expected(8, 0);
  int omission_count = 0;
  for (int retry_count = 0; retry_count < 10; ++retry_count) {
    writer.start_transaction(Minitransaction().add(0, 0, 1).write(0, 4096, Bytes(8, '\xff')));
    ASSERT_TRUE(await_result(writer).committed);
    client.start_transaction(
        Minitransaction().compare(0, 0, expected).add(0, 0, 1).allocate(0, 4096, 8).add(1, 0, 1));
    const TransactionResult result = await_result(client);
    ASSERT_EQ(result.failed_compares.size(), 1) << result.status.message();
    expected = result.failed_compares[0].actual;
    omission_count += result.failed_allocations.empty();
  }
  EXPECT_EQ(omission_count, 0);
}

TEST_F(TransactionKnownBugTest, RetryWithComparesOfTwoNodesListsFailedAllocations) {
  start_cluster(1, 3);
  Client& client = connect_client(3);
  Client& writer = connect_client(3);
  for (const bool is_full : {false, true}) {
    std::vector<Bytes> expected(2, Bytes(8, 0));
    int two_failure_count = 0;
    for (int retry_count = 0; retry_count < 10; ++retry_count) {
      const Bytes bitmap(1, is_full ? '\xff' : '\x7f');
      writer.start_transaction(Minitransaction().add(0, 0, 1).add(1, 0, 1).write(1, 4096, bitmap));
      ASSERT_TRUE(await_result(writer).committed);
      Minitransaction update;
      for (const NodeId node_id : {0, 1})
        update.compare(node_id, 0, expected[node_id]).add(node_id, 0, 1);
      client.start_transaction(
          update.allocate(2, 4096, 1).allocate(1, 4097, 1).allocate(1, 4096, 1));
      const TransactionResult result = await_result(client);
      ASSERT_FALSE(result.failed_compares.empty()) << result.status.message();
      std::vector<uint32_t> expected_allocations;
      for (const FailedCompare& failure : result.failed_compares) {
        expected.at(failure.index) = failure.actual;
        if (failure.index == 1 && is_full) expected_allocations.push_back(2);
      }
      EXPECT_EQ(result.failed_allocations, expected_allocations);
      two_failure_count += result.failed_compares.size() == 2;
    }
    EXPECT_TRUE(is_full || two_failure_count > 0);
    EXPECT_EQ(execute(Minitransaction().read(1, 4097, 1)).reads.at(0), Bytes(1, 0));
  }
}

TEST_F(TransactionKnownBugTest, FollowersLearnOfConcurrentLargeUpdatesBeforeOneRuns) {
  start_cluster(3);
  for (int count = 0; count < 2; ++count) {
    add_client().start_transaction(Minitransaction().add(0, 0, 1));
  }
  for (Client& client : clients_) ASSERT_TRUE(await_result(client).committed);
  world_.run_for(100ms);
  // The clock thus advances between the two requests of one pass.
  SimulatedProcess& primary = *get_replica(0).process;
  primary.set_cpu_costs({.per_request = 100us});
  const auto announced_lsn = std::make_shared<std::optional<Lsn>>();
  world_.get_network().add_observer([this, announced_lsn](const MessageEvent& event) {
    const std::optional<Append> append = decode_message<Append>(event.data);
    if (append && append->extra_timeout > 0s && !*announced_lsn) {
      *announced_lsn = get_replica(0).get_status().last_lsn;
    }
  });
  Minitransaction update = Minitransaction().add(0, 0, 1);
  for (int count = 0; count < 8; ++count) update.read(0, 0, kNodeBytes);
  const Lsn previous_lsn = get_replica(0).get_status().last_lsn;
  primary.pause();
  for (Client& client : clients_) client.start_transaction(update);
  world_.run_for(5ms);
  primary.resume();
  for (Client& client : clients_) ASSERT_TRUE(await_result(client).committed);
  EXPECT_EQ(*announced_lsn, previous_lsn);
}

}  // namespace
}  // namespace minitx
