// Growable, zero-initialised anonymous memory. Only the pages that are written become resident.
#pragma once

#include <cstddef>

namespace minitx {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

class SparseMemory {
 public:
  SparseMemory() = default;
  SparseMemory(const SparseMemory&) = delete;
  SparseMemory& operator=(const SparseMemory&) = delete;
  ~SparseMemory() { clear(); }

  char* get_data() const { return data_; }
  // Keeps the contents without copying them, and may change their address.
  void grow(size_t size);
  void clear();
  // Asks the kernel to back the kHugePageBytes at `offset`, a multiple of that, by one huge page.
  void use_huge_page(size_t offset);

 private:
  char* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace minitx
