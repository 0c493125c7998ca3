// Reads FUSE requests in the event loop of a client.
#pragma once

#include <fuse_lowlevel.h>

#include "minitx/client.h"

namespace minitx::mount {

// Polls `client`, and runs the operations of the mounted `session` as its callbacks, until a signal
// or an unmount ends the session. Precondition: `client` has no background thread.
Status run_request_loop(Client& client, fuse_session& session);

}  // namespace minitx::mount
