// The choice between streams and direct connections while proxies are missing, die or stop.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the host whose proxy has the fault.
class RoutingTest : public HostTest, public testing::WithParamInterface<const char*> {
 protected:
  // Returns once a new connection of `client` is a stream.
  void expect_return_to_proxy(RoutedProcess& client, Endpoint& direct) {
    ASSERT_TRUE(wait_until([&] { return direct.is_closed(); }));
    EXPECT_THAT(direct.close_reason.message(), HasSubstr("moves to the proxy"));
    EXPECT_TRUE(is_echoed(client.connect()));
    EXPECT_EQ(client.network.get_direct_connection_count(), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(EitherHost, RoutingTest, testing::Values("client", "server"));

TEST_P(RoutingTest, WithoutAProxyEachMessageArrivesOnceOnADirectConnection) {
  start_proxy(GetParam() == std::string("client") ? "server" : "client");
  RoutedProcess& server = start_server();
  RoutedProcess& client = start_client();
  Endpoint& endpoint = client.connect();
  const std::vector<Bytes> messages = {"first", Bytes(5 * kStreamWindowBytes, 'x'), "last"};
  for (const Bytes& message : messages) endpoint.send_message(message);
  EXPECT_FALSE(endpoint.connection->check_send_capacity(0));
  ASSERT_TRUE(wait_until([&] { return endpoint.messages.size() == messages.size(); }, 100ms));
  run_for(100s);
  EXPECT_TRUE(endpoint.messages == messages);
  EXPECT_GT(endpoint.drain_count, 0);
  EXPECT_FALSE(endpoint.is_closed());
  EXPECT_EQ(server.endpoints.size(), 1);
  EXPECT_EQ(client.network.get_direct_connection_count(), 1);

  start_proxy(GetParam());
  expect_return_to_proxy(client, endpoint);
}

TEST_P(RoutingTest, ADeadProxyClosesBothEndsAtOnce) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  Endpoint& stream = client.connect();
  ASSERT_TRUE(is_echoed(stream));
  proxies_.erase(GetParam());
  ASSERT_TRUE(
      wait_until([&] { return stream.is_closed() && server.endpoints[0].is_closed(); }, 1ms));
  EXPECT_EQ(stream.close_reason.code(), StatusCode::kUnavailable);
  Endpoint& direct = client.connect();
  ASSERT_TRUE(is_echoed(direct));

  start_proxy(GetParam());
  expect_return_to_proxy(client, direct);
}

TEST_P(RoutingTest, AStoppedProxyIsLeftAndNoMessageArrivesTwice) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  ASSERT_TRUE(is_echoed(client.connect()));
  proxies_.at(GetParam()).process.pause();
  Endpoint& stream = client.connect();
  stream.send_message("in doubt");
  ASSERT_TRUE(wait_until([&] { return stream.is_closed(); }, 2s));
  EXPECT_THAT(stream.close_reason.message(), HasSubstr("does not answer"));
  Endpoint& direct = client.connect();
  for (int count = 0; count < 20; ++count, run_for(1s)) ASSERT_TRUE(is_echoed(direct));

  proxies_.at(GetParam()).process.resume();
  expect_return_to_proxy(client, direct);
  size_t delivery_count = 0;
  for (const Endpoint& endpoint : server.endpoints) {
    delivery_count += std::ranges::count(endpoint.messages, "in doubt");
  }
  EXPECT_LE(delivery_count, 1);
}

TEST_P(RoutingTest, ANewProcessConnectsAlthoughAProxyIsStopped) {
  start_hosts();
  proxies_.at(GetParam()).process.pause();
  EXPECT_TRUE(is_echoed(start_client().connect()));
}

TEST_F(HostTest, ASilentServerOrAPausedClientKeepsItsStream) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  Endpoint& endpoint = client.connect();
  ASSERT_TRUE(is_echoed(endpoint));
  for (SimulatedProcess* process : {&server.process, &client.process}) {
    endpoint.send_message("unanswered");
    run_for(10us);
    process->pause();
    run_for(10s);
    process->resume();
    run_for(10s);
  }
  EXPECT_THAT(endpoint.messages, ElementsAre("ping", "unanswered", "unanswered"));
  EXPECT_FALSE(endpoint.is_closed());
}

TEST_F(HostTest, ClientsReachTheServersOfTheirHostDirectlyUntilTheyAreMany) {
  // The fixture counts the server as a client.
  relay_options_.min_local_client_count = 3;
  start_hosts();
  RoutedProcess& first_client = start_client("server");
  Endpoint& direct = first_client.connect();
  for (int count = 0; count < 20; ++count, run_for(1s)) ASSERT_TRUE(is_echoed(direct));
  EXPECT_EQ(first_client.network.get_direct_connection_count(), 1);

  RoutedProcess& second_client = start_client("server");
  EXPECT_TRUE(is_echoed(second_client.connect()));
  EXPECT_EQ(second_client.network.get_direct_connection_count(), 0);
  EXPECT_TRUE(wait_until([&] { return direct.is_closed(); }));
}

TEST_F(HostTest, TheServersOfOneHostDoNotDependOnItsProxy) {
  start_hosts();
  Endpoint& endpoint = start_server("server:2").connect();
  ASSERT_TRUE(is_echoed(endpoint));
  proxies_.erase("server");
  EXPECT_TRUE(is_echoed(endpoint));
}

TEST_F(HostTest, AProcessWithAnUnknownTokenConnectsDirectly) {
  start_hosts();
  RoutedProcess& client = start_process("client", {.token = "wrong"});
  Endpoint& endpoint = client.connect();
  for (int count = 0; count < 20; ++count, run_for(1s)) ASSERT_TRUE(is_echoed(endpoint));
  EXPECT_EQ(client.network.get_direct_connection_count(), 1);
}

TEST_F(HostTest, AClosedListenerKeepsItsStreamsAndRefusesNewOnes) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  Endpoint& first = client.connect();
  ASSERT_TRUE(is_echoed(first));
  server.listener.reset();
  for (const char* address : {kServerAddress, "server:2", "nowhere:1", "malformed"}) {
    Endpoint& endpoint = client.connect(address);
    EXPECT_FALSE(is_echoed(endpoint));
    EXPECT_THAT(endpoint.close_reason.message(), HasSubstr("refused"));
  }
  EXPECT_TRUE(is_echoed(first));
}

}  // namespace
}  // namespace minitx
