// The policy of a server's heap: freed memory is reused for a few seconds, and then released.
#pragma once

#include "env/scheduler.h"

namespace minitx {

// Keeps malloc from unmapping large buffers after each request, in the whole process. Filling a new
// page costs about ten times as much as filling a resident one; see journal/large-items.md.
void configure_heap();

// Calls configure_heap, and periodically releases the free memory that a burst has left.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(Scheduler& scheduler);

 private:
  void schedule_trim();

  Timer timer_;
};

}  // namespace minitx
