// Connects libfuse's callbacks to the methods of a Server.
#pragma once

#include <fuse_lowlevel.h>

namespace minitx::mount {

// The user data of the session must point to the Server.
fuse_lowlevel_ops make_operations();

}  // namespace minitx::mount
