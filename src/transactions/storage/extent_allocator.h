// Allocates space in the extent file: adjacent ranges where that wastes little, else the best fit.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "storage/extent.h"

namespace minitx {

// Offsets and sizes are multiples of kDiskBlockBytes.
class ExtentAllocator {
 public:
  // Everything but `used_extents` is free.
  explicit ExtentAllocator(std::vector<Extent> used_extents);

  // Returns the offset of `size` free bytes.
  uint64_t allocate_range(uint64_t size);
  void free_range(uint64_t offset, uint64_t size);
  // Everything from this offset on is free.
  uint64_t get_end_offset() const { return end_offset_; }

 private:
  // Each entry is a size and an offset.
  using HoleSet = absl::btree_set<std::pair<uint64_t, uint64_t>>;

  HoleSet::const_iterator find_hole(uint64_t size) const;
  void add_hole(uint64_t offset, uint64_t size);
  void remove_hole(uint64_t offset, uint64_t size);

  absl::btree_map<uint64_t, uint64_t> hole_sizes_;  // By offset.
  HoleSet holes_by_size_;
  uint64_t hole_bytes_ = 0;
  // The end of the latest range that came from a hole.
  uint64_t next_offset_ = UINT64_MAX;
  uint64_t end_offset_ = 0;
};

}  // namespace minitx
