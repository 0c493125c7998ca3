#include "replica/primary_detector.h"

#include <gtest/gtest.h>

#include "simulated_env/process.h"

namespace minitx {
namespace {

using enum ServerState;

// The fixture is the network, and reports in place of the proxies.
class PrimaryDetectorTest : public testing::Test, private Network {
 protected:
  PrimaryDetectorTest() {
    detector_.start_monitoring("primary:1");
    run_in_process([this] { detector_.record_progress(); });
  }

  void run_in_process(Task task) {
    process_.post_event(world_.get_time(), std::move(task));
    world_.run_for(1ms);
  }

  void report_state(ServerState state) {
    run_in_process([this, state] { on_change_(state); });
  }

  void expect_timeout(Duration expected_timeout) {
    world_.run_for(expected_timeout - 10ms);
    EXPECT_TRUE(detector_.has_primary());
    world_.run_for(20ms);
    EXPECT_FALSE(detector_.has_primary());
    EXPECT_FALSE(reported_has_primary_);
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "follower"};
  ReplicaOptions options_;
  bool reported_has_primary_ = false;
  PrimaryDetector detector_{options_, process_, *this,
                            [this] { reported_has_primary_ = detector_.has_primary(); }};

 private:
  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return process_.connect(address, handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return process_.listen(address, std::move(callback));
  }
  std::unique_ptr<ServerMonitor> monitor_server(const std::string& /*address*/,
                                                ServerMonitor::Callback on_change) override {
    on_change_ = std::move(on_change);
    return std::make_unique<ServerMonitor>();
  }

  ServerMonitor::Callback on_change_;
};

TEST_F(PrimaryDetectorTest, UnmonitoredPrimaryHasThePrimaryTimeout) {
  EXPECT_FALSE(detector_.is_monitored());
  expect_timeout(options_.primary_timeout);
}

TEST_F(PrimaryDetectorTest, LivePrimaryWithoutProgressHasTheFollowerTimeout) {
  report_state(kAlive);
  EXPECT_TRUE(detector_.is_monitored());
  expect_timeout(options_.follower_timeout);
}

TEST_F(PrimaryDetectorTest, LossOfTheMonitorRestartsThePrimaryTimeout) {
  report_state(kAlive);
  world_.run_for(400ms);
  report_state(kUnknown);
  expect_timeout(options_.primary_timeout);
}

TEST_F(PrimaryDetectorTest, ReportedSilenceEndsOnlyWithProgress) {
  report_state(kAlive);
  world_.run_for(60ms);
  for (const ServerState state : {kSilent, kUnknown, kAlive, kSilent}) {
    report_state(state);
    EXPECT_FALSE(reported_has_primary_);
  }
  run_in_process([this] { detector_.record_progress(); });
  EXPECT_TRUE(reported_has_primary_);
  expect_timeout(options_.primary_timeout);
}

TEST_F(PrimaryDetectorTest, RecentProgressRefutesAReportedSilence) {
  report_state(kAlive);
  report_state(kSilent);
  EXPECT_FALSE(detector_.is_monitored());
  expect_timeout(options_.primary_timeout);
}

TEST_F(PrimaryDetectorTest, MessagesInTransitDoNotRefuteAnExit) {
  report_state(kExiting);
  run_in_process([this] { detector_.record_progress(); });
  EXPECT_FALSE(detector_.has_primary());
  EXPECT_FALSE(reported_has_primary_);
}

TEST_F(PrimaryDetectorTest, ReportedSilenceDoesNotShortenAnAnnouncedStep) {
  report_state(kAlive);
  run_in_process([this] { detector_.set_extra_timeout(1s); });
  world_.run_for(60ms);
  report_state(kSilent);
  expect_timeout(options_.primary_timeout + 1s);
}

}  // namespace
}  // namespace minitx
