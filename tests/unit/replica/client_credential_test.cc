// What a holder of the client credential can and cannot tell a primary.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ClientCredentialTest : public TestCluster {
 protected:
  ClientCredentialTest() {
    world_.get_network().assign_client_credential(client_process_.get_host_name());
    start_cluster(1, 2);
  }

  // Adds `excess` to the remote points in the client's decisions, then reads what they wrote.
  void commit_with_false_points(Lsn excess) {
    size_t edit_count = 0;
    world_.get_network().set_message_editor([&](const MessageEvent& event) {
      auto decision = decode<Decision>(Channel::get_body(event.data));
      if (get_message_type(event.data) != Decision::kType || !decision ||
          event.source_host != client_process_.get_host_name()) {
        return std::vector{Bytes(event.data)};
      }
      for (Point& point : decision->vector) {
        if (get_replica(0, point.node_id).address == event.destination_host) continue;
        point.lsn += excess;
        ++edit_count;
      }
      const size_t header_bytes = event.data.size() - Channel::get_body(event.data).size();
      return std::vector{Bytes(event.data.substr(0, header_bytes)) + encode(*decision)};
    });
    EXPECT_TRUE(
        execute(Minitransaction().add(0, 0, 1).add(1, 0, 1), {Acknowledgment::kEarly}).committed);
    world_.run_for(1ms);
    world_.get_network().set_message_editor({});
    EXPECT_EQ(edit_count, 2);
    EXPECT_EQ(read_counter(0), 1);
    EXPECT_EQ(read_counter(1), 1);
  }
};

TEST_F(ClientCredentialTest, PointJustBeyondTheLogBlocksNoReader) {
  commit_with_false_points(1000);
}

TEST_F(ClientCredentialTest, PointFarBeyondTheLogBlocksNoReader) {
  commit_with_false_points(Lsn{1} << 30);
}

TEST_F(ClientCredentialTest, FalseFailureEntryIsRefused) {
  FailureLog false_log = get_manager().manager->get_failure_log();
  const FailureEpoch epoch = false_log.get_epoch();
  false_log.append_entry({.node_id = 0, .ballot = 100, .primary_address = "absent:1"});
  std::optional<Refusal> refusal;
  MessageChannel channel(
      [&](ByteView message) {
        refusal = decode_message<Refusal>(message);
        return true;
      },
      [] {});
  channel.connect(client_process_, get_replica(0).address);
  channel.send(Hello{.cluster_id = config_.cluster_id, .sender_id = 99});
  channel.send(FailureEntries{epoch, {false_log.get_entries_after(epoch).front()}});
  wait_until([&] { return !channel.is_open(); });
  ASSERT_TRUE(refusal.has_value());
  EXPECT_EQ(refusal->code, StatusCode::kUnavailable);
  increment_counter();
  EXPECT_EQ(get_failure_epoch(), epoch);
}

TEST_F(ClientCredentialTest, NodeWithoutManagerGetsTheClientsEntryFromAPeer) {
  increment_counter(0);
  world_.get_network().partition_hosts(get_manager().address, get_replica(0).address);
  stop_gracefully(get_replica(0, 1));
  start_machine(get_replica(0, 1));
  increment_counter(1);
  increment_counter(0);
  EXPECT_EQ(read_counter(0), 2);
}

}  // namespace
}  // namespace minitx
