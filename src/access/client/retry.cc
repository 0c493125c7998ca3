#include "minitx/retry.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "client/shared_client.h"

namespace minitx {
namespace {

constexpr Duration kMinAbortDelay = 1ms;
constexpr Duration kMaxAbortDelay = 100ms;

}  // namespace

TransactionResult execute_with_retry(Session& session, const TransactionBuilder& build_transaction,
                                     const ExecuteOptions& options) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point deadline = Clock::now() + clamp_timeout(options.timeout);
  Minitransaction transaction;
  TransactionResult result;
  Duration abort_delay = kMinAbortDelay;
  uint32_t attempt_count = 0;
  ExecuteOptions attempt_options = options;
  bool is_retry = false;
  do {
    transaction.clear();
    Status status = build_transaction(transaction, result.failed_compares);
    // With more time, the attempt could get a reservation after the loop has ended.
    if (std::exchange(is_retry, true)) {
      attempt_options.timeout = std::max<Duration>(deadline - Clock::now(), options.timeout / 8);
    }
    result = status.ok() ? session.execute(transaction, attempt_options)
                         : TransactionResult{std::move(status)};
    result.attempt_count = attempt_count += result.attempt_count;
    if (result.status.code() == StatusCode::kAborted) {
      std::this_thread::sleep_until(std::min(deadline, Clock::now() + abort_delay));
      abort_delay = std::min(2 * abort_delay, kMaxAbortDelay);
    } else if (result.failed_compares.empty()) {
      return result;
    }
  } while (Clock::now() < deadline);
  return {.status = make_error(StatusCode::kAborted,
                               "no attempt committed: attempt_count={} timeout_ms={}: {}",
                               attempt_count, options.timeout / 1ms,
                               result.status.ok() ? "a compare failed" : result.status.message()),
          .transaction_id = result.transaction_id,
          .attempt_count = attempt_count};
}

}  // namespace minitx
