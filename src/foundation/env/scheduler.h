// Time, timers and randomness. With Network and Disk, this is all that the protocol logic knows of
// the outside: src/environments/runtime implements the interfaces on Linux,
// src/environments/simulated_env from a seed.
//
// Each process has one logical thread. Events are handled in passes: handlers of ready events,
// then expired timers, then deferred tasks until none is left, then queued messages are sent. No
// callback ever runs inside the call that registered it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

#include "minitx/types.h"

namespace minitx {

using namespace std::chrono_literals;

// A monotonic clock that runs during suspend. Its origin differs between processes.
struct BootClock {
  using duration = Duration;
};
using TimePoint = std::chrono::time_point<BootClock>;

using Task = absl::AnyInvocable<void()>;

// A timer with this delay runs in the next pass, after that pass's events, and without a sleep.
inline constexpr Duration kNextPassDelay = 1ns;
// Work that can wait takes about this much of a pass, and continues in the next one.
inline constexpr Duration kPassBudget = 1ms;

class Scheduler {
 public:
  using TimerId = uint64_t;  // Never 0.

  virtual ~Scheduler() = default;

  // Returns a cached time: no later than now, and no earlier than the arrival of the current event.
  virtual TimePoint get_time() = 0;
  // Reads the clock. The process may have been paused since the current event arrived.
  virtual TimePoint read_clock() = 0;
  // Returns the time since the Unix epoch. It can step, so only scheduling may depend on it.
  virtual Duration get_wall_time() = 0;
  virtual uint64_t generate_random() = 0;

  // Runs `task` at or after `deadline`. A deadline that has passed defers it to the end of this
  // pass, in call order.
  virtual TimerId start_timer(TimePoint deadline, Task task) = 0;
  // Does nothing if the timer has run or was cancelled.
  virtual void cancel_timer(TimerId timer_id) = 0;

  // Returns whether a deferred task is running before the end of a long pass, which is to go on.
  virtual bool has_pending_events() const = 0;

  // Announces work that a simulated clock cannot see: one request that touches `byte_count` bytes.
  virtual void charge_request(size_t /*byte_count*/) {}
};

// A restartable timer that its destructor cancels. The task may destroy the timer.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // These functions replace a pending task.
  void start_at(TimePoint deadline, Task task);
  void start_after(Duration delay, Task task);
  // Runs `task` at the end of this pass, before messages are sent.
  void defer(Task task) { start_at(TimePoint::min(), std::move(task)); }

  void cancel();
  bool is_pending() const { return timer_id_ != 0; }
  // Precondition: is_pending().
  TimePoint get_deadline() const { return deadline_; }

 private:
  Scheduler& scheduler_;
  Scheduler::TimerId timer_id_ = 0;
  TimePoint deadline_;
  Task task_;
};

}  // namespace minitx
