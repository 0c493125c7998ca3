// The base of the test sessions. The file-system library must never call a blocking method.
#pragma once

#include <cstdlib>

#include "minitx/client.h"

namespace minitx::fs {

class AsynchronousSession : public Session {
 public:
  TransactionResult execute(const Minitransaction&, const ExecuteOptions&) final { std::abort(); }
  Status wait_until_durable(Duration) final { std::abort(); }
  TransactionResult get_outcome(TransactionId, Duration) final { std::abort(); }
  TransactionResult wait_for_change(NodeId, uint64_t, ByteView, const WaitOptions&) final {
    std::abort();
  }
};

}  // namespace minitx::fs
