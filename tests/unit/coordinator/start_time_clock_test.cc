#include "coordinator/start_time_clock.h"

#include <gtest/gtest.h>

#include "simulated_env/process.h"

namespace minitx {
namespace {

TEST(StartTimeClockTest, CorrectionOfASlowWallClockDoesNotCountTwice) {
  SimulatedWorld world(1);
  SimulatedProcess process(world, "client");
  StartTimeClock clock(process);
  const Duration cluster_time = clock.generate_start_time() + 1000h;
  clock.advance_to(cluster_time);
  process.step_wall_clock(1000h);
  const Duration start_time = clock.generate_start_time();
  EXPECT_GE(start_time, cluster_time);
  EXPECT_LT(start_time, cluster_time + 1s);
}

}  // namespace
}  // namespace minitx
