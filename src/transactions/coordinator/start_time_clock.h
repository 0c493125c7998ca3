// The start times that order a client's minitransactions in the queues of all nodes.
#pragma once

#include <algorithm>
#include <optional>

#include "env/scheduler.h"

namespace minitx {

// Starts at the wall time, runs with the monotonic clock, and advances so that it is not behind
// that of any other client. Otherwise a client whose wall clock is ahead would always be the
// youngest.
class StartTimeClock {
 public:
  explicit StartTimeClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Each result is higher than the last.
  Duration generate_start_time() {
    last_start_time_ = std::max(read_time(), last_start_time_ + 1ns);
    return last_start_time_;
  }
  void advance_to(Duration start_time) {
    const Duration time = read_time();
    if (start_time > time && start_time < kMaxStartTime) *offset_ += start_time - time;
  }

 private:
  // Keeps the sums below from overflowing.
  static constexpr Duration kMaxStartTime = Duration::max() / 4 * 3;

  Duration read_time() {
    const Duration time = scheduler_.get_time().time_since_epoch();
    if (!offset_) offset_ = scheduler_.get_wall_time() - time;
    return time + *offset_;
  }

  Scheduler& scheduler_;
  std::optional<Duration> offset_;  // From the monotonic clock.
  Duration last_start_time_{};
};

}  // namespace minitx
