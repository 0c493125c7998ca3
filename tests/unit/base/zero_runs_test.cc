#include "base/zero_runs.h"

#include <gtest/gtest.h>

#include <random>

namespace minitx {
namespace {

// Returns whether `packed` is shorter than `input`.
bool pack_bytes(ByteView input, Bytes& packed) {
  std::vector<char> buffer(input.size());
  packed = pack_zero_runs(input, buffer.data());
  return packed != input;
}

TEST(ZeroRunsTest, PacksAnEmptyBlockIntoThreeBytes) {
  Bytes packed;
  ASSERT_TRUE(pack_bytes(Bytes(4096, '\0'), packed));
  EXPECT_EQ(packed, Bytes("\x80\x20\x00", 3));
}

TEST(ZeroRunsTest, LeavesDenseShortAndLongInputUnpacked) {
  Bytes packed;
  EXPECT_FALSE(pack_bytes(Bytes(4096, 'x'), packed));
  EXPECT_FALSE(pack_bytes(Bytes(8, '\0'), packed));
  EXPECT_FALSE(pack_bytes(Bytes(kMaxPackedInputBytes + 1, '\0'), packed));
  EXPECT_TRUE(pack_bytes(Bytes(kMaxPackedInputBytes, '\0'), packed));
}

TEST(ZeroRunsTest, RestoresRandomSparseInput) {
  std::mt19937 random(1);
  size_t packed_count = 0;
  for (int trial = 0; trial < 20000; ++trial) {
    Bytes input(random() % 400, '\0');
    const size_t period = 1 + random() % 40;
    for (char& byte : input) byte = random() % period == 0 ? static_cast<char>(random()) : '\0';
    Bytes packed;
    if (!pack_bytes(input, packed)) continue;
    ++packed_count;
    ASSERT_LT(packed.size(), input.size());
    Bytes output = "previous contents";
    ASSERT_TRUE(unpack_zero_runs(packed, input.size(), output));
    ASSERT_EQ(output, input);
  }
  EXPECT_GT(packed_count, 10000);
}

TEST(ZeroRunsTest, RejectsTruncatedInputAndAWrongLength) {
  Bytes input(300, '\0');
  input.replace(200, 5, "hello");
  Bytes packed;
  ASSERT_TRUE(pack_bytes(input, packed));
  Bytes output;
  for (size_t size = 0; size < packed.size(); ++size) {
    EXPECT_FALSE(unpack_zero_runs(ByteView(packed).substr(0, size), input.size(), output)) << size;
  }
  for (const size_t length : {size_t{0}, size_t{202}, size_t{299}, size_t{301}, size_t{1} << 40}) {
    EXPECT_FALSE(unpack_zero_runs(packed, length, output)) << length;
  }
  EXPECT_FALSE(unpack_zero_runs("\xff\xff\xff\xff\x01", 300, output));
}

}  // namespace
}  // namespace minitx
