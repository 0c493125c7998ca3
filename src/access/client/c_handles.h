// The types behind the opaque pointers of the C API, and the conversions of its arguments.
#pragma once

#include <algorithm>

#include "base/errors.h"
#include "client/client_session.h"
#include "minitx/c.h"

struct minitx_client_t {
  std::shared_ptr<minitx::SharedClient> client;
};
struct minitx_session_t {
  minitx::ClientSession session;
};
struct minitx_transaction_t {
  minitx::Minitransaction transaction;
};
struct minitx_result_t {
  minitx::TransactionResult result;
};
struct minitx_notice_t {
  minitx::RollbackNotice notice;
};

namespace minitx {

inline Duration convert_timeout(uint64_t timeout_us) {
  return clamp_timeout(
      std::chrono::microseconds(std::min<uint64_t>(timeout_us, Duration::max() / 1us)));
}

inline StatusOr<Acknowledgment> convert_acknowledgment(int ack) {
  if (ack == MINITX_ACK_DURABLE) return Acknowledgment::kDurable;
  if (ack == MINITX_ACK_EARLY) return Acknowledgment::kEarly;
  return make_error(StatusCode::kInvalidArgument,
                    "ack must be MINITX_ACK_DURABLE or MINITX_ACK_EARLY: ack={}", ack);
}

}  // namespace minitx
