// The policy of a server's heap: freed memory is reused for a few seconds, and then released.
#pragma once

#include "env/scheduler.h"

namespace minitx {

// Filling a new page costs about ten times as much as filling a resident one, so large buffers must
// not be unmapped after each request. Left to itself, glibc would instead keep the memory of a
// burst for good. journal/large-items.md has the measurements. The settings are process-wide.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(Scheduler& scheduler);

 private:
  void schedule_trim();

  Timer timer_;
};

}  // namespace minitx
