#include <gmock/gmock.h>

#include "control/peer_relay.h"
#include "unit/known_bugs.h"
#include "unit/runtime/runtime_fixture.h"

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

using RelayMemoryTest = EchoTest;

TEST_F(RelayMemoryTest, OneLargeReplyPerClientClosesNoRoute) {
  constexpr size_t kClientCount = 4;
  constexpr size_t kReplyBytes = 30'000'000;
  on_server_message_ = [](Endpoint& endpoint, ByteView message) {
    if (!message.empty()) endpoint.send_message(Bytes(kReplyBytes, 'x'));
  };
  start_server({});
  NetworkOptions options;
  options.limits.max_buffer_bytes = size_t{64} << 20;
  const auto relay_network = unwrap(create_tcp_network(*loop_, options));
  PeerRelay relay(*relay_network);
  const std::string relay_address = reserve_address();
  const auto listener = unwrap(relay_network->listen(relay_address, [&](auto connection) {
    relay.accept_connection(std::move(connection), Hello{}, address_);
  }));
  std::vector<FileDescriptor> sockets(kClientCount);
  for (FileDescriptor& socket : sockets) {
    socket = connect_raw_socket(relay_address);
    const int receive_bytes = 128 << 10;
    ASSERT_EQ(
        setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &receive_bytes, sizeof(receive_bytes)), 0);
    // A first message, here an empty one, ends the handshake timeout.
    send_raw_bytes(socket, Bytes(sizeof(uint32_t), 0));
  }

  // The clients read in every pass, but more slowly than the relay does.
  Bytes buffer(4096, 0);
  size_t received_bytes = 0;
  const auto has_closed_route = [this] {
    return std::ranges::any_of(accepted_, &Endpoint::is_closed);
  };
  ASSERT_TRUE(wait_until([&] {
    for (const FileDescriptor& socket : sockets) {
      received_bytes +=
          std::max<ssize_t>(recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT), 0);
    }
    loop_->wake();
    return has_closed_route() || received_bytes >= kClientCount * kReplyBytes;
  }));
  EXPECT_KNOWN_BUG("PASS3", EXPECT_FALSE(has_closed_route()));
}

}  // namespace
}  // namespace minitx
