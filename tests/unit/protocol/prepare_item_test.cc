#include "protocol/prepare_item.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/transaction_messages.h"

namespace minitx {
namespace {

using namespace std::string_view_literals;

// Includes items that validation rejects, since their error must name the values that were sent.
Prepare draw_prepare(std::mt19937_64& random) {
  static const Bytes data = Bytes(150, 'a') + Bytes(150, 'b');
  const auto draw_integer = [&] { return random() % 4 == 0 ? 0 : random() >> random() % 64; };
  Prepare prepare{.sequence = draw_integer(), .start_time = Duration(draw_integer())};
  for (size_t count = random() % 5; count > 0; --count) {
    const auto length = static_cast<uint32_t>(random() % 2 == 0 ? 8 : draw_integer());
    const auto draw_bytes = [&] {
      const std::array<size_t, 4> sizes = {0, length, length, random() % 200};
      return ByteView(data).substr(random() % 150, sizes[random() % sizes.size()]);
    };
    prepare.items.push_back({static_cast<ItemKind>(random() % 8 == 0 ? random() : random() % 8),
                             draw_integer(), length, draw_integer(), draw_bytes(), draw_bytes()});
  }
  return prepare;
}

TEST(PrepareItemTest, EveryValueSurvivesItsEncodingAndEveryTruncationIsRejected) {
  std::mt19937_64 random(1);
  Prepare decoded;
  for (int trial = 0; trial < 5000; ++trial) {
    const Prepare prepare = draw_prepare(random);
    const Bytes encoded = encode(prepare);
    ASSERT_LE(encoded.size(), get_max_encoded_size(prepare));
    ASSERT_TRUE(decode_into(encoded, decoded));
    ASSERT_EQ(decoded.sequence, prepare.sequence);
    ASSERT_EQ(decoded.start_time, prepare.start_time);
    ASSERT_EQ(decoded.items.size(), prepare.items.size());
    for (size_t index = 0; index < prepare.items.size(); ++index) {
      ASSERT_EQ(decoded.items[index].get_fields(), prepare.items[index].get_fields());
    }
    for (auto end = encoded.begin(); end != encoded.end(); ++end) {
      const std::vector<char> prefix(encoded.begin(), end);
      ASSERT_FALSE(decode_into({prefix.data(), prefix.size()}, decoded));
    }
  }
}

TEST(PrepareItemTest, DecodesTheItemsOfAVoteOfRelease040) {
  const auto prepare = decode<Prepare>("\x41\x02\x02\x17\x02\x20\x02\x02xy\x12\x60\x02zz"sv);
  ASSERT_TRUE(prepare);
  const Prepare expected{
      .sequence = 1,
      .items = {{ItemKind::kWrite, 16, 2, 0, "xy"}, {ItemKind::kWrite, 32, 2, 0, "zz"}}};
  EXPECT_EQ(encode(*prepare), encode(expected));
}

}  // namespace
}  // namespace minitx
