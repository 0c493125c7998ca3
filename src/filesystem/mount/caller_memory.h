// The buffers of the system call in which a thread waits for the mount. This needs the permission
// to trace the thread. A page fault can make each function wait for the mount.
//
// A thread that dumps core shows the call that the signal has ended, so each function checks that
// the call is on `file`.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "mount/thread_status.h"

namespace minitx::mount {

// Returns the bytes that the kernel writes for a call that starts at `offset`. The result is empty
// if its buffers exceed `max_bytes`. Returns std::nullopt on an error.
std::optional<std::string> read_gathered_bytes(pid_t thread_id, const SystemCall& call, FileId file,
                                               uint64_t offset, size_t max_bytes);
// For a read call of `file`: stores `data`, which is at `offset`, if its buffer is in a shared
// mapping of a file of that mount. The kernel has pinned those pages, and its own copy is lost if
// an invalidation removes them from their file. Returns false if the buffer kept losing the bytes.
bool copy_to_mapped_buffer(pid_t thread_id, const SystemCall& call, FileId file, uint64_t offset,
                           std::string_view data);
// Returns the RWF_* flags that all writes of a pwritev2 or io_submit call to `file` have.
uint64_t read_write_flags(pid_t thread_id, const SystemCall& call, FileId file);

}  // namespace minitx::mount
