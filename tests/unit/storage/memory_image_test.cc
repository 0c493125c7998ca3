#include "storage/memory_image.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace minitx {
namespace {

constexpr uint64_t kWriteBytes = 256 << 10;
constexpr uint64_t kLoadedBytes = 96 << 20;

TEST(MemoryImageTest, SequentialWritesKeepTheirDataAndBoundTheResidentMemory) {
  MemoryImage image([](uint32_t) {});
  image.reset({.image_bytes = 4 * kLoadedBytes, .chunk_bytes = kHugePageBytes});
  const auto create_data = [](uint64_t offset) {
    return Bytes(kWriteBytes, static_cast<char>(offset / kWriteBytes | 1));
  };
  image.write(kLoadedBytes, "kept");
  for (uint64_t offset = 0; offset < kLoadedBytes; offset += kWriteBytes) {
    image.write(offset, create_data(offset));
  }
  for (uint64_t offset = 0; offset < kLoadedBytes; offset += kWriteBytes) {
    ASSERT_TRUE(image.read(offset, kWriteBytes) == create_data(offset)) << "offset=" << offset;
  }
  EXPECT_EQ(image.read(kLoadedBytes, 4), "kept");

  const size_t page_bytes = getpagesize();
  std::vector<unsigned char> residency(image.get_size() / page_bytes);
  ASSERT_EQ(mincore(image.modify(0, 0), image.get_size(), residency.data()), 0);
  EXPECT_LE(std::ranges::count(residency, 1) * page_bytes, kLoadedBytes + kLoadedBytes / 16);
}

}  // namespace
}  // namespace minitx
