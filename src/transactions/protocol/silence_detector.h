// Detects that a peer has made no progress for a timeout, without blaming the peer for time in
// which this process was not running.
#pragma once

#include "env/scheduler.h"

namespace minitx {

// The first half of the timeout is one timer, which does not expire while the peer is healthy. The
// second half is a chain of short timers, of which a pause of this process consumes only one.
//
// A silence that exceeds half of the timeout and then ends shows an overloaded or stalling peer. It
// raises the timeout for a while, usually before a longer stall causes a needless failover. A real
// failure leaves the timeout unchanged. See journal/failure-detection.md.
class SilenceDetector {
 public:
  SilenceDetector(Scheduler& scheduler, Duration timeout, Task on_silence);

  // Starts or restarts the timeout.
  void record_progress();
  // A different value also discards what earlier stalls have added. Precondition: !is_waiting().
  void set_base_timeout(Duration timeout);
  // Adds `extra_timeout` to the running timeout and to the later ones, in place of the last value.
  void set_extra_timeout(Duration extra_timeout);
  void cancel();

  // Returns whether the timeout has started, and has neither expired nor been cancelled.
  bool is_waiting() const { return timer_.is_pending() && step_count_ <= kStepCount; }
  Duration get_timeout() const { return timeout_; }
  Duration get_extra_timeout() const { return extra_timeout_; }

 private:
  static constexpr int kStepCount = 5;

  Duration get_step() const { return timeout_ / (2 * kStepCount); }
  void set_timeout(Duration timeout);
  void run_step();

  Scheduler& scheduler_;
  Duration base_timeout_;
  Duration timeout_;
  Duration extra_timeout_{};
  TimePoint halving_time_;
  Task on_silence_;
  // The timers that have expired in the current silence. They continue for one more timeout after
  // on_silence_, to measure a stall that was slightly too long. 0 if the length is not measured.
  int step_count_ = 0;
  Timer timer_;
};

}  // namespace minitx
