// Starts cache misses early, so that those of many objects overlap.
#pragma once

#include <absl/base/optimization.h>

#include <cstddef>

namespace minitx {

// Requests the first three cache lines of `object`, which may be shorter.
inline void prefetch_object(const void* object) {
  for (size_t index = 0; index < 3; ++index) {
    __builtin_prefetch(static_cast<const char*>(object) + index * ABSL_CACHELINE_SIZE);
  }
}

}  // namespace minitx
