// The proxies' reports of the state of a server and its host.
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

using enum ServerState;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr Duration kMaxHostReportDelay = 80ms;

struct RecordingMonitor {
  explicit RecordingMonitor(RoutedProcess& process)
      : monitor(process.network.monitor_server(
            kServerAddress, [this](ServerState state) { states.push_back(state); })) {}

  std::vector<ServerState> states;
  std::unique_ptr<ServerMonitor> monitor;
};

class MonitorTest : public HostTest {
 protected:
  void SetUp() override {
    monitors_.emplace_back(client_);
    run_for(1s);
    ASSERT_THAT(std::exchange(get_states(), {}), ElementsAre(kAlive));
  }

  std::vector<ServerState>& get_states() { return monitors_.front().states; }

  Duration measure_next_report() {
    const WorldTime start_time = world_.get_time();
    const size_t report_count = get_states().size();
    EXPECT_TRUE(wait_until([&] { return get_states().size() > report_count; }));
    return world_.get_time() - start_time;
  }

  void pause_for(SimulatedProcess& process, Duration duration) {
    process.pause();
    run_for(duration);
    process.resume();
    run_for(1s);
  }

  uint64_t count_idle_messages() {
    const uint64_t old_count = world_.get_network().get_delivered_message_count();
    run_for(10s);
    return world_.get_network().get_delivered_message_count() - old_count;
  }

  RoutedProcess& server_ = start_hosts();
  RoutedProcess& client_ = start_client();
  SimulatedProxy& server_proxy_ = proxies_.at("server");
  std::deque<RecordingMonitor> monitors_;
};

TEST_F(MonitorTest, RepeatedPausesOfAHostAreEachReportedWithinTheHostTimeout) {
  for (int index = 0; index < 10; ++index) {
    server_proxy_.process.pause();
    EXPECT_LT(measure_next_report(), kMaxHostReportDelay);
    EXPECT_EQ(get_states().back(), kSilent);
    run_for(500ms);
    server_proxy_.process.resume();
    EXPECT_LT(measure_next_report(), 5ms);
    EXPECT_EQ(get_states().back(), kAlive);
    run_for(300ms);
  }
}

TEST_F(MonitorTest, BlockedProcessIsReportedWithinTheProcessTimeout) {
  server_.process.pause();
  const Duration delay = measure_next_report();
  EXPECT_GT(delay, 140ms);
  EXPECT_LT(delay, 205ms);
  server_.process.resume();
  run_for(1s);
  EXPECT_THAT(get_states(), ElementsAre(kSilent, kAlive));
}

TEST_F(MonitorTest, RunnableProcessIsNotSilent) {
  server_proxy_.process_state = ProcessState::kRunnable;
  server_.process.pause();
  run_for(5s);
  EXPECT_THAT(get_states(), IsEmpty());
  server_proxy_.process_state = ProcessState::kBlocked;
  EXPECT_LT(measure_next_report(), 205ms);
}

TEST_F(MonitorTest, ExitIsReportedBeforeTheConnectionCloses) {
  server_.process.pause();
  server_proxy_.process_state = ProcessState::kExiting;
  EXPECT_LT(measure_next_report(), 12ms);
  run_for(1s);
  server_.process.kill();
  run_for(1s);
  EXPECT_THAT(get_states(), ElementsAre(kExiting, kUnknown));
}

TEST_F(MonitorTest, CutInEitherDirectionIsReported) {
  for (const auto& [source, target] : {std::pair("client", "server"), {"server", "client"}}) {
    world_.get_network().block_link(source, target);
    EXPECT_LT(measure_next_report(), kMaxHostReportDelay);
    run_for(300ms);
    world_.get_network().heal_partitions();
    run_for(1s);
  }
  EXPECT_THAT(get_states(), ElementsAre(kSilent, kAlive, kSilent, kAlive));
}

TEST_F(MonitorTest, ReturnOfTheProxyDoesNotHideItsPausedProcess) {
  server_.process.pause();
  run_for(300ms);
  pause_for(server_proxy_.process, 300ms);
  EXPECT_THAT(get_states(), ElementsAre(kSilent));
}

TEST_F(MonitorTest, PauseOfTheMonitoringProxyIsNoSilence) {
  pause_for(proxies_.at("client").process, 500ms);
  EXPECT_THAT(get_states(), IsEmpty());
}

TEST_F(MonitorTest, GrowingStallsAreNoSilence) {
  for (const Duration stall : {47ms, 110ms, 260ms}) pause_for(server_proxy_.process, stall);
  EXPECT_THAT(get_states(), IsEmpty());
}

TEST_F(MonitorTest, MonitorsShareThePingsAndEachGetsTheReport) {
  const uint64_t message_count = count_idle_messages();
  monitors_.clear();
  for (int index = 0; index < 20; ++index) monitors_.emplace_back(client_);
  run_for(1s);
  EXPECT_LT(count_idle_messages(), message_count + 20);
  server_proxy_.process.pause();
  run_for(kMaxHostReportDelay);
  EXPECT_THAT(monitors_, Each(Field(&RecordingMonitor::states, ElementsAre(kAlive, kSilent))));
  server_proxy_.process.resume();
  monitors_.clear();
  run_for(3s);
  EXPECT_EQ(count_idle_messages(), 0);
}

TEST_F(MonitorTest, HostWithoutAProxyGetsNoReport) {
  const RecordingMonitor& monitor = monitors_.emplace_back(start_client("host_without_proxy"));
  pause_for(server_.process, 1s);
  EXPECT_THAT(monitor.states, IsEmpty());
}

TEST_F(MonitorTest, MonitorsResumeAfterARestartOfTheProxyAlsoWithinTheHost) {
  const RecordingMonitor& local_monitor = monitors_.emplace_back(start_server("server:2"));
  run_for(1s);
  proxies_.erase("server");
  relay_options_.min_local_client_count = 100;
  start_proxy("server");
  run_for(30s);
  EXPECT_THAT(get_states(), ElementsAre(kUnknown, kAlive));
  EXPECT_THAT(local_monitor.states, ElementsAre(kAlive, kUnknown, kAlive));
}

}  // namespace
}  // namespace minitx
