#include "storage/aligned_buffer.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>
#include <vector>

namespace minitx {
namespace {

TEST(AlignedBufferTest, StaysAlignedAndKeepsItsContentsWhileItGrows) {
  AlignedBuffer buffer;
  Bytes expected;
  for (char value = 0; value < 100; ++value) {
    const Bytes data(1000 + value, value);
    buffer.append(data);
    expected += data;
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.get_data()) % kDiskBlockBytes, 0);
  }
  EXPECT_TRUE(buffer.get_view() == expected);
}

TEST(AlignedBufferTest, ReusesTheHeapSpaceOfAFreedBuffer) {
  constexpr size_t kBufferBytes = 64 << 10;
  std::mt19937 random(1);
  std::vector<Bytes> small_objects(100);
  AlignedBuffer previous_buffer;
  const size_t initial_heap_bytes = mallinfo2().arena;
  for (int round = 0; round < 2000; ++round) {
    AlignedBuffer buffer;
    buffer.reset(kBufferBytes);
    previous_buffer = std::move(buffer);
    for (int index = 0; index < 4; ++index) {
      small_objects[random() % small_objects.size()] = Bytes(32 + random() % 1000, 'x');
    }
  }
  EXPECT_LT(mallinfo2().arena, initial_heap_bytes + 10 * kBufferBytes);
}

}  // namespace
}  // namespace minitx
