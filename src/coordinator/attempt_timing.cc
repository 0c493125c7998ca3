#include "coordinator/attempt_timing.h"

#include <algorithm>

#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kMinAbortBackoff = 100us;
constexpr Duration kMaxAbortBackoff = 1s;
constexpr Duration kInitialRefusalBackoff = 1ms;
constexpr Duration kMaxRefusalBackoff = 100ms;

}  // namespace

Duration get_arrival_timeout(const Transaction& transaction) {
  const Duration estimate =
      1ms + 50us * transaction.plan.get_shares().size() + 10ns * transaction.plan.get_total_bytes();
  return double_duration(estimate, transaction.attempt_count - 1, 2s);
}

Duration draw_abort_backoff(const Transaction& transaction, Scheduler& scheduler) {
  if (transaction.abort_count <= 1) return Duration::zero();
  const Duration attempt_duration =
      std::clamp(scheduler.get_time() - transaction.send_time, kMinAbortBackoff, kMaxAbortBackoff);
  return draw_backoff(scheduler, attempt_duration, transaction.abort_count - 1, kMaxAbortBackoff);
}

Duration draw_refusal_backoff(const Transaction& transaction, Scheduler& scheduler) {
  return draw_backoff(scheduler, kInitialRefusalBackoff, transaction.attempt_count,
                      kMaxRefusalBackoff);
}

}  // namespace minitx
