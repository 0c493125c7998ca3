// Starts cache misses early, so that they overlap other work.
#pragma once

#include <cstddef>

namespace minitx {

inline constexpr size_t kCacheLineBytes = 64;

// The bytes need not be mapped.
inline void prefetch_bytes(const void* data, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(data) + offset);
  }
}

}  // namespace minitx
