#include "node/serving/request_scheduler.h"

namespace minitx {

void RequestScheduler::submit_request(Request& request) {
  if (request.is_distributed() || request.prepare.reservation_step == ReservationStep::kUse ||
      (queued_ids_.empty() && has_budget())) {
    return run_request(request);
  }
  executor_.queue_request(request);
  queued_ids_.push_back(request.get_id());
}

void RequestScheduler::handle_resumption() {
  has_resumed_requests_ = true;
  if (!pass_timer_.is_pending()) pass_timer_.defer([this] { finish_pass(); });
}

void RequestScheduler::run_resumed_requests() {
  while (has_resumed_requests_ && has_budget()) {
    Request* request = executor_.pop_resumed_request();
    has_resumed_requests_ = request != nullptr;
    if (request != nullptr) run_request(*request);
  }
}

void RequestScheduler::run_request(Request& request) {
  ++run_count_;
  resolver_.handle_vote_event(executor_.run_request(request));
  if (!pass_timer_.is_pending()) pass_timer_.defer([this] { finish_pass(); });
}

void RequestScheduler::finish_pass() {
  pass_timer_.start_after(kNextPassDelay, [this] { finish_pass(); });
  run_resumed_requests();
  // The queue advances even if the other requests have used the whole budget.
  const uint64_t max_count = context_.settings.max_requests_per_pass;
  run_count_ = std::min(run_count_, max_count - (max_count + 3) / 4);
  while (!queued_ids_.empty() && has_budget()) {
    Request* request = executor_.get_requests().find_request(queued_ids_.front());
    queued_ids_.pop_front();
    if (request != nullptr && request->stage == Request::Stage::kQueued) run_request(*request);
  }
  run_count_ = 0;
  if (queued_ids_.empty() && !has_resumed_requests_) pass_timer_.cancel();
}

}  // namespace minitx
