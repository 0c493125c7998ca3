#include "base/smoothed_duration.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

using namespace std::chrono_literals;

TEST(SmoothedDurationTest, FirstSampleCountsInFullWithoutAnInitialValue) {
  SmoothedDuration average;
  average.add_sample(81ms);
  EXPECT_EQ(average.get_value(), 81ms);
}

TEST(SmoothedDurationTest, FirstSampleCountsOneEighthAfterAnInitialValue) {
  SmoothedDuration average(1ms);
  average.add_sample(81ms);
  EXPECT_EQ(average.get_value(), 11ms);
}

}  // namespace
}  // namespace minitx
