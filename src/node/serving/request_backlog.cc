#include "node/serving/request_backlog.h"

#include <algorithm>

namespace minitx {
namespace {

// A backlog costs a copy per request and favors multi-node requests, so it starts only after a long
// pass. Once it exists, shorter passes release locks sooner; see journal/overload.md.
constexpr size_t kBacklogLimitDivisor = 4;

}  // namespace

bool RequestBacklog::defer_request(const AttemptId& attempt_id, bool has_open_votes) {
  if (is_empty()) {
    if (!has_open_votes) return false;
    if (pass_request_count_ == 0) pass_end_timer_.defer([this] { pass_request_count_ = 0; });
    if (++pass_request_count_ <= max_requests_per_pass_) return false;
    next_pass_timer_.start_after(kNextPassDelay, [this] { run_requests(); });
  }
  arrived_ids_.push_back(attempt_id);
  return true;
}

void RequestBacklog::run_requests() {
  const size_t max_count = std::max<size_t>(1, max_requests_per_pass_ / kBacklogLimitDivisor);
  for (size_t count = 0; count < max_count && !is_empty(); ++count) {
    if (batch_ids_.empty()) {
      batch_ids_.swap(arrived_ids_);
      std::sort(batch_ids_.begin(), batch_ids_.end());
    }
    on_turn_(batch_ids_.front());
    batch_ids_.pop_front();
  }
  if (!is_empty()) next_pass_timer_.start_after(kNextPassDelay, [this] { run_requests(); });
}

}  // namespace minitx
