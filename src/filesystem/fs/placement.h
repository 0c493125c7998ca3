// The choice of the node for a new inode or block.
#pragma once

#include <optional>
#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

// Returns `node_id` if it is set, or fails with EINVAL if that node does not exist. Otherwise
// returns the node of `parent`, except that a directory goes to choose_serving_node.
Task<NodeId> choose_node(Volume& volume, InodeId parent, uint32_t type,
                         std::optional<NodeId> node_id, Deadline deadline);
// Returns a random node that has just answered a read, or else `default_id`. Avoids full nodes.
Task<NodeId> choose_serving_node(Volume& volume, NodeId default_id, Deadline deadline);
// Returns those of `node_ids` that answer a read within `timeout`.
Task<std::vector<NodeId>> list_serving_nodes(Volume& volume, std::vector<NodeId> node_ids,
                                             Duration timeout);

}  // namespace minitx::fs
