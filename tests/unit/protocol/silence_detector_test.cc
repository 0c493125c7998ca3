#include "protocol/silence_detector.h"

#include <gtest/gtest.h>

#include "simulated_env/process.h"

namespace minitx {
namespace {

class SilenceDetectorTest : public testing::Test {
 protected:
  // Returns the time to the next expiry, in whole tenths of a second.
  int64_t measure_timeout() {
    const WorldTime start_time = world_.get_time();
    detector_.record_progress();
    world_.run_until([this] { return !detector_.is_waiting(); }, 10s);
    return (world_.get_time() - start_time + 50ms) / 100ms;
  }

  void stall_peer(Duration duration) {
    detector_.record_progress();
    world_.run_for(duration);
    detector_.record_progress();
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "host"};
  SilenceDetector detector_{process_, 200ms, [] {}};
};

TEST_F(SilenceDetectorTest, RepeatedFailuresLeaveTheTimeoutUnchanged) {
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(measure_timeout(), 2);
    world_.run_for(500ms);
  }
  // An election closes the connection.
  EXPECT_EQ(measure_timeout(), 2);
  detector_.cancel();
  EXPECT_EQ(measure_timeout(), 2);
}

TEST_F(SilenceDetectorTest, StallsRaiseTheTimeoutUntilThePeerIsSteady) {
  stall_peer(90ms);
  EXPECT_EQ(detector_.get_timeout(), 200ms);
  stall_peer(170ms);
  EXPECT_EQ(detector_.get_timeout(), 480ms);
  stall_peer(700ms);
  EXPECT_EQ(detector_.get_timeout(), 1600ms);
  for (Duration elapsed{}; elapsed < 31s; elapsed += 50ms) stall_peer(50ms);
  EXPECT_EQ(measure_timeout(), 2);
}

TEST_F(SilenceDetectorTest, OwnPauseIsNeitherASilenceNorAStall) {
  detector_.record_progress();
  process_.pause();
  world_.run_for(1s);
  process_.resume();
  world_.run_for(1ms);
  EXPECT_TRUE(detector_.is_waiting());
  EXPECT_EQ(measure_timeout(), 2);
}

}  // namespace
}  // namespace minitx
