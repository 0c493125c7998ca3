// Checks a mount point before a mount.
#pragma once

#include <string>

#include "minitx/status.h"

namespace minitx::mount {

// Detaches the mounts that killed `minitx fs mount` processes left at `path`, and fails unless
// `path` is then a directory. Leaves a live mount, and any other file system, alone.
Status prepare_mount_point(const std::string& path);

}  // namespace minitx::mount
