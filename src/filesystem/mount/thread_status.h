// Reads from /proc what no FUSE request tells about its thread. No function waits for that thread.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "mount/kernel.h"

namespace minitx::mount {

// These functions return std::nullopt or nothing if /proc does not show the thread.

std::optional<uint32_t> find_process_id(ThreadId thread_id);
// Returns whether a pending signal will end the thread's process.
std::optional<bool> find_fatal_signal(ThreadId thread_id);
// Returns the mask of the effective capabilities, which is 0 for a thread in another user
// namespace.
std::optional<uint64_t> find_capabilities(ThreadId thread_id);
// Returns the paths of the thread's descriptors. It is empty if the mount may not trace the thread.
std::vector<std::string> list_open_paths(ThreadId thread_id);

}  // namespace minitx::mount
