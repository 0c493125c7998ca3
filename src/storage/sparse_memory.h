// Growable, zero-initialised anonymous memory. Only the pages that are written become resident.
#pragma once

#include <cstddef>
#include <thread>
#include <vector>

namespace minitx {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

inline size_t round_up_to_huge_page(size_t size) {
  return (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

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
  // Like use_huge_page for ascending `offsets` that have not been written yet. Background threads
  // make them resident, because zeroing pages can be slower than the disk that fills them.
  void populate_huge_pages(std::vector<size_t> offsets);

 private:
  void start_populating();

  char* data_ = nullptr;
  size_t size_ = 0;
  std::vector<size_t> populated_offsets_;
  std::vector<std::jthread> threads_;
};

}  // namespace minitx
