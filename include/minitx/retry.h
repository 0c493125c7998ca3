// The read, compare and retry loop of optimistic updates.
#pragma once

#include <functional>

#include "minitx/client.h"

namespace minitx {

// Adds the items of one attempt to the empty `transaction`. `failed_compares` holds the current
// bytes of the compare items that failed the previous attempt; it is empty on the first attempt and
// after an abort. The function may make blocking calls. An error ends the loop.
using TransactionBuilder = std::function<Status(Minitransaction& transaction,
                                                const std::vector<FailedCompare>& failed_compares)>;

// Builds and executes minitransactions until one commits. Retries a failed compare at once, because
// the node queues contenders, and kAborted (from `build_transaction` too) after a delay. Returns a
// failed allocation and every other error as they are. A retry has the rest of options.timeout, but
// at least an eighth; once that has passed in total, no attempt starts and the result is kAborted.
// The result's `attempt_count` is the total.
TransactionResult execute_with_retry(Session& session, const TransactionBuilder& build_transaction,
                                     const ExecuteOptions& options = {});

}  // namespace minitx
