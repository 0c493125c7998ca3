#include "node/serving/output_gate.h"

namespace minitx {

bool OutputGate::admit_request(const Request& request) {
  const size_t reply_bytes = request.cost.reply_bytes;
  if (reply_bytes <= kMaxUncountedReplyBytes || has_capacity(request.token, reply_bytes)) {
    return true;
  }
  waiters_[request.token].push_back({request.get_id(), reply_bytes});
  return false;
}

bool OutputGate::has_capacity(Token token, size_t reply_bytes) const {
  InboundConnection* connection = find_connection(replies_.get_connections(), token);
  if (connection == nullptr) return true;
  // Held replies count toward max_queued_request_bytes, above which the node refuses every client.
  const bool is_memory_low =
      reply_bytes >= kLargeMessageBytes &&
      replies_.get_held_bytes() > context_.settings.max_queued_request_bytes / 2;
  return !is_memory_low && connection->held_reply_bytes < kSendBacklogBytes &&
         connection->get_channel().get_connection().check_send_capacity(reply_bytes);
}

std::optional<AttemptId> OutputGate::pop_waiter() {
  while (!resumed_tokens_.empty()) {
    auto token = resumed_tokens_.upper_bound(last_token_);
    if (token == resumed_tokens_.end()) token = resumed_tokens_.begin();
    const auto entry = waiters_.find(*token);
    if (entry == waiters_.end() || !has_capacity(*token, entry->second.front().reply_bytes)) {
      resumed_tokens_.erase(token);
      continue;
    }
    last_token_ = *token;
    const AttemptId attempt_id = entry->second.front().attempt_id;
    entry->second.pop_front();
    if (entry->second.empty()) waiters_.erase(entry);
    return attempt_id;
  }
  return std::nullopt;
}

void OutputGate::resume_connection(Token token) {
  if (waiters_.contains(token)) resumed_tokens_.insert(token);
}

void OutputGate::resume_all_connections() {
  for (const auto& [token, queue] : waiters_) resumed_tokens_.insert(token);
}

}  // namespace minitx
