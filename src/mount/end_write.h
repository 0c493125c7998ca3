// Writes at the end of a file, as the kernel knows that end.
//
// The kernel turns pwritev2 with RWF_APPEND into a plain write at the size that it last saw, and
// does not pass the flag. If that size is current, the two mean the same. Only if another mount has
// changed it does the write need the flag, which /proc then has.
#pragma once

#include <sys/types.h>

#include "minitx/fs/file_system.h"

namespace minitx::mount {

// Writes `data` at `offset`, or appends it if thread `thread_id` waits in pwritev2 with RWF_APPEND.
fs::Task<> write_at_known_end(fs::FileSystem& file_system, fs::InodeId inode, uint64_t offset,
                              Bytes data, pid_t thread_id);

}  // namespace minitx::mount
