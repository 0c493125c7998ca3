#include "server/heap_trimmer.h"

#include <malloc.h>

namespace minitx {
namespace {

// Larger blocks are unmapped when freed. In the heap they would fragment it beyond the bound on
// resident memory, so their users keep them in a BufferCache or a SpareObject.
constexpr int kMaxHeapBlockBytes = 4 << 20;
// The free memory at the end of the heap that stays resident between two trims, and after one.
constexpr int kRetainedBytes = 32 << 20;
constexpr size_t kRetainedBytesAfterTrim = size_t{4} << 20;
constexpr Duration kTrimInterval = 5s;

}  // namespace

void configure_heap() {
  mallopt(M_MMAP_THRESHOLD, kMaxHeapBlockBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytes);
}

HeapTrimmer::HeapTrimmer(Scheduler& scheduler) : timer_(scheduler) {
  configure_heap();
  schedule_trim();
}

void HeapTrimmer::schedule_trim() {
  timer_.start_after(kTrimInterval, [this] {
    malloc_trim(kRetainedBytesAfterTrim);
    schedule_trim();
  });
}

}  // namespace minitx
