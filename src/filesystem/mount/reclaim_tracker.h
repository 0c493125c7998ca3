// Tracks the unpins and closes of a mount. The last one of an unlinked inode frees its space, and
// runs after the reply to the unlink, so later requests may have to wait for it.
#pragma once

#include <algorithm>
#include <chrono>
#include <list>

#include "fs/channel.h"

namespace minitx::mount {

class ReclaimTracker {
 public:
  // Further removals wait while this many reclaims are running.
  static constexpr size_t kMaxRunningCount = 64;

  explicit ReclaimTracker(fs::Channel& channel) : channel_(channel) {}

  size_t get_running_count() const { return start_times_.size(); }

  // Succeeds even if `reclaim`, an unpin or a close, fails.
  fs::Task<> run_reclaim(fs::Task<> reclaim) {
    const auto position = start_times_.insert(start_times_.end(), Clock::now());
    (void)co_await reclaim.capture();
    start_times_.erase(position);
    co_return fs::kDone;
  }

  // Awaits the reclaims that are running now, but no later ones. One that has run for
  // `max_duration` probably waits for an unavailable node, and no longer counts.
  fs::Task<> wait_for_running_reclaims(Duration max_duration) {
    const Clock::time_point end_time = Clock::now();
    while (true) {
      const auto oldest = std::ranges::upper_bound(start_times_, Clock::now() - max_duration);
      if (oldest == start_times_.end() || *oldest > end_time) co_return fs::kDone;
      co_await channel_.sleep_for(std::chrono::milliseconds(1));
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  fs::Channel& channel_;
  std::list<Clock::time_point> start_times_;  // In ascending order.
};

}  // namespace minitx::mount
