#include "coordinator/attempt_timing.h"

#include <algorithm>

#include "env/network.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kMinAbortBackoff = 100us;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kInitialRefusalBackoff = 1ms;
// The backoff doubles up to this step, and then grows by it every other attempt: a failover delays
// a retry little, and a long overload is not fed by ten retries per second and transaction.
constexpr Duration kRefusalBackoffStep = 100ms;
constexpr uint32_t kRefusalDoublingCount = 7;

uint64_t count_sent_bytes(const Transaction& transaction) {
  uint64_t sent_bytes = 0;
  for (const Minitransaction::Item& item : transaction.plan.get_transaction().get_items()) {
    const bool has_data = item.kind == ItemKind::kCompare || item.kind == ItemKind::kWrite;
    sent_bytes += has_data ? item.length : sizeof(uint64_t);
  }
  return sent_bytes;
}

}  // namespace

bool should_defer_prepares(const Transaction& transaction) {
  return transaction.abort_count > 0 && transaction.plan.get_shares().size() > 1 &&
         count_sent_bytes(transaction) >= kLargeMessageBytes;
}

Duration get_arrival_timeout(const Transaction& transaction) {
  const Duration estimate =
      1ms + 50us * transaction.plan.get_shares().size() + 10ns * count_sent_bytes(transaction);
  // Only an abort can mean that the estimate was too low; a refusal or a failover cannot.
  return double_duration(estimate, transaction.abort_count, 2s);
}

Duration draw_abort_backoff(const Transaction& transaction, Scheduler& scheduler) {
  if (transaction.abort_count <= 1) return Duration::zero();
  const Duration attempt_duration =
      std::clamp(scheduler.get_time() - transaction.send_time, kMinAbortBackoff, kMaxBackoff);
  return draw_backoff(scheduler, attempt_duration, transaction.abort_count - 1, kMaxBackoff);
}

Duration draw_refusal_backoff(const Transaction& transaction, Scheduler& scheduler) {
  const uint32_t step_count =
      1 + (std::max(transaction.attempt_count, kRefusalDoublingCount) - kRefusalDoublingCount) / 2;
  return draw_backoff(scheduler, kInitialRefusalBackoff, transaction.attempt_count,
                      std::min(step_count * kRefusalBackoffStep, kMaxBackoff));
}

}  // namespace minitx
