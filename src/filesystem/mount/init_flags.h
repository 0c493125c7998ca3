// Adds two flags to the reply to FUSE_INIT, which libfuse 3.14 cannot send, and reads the flags of
// requests that the second one enables.
//
// Without FUSE_PARALLEL_DIROPS, a lookup that waits for a node blocks all lookups and listings of
// its directory. Without FUSE_HANDLE_KILLPRIV_V2, the kernel clears set-id bits by sending its
// cached mode, which can undo another mount's chmod.
#pragma once

#include <fuse_lowlevel.h>

namespace minitx::mount {

// Call after fuse_session_mount and before the first request, for one session of the process.
// Returns whether it succeeded.
[[nodiscard]] bool add_init_flags(fuse_session& session);

// Returns whether the request that was read last must clear the set-id bits of its file.
bool has_set_id_removal_flag();

}  // namespace minitx::mount
