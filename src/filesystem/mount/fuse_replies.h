// Encodes the mount's replies with libfuse.
#pragma once

#include <fuse_lowlevel.h>

#include "mount/kernel.h"

namespace minitx::mount {

// Returns whether the kernel accepted the reply.
bool send_fuse_reply(fuse_req_t request, const Reply& reply);

}  // namespace minitx::mount
