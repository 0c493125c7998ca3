// Decodes FUSE requests, and starts them as tasks of the services.
#pragma once

#include <fuse_lowlevel.h>

#include "mount/fuse_kernel.h"
#include "mount/server.h"

namespace minitx::mount {

struct SessionData {
  Server& server;
  FuseKernel& kernel;
};

// The user data of the session must point to a SessionData.
fuse_lowlevel_ops make_operations();

}  // namespace minitx::mount
