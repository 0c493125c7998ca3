// Receives the failure entries and the membership, which any server may send at any time.
#pragma once

#include "base/errors.h"
#include "protocol/handshake.h"

namespace minitx {

inline Status make_unexpected_message_error(ByteView message) {
  return make_error(StatusCode::kInvalidArgument, "unexpected message: type={}",
                    get_message_type(message));
}

class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;
  virtual Status merge_failure_entries(const FailureEntries& message) = 0;
  // Only clients get a membership. Fails if it is malformed.
  virtual Status merge_membership(Membership&& /*membership*/) { return {}; }

  // Calls one of the two methods. Fails for any other message, with the reason of a Refusal.
  Status merge_message(ByteView message) {
    if (const auto entries = decode_message<FailureEntries>(message)) {
      return merge_failure_entries(*entries);
    }
    if (auto membership = decode_message<Membership>(message)) {
      return merge_membership(*std::move(membership));
    }
    if (const auto refusal = decode_message<Refusal>(message);
        refusal && refusal->code != StatusCode::kOk) {
      return {refusal->code, refusal->message};
    }
    return make_unexpected_message_error(message);
  }
};

}  // namespace minitx
