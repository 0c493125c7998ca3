#include "manager/slow_host_detector.h"

#include <gmock/gmock.h>

namespace minitx {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::set<std::string> find_among_three(Duration a_to_b, Duration a_to_c, Duration b_to_c) {
  return find_slow_hosts({{{"a", "b"}, a_to_b}, {{"a", "c"}, a_to_c}, {{"b", "c"}, b_to_c}}, 20ms);
}

TEST(SlowHostDetectorTest, HostIsSlowOnlyIfAllItsPairsAreAndTheOthersAreNot) {
  EXPECT_THAT(find_among_three(30ms, 90ms, 1ms), ElementsAre("a"));
  EXPECT_THAT(find_among_three(90ms, 1ms, 1ms), IsEmpty());
  EXPECT_THAT(find_among_three(90ms, 90ms, 30ms), IsEmpty());
  EXPECT_THAT(find_among_three(15ms, 15ms, 100us), IsEmpty());
  EXPECT_THAT(find_slow_hosts({{{"a", "b"}, 1s}, {{"a", "c"}, 1s}}, 20ms), IsEmpty());
}

}  // namespace
}  // namespace minitx
