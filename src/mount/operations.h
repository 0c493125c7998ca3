// Connects libfuse's callbacks to the methods of a Server.
#pragma once

#include <fuse_lowlevel.h>

#include "mount/mount.h"

namespace minitx::mount {

// The user data of the session must point to the Server.
fuse_lowlevel_ops make_operations(const MountOptions& options);

}  // namespace minitx::mount
