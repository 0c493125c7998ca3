#include "base/codec.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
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

struct CompactSample {
  bool flag = false;
  uint64_t lsn = 0;
  Duration duration{};
  uint8_t byte = 0;
  Sample nested;
  std::vector<Sample> samples;
  MINITX_COMPACT_FIELDS(flag, lsn, duration, byte, nested, samples)
};

const Bytes kEncodedCompactSample =
    "\x17"             // Every field but `byte` and `samples`.
    "\xd9\x04\x02"     // Index 300 and ballot 2.
    "\x05"             // -3 ns.
    "\x04\x01\x02xy";  // Only `names`.

TEST(CompactCodecTest, LeavesOutZeroFieldsAndShortensIntegers) {
  const CompactSample sample{true, make_lsn(2, 300), Duration(-3), 0, {.names = {"xy"}}};
  EXPECT_EQ(encode(sample), kEncodedCompactSample);
  EXPECT_EQ(encode(*decode<CompactSample>(kEncodedCompactSample)), kEncodedCompactSample);
  EXPECT_EQ(encode(CompactSample{}), Bytes(1, '\0'));
}

TEST(CompactCodecTest, StoresOnlyTheDifferenceBetweenConsecutiveElements) {
  const CompactSample sample{.samples = {{0x7f, true}, {0x7f, true}, {0x7e, false}}};
  const Bytes expected("\x20\x03\x03\x7f\0\x03\x01", 7);
  EXPECT_EQ(encode(sample), expected);
  EXPECT_EQ(encode(decode<CompactSample>(expected)->samples), encode(sample.samples));
}

TEST(CompactCodecTest, PreservesIntegersOfEveryWidth) {
  for (int shift = 0; shift < 64; ++shift) {
    const uint64_t power = uint64_t{1} << shift;
    for (const uint64_t value : {power - 1, power, ~power, -power}) {
      const Duration duration(static_cast<int64_t>(value));
      // The decoder takes another path near the end of its input.
      for (const size_t padding_bytes : {0, 16}) {
        const Bytes input = encode(CompactSample{.lsn = value, .duration = duration}) +
                            Bytes(padding_bytes, '\xff');
        Decoder decoder(input);
        CompactSample decoded;
        ASSERT_TRUE(decoder.read(decoded)) << value;
        EXPECT_EQ(decoded.lsn, value);
        EXPECT_EQ(decoded.duration, duration);
        EXPECT_EQ(decoder.get_remainder().size(), padding_bytes);
      }
    }
  }
}

TEST(CompactCodecTest, ResetsTheAbsentFieldsOfAReusedValue) {
  CompactSample sample{true, 1, Duration(1), 1, {1, true, {"a"}}, {{}}};
  ASSERT_TRUE(decode_into(encode(CompactSample{}), sample));
  EXPECT_EQ(encode(sample), encode(CompactSample{}));
}

TEST(CompactCodecTest, RejectsMalformedInput) {
  for (size_t size = 0; size < kEncodedCompactSample.size(); ++size) {
    EXPECT_FALSE(decode<CompactSample>(kEncodedCompactSample.substr(0, size)));
  }
  EXPECT_FALSE(decode<CompactSample>(kEncodedCompactSample + "c"));
  EXPECT_FALSE(decode<CompactSample>("\x40")) << "an unknown field";
  EXPECT_FALSE(decode<CompactSample>("\x08\x80\x02")) << "256 in a uint8_t";
  EXPECT_FALSE(decode<CompactSample>("\x02\x01\x80\x80\x40")) << "21 high bits";
  EXPECT_FALSE(decode<CompactSample>("\x04" + Bytes(9, '\xff') + "\x02")) << "65 bits";
  EXPECT_FALSE(decode<CompactSample>("\x04" + Bytes(10, '\x80') + "\x01")) << "11 bytes";
}

TEST(CompactCodecTest, RejectsTooManyStructsBeforeAllocating) {
  CompactSample sample{.samples = std::vector<Sample>(codec::kMaxCompactStructCount)};
  EXPECT_TRUE(decode<CompactSample>(encode(sample)));
  CompactSample decoded;
  EXPECT_FALSE(decode_into(encode(sample).substr(0, 100), decoded));
  // One more empty element. The count follows the presence bits.
  Bytes input = encode(sample) + '\0';
  ASSERT_EQ(input.substr(1, 3), "\x80\x80\x10");
  input[1] = '\x81';
  EXPECT_FALSE(decode_into(input, decoded));
  EXPECT_EQ(decoded.samples.capacity(), 0);
}

TEST(CodecDeathTest, EncodesNoLengthThatItCannotDecode) {
  const CompactSample sample{.samples = std::vector<Sample>(codec::kMaxCompactStructCount + 1)};
  EXPECT_EXIT(encode(sample), testing::KilledBySignal(SIGABRT), "");

  constexpr size_t kLength = size_t{1} << 32;
  void* address = mmap(nullptr, kLength, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(address, MAP_FAILED);
  const ByteView zeros(static_cast<const char*>(address), kLength);
  EXPECT_EQ(get_encoded_size(zeros.substr(1)), kLength + 3);
  EXPECT_EXIT(get_encoded_size(zeros), testing::KilledBySignal(SIGABRT), "");
  munmap(address, kLength);
}

}  // namespace
}  // namespace minitx
