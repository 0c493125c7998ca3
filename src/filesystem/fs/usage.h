// Counts the free units of a file system, from its bitmaps.
#pragma once

#include <array>
#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

struct TableUsage {
  uint64_t unit_count = 0;
  uint64_t free_count = 0;
};

struct NodeUsage {
  // This is false if the node did not answer within 2 s. Its free counts are then 0.
  bool is_available = false;
  // The index is a Table.
  std::array<TableUsage, kTables.size()> tables;
};

// Returns the usage by node id. Extrapolates it from `max_group_count` groups of each larger node.
Task<std::vector<NodeUsage>> read_node_usage(Volume& volume, uint64_t max_group_count);
// See FileSystem::get_usage.
Task<Usage> read_usage(Volume& volume);

}  // namespace minitx::fs
