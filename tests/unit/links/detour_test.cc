// Streams between two hosts whose link is cut.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

class DetourTest : public HostTest {
 protected:
  DetourTest() {
    relay_options_.server_hosts = {"server", "third", "without-proxy"};
    relay_options_.host_name = "client";
    start_proxy("client");
    start_proxy("server");
    start_proxy("third");
    start_server("third:1");
    start_process(
        "server",
        {.token = "cluster",
         .credential = Credential::kCluster,
         .traffic_class = TrafficClass::kServer,
         .on_broken_link = [this](std::string_view host) { reported_hosts_.emplace_back(host); }})
        .listen(kServerAddress);
    run_for(10ms);
    client_ = &start_client();
    endpoint_ = &client_->connect();
  }

  // Reconnects after a close, as a client does.
  Duration measure_echo() {
    const WorldTime start_time = world_.get_time();
    if (endpoint_->is_closed()) endpoint_ = &client_->connect();
    while (!is_echoed(*endpoint_)) endpoint_ = &client_->connect();
    return world_.get_time() - start_time;
  }

  RoutedProcess* client_;
  Endpoint* endpoint_;
  std::vector<std::string> reported_hosts_;
};

TEST_F(DetourTest, CutInEitherDirectionIsBypassedUntilItEnds) {
  for (const auto& [source, destination] : {std::pair("client", "server"), {"server", "client"}}) {
    measure_echo();
    world_.get_network().block_link(source, destination);
    EXPECT_LT(measure_echo(), 600ms);
    run_for(20s);
    EXPECT_FALSE(endpoint_->is_closed());
    EXPECT_LT(measure_echo(), 5ms);
    EXPECT_THAT(reported_hosts_, testing::Contains("client"));

    world_.get_network().unblock_link(source, destination);
    EXPECT_TRUE(wait_until([&] { return endpoint_->is_closed(); }));
    run_for(1s);
    reported_hosts_.clear();
    world_.get_network().partition_hosts("client", "third");
    EXPECT_LT(measure_echo(), 5ms);
    run_for(2s);
    EXPECT_THAT(reported_hosts_, testing::IsEmpty());
    world_.get_network().heal_partitions();
  }
  EXPECT_EQ(client_->network.get_direct_connection_count(), 0);
}

TEST_F(DetourTest, CutThatPrecedesTheFirstLinkIsBypassed) {
  world_.get_network().partition_hosts("client", "server");
  EXPECT_LT(measure_echo(), 600ms);
}

TEST_F(DetourTest, StalledHostCausesNoDetour) {
  for (Duration stall = 50ms; stall < 1200ms; stall += 30ms) {
    measure_echo();
    proxies_.at("server").process.pause();
    endpoint_->send_message("ping");
    run_for(stall);
    proxies_.at("server").process.resume();
    run_for(10s);
    ASSERT_FALSE(endpoint_->is_closed()) << "stall_ms=" << stall / 1ms;
  }
  EXPECT_THAT(reported_hosts_, testing::IsEmpty());
}

TEST_F(DetourTest, AnotherThirdHostReplacesOneThatFails) {
  world_.get_network().partition_hosts("client", "server");
  measure_echo();
  start_proxy("without-proxy");
  start_server("without-proxy:1");
  world_.get_network().partition_hosts("third", "server");
  EXPECT_LT(measure_echo(), 3s);
}

}  // namespace
}  // namespace minitx
