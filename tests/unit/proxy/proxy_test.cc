// A proxy with its threads, and clients and an echo server on the test's event loop.
#include "proxy/proxy.h"

#include "proxy/proxy_network.h"
#include "proxy/proxy_socket.h"
#include "runtime/credentials.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

std::unique_ptr<StreamDelegateFactory> create_no_delegates(const ClusterConfig&, EventLoop&,
                                                           size_t) {
  return nullptr;
}

using testing::ElementsAre;

class ProxyTest : public EchoTest {
 protected:
  ProxyTest() {
    config_.cluster_id = loop_->generate_random();
    config_.settings.always_relay_local_clients = true;
    config_.credentials_directory = directory_ + "/credentials";
    EXPECT_TRUE(generate_credentials(config_.credentials_directory).ok());
  }

  void start_proxy() { proxy_ = unwrap(Proxy::start(*loop_, config_, 2, create_no_delegates)); }

  void start_routed_server() {
    server_network_ = create_network(Credential::kCluster);
    listen_for_clients();
  }

  std::unique_ptr<Network> create_network(Credential credential) {
    return unwrap(create_process_network(
        *loop_, config_, credential, {.timeouts = {.ping_interval = 1h}, .search_interval = 10ms}));
  }

  RoutedNetwork& create_client() {
    return static_cast<RoutedNetwork&>(
        *client_networks_.emplace_back(create_network(Credential::kClient)));
  }

  // Replaces direct connections, as a client does, until one is a stream.
  Endpoint& open_stream(RoutedNetwork& network) {
    while (true) {
      Endpoint& client = connect_client(network, address_);
      if (is_echoed(client) && network.get_direct_connection_count() == 0) return client;
      EXPECT_TRUE(wait_until([&] { return client.is_closed(); }));
      if (HasFailure()) return client;
    }
  }

  ClusterConfig config_;
  std::unique_ptr<Proxy> proxy_;
};

TEST(ProxyThreadTest, FillsThreadsInOrderAndThenEvenly) {
  constexpr size_t kFull = kMinClientsPerThread;
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull - 1, 0, 0}), 0);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull, 1, 0}), 1);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull + 1, kFull + 1, kFull}), 2);
}

TEST(ProxyThreadTest, EachLaneHasItsOwnThreadsAndTakesMoreClients) {
  constexpr size_t kFull = 2 * kMinClientsPerThread;
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{0, kFull - 1, 0, 0}, 1, 2), 1);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{0, kFull, 0, 0}, 1, 2), 3);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull, 0, kFull + 1, 0}, 0, 2), 0);
}

TEST_F(ProxyTest, AClientOfManyHostsUsesBothThreads) {
  for (const char* host : {"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}) {
    config_.managers.push_back({std::string(host) + ":7400"});
  }
  start_proxy();
  start_routed_server();
  open_stream(create_client());
  EXPECT_TRUE(wait_until([&] { return proxy_->get_client_counts() == std::vector<size_t>{1, 1}; }));
}

TEST_F(ProxyTest, ClientsOfEveryThreadReachTheServer) {
  start_proxy();
  start_routed_server();
  for (size_t count = 0; count <= kMinClientsPerThread; ++count) open_stream(create_client());
  EXPECT_THAT(proxy_->get_client_counts(), ElementsAre(kMinClientsPerThread, 1));
}

TEST_F(ProxyTest, AClientsStreamHasOnlyTheClientCredential) {
  start_proxy();
  start_routed_server();
  open_stream(create_client());
  EXPECT_EQ(accepted_.back().connection->get_peer_credential(), Credential::kClient);
}

TEST_F(ProxyTest, APacedServerGetsEveryMessageInOrder) {
  config_.settings.proxy_wake_ups_per_second = 1;
  start_proxy();
  start_routed_server();
  Endpoint& client = open_stream(create_client());
  std::vector<Bytes> expected_messages = client.messages;
  for (size_t size = 1; size < 4 * kStreamWindowBytes; size += 1 + size / 8) {
    client.send_message(expected_messages.emplace_back(size, static_cast<char>(size)));
    run_for(1ms);
  }
  ASSERT_TRUE(wait_until([&] { return client.messages.size() == expected_messages.size(); }));
  EXPECT_TRUE(client.messages == expected_messages);
}

TEST_F(ProxyTest, ProcessesLeaveAStoppedProxyAndReturnToTheNext) {
  start_proxy();
  start_routed_server();
  RoutedNetwork& network = create_client();
  Endpoint& client = open_stream(network);
  proxy_.reset();
  ASSERT_TRUE(wait_until([&] { return client.is_closed() && accepted_.back().is_closed(); }));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kUnavailable);
  // The link's close follows that of its streams.
  run_for(10ms);
  Endpoint& direct_client = connect_client(network, address_);
  ASSERT_TRUE(is_echoed(direct_client));
  start_proxy();
  ASSERT_TRUE(wait_until([&] { return direct_client.is_closed(); }));
  open_stream(network);
}

TEST_F(ProxyTest, ASettingDisablesTheProxy) {
  start_proxy();
  start_routed_server();
  config_.settings.use_proxy = false;
  Network& network = *client_networks_.emplace_back(create_network(Credential::kClient));
  ASSERT_TRUE(is_echoed(connect_client(network, address_)));
  EXPECT_THAT(proxy_->get_client_counts(), ElementsAre(0, 0));
}

TEST_F(ProxyTest, ASecondProxyIsRefused) {
  start_proxy();
  EXPECT_EQ(Proxy::start(*loop_, config_, 1, create_no_delegates).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(find_proxy_process_id(config_), getpid());
}

}  // namespace
}  // namespace minitx
