// A client whose link to the primary is broken, while the servers reach each other.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ClientRelayTest : public TestCluster {
 protected:
  ClientRelayTest() {
    world_.get_network().assign_client_credential(client_process_.get_host_name());
    start_cluster(3);
    increment_counter();
    world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0).address);
  }
};

TEST_F(ClientRelayTest, ClientCommitsThroughAFollowerWithoutAFailover) {
  EXPECT_EQ(read_counter(), 1);
  // Covers two probes of the direct link.
  for (int count = 0; count < 150; ++count) {
    EXPECT_LT(increment_counter(), 10ms);
    world_.run_for(1s);
  }
  EXPECT_EQ(read_counter(), 151);
  EXPECT_EQ(get_failure_epoch(), 1);
}

TEST_F(ClientRelayTest, ClientReturnsToTheRepairedLink) {
  increment_counter();
  world_.get_network().heal_partitions();
  world_.run_for(61s);
  for (const size_t index : {1, 2}) {
    world_.get_network().partition_hosts(client_process_.get_host_name(),
                                         get_replica(index).address);
  }
  EXPECT_LT(increment_counter(), 10ms);
}

TEST_F(ClientRelayTest, PausedRelayDoesNotDelayAClientWhoseLinkIsRepaired) {
  increment_counter();
  world_.run_for(kTimeout);
  world_.get_network().heal_partitions();
  get_replica(1).process->pause();
  EXPECT_LT(increment_counter(), 500ms);
}

TEST_F(ClientRelayTest, LinkThatDropsOnlyLargePacketsIsBypassed) {
  constexpr size_t kMaxPacketBytes = 1450;
  world_.get_network().heal_partitions();
  // A lost packet blocks its connection, but the handshake of the next one succeeds.
  world_.get_network().set_message_editor(
      [this, is_blocked = false](const MessageEvent& event) mutable {
        if (event.source_host != client_process_.get_host_name() ||
            event.destination_host != get_replica(0).address) {
          return std::vector{Bytes(event.data)};
        }
        if (decode_message<Hello>(event.data)) is_blocked = false;
        is_blocked |= event.data.size() > kMaxPacketBytes;
        return is_blocked ? std::vector<Bytes>() : std::vector{Bytes(event.data)};
      });
  const Minitransaction update = Minitransaction().write(0, 8, Bytes(2 * kMaxPacketBytes, 'x'));
  EXPECT_TRUE(execute(update, {.timeout = 10s}).committed);
}

TEST_F(ClientRelayTest, SlowRequestKeepsItsConnection) {
  increment_counter();
  world_.get_network().get_options().large_message_duration = 6s;
  const TransactionResult result =
      execute(Minitransaction().write(0, 0, Bytes(kLargeMessageBytes, 'x')), {.timeout = 20s});
  EXPECT_TRUE(result.committed) << result.status.message();
  EXPECT_EQ(result.attempt_count, 1);
}

TEST_F(ClientRelayTest, UpdateThatWasSentOnTheBrokenLinkCommitsOnce) {
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ClientRelayTest, OtherFollowerReplacesAFailedRelay) {
  for (const size_t index : {1, 2}) {
    increment_counter();
    get_replica(index).kill();
    increment_counter();
    start_machine(get_replica(index));
    wait_until_healthy();
  }
  EXPECT_EQ(read_counter(), 5);
}

TEST_F(ClientRelayTest, RelayDoesNotGiveAClientTheClusterCredential) {
  FailureLog false_log = get_manager().manager->get_failure_log();
  std::optional<Refusal> refusal;
  MessageChannel channel(
      [&](ByteView message) {
        refusal = decode_message<Refusal>(message);
        return true;
      },
      [] {});
  channel.connect(client_process_, get_replica(1).address);
  channel.send(Hello{.cluster_id = config_.cluster_id,
                     .purpose = ConnectionPurpose::kRelayedClient,
                     .sender_id = 99,
                     .failure_log = false_log.create_summary()});
  false_log.append_entry({.node_id = 0, .ballot = 100, .primary_address = "absent:1"});
  channel.send(copy_entries_after(false_log, 1));
  wait_until([&] { return !channel.is_open(); });
  ASSERT_TRUE(refusal.has_value());
  EXPECT_TRUE(refusal->message.starts_with("no server confirms")) << refusal->message;
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
  EXPECT_EQ(get_failure_epoch(), 1);
}

using DependencyRelayTest = TestCluster;

TEST_F(DependencyRelayTest, ClientThatOnlyAwaitsADependencyIsRelayed) {
  start_cluster(3, 2);
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0, 1).address);
  increment_counter(0);
  SimulatedProcess writer_process(world_, "writer");
  Coordinator writer(config_, writer_process, writer_process);
  const SessionId session_id = writer.create_session({});
  const auto write_early = [&](NodeId node_id) {
    std::optional<TransactionResult> result;
    writer.execute(session_id, Minitransaction().write(node_id, 8, "a"), {Acknowledgment::kEarly},
                   [&](TransactionResult value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    return result->committed && !result->durable;
  };
  for (const NodeId node_id : {1, 0}) write_early(node_id);
  world_.run_for(1s);
  for (size_t index = 0; index < 3; ++index) get_replica(index, 1).disk.stall_for(10ms);
  for (const NodeId node_id : {1, 0}) ASSERT_TRUE(write_early(node_id));
  EXPECT_TRUE(execute(Minitransaction().read(0, 8, 1), {.timeout = 20s}).committed);
}

}  // namespace
}  // namespace minitx
