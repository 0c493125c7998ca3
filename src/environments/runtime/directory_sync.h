// Makes a data directory durable that another program, such as `cp`, may have written.
#pragma once

#include <string>

#include "minitx/status.h"

namespace minitx {

// Syncs each file of `directory`, the directory, and those of its ancestors on the same file system
// that this user may read. Blocks.
Status sync_directory_tree(const std::string& directory);

}  // namespace minitx
