// Streams while both proxies work: order, flow control, fairness, credentials and invalid frames.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StreamTest : public HostTest {
 protected:
  // Returns a link to `address` that has sent a hello with `token`, and then `frames`.
  Endpoint& open_raw_link(const std::string& address, const std::vector<Bytes>& frames,
                          const LinkHello& hello = {.cluster_id = kClusterId, .token = "client"}) {
    Endpoint& endpoint = raw_links_.emplace_back();
    endpoint.connection = raw_process_.connect(address, endpoint);
    endpoint.send_message(encode(hello));
    for (const Bytes& frame : frames) endpoint.send_message(frame);
    return endpoint;
  }

  static Bytes encode_frame(FrameType type, StreamId stream_id, const Bytes& payload = "") {
    return encode(LinkFrameHeader{type, stream_id}) + payload;
  }
  static Bytes encode_open_frame(StreamId stream_id = 1) {
    return encode_frame(
        FrameType::kOpen, stream_id,
        encode(StreamRequest{.credential = Credential::kCluster, .address = kServerAddress}));
  }

  SimulatedProcess raw_process_{world_, "client"};
  std::deque<Endpoint> raw_links_;
};

TEST_F(StreamTest, AllProcessesOfTwoHostsShareOneLinkAndGetOnlyTheirOwnMessages) {
  start_hosts();
  start_server("server:2");
  std::vector<Endpoint*> endpoints;
  for (int index = 0; index < 20; ++index) {
    endpoints.push_back(&start_client().connect(index % 2 == 0 ? "server:1" : "server:2"));
    endpoints.back()->send_message(std::to_string(index));
    endpoints.back()->send_message("");
  }
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(wait_until([&] { return endpoints[index]->messages.size() == 2; }));
    EXPECT_THAT(endpoints[index]->messages, ElementsAre(std::to_string(index), ""));
  }
  EXPECT_EQ(proxies_.at("client").relay.get_link_count(), 20 + 1);
  EXPECT_EQ(proxies_.at("server").relay.get_link_count(), 2 + 1);
}

TEST_F(StreamTest, AClientReachesAServerOfItsOwnHost) {
  start_hosts();
  RoutedProcess& client = start_client("server");
  EXPECT_TRUE(is_echoed(client.connect()));
  EXPECT_EQ(client.network.get_direct_connection_count(), 0);
  EXPECT_EQ(proxies_.at("server").relay.get_link_count(), 2);
}

TEST_F(StreamTest, AnAnnouncedRouteOpensItsLinkInAdvance) {
  start_hosts();
  start_client().network.prepare_route(kServerAddress);
  EXPECT_TRUE(wait_until([&] { return proxies_.at("server").relay.get_link_count() == 2; }));
}

TEST_F(StreamTest, ASmallMessagePassesTheFullWindowsOfOtherStreams) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  Bytes message(3 * kStreamWindowBytes + 1, '\0');
  for (char& byte : message) byte = static_cast<char>(world_.get_random().draw_bits());
  constexpr size_t kBulkCount = 8;
  for (size_t index = 0; index <= kBulkCount; ++index) ASSERT_TRUE(is_echoed(client.connect()));
  for (size_t index = 0; index < kBulkCount; ++index) client.endpoints[index].send_message(message);
  client.endpoints.back().send_message("small");
  size_t delivered_bytes = 0;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    if (event.is_delivery && event.source_host == "client" && event.destination_host == "server") {
      delivered_bytes += event.data.size();
    }
  });
  ASSERT_TRUE(wait_until([&] { return server.endpoints.back().messages.size() == 2; }));
  EXPECT_LT(delivered_bytes, kBulkCount * kStreamWindowBytes / 4);
  for (size_t index = 0; index < kBulkCount; ++index) {
    ASSERT_TRUE(wait_until([&] { return client.endpoints[index].messages.size() == 2; }));
    EXPECT_TRUE(client.endpoints[index].messages.back() == message);
  }
}

TEST_F(StreamTest, CloseFollowsTheLastMessageInBothDirections) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& client = start_client();
  Endpoint& first = client.connect();
  ASSERT_TRUE(is_echoed(first));
  first.send_message("last request");
  first.connection.reset();
  ASSERT_TRUE(wait_until([&] { return server.endpoints[0].is_closed(); }));
  EXPECT_THAT(server.endpoints[0].messages, ElementsAre("ping", "last request"));

  Endpoint& second = client.connect();
  ASSERT_TRUE(is_echoed(second));
  server.endpoints[1].send_message("last reply");
  server.endpoints[1].connection.reset();
  ASSERT_TRUE(wait_until([&] { return second.is_closed(); }));
  EXPECT_THAT(second.messages, ElementsAre("ping", "last reply"));
}

TEST_F(StreamTest, ADeadClientClosesOnlyItsStreams) {
  RoutedProcess& server = start_hosts();
  Endpoint& live = start_client().connect();
  ASSERT_TRUE(is_echoed(live));
  RoutedProcess& killed_client = start_client();
  ASSERT_TRUE(is_echoed(killed_client.connect()));
  killed_client.process.kill();
  EXPECT_TRUE(wait_until([&] { return server.endpoints[1].is_closed(); }, 1ms));
  EXPECT_TRUE(is_echoed(live));
}

TEST_F(StreamTest, AStoppedClientHoldsOneWindowAndDelaysNoOther) {
  RoutedProcess& server = start_hosts();
  RoutedProcess& stopped_client = start_client();
  Endpoint& stopped = stopped_client.connect();
  ASSERT_TRUE(is_echoed(stopped));
  stopped_client.process.pause();
  Endpoint& sender = server.endpoints[0];
  sender.send_message(Bytes(10 * kStreamWindowBytes, 'x'));
  EXPECT_FALSE(sender.connection->check_send_capacity(0));
  Endpoint& live = start_client().connect();
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(is_echoed(live));
  run_for(10s);
  EXPECT_GE(sender.connection->get_queued_bytes(), 9 * kStreamWindowBytes);
  EXPECT_LE(proxies_.at("client").relay.get_backlog_bytes(), kStreamWindowBytes);
  EXPECT_EQ(sender.drain_count, 0);

  stopped_client.process.resume();
  EXPECT_TRUE(wait_until([&] { return stopped.messages.size() == 2; }));
  EXPECT_EQ(sender.drain_count, 1);
  EXPECT_EQ(proxies_.at("client").relay.get_backlog_bytes(), 0);
}

TEST_F(StreamTest, AFullRelayClosesOnlyAStreamWithABacklog) {
  relay_options_.max_backlog_bytes = kStreamWindowBytes / 4;
  RoutedProcess& server = start_hosts();
  RoutedProcess& stopped_client = start_client();
  ASSERT_TRUE(is_echoed(stopped_client.connect()));
  Endpoint& live = start_client().connect();
  stopped_client.process.pause();
  server.endpoints[0].send_message(Bytes(kStreamWindowBytes, 'x'));
  ASSERT_TRUE(wait_until([&] { return server.endpoints[0].is_closed(); }));
  EXPECT_THAT(server.endpoints[0].close_reason.message(), HasSubstr("max_buffer_bytes=262144"));
  EXPECT_EQ(proxies_.at("client").relay.get_backlog_bytes(), 0);
  EXPECT_TRUE(is_echoed(live));
}

TEST_F(StreamTest, AFullSendQueueClosesOnlyItsStream) {
  start_hosts();
  RoutedProcess& client =
      start_process("client", {.token = "client", .limits = {.max_send_queue_bytes = 1000}});
  Endpoint& first = client.connect();
  first.send_message(Bytes(2000, 'x'));
  EXPECT_TRUE(wait_until([&] { return first.is_closed(); }));
  EXPECT_TRUE(is_echoed(client.connect()));
}

TEST_F(StreamTest, AStreamHasTheLowestCredentialOfItsProcessAndItsHost) {
  RoutedProcess& server = start_hosts();
  ASSERT_TRUE(is_echoed(start_server("client:1").connect()));
  open_raw_link("client:0", {encode_open_frame()});
  ASSERT_TRUE(wait_until([&] { return server.endpoints.size() == 2; }));
  world_.get_network().assign_client_credential("client");
  open_raw_link("server:100", {encode_open_frame()});
  ASSERT_TRUE(wait_until([&] { return server.endpoints.size() == 3; }));
  EXPECT_EQ(server.endpoints[0].connection->get_peer_credential(), Credential::kCluster);
  EXPECT_EQ(server.endpoints[1].connection->get_peer_credential(), Credential::kClient);
  EXPECT_EQ(server.endpoints[2].connection->get_peer_credential(), Credential::kClient);
}

TEST_F(StreamTest, AWrongHelloIsRefused) {
  RoutedProcess& server = start_hosts();
  for (const LinkHello& hello : std::vector<LinkHello>{
           {.cluster_id = kClusterId},
           {.cluster_id = kClusterId, .token = "wrong"},
           {.cluster_id = kClusterId + 1, .token = "client"},
           {.version = kLinkVersion + 1, .cluster_id = kClusterId, .token = "client"}}) {
    const Endpoint& link = open_raw_link("client:0", {encode_open_frame()}, hello);
    EXPECT_TRUE(wait_until([&] { return link.is_closed(); }));
    EXPECT_TRUE(link.messages.empty());
  }
  EXPECT_TRUE(server.endpoints.empty());
}

TEST_F(StreamTest, AnInvalidFrameClosesOnlyItsLink) {
  start_hosts();
  Endpoint& live = start_client().connect();
  ASSERT_TRUE(is_echoed(live));
  const std::vector<Bytes> frames = {
      "",
      "\x02no",
      encode_frame(FrameType{0}, 1),
      encode_frame(FrameType{99}, 1),
      encode_frame(FrameType::kData, 1, Bytes(kMaxFramePayloadBytes + 1, 'x')),
      encode_frame(FrameType::kClose, 1),
      encode_frame(FrameType::kCredit, 1, encode(uint32_t{1})),
      encode_frame(FrameType::kCredit, 1, encode(UINT32_MAX)),
      encode_frame(FrameType::kListen, 0, kServerAddress),
      encode_frame(FrameType::kOpen, 3),
      encode_open_frame(1),
      encode_open_frame(2),
  };
  for (const char* address : {"client:0", "server:100"}) {
    for (const Bytes& frame : frames) {
      const Endpoint& link = open_raw_link(address, {encode_open_frame(), frame});
      EXPECT_TRUE(wait_until([&] { return link.is_closed(); }, 100ms))
          << "address=" << address << " frame_index=" << &frame - frames.data();
    }
  }
  EXPECT_TRUE(is_echoed(live));
}

TEST_F(StreamTest, AProcessThatExceedsItsWindowIsClosed) {
  start_hosts().process.pause();
  const Bytes frame = encode_frame(FrameType::kData, 1, Bytes(kMaxFramePayloadBytes, 'x'));
  std::vector<Bytes> frames(1 + kStreamWindowBytes / kMaxFramePayloadBytes, frame);
  frames.front() = encode_open_frame();
  const Endpoint& link = open_raw_link("client:0", frames);
  run_for(100ms);
  EXPECT_FALSE(link.is_closed());
  link.send_message(encode_frame(FrameType::kData, 1, "x"));
  EXPECT_TRUE(wait_until([&] { return link.is_closed(); }, 100ms));
}

TEST_F(StreamTest, AStreamAboveTheLimitOfALinkHasNoRoute) {
  start_hosts().process.pause();
  std::vector<Bytes> frames;
  for (StreamId index = 0; index <= Relay::kMaxStreamsPerLink; ++index) {
    frames.push_back(encode_open_frame(2 * index + 1));
  }
  const Endpoint& link = open_raw_link("server:0", frames);
  run_for(100ms);
  ASSERT_EQ(link.messages.size(), 2);
  EXPECT_EQ(link.messages.back(), encode_frame(FrameType::kClose, 2 * Relay::kMaxStreamsPerLink + 1,
                                               encode(CloseReason{kNoRouteCode, "no route"})));
}

}  // namespace
}  // namespace minitx
