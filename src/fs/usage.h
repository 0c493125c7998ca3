// Counts the free units of a file system exactly, from its bitmaps.
#pragma once

#include <span>
#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

struct TableUsage {
  uint64_t unit_count = 0;
  uint64_t free_count = 0;
};

struct NodeUsage {
  TableUsage& operator[](Table table) { return tables[static_cast<size_t>(table)]; }
  const TableUsage& operator[](Table table) const { return tables[static_cast<size_t>(table)]; }

  // False if the node did not answer within 2 s. Its free counts are then meaningless.
  bool has_answered = true;
  std::array<TableUsage, kTables.size()> tables;
};

// Returns the name of the table's unit in JSON keys and metrics.
constexpr const char* get_unit_name(Table table) {
  return std::array{"inode", "cell", "block", "state_record"}[static_cast<size_t>(table)];
}

// Returns the usage of `tables` by node id. Sends one request per node and GiB.
Task<std::vector<NodeUsage>> read_node_usage(Volume& volume, std::span<const Table> tables);
// See FileSystem::get_usage.
Task<Usage> read_usage(Volume& volume);

}  // namespace minitx::fs
