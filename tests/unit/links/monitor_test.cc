// The proxies' reports of a silent process or host.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr Duration kBusyDetectionTime = 72ms;
constexpr Duration kIdleDetectionTime = 152ms;

// The server monitors the client.
class MonitorTest : public HostTest {
 protected:
  void add_monitored_stream() {
    Endpoint& endpoint = client_.connect();
    ASSERT_TRUE(is_echoed(endpoint));
    ASSERT_TRUE(server_.endpoints.back().connection->monitor_peer());
    ASSERT_TRUE(wait_until([&] { return endpoint.connection->is_monitored_by_peer(); }));
  }

  void SetUp() override {
    add_monitored_stream();
    run_for(1s);
  }

  const std::vector<bool>& get_reports() { return server_.endpoints.front().silence_reports; }

  Duration measure_next_report() {
    const WorldTime start_time = world_.get_time();
    const size_t report_count = get_reports().size();
    EXPECT_TRUE(wait_until([&] { return get_reports().size() > report_count; }));
    return world_.get_time() - start_time;
  }

  // The monitored process sends a message per `interval` while it runs.
  void start_load(Duration interval = 2ms) {
    server_.endpoints.front().echoes = false;
    load_timer_.start_after(interval, [this, interval] {
      client_.endpoints.front().send_message("load");
      start_load(interval);
    });
  }

  uint64_t count_idle_messages() {
    const uint64_t old_count = world_.get_network().get_delivered_message_count();
    run_for(10s);
    return world_.get_network().get_delivered_message_count() - old_count;
  }

  RoutedProcess& server_ = start_hosts();
  RoutedProcess& client_ = start_client();
  SimulatedProcess& client_proxy_ = proxies_.at("client").process;
  Timer load_timer_{client_.process};
};

TEST_F(MonitorTest, RepeatedPausesOfAHostAreEachReportedWithinTheHostTimeout) {
  start_load();
  run_for(300ms);
  for (int index = 0; index < 10; ++index) {
    client_proxy_.pause();
    EXPECT_LT(measure_next_report(), kBusyDetectionTime);
    EXPECT_TRUE(get_reports().back());
    run_for(500ms);
    client_proxy_.resume();
    EXPECT_LT(measure_next_report(), 5ms);
    EXPECT_FALSE(get_reports().back());
    run_for(300ms);
  }
}

TEST_F(MonitorTest, PausedProcessIsReportedAsSoonAsAHost) {
  client_.process.pause();
  EXPECT_LT(measure_next_report(), kIdleDetectionTime);
  client_.process.resume();
  start_load();
  run_for(1s);
  client_.process.pause();
  const Duration delay = measure_next_report();
  EXPECT_GT(delay, 50ms);
  EXPECT_LT(delay, kBusyDetectionTime);
  EXPECT_THAT(get_reports(), ElementsAre(true, false, true));
}

TEST_F(MonitorTest, RunnableProcessIsReportedOnlyAfterTheLongTimeout) {
  start_load();
  client_.process.set_pass_duration({400ms, 400ms});
  run_for(5s);
  EXPECT_THAT(get_reports(), IsEmpty());
  client_.process.set_pass_duration({1h, 1h});
  EXPECT_LT(measure_next_report(), 1s);
}

TEST_F(MonitorTest, ExitingProcessIsReportedBeforeItsConnectionCloses) {
  start_load();
  run_for(300ms);
  client_.process.lose_power();
  EXPECT_LT(measure_next_report(), 22ms);
}

TEST_F(MonitorTest, CutInEitherDirectionIsReported) {
  for (const auto& [source, target] : {std::pair("client", "server"), {"server", "client"}}) {
    world_.get_network().block_link(source, target);
    EXPECT_LT(measure_next_report(), kIdleDetectionTime);
    run_for(300ms);
    world_.get_network().heal_partitions();
    run_for(1s);
  }
  EXPECT_THAT(get_reports(), ElementsAre(true, false, true, false));
}

TEST_F(MonitorTest, CutOfABusyLinkIsReportedAsSoonAsAPause) {
  start_load();
  run_for(300ms);
  world_.get_network().block_link("client", "server");
  EXPECT_LT(measure_next_report(), kBusyDetectionTime);
}

TEST_F(MonitorTest, ReturnOfTheProxyDoesNotHideItsPausedProcess) {
  client_.process.pause();
  run_for(300ms);
  client_proxy_.pause();
  run_for(300ms);
  client_proxy_.resume();
  run_for(300ms);
  EXPECT_THAT(get_reports(), ElementsAre(true, true, true));
}

TEST_F(MonitorTest, PauseOfTheMonitoringProxyIsNoSilence) {
  proxies_.at("server").process.pause();
  run_for(500ms);
  proxies_.at("server").process.resume();
  run_for(1s);
  EXPECT_THAT(get_reports(), IsEmpty());
}

TEST_F(MonitorTest, ShortStallsAreNoSilence) {
  start_load();
  for (int index = 0; index < 20; ++index) {
    client_proxy_.pause();
    run_for(45ms);
    client_proxy_.resume();
    run_for(32ms);
  }
  EXPECT_THAT(get_reports(), IsEmpty());
}

TEST_F(MonitorTest, IdlePathCarriesTenPingsAndPongsPerSecondAndHop) {
  EXPECT_NEAR(count_idle_messages(), 10 * 10 * 2 * 2, 8);
}

TEST_F(MonitorTest, StreamsShareThePingsAndEachGetsTheReport) {
  const uint64_t message_count = count_idle_messages();
  for (int index = 0; index < 20; ++index) add_monitored_stream();
  run_for(1s);
  EXPECT_LT(count_idle_messages(), message_count + 20);
  client_proxy_.pause();
  run_for(kIdleDetectionTime);
  EXPECT_THAT(server_.endpoints, Each(Field(&Endpoint::silence_reports, ElementsAre(true))));
  client_proxy_.resume();
  server_.endpoints.clear();
  run_for(3s);
  EXPECT_EQ(count_idle_messages(), 0);
}

TEST_F(MonitorTest, DirectConnectionIsNotMonitored) {
  ASSERT_TRUE(is_echoed(start_client("host_without_proxy").connect()));
  EXPECT_FALSE(server_.endpoints.back().connection->monitor_peer());
}

}  // namespace
}  // namespace minitx
