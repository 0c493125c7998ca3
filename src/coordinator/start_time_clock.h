// The start times that order a client's minitransactions in the queues of all nodes.
#pragma once

#include <algorithm>

#include "env/scheduler.h"

namespace minitx {

// The wall clock plus an offset, which grows so that the result never decreases and is not behind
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
    if (start_time > time && start_time < kMaxStartTime) offset_ += start_time - time;
  }

 private:
  // Keeps the sums below from overflowing.
  static constexpr Duration kMaxStartTime = Duration::max() / 4 * 3;

  Duration read_time() {
    const Duration wall_time = scheduler_.get_wall_time();
    offset_ += std::max(last_wall_time_ - wall_time, Duration::zero());
    last_wall_time_ = wall_time;
    return wall_time + offset_;
  }

  Scheduler& scheduler_;
  Duration offset_{};
  Duration last_wall_time_{};
  Duration last_start_time_{};
};

}  // namespace minitx
