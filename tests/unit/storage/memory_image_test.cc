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

bool is_page_mapped(MemoryImage& image, uint64_t offset) {
  unsigned char residency = 0;
  EXPECT_EQ(mincore(image.modify(0, 0) + offset, 1, &residency), 0);
  return (residency & 1) != 0;
}

TEST(MemoryImageTest, ReleaseFreesOnlyUnwrittenPages) {
  constexpr uint64_t kPageBytes = 4096;
  MemoryImage image([](uint32_t) {});
  image.reset({.image_bytes = kHugePageBytes, .chunk_bytes = kHugePageBytes});
  image.write(0, "copied");
  AlignedBuffer checkpoint;
  image.copy_lines(0, 0, CopyMode::kChangedLines, kHugePageBytes, checkpoint);
  image.write(kPageBytes, "changed");
  for (uint64_t page = 0; page < 3; ++page) {
    image.populate_page(page * kPageBytes + 100);
    image.release_unwritten_page(page * kPageBytes + 100);
  }
  EXPECT_FALSE(is_page_mapped(image, 2 * kPageBytes));
  EXPECT_EQ(image.read(0, 6), "copied");
  EXPECT_EQ(image.read(kPageBytes, 7), "changed");
}

TEST(MemoryImageTest, ReadOfAnUnwrittenChunkMapsNoPage) {
  constexpr uint64_t kOffset = 5 * kHugePageBytes;
  MemoryImage image([](uint32_t) {});
  image.reset({.image_bytes = uint64_t{2} << 30, .chunk_bytes = kHugePageBytes});
  EXPECT_EQ(image.read(kOffset, 8), Bytes(8, '\0'));
  EXPECT_FALSE(is_page_mapped(image, kOffset));
  image.write(kOffset, "x");
  EXPECT_EQ(image.read(kOffset - 1, 2), Bytes("\0x", 2));
}

}  // namespace
}  // namespace minitx
