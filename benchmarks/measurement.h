// Shared functions of the benchmark programs, which exit at the first error.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <vector>

#include "base/durations.h"
#include "base/errors.h"
#include "minitx/types.h"

namespace minitx {

inline void require_ok(const Status& status) {
  if (status.ok()) return;
  fmt::print(stderr, "error: {}\n", status.message());
  std::_Exit(EXIT_FAILURE);
}

template <typename T>
T require_value(StatusOr<T> result) {
  require_ok(result.status());
  return *std::move(result);
}

inline Duration read_cpu_time(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Reorders `samples`. Precondition: there is at least one.
inline Duration select_quantile(std::vector<Duration>& samples, double fraction) {
  const auto sample =
      samples.begin() + static_cast<ptrdiff_t>(fraction * static_cast<double>(samples.size() - 1));
  std::nth_element(samples.begin(), sample, samples.end());
  return *sample;
}

}  // namespace minitx
