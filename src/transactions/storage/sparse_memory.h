// Growable, zero-initialised anonymous memory. Only the pages that are written become resident.
#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "base/huge_pages.h"
#include "storage/page_worker.h"

namespace minitx {

inline constexpr const char* kMappingLimitAdvice =
    "raise the limits of `ulimit -v` and `ulimit -d`, or set vm.overcommit_memory to 0";

inline size_t round_up_to_huge_page(size_t size) {
  return (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

class SparseMemory {
 public:
  SparseMemory() = default;
  SparseMemory(const SparseMemory&) = delete;
  SparseMemory& operator=(const SparseMemory&) = delete;
  ~SparseMemory() { clear(); }

  // Returns whether the process could map `size` further bytes now.
  static bool can_map(size_t size);

  char* get_data() const { return data_; }
  // Keeps the contents without copying them, and may change their address. Exits the process
  // with code 2, which systemd does not restart, if its address space is too small.
  void grow(size_t size);
  void clear();
  // Zeroes a range of whole pages, and frees its memory.
  void discard_range(size_t offset, size_t size);

  // Makes the page that contains `offset` resident.
  void populate_page(size_t offset);

  // The remaining methods only affect speed. Their offsets are multiples of kHugePageBytes.

  // Moves the kHugePageBytes at `offset` to one huge page, in the background.
  void collapse_huge_page(size_t offset);
  // Makes a range that is about to be written resident in huge pages, in the background. With
  // `is_urgent`, the calling thread takes part.
  void populate_huge_pages(size_t offset, size_t size, bool is_urgent = false);
  // Makes the first write at each of the ascending `offsets` allocate a huge page.
  void advise_huge_pages(std::vector<size_t> offsets);

 private:
  // A collapse holds the process's mapping lock, which the event loop needs to extend the heap.
  static constexpr int kCollapsePauseFactor = 3;

  void apply_advice();
  void cancel_page_tasks();

  char* data_ = nullptr;
  size_t size_ = 0;
  std::vector<size_t> advised_offsets_;
  // On a virtual machine, one thread may zero only 300 MiB/s of new pages.
  std::array<PageWorker, 4> populating_workers_{PageWorker(0), PageWorker(0), PageWorker(0),
                                                PageWorker(0)};
  PageWorker collapsing_worker_{kCollapsePauseFactor};
};

}  // namespace minitx
