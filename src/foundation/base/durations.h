// Conversion and clamping of durations.
#pragma once

#include <algorithm>
#include <chrono>

#include "minitx/types.h"

namespace minitx {

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double to_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

// Returns a caller's timeout within [0, 1 year], so that adding it to a time cannot overflow.
inline Duration clamp_timeout(Duration timeout) {
  return std::clamp<Duration>(timeout, Duration::zero(), std::chrono::years(1));
}

}  // namespace minitx
