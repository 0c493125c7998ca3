#include "storage/sparse_memory.h"

#include <linux/mman.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <mutex>

#include "base/errors.h"

namespace minitx {
namespace {

// Each range splits the mapping, and a process has about 65,000 mappings at most.
constexpr size_t kMaxHugeRangeCount = 4096;
constexpr int kInvalidConfigurationExitCode = 2;

// Makes the page at `address` resident without changing it, even while another thread writes it.
// MADV_POPULATE_WRITE would hold the process's mapping lock, and so block every heap extension.
__attribute__((no_sanitize("thread"))) void touch_page(volatile char* address) {
  __atomic_fetch_or(address, 0, __ATOMIC_RELAXED);
}

// Makes a range resident in huge pages. Any number of threads share the work.
class HugePagePopulation {
 public:
  HugePagePopulation(char* start, size_t size) : start_(start), size_(size) {}

  void touch_pages() {
    std::call_once(advice_flag_, [this] { madvise(start_, size_, MADV_HUGEPAGE); });
    for (size_t offset = 0; (offset = next_offset_.fetch_add(kHugePageBytes)) < size_;) {
      touch_page(start_ + offset);
      if ((touched_bytes_ += kHugePageBytes) == size_) madvise(start_, size_, MADV_NOHUGEPAGE);
    }
  }

 private:
  char* const start_;
  const size_t size_;
  std::once_flag advice_flag_;
  std::atomic<size_t> next_offset_ = 0;
  std::atomic<size_t> touched_bytes_ = 0;
};

void* map_anonymous(size_t size) {
  return mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
              -1, 0);
}

// Returns a mapping that is aligned to a huge page.
char* map_aligned(size_t size) {
  void* mapping = map_anonymous(size + kHugePageBytes);
  if (mapping == MAP_FAILED) {
    spdlog::critical("cannot map size_bytes={}: errno={}; {}", size, errno, kMappingLimitAdvice);
    spdlog::default_logger()->flush();
    std::_Exit(kInvalidConfigurationExitCode);
  }
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t head_bytes = round_up_to_huge_page(address) - address;
  char* data = static_cast<char*>(mapping) + head_bytes;
  if (head_bytes > 0) munmap(mapping, head_bytes);
  munmap(data + size, kHugePageBytes - head_bytes);
  return data;
}

// Asks to extend the range without its last page over that page, which never succeeds. The error
// is EFAULT if the range has several mappings. Unlike /proc/self/maps, this needs no descriptor.
bool is_one_mapping(char* start, size_t size) {
  return mremap(start, size - getpagesize(), size, 0) == MAP_FAILED && errno == ENOMEM;
}

// Before Linux 6.17, mremap moves only one mapping at a time. Growth and madvise split the range
// into several, always between two huge pages.
void move_pages(char* source, size_t size, char* destination) {
  if (size > kHugePageBytes && !is_one_mapping(source, size)) {
    const size_t head_bytes = round_up_to_huge_page(size / 2);
    move_pages(source, head_bytes, destination);
    return move_pages(source + head_bytes, size - head_bytes, destination + head_bytes);
  }
  MINITX_CHECK(mremap(source, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, destination) != MAP_FAILED,
               "mremap failed: size={} errno={}", size, errno);
}

}  // namespace

bool SparseMemory::can_map(size_t size) {
  void* mapping = map_anonymous(size);
  return mapping != MAP_FAILED && munmap(mapping, size) == 0;
}

void SparseMemory::grow(size_t size) {
  size = round_up_to_huge_page(size);
  if (size <= size_) return;
  char* data = map_aligned(size);
  cancel_page_tasks();
  // A huge page on the first write would make a sparse image resident in full.
  madvise(data, size, MADV_NOHUGEPAGE);
  if (data_ != nullptr) {
    madvise(data_, size_, MADV_NOHUGEPAGE);
    move_pages(data_, size_, data);
  }
  data_ = data;
  size_ = size;
  apply_advice();
}

void SparseMemory::clear() {
  cancel_page_tasks();
  advised_offsets_.clear();
  if (data_ != nullptr) munmap(data_, size_);
  data_ = nullptr;
  size_ = 0;
}

void SparseMemory::cancel_page_tasks() {
  for (PageWorker& worker : populating_workers_) worker.cancel_tasks();
  collapsing_worker_.cancel_tasks();
}

void SparseMemory::discard_range(size_t offset, size_t size) {
  MINITX_CHECK(madvise(data_ + offset, size, MADV_DONTNEED) == 0,
               "madvise failed: offset={} size={} errno={}", offset, size, errno);
}

void SparseMemory::populate_page(size_t offset) { touch_page(data_ + offset); }

void SparseMemory::collapse_huge_page(size_t offset) {
  collapsing_worker_.submit_task([page = data_ + offset] {
    // Restoring the flag keeps the number of mappings constant. A refusal only costs speed.
    madvise(page, kHugePageBytes, MADV_HUGEPAGE);
    madvise(page, kHugePageBytes, MADV_COLLAPSE);
    madvise(page, kHugePageBytes, MADV_NOHUGEPAGE);
  });
}

void SparseMemory::populate_huge_pages(size_t offset, size_t size, bool is_urgent) {
  const auto population = std::make_shared<HugePagePopulation>(data_ + offset, size);
  for (PageWorker& worker : populating_workers_) {
    worker.submit_task([population] { population->touch_pages(); });
  }
  if (is_urgent) population->touch_pages();
}

void SparseMemory::advise_huge_pages(std::vector<size_t> offsets) {
  advised_offsets_ = std::move(offsets);
  apply_advice();
}

void SparseMemory::apply_advice() {
  const std::vector<size_t>& offsets = advised_offsets_;
  if (offsets.empty()) return;
  // The kernel can merge the parts of a mapping only if it was written before the split.
  touch_page(data_ + size_ - 1);
  for (size_t index = 0, count = 0; index < offsets.size() && count < kMaxHugeRangeCount; ++count) {
    const size_t start_offset = offsets[index];
    size_t length = 0;
    for (; index < offsets.size() && offsets[index] == start_offset + length; ++index) {
      length += kHugePageBytes;
    }
    madvise(data_ + start_offset, length, MADV_HUGEPAGE);
  }
}

}  // namespace minitx
