// Slow links, and relays whose buffers are full.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

class CongestionTest : public HostTest {
 protected:
  static Bytes encode_frame(FrameType type, StreamId stream_id, const Bytes& payload = "") {
    return encode(LinkFrameHeader{type, stream_id}) + payload;
  }

  // Acts as a proxy whose pings and pongs wait behind one second of data.
  void send_slow_transfer(RoutedProcess& server) {
    link_.connection = process_.connect("server:100", link_);
    link_.send_message(encode(LinkHello{.cluster_id = kClusterId}));
    link_.send_message(encode_frame(
        FrameType::kOpen, 1,
        encode(StreamRequest{.credential = Credential::kCluster, .address = kServerAddress})));
    link_.send_message(encode_frame(FrameType::kData, 1, encode(Bytes("first"))));
    ASSERT_TRUE(wait_until([&] { return !server.endpoints.empty(); }));
    link_.send_message(encode_frame(FrameType::kData, 1, encode(kStreamWindowBytes)));
    for (int count = 0; count < 25; ++count, run_for(40ms)) {
      link_.send_message(encode_frame(FrameType::kData, 1, Bytes(8 << 10, 'x')));
    }
  }

  SimulatedProcess process_{world_, "remote"};
  Endpoint link_;
};

TEST_F(CongestionTest, ArrivingDataIsNoSilence) {
  const auto listener = process_.listen("server:100", [this](auto connection) {
    link_.connection = std::move(connection);
    link_.connection->set_handler(link_);
    link_.send_message(encode(LinkHello{.cluster_id = kClusterId}));
  });
  start_proxy("client");
  std::vector<ServerState> states;
  const auto monitor = start_client().network.monitor_server(
      kServerAddress, [&](ServerState state) { states.push_back(state); });
  ASSERT_TRUE(wait_until([&] { return link_.messages.size() >= 2; }));
  LinkFrameHeader opening;
  ASSERT_TRUE(Decoder(link_.messages[1]).read(opening));
  link_.send_message(
      encode_frame(FrameType::kServerState, opening.stream_id, encode(ServerState::kAlive)));
  for (int count = 0; count < 25; ++count, run_for(40ms)) {
    link_.send_message(encode_frame(FrameType::kData, opening.stream_id + 2, Bytes(8 << 10, 'x')));
  }
  EXPECT_THAT(states, testing::ElementsAre(ServerState::kAlive));
  run_for(100ms);
  EXPECT_EQ(states.back(), ServerState::kSilent);
}

TEST_F(CongestionTest, ReceiverOfASlowTransferAnswersWithoutAPing) {
  send_slow_transfer(start_hosts());
  EXPECT_GE(std::ranges::count(link_.messages, encode_frame(FrameType::kPong, 0)), 10);
}

TEST_F(CongestionTest, HungServerProxyCostsOneTimeout) {
  start_hosts();
  RoutedProcess& client = start_client();
  Endpoint& stream = client.connect();
  ASSERT_TRUE(is_echoed(stream));
  proxies_.at("server").process.pause();
  const WorldTime start_time = world_.get_time();
  ASSERT_FALSE(is_echoed(stream));
  ASSERT_TRUE(is_echoed(client.connect()));
  EXPECT_LT(world_.get_time() - start_time, 1550ms);
}

TEST_F(CongestionTest, FullRelayClosesTheStreamThatHasStalledLongest) {
  relay_options_.max_backlog_bytes = kStreamWindowBytes * 3 / 4;
  RoutedProcess& server = start_hosts();
  RoutedProcess& stopped_client = start_client();
  RoutedProcess& busy_client = start_client();
  for (RoutedProcess* client : {&stopped_client, &busy_client}) {
    ASSERT_TRUE(is_echoed(client->connect()));
    ASSERT_FALSE(server.endpoints[0].is_closed());
    client->process.pause();
    server.endpoints.back().send_message(Bytes(kStreamWindowBytes, 'x'));
    run_for(50ms);
  }
  busy_client.process.resume();
  run_for(1s);
  EXPECT_TRUE(server.endpoints[0].is_closed());
  EXPECT_EQ(busy_client.endpoints[0].messages.size(), 2);
}

}  // namespace
}  // namespace minitx
