#pragma once

#include <cstdint>

namespace minitx::mount {

// Returns the least of the host's memory, the limits of this process's cgroups, and its own limits.
uint64_t read_memory_limit_bytes();

}  // namespace minitx::mount
