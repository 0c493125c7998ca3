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
  OutputGate(const PrimaryContext& context, const ReplyQueue& replies)
      : context_(context), replies_(replies) {}

  // Returns whether `request` may run now. Otherwise it is queued for pop_waiter.
  bool admit_request(const Request& request);
  // Removes and returns a waiter of a resumed connection that has capacity for its reply. The
  // connections alternate. The request may have been aborted while it waited.
  std::optional<AttemptId> pop_waiter();
  bool has_resumed_connections() const { return !resumed_tokens_.empty(); }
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
  absl::btree_map<Token, std::deque<Waiter>> waiters_;  // No queue is empty.
  absl::btree_set<Token> resumed_tokens_;
  Token last_token_ = 0;  // The token of the last popped waiter.
};

}  // namespace minitx
