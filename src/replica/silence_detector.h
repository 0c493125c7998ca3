// Detects that a peer has made no progress for a timeout, without blaming the peer for time in
// which this process was not running.
#pragma once

#include <algorithm>
#include <utility>

#include "env/scheduler.h"

namespace minitx {

// The first half of the timeout is one timer, which does not expire while the peer is healthy. The
// second half is a chain of short timers, of which a pause of this process consumes only one.
//
// Each expiry doubles the timeout for a while. A primary that is silent because it is overloaded
// would otherwise be replaced again and again, each time at the cost of every client's
// reconnection.
class SilenceDetector {
 public:
  SilenceDetector(Scheduler& scheduler, Duration timeout, Task on_silence)
      : scheduler_(scheduler),
        base_timeout_(timeout),
        on_silence_(std::move(on_silence)),
        timer_(scheduler) {}

  // Starts or restarts the timeout.
  void record_progress() {
    if (doubling_count_ > 0 && scheduler_.get_time() >= halving_time_) {
      set_doubling_count(doubling_count_ - 1);
    }
    const TimePoint deadline = scheduler_.get_time() + get_timeout() / 2 + extra_timeout_;
    // Under load, most calls leave the timer alone.
    if (is_waiting() && step_count_ == 0 && deadline - timer_.get_deadline() < get_step() / 2) {
      return;
    }
    step_count_ = 0;
    timer_.start_at(deadline, [this] { run_step(); });
  }
  // Adds `extra_timeout` to the running timeout and to the later ones, in place of the last value.
  void set_extra_timeout(Duration extra_timeout) {
    const Duration change = extra_timeout - std::exchange(extra_timeout_, extra_timeout);
    if (change != Duration::zero() && is_waiting()) {
      timer_.start_at(timer_.get_deadline() + change, [this] { run_step(); });
    }
  }
  void cancel() { timer_.cancel(); }
  // Returns whether the timeout has started, and has neither expired nor been cancelled.
  bool is_waiting() const { return timer_.is_pending(); }

 private:
  static constexpr int kStepCount = 5;
  static constexpr int kMaxDoublingCount = 3;
  // A doubled timeout is halved after this many of its lengths without an expiry.
  static constexpr int kTimeoutsPerHalving = 10;

  Duration get_timeout() const { return base_timeout_ * (1 << doubling_count_); }
  Duration get_step() const { return get_timeout() / (2 * kStepCount); }
  void set_doubling_count(int count) {
    doubling_count_ = std::min(count, kMaxDoublingCount);
    halving_time_ = scheduler_.get_time() + kTimeoutsPerHalving * get_timeout();
  }
  void run_step() {
    if (step_count_++ == kStepCount) {
      set_doubling_count(doubling_count_ + 1);
      return on_silence_();
    }
    timer_.start_after(get_step(), [this] { run_step(); });
  }

  Scheduler& scheduler_;
  const Duration base_timeout_;
  Duration extra_timeout_{};
  int doubling_count_ = 0;
  TimePoint halving_time_;
  Task on_silence_;
  int step_count_ = 0;
  Timer timer_;
};

}  // namespace minitx
