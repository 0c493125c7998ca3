#include "node/serving/output_gate.h"

namespace minitx {

bool OutputGate::admit_request(const Request& request) {
  size_t reply_bytes = 0;
  for (const PrepareItem& item : request.prepare.items) {
    if (item.kind == ItemKind::kRead || item.kind == ItemKind::kCompare) reply_bytes += item.length;
  }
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

void OutputGate::resume_connection(Token token) {
  for (auto entry = waiters_.find(token); entry != waiters_.end(); entry = waiters_.find(token)) {
    const Waiter waiter = entry->second.front();
    if (!has_capacity(token, waiter.reply_bytes)) return;
    entry->second.pop_front();
    if (entry->second.empty()) waiters_.erase(entry);
    on_ready_(waiter.attempt_id);
  }
}

void OutputGate::resume_all_connections() {
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const Token token = entry->first;
    resume_connection(token);
    entry = waiters_.upper_bound(token);
  }
}

}  // namespace minitx
