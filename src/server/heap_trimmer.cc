#include "server/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

namespace minitx {
namespace {

// Larger blocks are unmapped when freed. In the heap they would fragment it beyond the bound on
// resident memory, so their users keep them in a BufferCache or a SpareObject.
constexpr int kMaxHeapBlockBytes = 4 << 20;
// The free memory at the end of the heap that stays resident between two trims, and after one.
constexpr int kRetainedBytes = 32 << 20;
constexpr size_t kRetainedBytesAfterTrim = size_t{4} << 20;
// More than the buffers of a checkpoint.
constexpr intptr_t kMinGrowthBytes = 16 << 20;
constexpr Duration kCheckInterval = 5s;
constexpr Duration kMaxTrimInterval = 60s;

intptr_t get_heap_end() { return reinterpret_cast<intptr_t>(sbrk(0)); }

}  // namespace

void configure_heap() {
  mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytes);
}

HeapTrimmer::HeapTrimmer(Scheduler& scheduler)
    : scheduler_(scheduler),
      trim_time_(scheduler.read_clock()),
      heap_end_(get_heap_end()),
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
  if (!is_periodic && get_heap_end() - heap_end_ < kMinGrowthBytes) return;
  malloc_trim(kRetainedBytesAfterTrim);
  if (!is_periodic) return;
  trim_time_ = scheduler_.get_time();
  heap_end_ = get_heap_end();
}

}  // namespace minitx
