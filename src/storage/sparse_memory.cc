#include "storage/sparse_memory.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstdint>

#include "base/errors.h"

namespace minitx {
namespace {

size_t round_up_to_huge_page(size_t size) {
  return (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

// Returns a mapping that is aligned to a huge page.
char* map_aligned(size_t size) {
  void* mapping = mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  MINITX_CHECK(mapping != MAP_FAILED, "mmap failed: size={} errno={}", size, errno);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t head_bytes = round_up_to_huge_page(address) - address;
  char* data = static_cast<char*>(mapping) + head_bytes;
  if (head_bytes > 0) munmap(mapping, head_bytes);
  munmap(data + size, kHugePageBytes - head_bytes);
  return data;
}

}  // namespace

void SparseMemory::grow(size_t size) {
  size = round_up_to_huge_page(size);
  if (size <= size_) return;
  char* data = map_aligned(size);
  if (data_ == nullptr) {
    // A huge page on the first write would make a sparse image resident in full.
    madvise(data, size, MADV_NOHUGEPAGE);
  } else {
    MINITX_CHECK(mremap(data_, size_, size, MREMAP_MAYMOVE | MREMAP_FIXED, data) != MAP_FAILED,
                 "mremap failed: old_size={} size={} errno={}", size_, size, errno);
  }
  data_ = data;
  size_ = size;
}

void SparseMemory::clear() {
  if (data_ != nullptr) munmap(data_, size_);
  data_ = nullptr;
  size_ = 0;
}

void SparseMemory::use_huge_page(size_t offset) {
  char* page = data_ + offset;
  // MADV_COLLAPSE needs one resident page.
  std::atomic_ref(*page).fetch_or(0, std::memory_order_relaxed);
  // Restoring the flag merges the mapping again, which mremap requires. A refusal only costs speed.
  madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  madvise(page, kHugePageBytes, MADV_COLLAPSE);
  madvise(page, kHugePageBytes, MADV_NOHUGEPAGE);
}

}  // namespace minitx
