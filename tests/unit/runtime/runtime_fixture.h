// An event loop, a temporary directory and loopback helpers for the tests of
// src/environments/runtime.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <deque>
#include <filesystem>
#include <functional>

#include "base/errors.h"
#include "runtime/address.h"
#include "runtime/event_loop.h"
#include "runtime/tcp_network.h"

namespace minitx {

// Bounds a wait that is expected to succeed.
inline constexpr Duration kTestTimeout = 20s;

template <typename T>
T unwrap(StatusOr<T> result) {
  MINITX_CHECK(result.ok(), "{}", result.status().message());
  return *std::move(result);
}

// Returns a blocking socket that is connected to `address`.
inline FileDescriptor connect_raw_socket(const std::string& address) {
  const SocketAddress socket_address = unwrap(resolve_address(unwrap(split_address(address))));
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  EXPECT_EQ(connect(descriptor.get(), socket_address.get(), socket_address.size), 0);
  return descriptor;
}

inline void send_raw_bytes(const FileDescriptor& descriptor, ByteView data) {
  EXPECT_EQ(send(descriptor.get(), data.data(), data.size(), MSG_NOSIGNAL),
            static_cast<ssize_t>(data.size()));
}

// One end of a connection, which records what it receives.
struct Endpoint final : ConnectionHandler {
  void send_message(ByteView message) const {
    message.copy(connection->append_message(message.size()), message.size());
  }
  void handle_message(ByteView message) override {
    if (on_message) on_message(*this, message);
    messages.emplace_back(message);
  }
  void handle_close(const Status& reason) override {
    EXPECT_FALSE(is_closed());
    close_reason = reason;
  }
  bool is_closed() const { return !close_reason.ok(); }

  std::unique_ptr<Connection> connection;
  std::function<void(Endpoint&, ByteView)> on_message;
  std::vector<Bytes> messages;
  Status close_reason;
};

class RuntimeTest : public testing::Test {
 protected:
  RuntimeTest() { EXPECT_NE(mkdtemp(directory_.data()), nullptr); }
  ~RuntimeTest() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> is_done) {
    return loop_->run_until(is_done, kTestTimeout);
  }
  void run_for(Duration duration) {
    loop_->run_until([] { return false; }, duration);
  }

  // Returns a loopback address that refuses connections until a socket with SO_REUSEADDR listens on
  // it. The kernel assigns its port to no other socket during the test.
  std::string reserve_address() {
    const int descriptor = reserved_sockets_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size), 0);
    const int enabled = 1;
    EXPECT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)), 0);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  std::vector<FileDescriptor> reserved_sockets_;
  std::string directory_ = testing::TempDir() + "minitx_runtime_XXXXXX";
  std::unique_ptr<EventLoop> loop_ = unwrap(EventLoop::create());
};

// A server that echoes every message, and its clients.
class EchoTest : public RuntimeTest {
 protected:
  void start_server(const NetworkOptions& options) {
    server_network_ = unwrap(create_tcp_network(*loop_, options));
    listen_for_clients();
  }

  void listen_for_clients() {
    listener_ = unwrap(server_network_->listen(address_, [this](auto connection) {
      Endpoint& endpoint = accepted_.emplace_back();
      endpoint.connection = std::move(connection);
      endpoint.connection->set_handler(endpoint);
      endpoint.on_message = on_server_message_;
    }));
  }

  Endpoint& connect_client(const NetworkOptions& options, const std::string& address) {
    return connect_client(
        *client_networks_.emplace_back(unwrap(create_tcp_network(*loop_, options))), address);
  }

  Endpoint& connect_client(Network& network, const std::string& address) {
    Endpoint& endpoint = clients_.emplace_back();
    endpoint.connection = network.connect(address, endpoint);
    return endpoint;
  }

  // Returns false if the connection closes instead of echoing a message.
  bool is_echoed(Endpoint& client) {
    const size_t message_count = client.messages.size();
    client.send_message("ping");
    EXPECT_TRUE(
        wait_until([&] { return client.messages.size() > message_count || client.is_closed(); }));
    return !client.is_closed() && client.messages.back() == "ping";
  }

  [[nodiscard]] bool wait_until_accepted_closes(size_t index) {
    return wait_until([&] { return accepted_.size() > index && accepted_[index].is_closed(); });
  }

  std::string address_ = reserve_address();
  std::function<void(Endpoint&, ByteView)> on_server_message_ = &Endpoint::send_message;
  std::unique_ptr<Network> server_network_;
  std::vector<std::unique_ptr<Network>> client_networks_;
  std::unique_ptr<Listener> listener_;
  std::deque<Endpoint> accepted_;
  std::deque<Endpoint> clients_;
};

}  // namespace minitx
