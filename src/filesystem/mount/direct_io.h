// Negotiates FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6, without which a file that bypasses the page
// cache cannot be mapped with MAP_SHARED. libfuse 3.14 does not know the flag, so it is added to
// the reply to FUSE_INIT. So is FUSE_PARALLEL_DIROPS, which libfuse 3.14 never sends. Without it, a
// lookup that waits for a node blocks all lookups and listings of its directory.
#pragma once

#include <fuse_lowlevel.h>

namespace minitx::mount {

// Call after fuse_session_mount and before the first request, for one session of the process.
// Returns whether it succeeded.
[[nodiscard]] bool request_direct_io_mappings(fuse_session& session);
// Valid after FUSE_INIT.
bool are_direct_io_mappings_enabled();

}  // namespace minitx::mount
