// Conversion of durations to floating-point numbers, for reports.
#pragma once

#include <chrono>

#include "minitx/types.h"

namespace minitx {

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double to_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

}  // namespace minitx
