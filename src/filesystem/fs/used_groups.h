// Finds the groups that a file system without a group table uses.
#pragma once

#include "fs/channel.h"

namespace minitx::fs {

// Raises `counts`, which are by node id, to cover each group with a well-formed inode, and each
// group with a block or a directory record of such an inode. The header of a group is no proof,
// because other data can look like its bitmaps. `groups` are the candidates for inodes.
// It follows only the references that format version 1 has.
Task<> count_referenced_groups(Channel& channel, const Geometry& geometry,
                               const std::vector<Address>& groups, std::vector<uint64_t>& counts);

}  // namespace minitx::fs
