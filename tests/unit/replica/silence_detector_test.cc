#include "replica/silence_detector.h"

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

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "host"};
  SilenceDetector detector_{process_, 200ms, [] {}};
};

TEST_F(SilenceDetectorTest, RepeatedExpiriesDoubleTheTimeoutUntilThePeerIsSteady) {
  for (const int64_t expected : {2, 4, 8, 16, 16}) EXPECT_EQ(measure_timeout(), expected);
  for (Duration elapsed{}; elapsed < 30s; elapsed += 50ms) {
    detector_.record_progress();
    world_.run_for(50ms);
  }
  EXPECT_EQ(measure_timeout(), 2);
}

}  // namespace
}  // namespace minitx
