#include "base/codec.h"

#include <gtest/gtest.h>

#include <vector>

namespace minitx {
namespace {

struct Sample {
  uint16_t number = 0;
  bool flag = false;
  std::vector<Bytes> names;
  MINITX_FIELDS(number, flag, names)
};

const Bytes kEncodedSample("\x02\x01\x01\x01\0\0\0\x02\0\0\0ab", 13);

TEST(CodecTest, EncodesFieldsInOrderAsLittleEndian) {
  EXPECT_EQ(encode(Sample{0x0102, true, {"ab"}}), kEncodedSample);
  EXPECT_EQ(encode(*decode<Sample>(kEncodedSample)), kEncodedSample);
}

TEST(CodecTest, RejectsTruncatedAndTrailingInput) {
  for (size_t size = 0; size < kEncodedSample.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(kEncodedSample.substr(0, size)));
  }
  EXPECT_FALSE(decode<Sample>(kEncodedSample + "c"));
}

TEST(CodecTest, RejectsACountBeyondTheInputBeforeAllocating) {
  std::vector<uint64_t> values;
  EXPECT_FALSE(decode_into(encode(uint32_t{1} << 30, uint64_t{7}), values));
  EXPECT_EQ(values.capacity(), 0);
}

}  // namespace
}  // namespace minitx
