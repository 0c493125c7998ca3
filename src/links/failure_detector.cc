#include "links/failure_detector.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "transport/output_pacer.h"

namespace minitx {
namespace {

// The times in these comments are for the default primary_timeout.
constexpr int kTicksPerPrimaryTimeout = 20;  // A tick is 10 ms.
// A host or a stopped process is silent 50 ms after a ping.
constexpr int kStoppedTickCount = 5;
// Load can delay any other process, and a failover would add to the load. It has 500 ms.
constexpr int kAliveTickCount = 50;
// An idle peer is pinged once per period of 100 ms. A peer that has sent kMinBusyFrameCount frames
// other than pongs in the last period is pinged after each tick without a frame.
constexpr int kTicksPerPeriod = 10;
constexpr uint32_t kMinBusyFrameCount = 6;

}  // namespace

FailureDetector::FailureDetector(Scheduler& scheduler, std::optional<LinkTimeouts> timeouts,
                                 Observer& observer)
    : timer_(scheduler), scheduler_(scheduler), timeouts_(timeouts), observer_(observer) {}

void FailureDetector::await_answer() {
  silence_ = Duration::zero();
  schedule_tick();
}

void FailureDetector::start_monitoring(Duration primary_timeout) {
  if (is_monitoring()) return;
  tick_interval_ = std::max<Duration>(primary_timeout / kTicksPerPrimaryTimeout, 1us);
  period_end_time_ = round_up_time(scheduler_.get_time(), kTicksPerPeriod * tick_interval_);
  is_busy_ = true;
  schedule_tick();
}

void FailureDetector::stop_monitoring() {
  tick_interval_ = stopped_time_ = {};
  is_silent_ = false;
  schedule_tick();
}

// The ticks of monitored links coincide, so that they share one wake-up.
void FailureDetector::schedule_tick() {
  if (is_monitoring()) {
    const Duration interval = tick_interval_ * (silence_ || is_busy_ ? 1 : kTicksPerPeriod);
    timer_.start_at(round_up_time(scheduler_.get_time(), interval), [this] { run_tick(); });
  } else if (timeouts_ && (silence_ || has_unanswered_frame_)) {
    timer_.start_after(timeouts_->ping_interval, [this] { run_tick(); });
  } else {
    timer_.cancel();
  }
}

void FailureDetector::run_tick() {
  const bool is_ping_due = is_monitoring() ? update_period() : has_unanswered_frame_;
  if (silence_) {
    *silence_ += is_monitoring() ? tick_interval_ : timeouts_->ping_interval;
  } else if (is_ping_due) {
    silence_ = Duration::zero();
  }
  if (has_timed_out()) return observer_.handle_timeout();
  // After a lost packet, further pings make TCP retransmit before its timeout.
  if (silence_ && (!is_silent_ || is_ping_due)) observer_.send_ping();
  const bool has_become_silent = silence_ && is_monitoring() && !is_silent_ && check_silence();
  is_silent_ |= has_become_silent;
  schedule_tick();
  if (has_become_silent) observer_.handle_silence_change();
}

bool FailureDetector::update_period() {
  const bool has_received_frame = std::exchange(has_received_frame_, false);
  const bool is_new_period = scheduler_.get_time() >= period_end_time_;
  if (is_new_period) {
    period_end_time_ = round_up_time(scheduler_.get_time(), kTicksPerPeriod * tick_interval_);
    is_busy_ = std::exchange(period_frame_count_, 0) >= kMinBusyFrameCount;
  }
  return is_busy_ ? !has_received_frame : is_new_period;
}

bool FailureDetector::check_silence() {
  const bool is_first_ping = *silence_ == Duration::zero();
  if (is_first_ping && !is_busy_) return false;
  const PeerState state = observer_.read_peer_state();
  const bool is_stopped = state == PeerState::kStopped && !is_first_ping;
  stopped_time_ = is_stopped ? stopped_time_ + tick_interval_ : Duration::zero();
  return state == PeerState::kExiting || stopped_time_ >= kStoppedTickCount * tick_interval_ ||
         *silence_ >= kAliveTickCount * tick_interval_;
}

void FailureDetector::end_silence() {
  // These lines show how close a cluster is to needless failovers.
  if (2 * stopped_time_ > kStoppedTickCount * tick_interval_) {
    spdlog::info("a monitored peer has stalled: silence_ms={} timeout_ms={}", *silence_ / 1ms,
                 kStoppedTickCount * tick_interval_ / 1ms);
  }
  silence_.reset();
  stopped_time_ = {};
  if (is_monitoring()) schedule_tick();
  if (std::exchange(is_silent_, false)) observer_.handle_silence_change();
}

}  // namespace minitx
