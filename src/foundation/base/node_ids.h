// Lists of node ids.
#pragma once

#include <numeric>
#include <vector>

#include "minitx/types.h"

namespace minitx {

// Returns the ids from 0 to `node_count` - 1.
inline std::vector<NodeId> list_node_ids(size_t node_count) {
  std::vector<NodeId> node_ids(node_count);
  std::iota(node_ids.begin(), node_ids.end(), 0);
  return node_ids;
}

}  // namespace minitx
