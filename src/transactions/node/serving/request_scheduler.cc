#include "node/serving/request_scheduler.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

// A queue gets this fraction of the budget even if the higher classes have used all of it.
constexpr int kMinShareDivisor = 4;
constexpr size_t kMinBulkBytes = size_t{16} << 10;
// These limit the unpersisted large updates: the second for kSharingDuration after each small
// or early request. The first is below ReplicaOptions::max_unpersisted_bytes, where every update
// waits.
constexpr size_t kMaxBulkBytes = size_t{32} << 20;
constexpr size_t kMaxSharedBulkBytes = size_t{4} << 20;
constexpr Duration kSharingDuration = 10s;
// Orders the requests with longer timeouts, so that those with short ones cannot starve them.
constexpr Duration kMaxOrderingTimeout = 10s;
// No request starts after this much CPU time of a pass, since the next log write waits for all of
// them. One read from a proxy can deliver hundreds that would bypass the queues.
constexpr Duration kMaxBypassTime = 20ms;

bool is_bulk(const Request& request) {
  return request.prepare.is_update && request.encoded_prepare.size() >= kMinBulkBytes;
}

// `used_time` is the CPU time of the earlier requests of this pass.
bool bypasses_queue(const Request& request, Duration used_time) {
  if (used_time >= kMaxBypassTime || is_bulk(request)) return false;
  // Other sessions wait for the user of a reservation. A large query would cost as much to copy as
  // to run, and its arrival has already taken several passes.
  return request.prepare.reservation_step == ReservationStep::kUse ||
         request.encoded_prepare.size() >= kLargeMessageBytes;
}

// The last quarter of a timeout is left for the sync, and for the later steps of the operation.
bool is_late(const Request& request, TimePoint now) {
  return request.deadline != TimePoint::max() &&
         request.deadline - now < (request.deadline - request.arrival_time) / 4;
}

}  // namespace

void RequestScheduler::submit_request(Request& request) {
  if (!is_bulk(request) || !request.prepare.await_persistence) {
    sharing_end_time_ = request.arrival_time + kSharingDuration;
  }
  const FairQueue& queue = select_queue(request);
  if (bypasses_queue(request, usage_.time) ||
      (queue.is_empty() && !is_blocked(queue) && has_budget())) {
    run_request(request);
  } else {
    queue_request(request);
  }
}

FairQueue& RequestScheduler::select_queue(const Request& request) {
  if (is_bulk(request)) return bulk_queue_;
  return request.is_distributed() ? distributed_queue_ : local_queue_;
}

void RequestScheduler::queue_request(Request& request) {
  executor_.queue_request(request);
  select_queue(request).push_request(
      request.get_id(), std::min(request.deadline, request.arrival_time + kMaxOrderingTimeout));
  if (is_bulk(request)) pause_large_input(request.get_id().client_id, request.token);
  schedule_pass_end();
}

void RequestScheduler::pause_large_input(ClientId client_id, Token token) {
  InboundConnection* connection = find_connection(connections_, token);
  if (connection != nullptr && paused_tokens_.emplace(client_id, token).second) {
    connection->get_channel().get_connection().set_large_input_paused(true);
  }
}

void RequestScheduler::resume_large_input(ClientId client_id) {
  const auto entry = paused_tokens_.extract(client_id);
  if (entry.empty()) return;
  if (InboundConnection* connection = find_connection(connections_, entry.mapped())) {
    connection->get_channel().get_connection().set_large_input_paused(false);
  }
}

void RequestScheduler::handle_resumption() {
  has_resumed_requests_ = true;
  schedule_pass_end();
}

void RequestScheduler::handle_log_progress() {
  bulk_window_.release_bytes(context_.get_persisted_lsn());
  if (is_runnable(bulk_queue_)) schedule_pass_end();
}

bool RequestScheduler::is_blocked(const FairQueue& queue) const {
  if (&queue != &bulk_queue_) return false;
  if (context_.speculation.is_draining()) return true;
  const bool is_shared = context_.scheduler.get_time() < sharing_end_time_;
  return bulk_window_.get_byte_count() >= (is_shared ? kMaxSharedBulkBytes : kMaxBulkBytes);
}

bool RequestScheduler::has_budget() const {
  return usage_.time < kPassBudget && usage_.run_count < context_.settings.max_requests_per_pass;
}

void RequestScheduler::schedule_pass_end() {
  if (!pass_timer_.is_pending()) pass_timer_.defer([this] { finish_pass(); });
}

void RequestScheduler::finish_pass() {
  // A new budget would prolong this pass, in which no heartbeat is sent.
  if (context_.scheduler.has_pending_events()) {
    return pass_timer_.start_after(kNextPassDelay, [this] { finish_pass(); });
  }
  run_resumed_requests();
  const auto queues = {&distributed_queue_, &local_queue_, &bulk_queue_};
  for (FairQueue* queue : queues) run_queue(*queue);
  usage_ = {};
  if (has_resumed_requests_ ||
      std::ranges::any_of(queues, [this](const FairQueue* queue) { return is_runnable(*queue); })) {
    pass_timer_.start_after(kNextPassDelay, [this] { finish_pass(); });
  } else {
    pass_timer_.cancel();
  }
}

void RequestScheduler::run_resumed_requests() {
  if (has_resumed_requests_) context_.scheduler.read_clock();
  while (has_resumed_requests_ && has_budget()) {
    Request* request = executor_.pop_resumed_request();
    has_resumed_requests_ = request != nullptr;
    if (request != nullptr) run_request(*request);
  }
}

void RequestScheduler::run_queue(FairQueue& queue) {
  if (!is_runnable(queue)) return;
  const uint64_t max_count = context_.settings.max_requests_per_pass;
  usage_ = {std::min(usage_.time, kPassBudget - kPassBudget / kMinShareDivisor),
            std::min(usage_.run_count, max_count - 1 - (max_count - 1) / kMinShareDivisor)};
  context_.scheduler.read_clock();
  while (is_runnable(queue) && has_budget()) {
    const AttemptId attempt_id = queue.pop_request();
    if (&queue == &bulk_queue_ && !queue.has_requests(attempt_id.client_id)) {
      resume_large_input(attempt_id.client_id);
    }
    Request* request = executor_.get_requests().find_request(attempt_id);
    if (request == nullptr || request->stage != Request::Stage::kQueued) continue;
    // The refusal waits until now because it makes the client send its next request.
    if (const TimePoint now = context_.scheduler.get_time();
        is_late(*request, now) && !queue.is_empty()) {
      executor_.reply_abort(
          *request, make_error(StatusCode::kTimeout,
                               "node overloaded: node_id={} queue_delay_us={} timeout_us={}",
                               context_.node_id, (now - request->arrival_time) / 1us,
                               (request->deadline - request->arrival_time) / 1us));
    } else {
      queue.charge_client(run_request(*request));
    }
  }
}

Duration RequestScheduler::run_request(Request& request) {
  const TimePoint start_time = context_.scheduler.get_time();
  const Lsn previous_lsn = context_.log.get_last_lsn();
  const size_t bulk_bytes = is_bulk(request) ? count_logged_bytes(request) : 0;
  if (executor_.populate_pages(request)) {
    resolver_.handle_vote_event(executor_.run_request(request));
  } else {
    queue_request(request);
  }
  if (const Lsn lsn = context_.log.get_last_lsn(); bulk_bytes > 0 && lsn > previous_lsn) {
    bulk_window_.add_bytes(lsn, bulk_bytes);
  }
  // The process may have been paused meanwhile, which is not the client's debt.
  const Duration cost = std::min(context_.scheduler.read_clock() - start_time, 100 * kPassBudget);
  usage_.time += cost;
  ++usage_.run_count;
  schedule_pass_end();
  return cost;
}

}  // namespace minitx
