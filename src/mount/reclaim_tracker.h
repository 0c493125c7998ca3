// Tracks the unpins and closes of a mount. The last one of an unlinked inode frees its space, and
// runs after the reply to the unlink, so later requests may have to wait for it.
#pragma once

#include <coroutine>
#include <cstdint>
#include <deque>
#include <set>
#include <utility>

#include "minitx/fs/task.h"

namespace minitx::mount {

class ReclaimTracker {
 public:
  // Further removals wait while this many reclaims are running.
  static constexpr size_t kMaxRunningCount = 64;

  size_t get_running_count() const { return running_ids_.size(); }

  // Succeeds even if `reclaim`, an unpin or a close, fails.
  fs::Task<> run_reclaim(fs::Task<> reclaim) {
    const uint64_t id = next_id_++;
    running_ids_.insert(id);
    (void)co_await reclaim.capture();
    running_ids_.erase(id);
    while (!waiters_.empty() && has_finished_before(waiters_.front().first)) {
      const std::coroutine_handle<> waiter = waiters_.front().second;
      waiters_.pop_front();
      waiter.resume();
    }
    co_return fs::kDone;
  }

  // Awaits the reclaims that are running now, but no later ones.
  auto wait_for_running_reclaims() {
    struct Awaiter : std::suspend_always {
      bool await_ready() const { return tracker.running_ids_.empty(); }
      void await_suspend(std::coroutine_handle<> waiter) {
        tracker.waiters_.emplace_back(tracker.next_id_, waiter);
      }
      ReclaimTracker& tracker;
    };
    return Awaiter{{}, *this};
  }

 private:
  bool has_finished_before(uint64_t end_id) const {
    return running_ids_.empty() || *running_ids_.begin() >= end_id;
  }

  uint64_t next_id_ = 0;
  std::set<uint64_t> running_ids_;
  // At most one per FUSE request, each with the first id that it does not wait for.
  std::deque<std::pair<uint64_t, std::coroutine_handle<>>> waiters_;
};

}  // namespace minitx::mount
