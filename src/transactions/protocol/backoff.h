// Randomized exponential backoff.
#pragma once

#include <algorithm>

#include "env/scheduler.h"

namespace minitx {

// Returns `initial` doubled `doubling_count` times, but at most `limit`.
inline Duration double_duration(Duration initial, uint32_t doubling_count, Duration limit) {
  return std::min(initial * (int64_t{1} << std::min(doubling_count, 20U)), limit);
}

// Returns a uniform delay between half of double_duration(...) and all of it.
inline Duration draw_backoff(Scheduler& scheduler, Duration initial, uint32_t retry_count,
                             Duration limit) {
  const Duration half = double_duration(initial, retry_count, limit) / 2;
  return half + Duration(scheduler.generate_random() % (half.count() + 1));
}

}  // namespace minitx
