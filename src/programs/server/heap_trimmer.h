// The policy of a server's heap: freed memory is reused for a few seconds, and then released.
#pragma once

#include <cstddef>

#include "env/scheduler.h"

namespace minitx {

// Keeps malloc from unmapping large buffers after each request, in the whole process. Filling a new
// page costs about ten times as much as filling a resident one; see journal/large-items.md.
void configure_heap();

// Calls configure_heap, and releases the free memory that a burst has left. That can block the
// event loop for several milliseconds, so it happens only once a minute unless the resident part of
// the heap has grown.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(Scheduler& scheduler);

 private:
  void schedule_check();
  void check_heap();

  Scheduler& scheduler_;
  char* const heap_start_;
  // As of the last periodic trim.
  TimePoint trim_time_;
  size_t resident_bytes_ = 0;
  Timer timer_;
};

}  // namespace minitx
