// Transparent huge pages for large buffers.
#pragma once

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>

namespace minitx {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Makes a large block from malloc that is about to be filled take one page fault per huge page.
// Does nothing for a small block, which shares its mapping with the heap.
inline void advise_huge_block(void* block, size_t size) {
  constexpr uintptr_t kPageBytes = 4096;
  if (size <= 4 * kHugePageBytes) return;
  // The advice covers the whole mapping, since realloc cannot move one that is split.
  const uintptr_t head_bytes = reinterpret_cast<uintptr_t>(block) % kPageBytes;
  madvise(static_cast<char*>(block) - head_bytes, head_bytes + malloc_usable_size(block),
          MADV_HUGEPAGE);
}

}  // namespace minitx
