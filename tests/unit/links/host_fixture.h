// Simulated hosts, each with a relay, and processes whose connections go through them.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>

#include "links/relay.h"
#include "links/routed_network.h"
#include "simulated_env/process.h"

namespace minitx {

inline constexpr ClusterId kClusterId = 7;
inline constexpr uint16_t kProxyPort = 100;
inline constexpr char kServerAddress[] = "server:1";

// One end of a connection, which records what it receives.
struct Endpoint final : ConnectionHandler {
  void send_message(ByteView message) const {
    message.copy(connection->append_message(message.size()), message.size());
  }
  void handle_message(ByteView message) override {
    messages.emplace_back(message);
    if (echoes) send_message(message);
  }
  void handle_close(const Status& reason) override {
    EXPECT_FALSE(is_closed());
    close_reason = reason;
  }
  void handle_drain() override { ++drain_count; }
  bool is_closed() const { return !close_reason.ok(); }

  std::unique_ptr<Connection> connection;
  bool echoes = false;
  std::vector<Bytes> messages;
  Status close_reason;
  int drain_count = 0;
};

struct SimulatedProxy {
  SimulatedProxy(SimulatedWorld& world, const std::string& host, const RelayOptions& options)
      : process(world, host), relay(process, process, check_token, options) {
    listener = *process.listen(host + ":0", [this](std::unique_ptr<Connection> connection) {
      relay.add_process(std::move(connection), TrafficClass::kClient, nullptr,
                        [this] { return process_state; });
    });
  }
  ~SimulatedProxy() { process.kill(); }

  static std::optional<Credential> check_token(ByteView token) {
    if (token == "cluster") return Credential::kCluster;
    return token == "client" ? std::optional(Credential::kClient) : std::nullopt;
  }

  SimulatedProcess process;
  ProcessState process_state = ProcessState::kBlocked;  // Of each process of the host.
  Relay relay;
  std::unique_ptr<Listener> listener;
};

struct RoutedProcess {
  RoutedProcess(SimulatedWorld& world, const std::string& host, RoutingOptions options)
      : process(world, host),
        network(
            process, std::shared_ptr<Network>(&process, [](Network*) {}),
            [this, host] {
              std::vector<std::unique_ptr<Connection>> connections;
              connections.push_back(process.connect(host + ":0", unused_handler));
              return connections;
            },
            std::move(options)) {}

  Endpoint& connect(const std::string& address = kServerAddress) {
    Endpoint& endpoint = endpoints.emplace_back();
    endpoint.connection = network.connect(address, endpoint);
    return endpoint;
  }

  void listen(const std::string& address) {
    listener = *network.listen(address, [this](std::unique_ptr<Connection> connection) {
      Endpoint& endpoint = endpoints.emplace_back();
      endpoint.echoes = echoes;
      endpoint.connection = std::move(connection);
      endpoint.connection->set_handler(endpoint);
    });
  }

  SimulatedProcess process;
  Endpoint unused_handler;
  RoutedNetwork network;
  bool echoes = true;
  std::deque<Endpoint> endpoints;
  std::unique_ptr<Listener> listener;
};

class HostTest : public testing::Test {
 protected:
  SimulatedProxy& start_proxy(const std::string& host) {
    return proxies_.try_emplace(host, world_, host, relay_options_).first->second;
  }

  RoutedProcess& start_process(const std::string& host, RoutingOptions options) {
    options.cluster_id = kClusterId;
    return processes_.emplace_back(world_, host, std::move(options));
  }

  RoutedProcess& start_client(const std::string& host = "client") {
    return start_process(host, {.token = "client"});
  }

  RoutedProcess& start_server(const std::string& address = kServerAddress) {
    RoutedProcess& server = start_process(address.substr(0, address.find(':')),
                                          {.token = "cluster",
                                           .credential = Credential::kCluster,
                                           .traffic_class = TrafficClass::kServer});
    server.listen(address);
    run_for(10ms);
    return server;
  }

  // Starts the proxies of both hosts, and an echo server.
  RoutedProcess& start_hosts() {
    start_proxy("client");
    start_proxy("server");
    return start_server();
  }

  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 60s) {
    return world_.run_until(is_done, timeout);
  }
  void run_for(Duration duration) {
    world_.run_until([] { return false; }, duration);
  }

  // Returns false if the connection closes instead of echoing a message.
  bool is_echoed(Endpoint& endpoint) {
    const size_t message_count = endpoint.messages.size();
    endpoint.send_message("ping");
    EXPECT_TRUE(wait_until(
        [&] { return endpoint.messages.size() > message_count || endpoint.is_closed(); }));
    return !endpoint.is_closed() && endpoint.messages.back() == "ping";
  }

  SimulatedWorld world_{1};
  RelayOptions relay_options_{.cluster_id = kClusterId, .port = kProxyPort};
  std::map<std::string, SimulatedProxy> proxies_;
  std::deque<RoutedProcess> processes_;
};

}  // namespace minitx
