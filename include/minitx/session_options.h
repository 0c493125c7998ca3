// Callbacks of a session.
#pragma once

#include <functional>

#include "minitx/minitransaction.h"

namespace minitx {

using ResultCallback = std::function<void(TransactionResult)>;
using StatusCallback = std::function<void(Status)>;

struct SessionOptions {
  // Called when the session gets a rollback notice, or its unacknowledged notice grows.
  std::function<void(const RollbackNotice&)> on_rollback;
  // Called with each early acknowledgment that is still not durable after 200 ms.
  std::function<void(TransactionId)> on_durability_overdue;
};

}  // namespace minitx
