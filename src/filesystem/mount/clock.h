// The mount's source of time and delays. Unit tests replace it.
#pragma once

#include <chrono>
#include <functional>

#include "minitx/fs/task.h"

namespace minitx::mount {

using fs::kDone;
using fs::Task;

class Clock {
 public:
  using Time = std::chrono::steady_clock::time_point;

  virtual ~Clock() = default;

  virtual Time get_time() const = 0;
  virtual Task<> sleep_for(Duration delay) = 0;

  // Polls `condition` until it is true or `timeout` has passed.
  Task<> wait_until(const std::function<bool()>& condition, Duration timeout) {
    const Time deadline = get_time() + timeout;
    while (!condition() && get_time() < deadline) co_await sleep_for(std::chrono::milliseconds(1));
    co_return kDone;
  }
};

}  // namespace minitx::mount
