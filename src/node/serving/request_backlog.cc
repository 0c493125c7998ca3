#include "node/serving/request_backlog.h"

namespace minitx {

bool RequestBacklog::defer_request(const AttemptId& attempt_id, bool has_open_votes) {
  if (attempt_ids_.empty()) {
    if (!has_open_votes) return false;
    if (pass_request_count_ == 0) pass_end_timer_.defer([this] { pass_request_count_ = 0; });
    if (++pass_request_count_ <= max_requests_per_pass_) return false;
    next_pass_timer_.start_after(kNextPassDelay, [this] { run_requests(); });
  }
  attempt_ids_.push_back(attempt_id);
  return true;
}

void RequestBacklog::run_requests() {
  for (size_t count = 0; count < max_requests_per_pass_ && !attempt_ids_.empty(); ++count) {
    on_turn_(attempt_ids_.front());
    attempt_ids_.pop_front();
  }
  if (!attempt_ids_.empty())
    next_pass_timer_.start_after(kNextPassDelay, [this] { run_requests(); });
}

}  // namespace minitx
