// Reads FUSE requests in the event loop of a client.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>

#include "minitx/client.h"

namespace minitx::mount {

// Polls `client`, and runs the operations of the mounted `session` as its callbacks, until an
// unmount, or until `is_finished` returns true. Calls that at least every 100 ms. Precondition:
// `client` has no background thread.
Status run_request_loop(Client& client, fuse_session& session,
                        const std::function<bool()>& is_finished);

}  // namespace minitx::mount
