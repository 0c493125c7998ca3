#include "storage/extent_allocator.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

constexpr uint32_t kMebibyte = 1 << 20;

// Returns extents of `extent_bytes`, with a hole of one block before each.
std::vector<Extent> make_extents_with_holes(uint32_t extent_bytes) {
  std::vector<Extent> extents;
  for (uint64_t index = 0; index < 10; ++index) {
    extents.push_back({index * (extent_bytes + kDiskBlockBytes) + kDiskBlockBytes, extent_bytes});
  }
  return extents;
}

TEST(ExtentAllocatorTest, SmallRangesAreAdjacentAndFillALargeHole) {
  const std::vector<Extent> extents = make_extents_with_holes(kMebibyte);
  ExtentAllocator allocator(extents);
  const uint64_t end_offset = extents.back().file_offset + kMebibyte;
  EXPECT_EQ(allocator.allocate_range(kDiskBlockBytes), end_offset);
  EXPECT_EQ(allocator.allocate_range(kDiskBlockBytes), end_offset + kDiskBlockBytes);
  allocator.free_range(kDiskBlockBytes, 20 * kDiskBlockBytes);
  for (uint64_t index = 0; index <= 20; ++index) {
    EXPECT_EQ(allocator.allocate_range(kDiskBlockBytes), index * kDiskBlockBytes);
  }
}

TEST(ExtentAllocatorTest, FragmentedFileReusesSmallHolesInsteadOfGrowing) {
  ExtentAllocator allocator(make_extents_with_holes(kDiskBlockBytes));
  EXPECT_EQ(allocator.allocate_range(kDiskBlockBytes), 0);
  EXPECT_EQ(allocator.allocate_range(kDiskBlockBytes), 2 * kDiskBlockBytes);
}

}  // namespace
}  // namespace minitx
