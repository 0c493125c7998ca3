#include "config/units.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(*parse_size("4096"), 4096);
  EXPECT_EQ(*parse_size("64MiB"), 64 << 20);
  EXPECT_EQ(*parse_size(" 1.5 gib "), 3 << 29);
  EXPECT_EQ(*parse_size("4k"), 4096);
  EXPECT_EQ(*parse_size("10GB"), 10'000'000'000);
}

TEST(UnitsTest, RejectsMalformedSizes) {
  for (const char* text : {"", "MiB", "-1", "1.5", "1,5GiB", "1e3", "64 MiBs", "99999999TiB"}) {
    EXPECT_EQ(parse_size(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, FormatsSizes) {
  EXPECT_EQ(format_size(0), "0B");
  EXPECT_EQ(format_size(4097), "4097B");
  EXPECT_EQ(format_size(3 << 29), "1536MiB");
  EXPECT_EQ(format_approximate_size(3 << 29), "1.5 GiB");
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_EQ(*parse_duration("1.5s"), 1500ms);
  EXPECT_EQ(*parse_duration("1h 30min"), 90min);
  EXPECT_EQ(*parse_duration(format_duration(250us)), 250us);
  for (const char* text : {"", "10", "-1s", "inf", "1d", "9999999999h"}) {
    EXPECT_EQ(parse_duration(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace minitx
