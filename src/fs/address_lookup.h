// Tells an operator what the file system keeps at an address, such as a hot range of `minitx top`.
#pragma once

#include <string>

#include "fs/volume.h"

namespace minitx::fs {

// Returns one line that names the bitmap or the unit at `address`, and the inode and path that own
// the unit. Nothing points from a block or a file to its owner, so that takes a search of the
// inodes, those of the address's node first, which ends at `deadline`. Changes nothing.
Task<std::string> describe_address(Volume& volume, Address address, Deadline deadline);

}  // namespace minitx::fs
