// Best-fit allocation of space in the extent file.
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

  // Returns the offset of `size` free bytes; at the end of the file if no hole fits.
  uint64_t allocate_range(uint64_t size);
  void free_range(uint64_t offset, uint64_t size);

 private:
  void add_hole(uint64_t offset, uint64_t size);
  void remove_hole(uint64_t offset, uint64_t size);

  absl::btree_map<uint64_t, uint64_t> hole_sizes_;  // By offset.
  absl::btree_set<std::pair<uint64_t, uint64_t>> holes_by_size_;
  uint64_t end_offset_ = 0;
};

}  // namespace minitx
