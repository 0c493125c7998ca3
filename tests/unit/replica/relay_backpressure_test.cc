#include <gmock/gmock.h>

#include "control/peer_relay.h"

namespace minitx {
namespace {

struct FakeConnection final : Connection {
  void set_handler(ConnectionHandler& new_handler) override { handler = &new_handler; }
  char* append_message(size_t size) override {
    queue.resize(queue.size() + size);
    return queue.data() + queue.size() - size;
  }
  size_t get_queued_bytes() const override { return queue.size(); }
  bool check_send_capacity(size_t message_bytes, size_t max_queued_bytes) override {
    return queue.size() < max_queued_bytes && (has_memory || message_bytes < kLargeMessageBytes);
  }
  void set_large_input_paused(bool is_paused) override { is_input_paused = is_paused; }
  Credential get_peer_credential() const override { return Credential::kCluster; }

  ConnectionHandler* handler = nullptr;
  Bytes queue;
  bool is_input_paused = false;
  bool has_memory = true;
};

struct FakeNetwork final : Network {
  std::unique_ptr<Connection> connect(const std::string& /*address*/,
                                      ConnectionHandler& handler) override {
    auto connection = std::make_unique<FakeConnection>();
    connection->set_handler(handler);
    last_connection = connection.get();
    return connection;
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& /*address*/,
                                             AcceptCallback /*callback*/) override {
    return Status(StatusCode::kUnavailable, "the fake network has no listener");
  }

  FakeConnection* last_connection = nullptr;
};

TEST(RelayBackpressureTest, BacklogPausesTheOtherConnectionUntilItDrains) {
  FakeNetwork network;
  PeerRelay relay(network);
  auto accepted = std::make_unique<FakeConnection>();
  FakeConnection* client = accepted.get();
  relay.accept_connection(std::move(accepted), Hello{}, "primary:1");
  FakeConnection* server = network.last_connection;
  for (const auto& [source, destination] : {std::pair(client, server), std::pair(server, client)}) {
    source->handler->handle_message("small");
    EXPECT_FALSE(source->is_input_paused);
    for (int count = 0; count < 4; ++count) {
      source->handler->handle_message(Bytes(kSendBacklogBytes / 4, 'x'));
    }
    EXPECT_TRUE(source->is_input_paused);
    destination->queue.clear();
    destination->handler->handle_drain();
    EXPECT_FALSE(source->is_input_paused);
  }
}

TEST(RelayBackpressureTest, FewLargeRepliesDoNotPauseTheServer) {
  FakeNetwork network;
  PeerRelay relay(network);
  relay.accept_connection(std::make_unique<FakeConnection>(), Hello{}, "primary:1");
  for (int count = 1; count <= 4; ++count) {
    network.last_connection->handler->handle_message(Bytes(2 * kSendBacklogBytes, 'x'));
    EXPECT_EQ(network.last_connection->is_input_paused, count == 4);
  }
}

TEST(RelayBackpressureTest, BacklogPausesTheServerEarlierIfMemoryIsLow) {
  FakeNetwork network;
  PeerRelay relay(network);
  auto client = std::make_unique<FakeConnection>();
  client->has_memory = false;
  relay.accept_connection(std::move(client), Hello{}, "primary:1");
  network.last_connection->handler->handle_message("small");
  EXPECT_FALSE(network.last_connection->is_input_paused);
  network.last_connection->handler->handle_message(Bytes(kSendBacklogBytes, 'x'));
  EXPECT_TRUE(network.last_connection->is_input_paused);
}

}  // namespace
}  // namespace minitx
