#include "manager/failback_policy.h"

#include <algorithm>

#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kMaxFailbackDelayFactor = 128;
// A failback has succeeded once the preferred replica serves this many failback delays after it.
constexpr int kStableTermFactor = 12;

}  // namespace

FailbackPolicy::FailbackPolicy(const ManagerOptions& options, Scheduler& scheduler, Task on_due)
    : options_(options),
      scheduler_(scheduler),
      on_due_(std::move(on_due)),
      delay_timer_(scheduler) {}

bool FailbackPolicy::continue_delay() {
  if (is_due_ || delay_timer_.is_pending()) return is_due_;
  // The second attempt waits for the preferred replica, and further ones back off.
  const Duration delay = double_duration(options_.failback_delay, std::max(failback_count_, 1U) - 1,
                                         options_.failback_delay * kMaxFailbackDelayFactor);
  delay_timer_.start_after(delay, [this] {
    is_due_ = true;
    on_due_();
  });
  return false;
}

void FailbackPolicy::cancel_delay() {
  is_due_ = false;
  delay_timer_.cancel();
}

void FailbackPolicy::record_failback(Ballot ballot) {
  ++failback_count_;
  failback_ballot_ = ballot;
  failback_time_ = scheduler_.get_time();
}

void FailbackPolicy::record_preferred_replica(const ReplicaStatus& status, Ballot ballot) {
  const bool is_term_stable = status.is_serving && scheduler_.get_time() - failback_time_ >=
                                                       kStableTermFactor * options_.failback_delay;
  const bool has_restarted_after_term =
      status.role == ReplicaRole::kRecovering && failback_ballot_ < ballot;
  if (is_term_stable || has_restarted_after_term) failback_count_ = 0;
}

}  // namespace minitx
