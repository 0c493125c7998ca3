#include "protocol/silence_detector.h"

#include <algorithm>
#include <utility>

namespace minitx {
namespace {

// After a stall, the timeout is this multiple of its length.
constexpr int kStallFactor = 3;
constexpr int kMaxTimeoutFactor = 8;
// A raised timeout is halved after this long without a stall.
constexpr Duration kHalvingInterval = 10s;

}  // namespace

SilenceDetector::SilenceDetector(Scheduler& scheduler, Duration timeout, Task on_silence)
    : scheduler_(scheduler),
      base_timeout_(timeout),
      timeout_(timeout),
      on_silence_(std::move(on_silence)),
      timer_(scheduler) {}

void SilenceDetector::record_progress() {
  const TimePoint now = scheduler_.get_time();
  // One expired timer proves no stall, because a pause of this process also causes it.
  if (timer_.is_pending() && step_count_ > 1) {
    set_timeout(kStallFactor * (timeout_ / 2 + get_step() * (step_count_ - 1)));
  } else if (timeout_ > base_timeout_ && now >= halving_time_) {
    set_timeout(timeout_ / 2);
  }
  const TimePoint deadline = now + timeout_ / 2 + extra_timeout_;
  // Under load, most calls leave the timer alone.
  if (is_waiting() && step_count_ == 0 &&
      std::chrono::abs(deadline - timer_.get_deadline()) < get_step() / 2) {
    return;
  }
  step_count_ = 0;
  timer_.start_at(deadline, [this] { run_step(); });
}

void SilenceDetector::set_base_timeout(Duration timeout) {
  if (std::exchange(base_timeout_, timeout) != timeout) timeout_ = timeout;
}

void SilenceDetector::set_extra_timeout(Duration extra_timeout) {
  const Duration change = extra_timeout - std::exchange(extra_timeout_, extra_timeout);
  if (change != Duration::zero() && is_waiting()) {
    timer_.start_at(timer_.get_deadline() + change, [this] { run_step(); });
  }
}

void SilenceDetector::cancel() { timer_.cancel(); }

void SilenceDetector::set_timeout(Duration timeout) {
  timeout_ = std::clamp(timeout, base_timeout_, kMaxTimeoutFactor * base_timeout_);
  halving_time_ = scheduler_.get_time() + kHalvingInterval;
}

void SilenceDetector::run_step() {
  if (++step_count_ <= 3 * kStepCount) timer_.start_after(get_step(), [this] { run_step(); });
  if (step_count_ == kStepCount + 1) on_silence_();
}

}  // namespace minitx
