// Streams at the memory limit of their process, and paused streams.
#include "unit/known_bugs.h"
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

class StreamMemoryTest : public HostTest {
 protected:
  static constexpr char kLimitedAddress[] = "server:2";
  static constexpr size_t kMaxBufferBytes = 4 << 20;

  RoutedProcess& start_limited_server() {
    start_hosts();
    RoutedProcess& server =
        start_process("server", {.token = "cluster",
                                 .credential = Credential::kCluster,
                                 .limits = {.max_buffer_bytes = kMaxBufferBytes}});
    server.listen(kLimitedAddress);
    run_for(10ms);
    return server;
  }
};

TEST_F(StreamMemoryTest, ExemptStreamNeitherClosesNorDelaysAnother) {
  RoutedProcess& server = start_limited_server();
  RoutedProcess& client =
      start_process("client", {.token = "client", .limits = {.max_buffer_bytes = kMaxBufferBytes}});
  Endpoint& exempt = client.connect(kLimitedAddress);
  ASSERT_TRUE(is_echoed(exempt));
  Endpoint& other = client.connect(kLimitedAddress);
  for (Endpoint* end : {&exempt, &server.endpoints[0]}) end->connection->exempt_from_memory_limit();
  exempt.send_message(Bytes(2 * kMaxBufferBytes, 'x'));
  EXPECT_TRUE(other.connection->check_send_capacity(kLargeMessageBytes));
  EXPECT_TRUE(is_echoed(other));
  EXPECT_TRUE(wait_until([&] { return exempt.messages.size() == 2; }));
}

TEST_F(StreamMemoryTest, PausedOutgoingStreamReceivesOneWindowOfSmallMessages) {
  constexpr size_t kMessageBytes = kLargeMessageBytes / 2;
  constexpr size_t kMessageCount = 4 * (kStreamWindowBytes / kMessageBytes);
  RoutedProcess& server = start_hosts();
  Endpoint& client = start_client().connect();
  ASSERT_TRUE(is_echoed(client));
  client.messages.clear();
  client.connection->set_large_input_paused(true);
  for (size_t count = 0; count < kMessageCount; ++count) {
    server.endpoints[0].send_message(Bytes(kMessageBytes, 'x'));
  }
  run_for(10s);
  EXPECT_LE(client.messages.size() * kMessageBytes, kStreamWindowBytes);
  client.connection->set_large_input_paused(false);
  EXPECT_TRUE(wait_until([&] { return client.messages.size() == kMessageCount; }));
}

TEST_F(StreamMemoryTest, BurstOfLargeRequestsClosesNoStream) {
  RoutedProcess& server = start_limited_server();
  RoutedProcess& client = start_client();
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(is_echoed(client.connect(kLimitedAddress)));
  for (Endpoint& endpoint : server.endpoints) endpoint.echoes = false;
  for (Endpoint& endpoint : client.endpoints) endpoint.send_message(Bytes(2 << 20, 'x'));
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::all_of(server.endpoints, [](const Endpoint& endpoint) {
      return endpoint.is_closed() || endpoint.messages.size() == 2;
    });
  }));
  const size_t closed_count = std::ranges::count_if(server.endpoints, &Endpoint::is_closed);
  EXPECT_KNOWN_BUG("PX7", EXPECT_EQ(closed_count, 0));
}

}  // namespace
}  // namespace minitx
