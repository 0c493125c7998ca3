#include "server/heap_trimmer.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace minitx {
namespace {

// Larger blocks are unmapped when freed. In the heap they would fragment it beyond the bound on
// resident memory, so their users keep them in a BufferCache or a SpareObject.
constexpr int kMaxHeapBlockBytes = 4 << 20;
// The free memory at the end of the heap that stays resident between two trims, and after one.
constexpr int kRetainedBytes = 32 << 20;
constexpr size_t kRetainedBytesAfterTrim = size_t{4} << 20;
// Each further arena reserves 64 MiB of address space, and every disk thread would get one.
constexpr int kMaxArenaCount = 2;
// More than the buffers of a checkpoint.
constexpr size_t kMinGrowthBytes = size_t{16} << 20;
constexpr Duration kCheckInterval = 5s;
constexpr Duration kMaxTrimInterval = 60s;

char* get_heap_end() { return static_cast<char*>(sbrk(0)); }

// Counts the pages of the heap from `start` on. Its size would miss the reuse of trimmed pages.
size_t count_resident_bytes(char* start) {
  const size_t page_bytes = getpagesize();
  start -= reinterpret_cast<uintptr_t>(start) % page_bytes;
  std::vector<unsigned char> pages(std::max<ptrdiff_t>(get_heap_end() - start, 0) / page_bytes);
  mincore(start, pages.size() * page_bytes, pages.data());
  return page_bytes *
         std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; });
}

}  // namespace

void configure_heap() {
  mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytes);
  mallopt(M_ARENA_MAX, kMaxArenaCount);
}

HeapTrimmer::HeapTrimmer(Scheduler& scheduler)
    : scheduler_(scheduler),
      heap_start_(get_heap_end()),
      trim_time_(scheduler.read_clock()),
      timer_(scheduler) {
  configure_heap();
  schedule_check();
}

void HeapTrimmer::schedule_check() {
  timer_.start_after(kCheckInterval, [this] {
    check_heap();
    schedule_check();
  });
}

void HeapTrimmer::check_heap() {
  const bool is_periodic = scheduler_.get_time() - trim_time_ >= kMaxTrimInterval;
  if (!is_periodic && count_resident_bytes(heap_start_) < resident_bytes_ + kMinGrowthBytes) return;
  malloc_trim(kRetainedBytesAfterTrim);
  if (!is_periodic) return;
  trim_time_ = scheduler_.get_time();
  resident_bytes_ = count_resident_bytes(heap_start_);
}

}  // namespace minitx
