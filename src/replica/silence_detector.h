// Detects that a peer has made no progress for a timeout, without blaming the peer for time in
// which this process was not running.
#pragma once

#include "env/scheduler.h"

namespace minitx {

// The first half of the timeout is one timer, which does not expire while the peer is healthy. The
// second half is a chain of short timers, of which a pause of this process consumes only one.
class SilenceDetector {
 public:
  SilenceDetector(Scheduler& scheduler, Duration timeout, Task on_silence)
      : scheduler_(scheduler),
        timeout_(timeout),
        on_silence_(std::move(on_silence)),
        timer_(scheduler) {}

  // Starts or restarts the timeout.
  void record_progress() {
    const TimePoint deadline = scheduler_.get_time() + timeout_ / 2;
    // Under load, most calls leave the timer alone.
    if (is_waiting() && step_count_ == 0 && deadline - timer_.get_deadline() < get_step() / 2) {
      return;
    }
    step_count_ = 0;
    timer_.start_at(deadline, [this] { run_step(); });
  }
  void cancel() { timer_.cancel(); }
  // Returns whether the timeout has started, and has neither expired nor been cancelled.
  bool is_waiting() const { return timer_.is_pending(); }

 private:
  static constexpr int kStepCount = 5;

  Duration get_step() const { return timeout_ / (2 * kStepCount); }
  void run_step() {
    if (step_count_++ == kStepCount) return on_silence_();
    timer_.start_after(get_step(), [this] { run_step(); });
  }

  Scheduler& scheduler_;
  const Duration timeout_;
  Task on_silence_;
  int step_count_ = 0;
  Timer timer_;
};

}  // namespace minitx
