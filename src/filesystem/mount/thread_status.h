// Reads from /proc what no FUSE request tells about its thread. No function waits for that thread.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "mount/kernel.h"

namespace minitx::mount {

// These functions return std::nullopt if /proc does not show the thread.

std::optional<uint32_t> find_process_id(ThreadId thread_id);
// Returns whether a pending signal will end the thread's process.
std::optional<bool> find_fatal_signal(ThreadId thread_id);
// Returns the mask of the effective capabilities, which is 0 for a thread in another user
// namespace.
std::optional<uint64_t> find_capabilities(ThreadId thread_id);
// Reads all descriptors of the thread, which takes about 10 us each. Returns JournalUse::kNone if
// the mount may not trace it. `device_number` is this mount's.
JournalUse find_journal_use(ThreadId thread_id, dev_t device_number);

}  // namespace minitx::mount
