#include "transport/output_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace minitx {
namespace {

class OutputPacerTest : public testing::Test {
 protected:
  // Runs for one second, in which each connection has new output at every `output_interval`.
  // Returns the number of writes.
  size_t count_writes(size_t connection_count, Duration output_interval) {
    std::vector<TimePoint> next_write_times(connection_count);
    size_t write_count = 0;
    for (const TimePoint end_time = time_ + 1s; time_ < end_time; time_ += output_interval) {
      for (TimePoint& next_write_time : next_write_times) {
        if (time_ < next_write_time) continue;
        next_write_time = pacer_.record_write(time_);
        ++write_count;
      }
    }
    return write_count;
  }

  OutputPacer pacer_{20'000};
  TimePoint time_{1h};
};

TEST_F(OutputPacerTest, DelaysNothingBelowItsRate) {
  EXPECT_EQ(count_writes(19, 1ms), 19'000);
  EXPECT_EQ(pacer_.get_slot_length(time_), 0s);
}

TEST_F(OutputPacerTest, HoldsBusyConnectionsToItsRateAndThenStops) {
  count_writes(40, 10us);
  EXPECT_NEAR(count_writes(40, 10us), 20'000, 1'000);
  EXPECT_NEAR(pacer_.get_slot_length(time_) / 1us, 2'000, 400);
  EXPECT_EQ(pacer_.get_slot_length(time_ + 10s), 0s);
}

TEST_F(OutputPacerTest, AllowsAHigherRateInLongSlots) {
  // Four times what fits into slots of kLongSlotLength: twice the length, and twice the rate.
  constexpr size_t kConnectionCount = 4 * 78;
  count_writes(kConnectionCount, 100us);
  EXPECT_NEAR(count_writes(kConnectionCount, 100us), 40'000, 4'000);
}

TEST_F(OutputPacerTest, LimitsASlotByAConstantAndByTheRoundTrip) {
  count_writes(3'000, 100us);
  EXPECT_EQ(pacer_.get_slot_length(time_), OutputPacer::kMaxSlotLength);
  for (int count = 0; count < 100; ++count) pacer_.record_round_trip(100us);
  count_writes(1'000, 100us);
  EXPECT_EQ(pacer_.get_slot_length(time_) / 1us, 200);
}

}  // namespace
}  // namespace minitx
