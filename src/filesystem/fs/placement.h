// The choice of the node for a new inode or block.
#pragma once

#include <optional>

#include "fs/volume.h"

namespace minitx::fs {

// Returns `node_id` if it is set, or fails with EINVAL if that node does not exist. Otherwise
// returns the node of `parent`, except that a directory goes to a random node that has just
// answered a read.
Task<NodeId> choose_node(Volume& volume, InodeId parent, uint32_t type,
                         std::optional<NodeId> node_id, Deadline deadline);
// Returns a random node that has just answered a read, or else `default_id`.
Task<NodeId> choose_serving_node(Volume& volume, NodeId default_id, Deadline deadline);

}  // namespace minitx::fs
