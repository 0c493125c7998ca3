#include "storage/extent_allocator.h"

#include <algorithm>

namespace minitx {
namespace {

// Small ranges go to holes of this size or to the end of the file, so that they share writes.
constexpr uint64_t kMinSequentialBytes = uint64_t{64} << 10;
// That stops while holes are more than this fraction of the file.
constexpr uint64_t kMaxHoleDivisor = 16;

}  // namespace

ExtentAllocator::ExtentAllocator(std::vector<Extent> used_extents) {
  std::ranges::sort(used_extents, {}, &Extent::file_offset);
  for (const Extent& extent : used_extents) {
    if (extent.file_offset > end_offset_) add_hole(end_offset_, extent.file_offset - end_offset_);
    end_offset_ = std::max(end_offset_, extent.file_offset + extent.get_padded_size());
  }
}

ExtentAllocator::HoleSet::const_iterator ExtentAllocator::find_hole(uint64_t size) const {
  if (const auto next = hole_sizes_.find(next_offset_);
      next != hole_sizes_.end() && next->second >= size) {
    return holes_by_size_.find({next->second, next->first});
  }
  const bool is_fragmented = hole_bytes_ > end_offset_ / kMaxHoleDivisor;
  const auto hole = holes_by_size_.lower_bound({std::max(size, kMinSequentialBytes), 0});
  return hole == holes_by_size_.end() && is_fragmented ? holes_by_size_.lower_bound({size, 0})
                                                       : hole;
}

uint64_t ExtentAllocator::allocate_range(uint64_t size) {
  const auto hole = find_hole(size);
  if (hole == holes_by_size_.end()) return std::exchange(end_offset_, end_offset_ + size);
  const auto [hole_size, offset] = *hole;
  next_offset_ = offset + size;
  remove_hole(offset, hole_size);
  if (hole_size > size) add_hole(offset + size, hole_size - size);
  return offset;
}

void ExtentAllocator::free_range(uint64_t offset, uint64_t size) {
  if (const auto next = hole_sizes_.find(offset + size); next != hole_sizes_.end()) {
    size += next->second;
    remove_hole(next->first, next->second);
  }
  if (const auto next = hole_sizes_.lower_bound(offset); next != hole_sizes_.begin()) {
    const auto [previous_offset, previous_size] = *std::prev(next);
    if (previous_offset + previous_size == offset) {
      remove_hole(previous_offset, previous_size);
      offset = previous_offset;
      size += previous_size;
    }
  }
  if (offset + size == end_offset_) {
    end_offset_ = offset;
  } else {
    add_hole(offset, size);
  }
}

void ExtentAllocator::add_hole(uint64_t offset, uint64_t size) {
  hole_bytes_ += size;
  hole_sizes_.emplace(offset, size);
  holes_by_size_.emplace(size, offset);
}

void ExtentAllocator::remove_hole(uint64_t offset, uint64_t size) {
  hole_bytes_ -= size;
  hole_sizes_.erase(offset);
  holes_by_size_.erase({size, offset});
}

}  // namespace minitx
