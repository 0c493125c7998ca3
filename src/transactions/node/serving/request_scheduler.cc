#include "node/serving/request_scheduler.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

// Orders the requests with longer timeouts, so that those with short ones cannot starve them.
constexpr Duration kMaxOrderingTimeout = 10s;
constexpr size_t kMaxBacklogPrepareBytes = 2048;
// The backlogs get this fraction of max_queued_request_bytes. Further prepares are decoded on
// arrival, and so pass the Admission then.
constexpr size_t kBacklogMemoryDivisor = 8;

[[gnu::flatten]] bool decode_head(ByteView encoded_prepare, PrepareHead& head) {
  return Decoder(encoded_prepare).read(head);
}

TimePoint get_ordering_deadline(TimePoint arrival_time, uint32_t timeout_us) {
  return arrival_time +
         std::min<Duration>(1us * (timeout_us == 0 ? UINT32_MAX : timeout_us), kMaxOrderingTimeout);
}

bool bypasses_queue(const Request& request, const WorkBudget& budget) {
  if (budget.is_pass_overdue() || request.cost.is_bulk) return false;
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

bool RequestScheduler::submit_prepare(InboundConnection& connection, const MessageBody& body) {
  if (!(can_run_on_arrival(local_queue_) && distributed_queue_.is_empty()) &&
      queue_encoded_prepare(connection, body)) {
    return true;
  }
  Request* request = executor_.decode_prepare(connection, body);
  if (request == nullptr) return false;
  if (!connection.admit_sequence(request->prepare.sequence)) {
    executor_.reply_abort(*request);
  } else if (executor_.admit_request(
                 connection, *request,
                 {context_.backlog_bytes, connection.backlog.get_memory_bytes()})) {
    submit_request(*request);
  }
  return true;
}

// Returns false if the prepare must be decoded now.
bool RequestScheduler::queue_encoded_prepare(InboundConnection& connection,
                                             const MessageBody& body) {
  if (body.bytes.size() > kMaxBacklogPrepareBytes ||
      context_.backlog_bytes > context_.settings.max_queued_request_bytes / kBacklogMemoryDivisor ||
      !decode_head(body.bytes, head_) || head_.has_reservation_step || head_.may_defer) {
    return false;
  }
  FairQueue& queue = head_.participants.size() > 1 ? distributed_queue_ : local_queue_;
  if (can_run_on_arrival(queue) || !connection.admit_sequence(head_.sequence)) return false;
  connection.backlog.add_prepare(head_.sequence, body);
  context_.budget.share_log(body.arrival_time);
  queue.push_request({get_ordering_deadline(body.arrival_time, head_.timeout_us),
                      {connection.get_client_id(), head_.sequence},
                      connection.get_token()});
  schedule_pass_end();
  return true;
}

Request* RequestScheduler::admit_from_backlog(InboundConnection& connection, uint64_t sequence) {
  const std::optional<MessageBody> body =
      connection.backlog.take_prepare(sequence, backlog_buffer_);
  if (!body) return nullptr;
  Request* request = executor_.decode_prepare(connection, *body);
  // The prepares that have arrived later are no reason to refuse this one.
  if (request != nullptr && executor_.admit_request(connection, *request, {})) return request;
  if (request == nullptr) executor_.refuse_malformed_prepare(connection, sequence);
  // Otherwise a backlog of invalid prepares would be rejected in one pass.
  context_.budget.charge_run(Duration::zero());
  return nullptr;
}

void RequestScheduler::decode_queued_prepare(InboundConnection& connection,
                                             const AttemptId& attempt_id) {
  if (!connection.is_client() || connection.get_client_id() != attempt_id.client_id) return;
  if (Request* request = admit_from_backlog(connection, attempt_id.sequence))
    executor_.queue_request(*request);
}

Request* RequestScheduler::take_queued_request(const FairQueue::Entry& entry) {
  InboundConnection* connection = find_connection(connections_, entry.token);
  if (connection == nullptr) return nullptr;
  if (Request* request = admit_from_backlog(*connection, entry.attempt_id.sequence)) return request;
  Request* request = executor_.get_requests().find_request(entry.attempt_id);
  return request != nullptr && request->stage == Request::Stage::kQueued ? request : nullptr;
}

void RequestScheduler::submit_request(Request& request) {
  if (!request.cost.is_bulk || !request.prepare.await_persistence) {
    context_.budget.share_log(request.arrival_time);
  }
  if (bypasses_queue(request, context_.budget) || can_run_on_arrival(select_queue(request))) {
    run_request(request);
  } else {
    queue_request(request);
  }
}

FairQueue& RequestScheduler::select_queue(const Request& request) {
  if (request.cost.is_bulk) return bulk_queue_;
  return request.is_distributed() ? distributed_queue_ : local_queue_;
}

void RequestScheduler::queue_request(Request& request) {
  executor_.queue_request(request);
  select_queue(request).push_request(
      {get_ordering_deadline(request.arrival_time, request.prepare.timeout_us), request.get_id(),
       request.token});
  if (request.cost.is_bulk) pause_large_input(request.get_id().client_id, request.token);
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
  if (is_runnable(bulk_queue_)) schedule_pass_end();
}

bool RequestScheduler::is_blocked(const FairQueue& queue) const {
  return &queue == &bulk_queue_ && !context_.budget.allows_bulk_update();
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
  context_.budget.start_pass();
  if (has_resumed_requests_ ||
      std::ranges::any_of(queues, [this](const FairQueue* queue) { return is_runnable(*queue); })) {
    pass_timer_.start_after(kNextPassDelay, [this] { finish_pass(); });
  } else {
    pass_timer_.cancel();
  }
}

void RequestScheduler::run_resumed_requests() {
  if (has_resumed_requests_) context_.scheduler.read_clock();
  while (has_resumed_requests_ && context_.budget.has_pass_time()) {
    Request* request = executor_.pop_resumed_request();
    has_resumed_requests_ = request != nullptr;
    if (request != nullptr) run_request(*request);
  }
}

void RequestScheduler::run_queue(FairQueue& queue) {
  if (!is_runnable(queue)) return;
  context_.budget.grant_min_share();
  context_.scheduler.read_clock();
  while (is_runnable(queue) && context_.budget.has_pass_time()) {
    const FairQueue::Entry entry = queue.pop_request();
    if (&queue == &bulk_queue_ && !queue.has_requests(entry.attempt_id.client_id)) {
      resume_large_input(entry.attempt_id.client_id);
    }
    Request* request = take_queued_request(entry);
    if (request == nullptr) continue;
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
  const size_t bulk_bytes = request.cost.is_bulk ? request.cost.record_bytes : 0;
  if (executor_.populate_pages(request)) {
    resolver_.handle_vote_event(executor_.run_request(request));
  } else {
    queue_request(request);
  }
  if (const Lsn lsn = context_.log.get_last_lsn(); bulk_bytes > 0 && lsn > previous_lsn) {
    context_.budget.record_bulk_append(lsn, bulk_bytes);
  }
  // The process may have been paused meanwhile, which is not the client's debt.
  const Duration cost = std::min(context_.scheduler.read_clock() - start_time, 100 * kPassBudget);
  context_.budget.charge_run(cost);
  schedule_pass_end();
  return cost;
}

}  // namespace minitx
