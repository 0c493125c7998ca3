#include "node/serving/executor.h"

#include "base/errors.h"
#include "node/serving/data_map_builder.h"
#include "protocol/item_validation.h"

namespace minitx {
namespace {

constexpr Duration kAllocationRerunInterval = 50ms;

// Deadlock detection requires a priority that no waiter behind `waiter` precedes. That of a batch
// member directly follows its leader's.
Priority get_queue_priority(const Request& waiter) {
  if (!waiter.leader_start_time) return waiter.priority;
  return {*waiter.leader_start_time, {~ClientId{0}, ~uint64_t{0}}};
}

ReplyTiming get_reply_timing(const Request& request, ParticipantStatistics& statistics) {
  return {request.is_durable() ? &statistics.durable_latency : &statistics.early_latency,
          request.arrival_time};
}

bool is_local_read(const Request& request) {
  return !request.prepare.is_update && !request.is_distributed();
}

// Returns false if the primary must confirm the reply to `request`. Call it once per reply.
bool accept_client_check(const Request& request, PrimaryContext& context) {
  const uint64_t checked_id = request.prepare.checked_voter_set_id;
  const bool is_accepted =
      checked_id != 0 && is_local_read(request) && checked_id == context.log.get_voter_set_id();
  context.statistics.proxy_confirmed_read_count += is_accepted;
  return is_accepted;
}

void report_voter_set(InboundConnection& connection, const ReplicatedLog& log) {
  const uint64_t id = log.get_voter_set_id();
  if (std::exchange(connection.reported_voter_set_id, id) == id) return;
  connection.get_channel().send(VoterSet{id, log.get_voters()});
}

ReplyCondition get_success_condition(const Request& request, PrimaryContext& context) {
  const bool is_client_checked = accept_client_check(request, context);
  return {.await_persistence = request.prepare.await_persistence,
          .await_confirmation = !request.prepare.is_update && !is_client_checked,
          .needs_client_check = is_client_checked,
          .await_submission = !request.is_durable(),
          .timing = get_reply_timing(request, context.statistics)};
}

}  // namespace

Executor::Executor(PrimaryContext& context, NodeLinks& links, ReplyQueue& replies,
                   StateWriter& writer, Task on_resumption)
    : context_(context),
      links_(links),
      replies_(replies),
      writer_(writer),
      on_resumption_(std::move(on_resumption)),
      reservations_(
          context.scheduler, [this] { on_resumption_(); },
          [this](ClientId client_id, TimePoint grant_time) {
            handle_reservation_expiry(client_id, grant_time);
          }),
      admission_(context, links),
      output_gate_(context, replies),
      evaluator_(context, locks_),
      queue_policy_(locks_),
      dependency_gate_(context, links, writer) {}

Request* Executor::decode_prepare(InboundConnection& connection, const MessageBody& body) {
  Request& request = requests_.start_request();
  Prepare& prepare = request.prepare;
  if (!connection.get_channel().decode_body(body, prepare)) return nullptr;
  prefetch_items(prepare, context_.state.get_image());
  request.encoded_prepare = body.bytes;
  request.token = connection.get_token();
  request.arrival_time = body.arrival_time;
  request.deadline =
      prepare.timeout_us == 0 ? TimePoint::max() : request.arrival_time + 1us * prepare.timeout_us;
  request.priority = {prepare.start_time, {connection.get_client_id(), prepare.sequence}};
  if (requests_.find_request(request.get_id()) != nullptr ||
      find_point_lsn(prepare.vector, context_.node_id) > context_.log.get_last_lsn()) {
    return nullptr;
  }
  replies_.record_start_time(connection, prepare.start_time);
  if (is_local_read(request)) report_voter_set(connection, context_.log);
  return &request;
}

void Executor::refuse_malformed_prepare(const InboundConnection& connection, uint64_t sequence) {
  ++context_.statistics.refusal_count;
  auto reply = replies_.create_reply({connection.get_client_id(), sequence}, Verdict::kRefused);
  reply->refusal_code = StatusCode::kInvalidArgument;
  reply->data =
      fmt::format("malformed prepare: node_id={} sequence={}", context_.node_id, sequence);
  replies_.send_reply(connection.get_token(), std::move(reply));
}

bool Executor::admit_request(InboundConnection& connection, Request& request, MemoryUsage usage) {
  const Prepare& prepare = request.prepare;
  usage.node_bytes += requests_.get_memory_bytes() + replies_.get_held_bytes();
  // A client's bytes are part of the node's, so they matter only above half of the limit.
  if (2 * usage.node_bytes > context_.settings.max_queued_request_bytes) {
    usage.client_bytes +=
        requests_.get_memory_bytes(connection.get_client_id()) + connection.held_reply_bytes;
  }
  if (!admission_.check_client_points(prepare.vector)) {
    reply_abort(request);
  } else if (const Status status = admission_.check_arrival(request, usage); !status.ok()) {
    reply_abort(request, status);
  } else {
    request.cost = compute_request_cost(prepare, request.encoded_prepare.size());
    if (!apply_reservation_step(request) || defer_request(request)) return false;
    // Before the first run, the same pass can decode further requests with many items.
    context_.budget.announce_run(request.cost);
    return true;
  }
  return false;
}

// Returns false if the new `request` waits for a reservation.
bool Executor::apply_reservation_step(Request& request) {
  const Prepare& prepare = request.prepare;
  if (prepare.reservation_step == ReservationStep::kExtend) reserve_items(request, ItemKind::kRead);
  if (prepare.reservation_step == ReservationStep::kUse) {
    reservations_.use_reservation(request.priority);
  }
  if (!prepare.has_queued_step()) return true;
  enter_stage(request, Request::Stage::kAwaitingReservation);
  reservations_.enqueue_request(
      {.priority = request.priority,
       .offset = prepare.reservation_queue.offset,
       .reserves_offset = prepare.reservation_step != ReservationStep::kWait,
       .is_read_only = prepare.has_read_only_retry,
       .arrival_time = request.arrival_time,
       .timeout = 1us * (prepare.timeout_us == 0 ? UINT32_MAX : prepare.timeout_us)});
  return false;
}

// A paused client keeps its deferred requests, so they get only a part of the node's memory.
bool Executor::defer_request(Request& request) {
  if (!request.prepare.may_defer) return false;
  const size_t request_bytes = request.cost.memory_bytes;
  if (deferred_bytes_ + request_bytes > context_.settings.max_queued_request_bytes / 4)
    return false;
  deferred_bytes_ += request_bytes;
  enter_stage(request, Request::Stage::kDeferred);
  replies_.send_reply(request.token, replies_.create_reply(request.get_id(), Verdict::kReceived));
  return true;
}

Request* Executor::take_deferred_request(const AttemptId& attempt_id) {
  Request* request = requests_.find_request(attempt_id);
  if (request == nullptr || request->stage != Request::Stage::kDeferred) return nullptr;
  leave_stage(*request);
  return request;
}

void Executor::reserve_items(const Request& request, ItemKind kind) {
  AccessList accesses;
  for (const PrepareItem& item : request.prepare.items) {
    if (item.kind == kind && (!request.prepare.reserves_only_queue_range ||
                              item.offset == request.prepare.reservation_queue.offset)) {
      accesses.push_back(get_item_access(item));
    }
  }
  reservations_.reserve_ranges(request.priority, request.prepare.reservation_queue, accesses);
}

Request* Executor::pop_resumed_request() {
  if (LockOwner* waiter = locks_.pop_ready_waiter()) return static_cast<Request*>(waiter);
  while (!resumed_requests_.empty()) {
    const auto [attempt_id, stage] = resumed_requests_.front();
    resumed_requests_.pop_front();
    Request* request = requests_.find_request(attempt_id);
    if (request != nullptr && request->stage == stage) return request;
  }
  while (const auto attempt_id = output_gate_.pop_waiter()) {
    Request* request = requests_.find_request(*attempt_id);
    if (request != nullptr && request->stage == Request::Stage::kAwaitingOutput) return request;
  }
  const std::optional<AttemptId> granted_id = reservations_.pop_granted_request();
  if (!granted_id) return nullptr;
  Request* request = requests_.find_request(*granted_id);
  if (request->prepare.reservation_step != ReservationStep::kWait)
    reserve_items(*request, ItemKind::kCompare);
  return request;
}

bool Executor::populate_pages(Request& request) {
  if (!request.cost.is_scattered) return true;
  if (!request.populator) {
    request.populator.emplace();
    // A resumed request would lose its position in the queue that it has waited in.
    if (request.stage != Request::Stage::kRunning && request.stage != Request::Stage::kQueued) {
      return true;
    }
    for (const PrepareItem& item : request.prepare.items) {
      if (item.kind == ItemKind::kAllocate || !is_modification(item.kind)) continue;
      request.populator->add_page(item.offset);
    }
  }
  if (request.populator->is_finished()) return true;
  // Otherwise a stream of failing updates could populate pages faster than the timer frees them.
  if (!abandoned_populators_.empty()) {
    release_abandoned_pages();
    return false;
  }
  request.populator->populate_pages(context_.state.get_image(), context_.scheduler,
                                    context_.scheduler.get_time() + kPassBudget);
  return false;
}

// Runs one slice.
void Executor::release_abandoned_pages() {
  if (abandoned_populators_.empty()) return;
  PagePopulator& populator = abandoned_populators_.front();
  populator.release_pages(context_.state.get_image(), context_.scheduler,
                          context_.scheduler.read_clock() + kPassBudget);
  if (!populator.has_populated_pages()) abandoned_populators_.pop_front();
  page_release_timer_.start_after(kNextPassDelay, [this] { release_abandoned_pages(); });
}

VoteEvent Executor::run_request(Request& request) {
  leave_stage(request);
  context_.scheduler.charge_request(request.encoded_prepare.size());
  if (!check_preconditions(request) || !acquire_resources(request)) return {};

  const Evaluation& evaluation =
      evaluator_.evaluate_items(request, QueuePolicy::respects_waiters(request));
  LockOwner* blocker = queue_policy_.find_blocker(request, evaluation);
  const bool is_success = evaluation.result == Evaluation::Result::kSuccess;
  if (const auto offset =
          is_success ? reservations_.find_older_reservation(request.priority, request.accesses)
                     : std::nullopt) {
    reply_reserved(request, *offset);
    return {};
  }
  if (blocker != nullptr) return await_locks(request, *blocker);
  const bool may_inherit =
      dependency_gate_.collect_dependencies(request, request.prepare.is_update && is_success);
  if (may_inherit && !request.is_durable()) {
    writer_.age_unsubmitted_points(request.vector, request.prepare.vector);
  }
  if (const Status loss = admission_.check_dependencies(request); !loss.ok()) {
    reply_abort(request, loss);
  } else if (!may_inherit) {
    await_points(request);
  } else if (!is_success) {
    reply_failure(request, evaluation);
  } else if (const Status status = check_retention(request); !status.ok()) {
    reply_abort(request, status);
  } else if (request.is_distributed()) {
    cast_vote(request);
    return {.vote = &request};
  } else {
    commit_request(request);
  }
  return {};
}

// Returns false if it has aborted `request`.
bool Executor::check_preconditions(Request& request) {
  if (context_.get_durability().is_lost(request.prepare.vector)) {
    reply_abort(request);
    return false;
  }
  const Status status = admission_.check_run(request);
  if (!status.ok()) reply_abort(request, status);
  return status.ok();
}

// A read needs no working disk, and waits only while that can keep the bound of P4.
bool Executor::awaits_early_results(Request& request) {
  if (context_.budget.admit_run(request.cost, request.charge)) return false;
  if (request.prepare.is_update) return true;
  const TimePoint deadline = request.arrival_time + 2 * kSpeculationLimit;
  if (context_.scheduler.get_time() >= deadline) return false;
  if (!drain_timer_.is_pending()) {
    drain_timer_.start_at(deadline, [this] { handle_resource_progress(); });
  }
  return true;
}

// Returns false if `request` waits, or is aborted because the disk is full.
bool Executor::acquire_resources(Request& request) {
  const Status status = request.prepare.is_update ? context_.log.get_write_status() : Status();
  if (!status.ok() && status.code() != StatusCode::kUnavailable) {
    // The client retries this code, and so reaches the successor after the hand-over.
    const bool is_temporary = context_.log.has_healthy_follower_majority();
    reply_abort(request,
                is_temporary ? Status(StatusCode::kUnavailable, status.message()) : status);
    return false;
  }
  if (!load_items(request, context_.state.get_image()) || !status.ok() ||
      awaits_early_results(request) || !context_.budget.announce_run(request.cost)) {
    enter_stage(request, Request::Stage::kAwaitingResource);
    resource_waiters_.insert(request.priority);
  } else if (!output_gate_.admit_request(request)) {
    enter_stage(request, Request::Stage::kAwaitingOutput);
  } else {
    request.resource_wait_time.reset();
    return true;
  }
  // Any progress of the log or the image reruns the request, which is no progress of its own.
  request.resource_wait_time = request.stage_time =
      request.resource_wait_time.value_or(request.stage_time);
  release_locks(request);
  return false;
}

Status Executor::check_retention(const Request& request) {
  if (!request.prepare.is_update || admission_.check_retention(request).ok()) return {};
  // Otherwise only a commit would apply the confirmation that makes room for it.
  const ClientId client_id = request.get_id().client_id;
  if (context_.state.get_outcomes().get_retained_bytes(client_id) > 0) {
    context_.apply_record(ClientConfirmationRecord{client_id, request.prepare.confirmation},
                          Urgency::kLazy);
  }
  return admission_.check_retention(request);
}

VoteEvent Executor::await_locks(Request& request, LockOwner& blocker) {
  ++context_.statistics.lock_wait_count;
  conflicts_.count_lock_wait(request, blocker, context_.scheduler.get_time());
  enter_stage(request, Request::Stage::kAwaitingLocks);
  dependency_gate_.watch_session_points(request);
  locks_.enqueue_waiter(request, blocker);
  report_resumed_requests();
  if (blocker.state != LockOwner::State::kHolding) return {};
  return {&static_cast<Request&>(blocker), get_queue_priority(request)};
}

void Executor::await_points(Request& request) {
  ++request.point_wait_count;
  ++context_.statistics.dependency_wait_count;
  enter_stage(request, Request::Stage::kAwaitingPoints);
  release_locks(request);
  dependency_gate_.add_waiter(request);
  if (request.allocations.empty() || allocation_timer_.is_pending()) return;
  schedule_allocation_reruns();
}

// The awaited points may be those of the chosen bits, and any commit can free other bits.
void Executor::schedule_allocation_reruns() {
  allocation_timer_.start_after(
      kAllocationRerunInterval, [this, commit_count = context_.statistics.commit_count] {
        bool has_waiter = false;
        for (Request* request : requests_.list_requests(Request::Stage::kAwaitingPoints)) {
          if (request->allocations.empty()) continue;
          has_waiter = true;
          if (commit_count == context_.statistics.commit_count) continue;
          // Only a wait that its points have ended counts toward the limit of the DependencyGate.
          request->point_wait_count -= std::min<uint32_t>(request->point_wait_count, 1);
          resume_request(*request);
        }
        if (has_waiter) schedule_allocation_reruns();
      });
}

void Executor::reply_failure(Request& request, const Evaluation& evaluation) {
  const Prepare& prepare = request.prepare;
  auto reply = replies_.create_reply(request.get_id(), Verdict::kFailed);
  reply->vector = request.vector;
  reply->failed_positions = evaluation.failed_positions;
  for (const uint32_t position : reply->failed_positions) {
    const PrepareItem& item = prepare.items[position];
    conflicts_.count_conflict(item.offset, item.length, context_.scheduler.get_time());
    if (item.kind == ItemKind::kCompare) {
      reply->data.append(context_.state.get_image().read(item.offset, item.length));
    }
  }
  const PrepareItem& failed_item = prepare.items[reply->failed_positions.front()];
  add_reservation_queue(failed_item.offset, failed_item.length, *reply);
  // The session retries only a failed compare.
  if (failed_item.kind != ItemKind::kCompare) cancel_reservation(request);
  // The other participants hold their locks until the client has this reply.
  const bool is_urgent = request.is_distributed();
  const bool is_client_checked = accept_client_check(request, context_);
  replies_.send_reply(request.token, std::move(reply),
                      {.await_persistence = prepare.await_persistence && !is_urgent,
                       .await_confirmation = !is_client_checked,
                       .needs_client_check = is_client_checked,
                       .await_submission = !request.is_durable(),
                       .timing = get_reply_timing(request, context_.statistics)});
  ++context_.statistics.failed_compare_count;
  finish_request(request);
}

void Executor::reply_reserved(Request& request, uint64_t offset) {
  auto reply = replies_.create_reply(request.get_id(), Verdict::kReserved);
  reply->data = encode(offset);
  add_reservation_queue(offset, 1, *reply);
  replies_.send_reply(request.token, std::move(reply));
  cancel_reservation(request);
  finish_request(request);
}

void Executor::add_reservation_queue(uint64_t offset, uint32_t length, Reply& reply) const {
  if (const std::optional<NodeAddress> queue = reservations_.find_recent_queue(offset, length)) {
    reply.reservation_queues.push_back(*queue);
  }
}

void Executor::cancel_reservation(const Request& request) {
  if (request.prepare.has_queued_step()) reservations_.cancel_reservation(request.priority);
}

// Each further reservation of a silent client would block its range until it expires too. A client
// that is alive repeats the requests, which keep their start times and so their positions.
// Since it may have nothing else to send, the first expiry aborts only one request, as a probe.
void Executor::handle_reservation_expiry(ClientId client_id, TimePoint grant_time) {
  std::vector<Request*> waiters;
  InboundConnection* connection = nullptr;
  for (Request* entry : requests_.list_client_requests(client_id)) {
    Request& request = *entry;
    if (request.stage != Request::Stage::kAwaitingReservation) continue;
    connection = find_connection(replies_.get_connections(), request.token);
    if (connection == nullptr || connection->last_message_time > grant_time) return;
    waiters.push_back(&request);
  }
  if (waiters.empty()) return;
  if (connection->last_message_time > connection->reservation_probe_time) {
    connection->reservation_probe_time = context_.scheduler.get_time();
    return reply_abort(*waiters.back());
  }
  for (Request* request : waiters) reply_abort(*request);
}

void Executor::read_items(Request& request) {
  const Prepare& prepare = request.prepare;
  read_parts_.clear();
  data_map_.clear();
  Image& image = context_.state.get_image();
  for (const auto [offset, length] : request.indirect_reads.get_ranges()) {
    if (length > 0) read_parts_.push_back(image.read(offset, length));
  }
  for (const PrepareItem& item : prepare.items) {
    if (item.kind != ItemKind::kRead || request.cost.has_indirect_read) continue;
    const bool reads_map = is_data_map_read(item);
    if (reads_map && data_map_.empty()) data_map_ = build_data_map(image, requests_);
    const ByteView data = reads_map ? ByteView(data_map_).substr(0, item.length)
                                    : image.read(item.offset, item.length);
    // An update changes the image before it replies, and a vote keeps its reads.
    if (prepare.is_update || request.is_distributed()) {
      request.reads.append(data);
    } else {
      read_parts_.push_back(data);
    }
  }
  if (!prepare.is_update) ++context_.statistics.read_only_count;
}

void Executor::cast_vote(Request& request) {
  read_items(request);
  if (request.prepare.is_update) {
    writer_.log_vote(request);
    context_.budget.reserve_commit(request.cost, request.charge);
  }
  enter_stage(request, Request::Stage::kVoted);
  locks_.acquire_locks(request, context_.scheduler.get_time());
  report_resumed_requests();
  replies_.send_vote(request, get_success_condition(request, context_));
}

// Precondition: `request` has one participant.
void Executor::commit_request(Request& request) {
  read_items(request);
  std::vector<VoteSummary> votes;
  if (!request.allocations.empty()) votes.push_back({context_.node_id, 0, request.allocations});
  if (!substitute_allocations(request, votes)) {
    return reply_abort(request, {StatusCode::kInvalidArgument, "malformed allocation reference"});
  }
  if (request.prepare.is_update) writer_.commit_request(request, votes);
  request.populator.reset();
  if (request.prepare.reservation_step == ReservationStep::kAcquireAndUse)
    reservations_.complete_reservation(request.priority);
  replies_.send_commit(request, std::move(votes), get_success_condition(request, context_),
                       read_parts_);
  finish_request(request);
}

void Executor::reply_abort(Request& request, const Status& refusal) {
  if (!refusal.ok()) ++context_.statistics.refusal_count;
  auto reply =
      replies_.create_reply(request.get_id(), refusal.ok() ? Verdict::kAborted : Verdict::kRefused);
  reply->refusal_code = refusal.code();
  reply->data = refusal.message();
  // The client waits for these points, but the next attempt of an allocation can choose other bits.
  if (request.stage == Request::Stage::kAwaitingPoints && request.allocations.empty()) {
    reply->vector = request.vector;
  }
  replies_.send_reply(request.token, std::move(reply));
  cancel_reservation(request);
  finish_request(request);
}

void Executor::enter_stage(Request& request, Request::Stage stage) {
  requests_.retain_request(request);
  request.stage = stage;
  request.stage_time = context_.scheduler.get_time();
}

void Executor::leave_stage(Request& request) {
  if (request.stage == Request::Stage::kAwaitingPoints) {
    dependency_gate_.remove_waiter(request);
  } else if (request.stage == Request::Stage::kAwaitingResource) {
    resource_waiters_.erase(request.priority);
  } else if (request.stage == Request::Stage::kAwaitingReservation) {
    reservations_.remove_request(request.priority, request.prepare.reservation_queue.offset);
  } else if (request.stage == Request::Stage::kDeferred) {
    deferred_bytes_ -= request.cost.memory_bytes;
  }
  request.stage = Request::Stage::kRunning;
}

void Executor::resume_request(const Request& request) {
  resumed_requests_.emplace_back(request.get_id(), request.stage);
  on_resumption_();
}

void Executor::release_locks(Request& request) {
  locks_.release_locks(request);
  report_resumed_requests();
}

void Executor::finish_request(Request& request) {
  leave_stage(request);
  release_locks(request);
  context_.budget.release_charge(request.charge);
  if (request.populator && request.populator->has_populated_pages()) {
    abandoned_populators_.push_back(*std::exchange(request.populator, std::nullopt));
    page_release_timer_.start_after(kNextPassDelay, [this] { release_abandoned_pages(); });
  }
  requests_.remove_request(request);
}

void Executor::report_resumed_requests() {
  if (locks_.has_ready_waiters() || output_gate_.has_resumed_connections()) on_resumption_();
}

bool Executor::apply_decision(Request& vote, const Decision& decision) {
  const DurabilityTable& durability = context_.get_durability();
  if (!vote.prepare.is_update || !decision.is_commit || durability.is_lost(decision.vector)) {
    abort_request(vote);
    return true;
  }
  const ParticipantList& participants = vote.prepare.participants;
  if (decision.votes.size() != participants.size() ||
      find_point_lsn(decision.vector, context_.node_id) > context_.log.get_last_lsn() ||
      !substitute_allocations(vote, decision.votes)) {
    return false;
  }
  std::vector<VoteSummary> votes = decision.votes;
  for (size_t index = 0; index < votes.size(); ++index) {
    votes[index].node_id = participants[index].node_id;
  }
  durability.merge_vector(decision.vector, vote.vector);
  writer_.commit_request(vote, std::move(votes));
  vote.populator.reset();
  finish_request(vote);
  return true;
}

void Executor::abort_request(Request& request, bool is_revocation) {
  if (request.stage != Request::Stage::kVoted) return reply_abort(request);
  if (request.prepare.is_update) writer_.abort_vote(request, is_revocation);
  finish_request(request);
}

void Executor::handle_stalled_vote(Request& vote) {
  locks_.mark_stalled(vote);
  report_resumed_requests();
}

std::vector<AttemptId> Executor::close_connection(ClientId client_id, Token token) {
  std::vector<AttemptId> vote_ids;
  for (const AttemptId& attempt_id : requests_.get_attempt_ids(client_id, token)) {
    Request& request = *requests_.find_request(attempt_id);
    if (request.stage == Request::Stage::kVoted) {
      vote_ids.push_back(attempt_id);
    } else {
      finish_request(request);
    }
  }
  output_gate_.remove_connection(token);
  reservations_.cancel_client_reservations(client_id);
  report_resumed_requests();
  return vote_ids;
}

void Executor::restore_votes() {
  for (const NodeState::OpenVote* open_vote : context_.state.list_open_votes()) {
    Request& request = requests_.start_request();
    restore_vote(*open_vote, context_.node_id, request);
    context_.budget.reserve_commit(request.cost, request.charge);
    request.is_sealed = is_rule_enabled(SafetyRule::kRecoveredVoteSealing);
    if (!is_rule_enabled(SafetyRule::kRecoveredVoteLocks)) request.accesses.clear();
    enter_stage(request, Request::Stage::kVoted);
    locks_.acquire_locks(request, context_.scheduler.get_time());
  }
}

void Executor::handle_failure_entries() {
  for (Request* request : requests_.list_requests(Request::Stage::kAwaitingPoints)) {
    if (dependency_gate_.recheck_waiter(*request)) resume_request(*request);
  }
}

void Executor::handle_persisted_lsn(NodeId node_id) {
  while (const Request* request = dependency_gate_.pop_waiter(node_id, requests_)) {
    resume_request(*request);
  }
}

void Executor::handle_resource_progress() {
  for (const Priority& priority : resource_waiters_) {
    resume_request(*requests_.find_request(priority.attempt_id));
  }
  resource_waiters_.clear();
  output_gate_.resume_all_connections();
  report_resumed_requests();
}

void Executor::handle_drain(Token token) {
  output_gate_.resume_connection(token);
  report_resumed_requests();
}

}  // namespace minitx
