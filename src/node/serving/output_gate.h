// Delays the requests whose replies a connection cannot take yet.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "node/serving/reply_queue.h"

namespace minitx {

// A reply can be a million times larger than its request, so a node that executed requests as they
// arrive could not bound its output. The waiting requests hold no locks and no reply data.
class OutputGate {
 public:
  // `on_ready` also gets the ids of requests that were aborted while they waited.
  OutputGate(const PrimaryContext& context, const ReplyQueue& replies,
             absl::AnyInvocable<void(const AttemptId&)> on_ready)
      : context_(context), replies_(replies), on_ready_(std::move(on_ready)) {}

  // Returns whether `request` may run now. Otherwise it is queued for `on_ready`.
  bool admit_request(const Request& request);
  // Call this when the connection has drained.
  void resume_connection(Token token);
  // Call this when held replies have left.
  void resume_all_connections();
  void remove_connection(Token token) { waiters_.erase(token); }

 private:
  struct Waiter {
    AttemptId attempt_id;
    size_t reply_bytes;
  };

  bool has_capacity(Token token, size_t reply_bytes) const;

  const PrimaryContext& context_;
  const ReplyQueue& replies_;
  absl::AnyInvocable<void(const AttemptId&)> on_ready_;
  absl::btree_map<Token, std::deque<Waiter>> waiters_;  // No queue is empty.
};

}  // namespace minitx
