#include "node/serving/executor.h"

#include <algorithm>

#include "base/errors.h"
#include "node/serving/data_map_builder.h"
#include "node/state/prepare_validation.h"

namespace minitx {
namespace {

// A request does not inherit a point older than this many recent sync latencies, within
// [kMinInheritanceLimit, kSpeculationLimit], or more points than kMaxInheritedPointCount.
constexpr int kInheritanceSyncCount = 3;
constexpr Duration kMinInheritanceLimit = 4ms;
constexpr size_t kMaxInheritedPointCount = 64;
// After this many waits for old points a request runs regardless, so that it cannot starve.
constexpr uint32_t kMaxPointWaitCount = 3;
constexpr Duration kMinPeerSilence = 50ms;
constexpr Duration kPointWaitReservation = 10ms;

Reservations::Key get_session_key(const Request& request) {
  return {request.get_id().client_id, request.prepare.session_id};
}

// Deadlock detection requires a priority that no waiter behind `waiter` precedes. That of a batch
// member directly follows its leader's.
Priority get_queue_priority(const Request& waiter) {
  if (!waiter.leader_start_time) return waiter.priority;
  return {*waiter.leader_start_time, {~ClientId{0}, ~uint64_t{0}}};
}

ReplyTiming get_reply_timing(const Request& request, ParticipantStatistics& statistics) {
  return {
      request.prepare.await_persistence ? &statistics.durable_latency : &statistics.early_latency,
      request.arrival_time};
}

}  // namespace

Executor::Executor(PrimaryContext& context, NodeLinks& links, ReplyQueue& replies,
                   StateWriter& writer, VoteObserver& observer)
    : context_(context),
      links_(links),
      replies_(replies),
      writer_(writer),
      observer_(observer),
      reservations_(locks_, context.get_durability(), context.scheduler,
                    [this] { run_ready_waiters(); }),
      evaluator_(context, locks_),
      backlog_(context.scheduler, context.settings.max_requests_per_pass,
               [this](const AttemptId& id) { resume_request(id, Request::Stage::kInBacklog); }),
      output_gate_(context, replies, [this](const AttemptId& id) {
        resume_request(id, Request::Stage::kAwaitingOutput);
      }) {}

bool Executor::handle_prepare(InboundConnection& connection, ByteView message) {
  Request& request = requests_.start_request();
  Prepare& prepare = request.prepare;
  if (!connection.get_channel().receive(message, prepare)) return false;
  // The cache misses of all items then overlap each other and the validation.
  for (const PrepareItem& item : prepare.items) {
    context_.state.get_image().prefetch_range(item.offset, item.length);
  }
  request.encoded_prepare = Channel::get_body(message);
  request.token = connection.get_token();
  request.arrival_time = context_.scheduler.get_time();
  request.priority = {prepare.start_time, {connection.get_client_id(), prepare.sequence}};
  if (requests_.find_request(request.get_id()) != nullptr ||
      find_point_lsn(prepare.vector, context_.node_id) > context_.log.get_last_lsn()) {
    return false;
  }

  const Reservations::Key session = get_session_key(request);
  const bool has_turn = !prepare.is_turn_request && reservations_.has_reservation(session);
  if (!connection.admit_sequence(prepare.sequence) || !check_client_points(prepare.vector)) {
    reply_abort(request);
  } else if (const Status status = check_admission(request); !status.ok()) {
    reply_abort(request, status);
  } else {
    // A read between two attempts keeps the turn. An update ends it, even if it fails again.
    if (has_turn) prepare.reservation_us = 0;
    if ((has_turn && prepare.is_update) || prepare.is_turn_request)
      reservations_.release_reservation(session);
    if (!request.is_distributed() && !has_turn &&
        backlog_.defer_request(request.get_id(), locks_.get_holder_count() > 0)) {
      enter_stage(request, Request::Stage::kInBacklog);
    } else {
      examine_request(request, has_turn);
    }
  }
  run_ready_waiters();
  return true;
}

bool Executor::check_client_points(const DependencyVector& vector) {
  bool is_plausible = true;
  for (const Point& point : vector) {
    const Lsn known_lsn = context_.get_durability().get_persisted_lsn(point.node_id);
    if (point.lsn > known_lsn + kMaxUnconfirmedRecordCount && point.node_id != context_.node_id &&
        get_lsn_ballot(point.lsn) == get_lsn_ballot(known_lsn)) {
      links_.get_link(point.node_id).probe_primary();
      is_plausible = false;
    }
  }
  return is_plausible;
}

Status Executor::check_admission(const Request& request) const {
  const size_t queued_bytes = requests_.get_memory_bytes() + replies_.get_held_bytes();
  if (queued_bytes > context_.settings.max_queued_request_bytes) {
    return make_error(StatusCode::kUnavailable,
                      "node overloaded: node_id={} queued_bytes={} max_queued_request_bytes={}",
                      context_.node_id, queued_bytes, context_.settings.max_queued_request_bytes);
  }
  return validate_prepare(request.prepare, context_.node_id, request.token,
                          context_.state.get_image().get_size(), context_.get_durability());
}

// Locks are not taken for an attempt that could not be resolved now.
Status Executor::check_peers(const Request& request) {
  for (const ParticipantToken& participant : request.prepare.participants) {
    if (participant.node_id == context_.node_id) continue;
    NodeLink& link = links_.get_link(participant.node_id);
    link.open_if_closed();
    if (link.is_unresponsive(kMinPeerSilence)) {
      return make_error(StatusCode::kUnavailable, "node_id={} cannot reach node_id={}",
                        context_.node_id, participant.node_id);
    }
  }
  return {};
}

void Executor::resume_request(const AttemptId& attempt_id, Request::Stage stage) {
  Request* request = requests_.find_request(attempt_id);
  if (request == nullptr || request->stage != stage) return;
  examine_request(*request);
  run_ready_waiters();
}

void Executor::examine_request(Request& request, bool has_turn) {
  const Prepare& prepare = request.prepare;
  request.stage = Request::Stage::kExamining;
  if (context_.get_durability().is_lost(prepare.vector)) return reply_abort(request);

  Status status = request.is_distributed() ? check_peers(request) : Status();
  if (!status.ok()) return reply_abort(request, status);
  if (prepare.is_update) status = context_.log.get_write_status();
  if (!status.ok() && status.code() != StatusCode::kUnavailable) {
    return reply_abort(request, status);
  }
  if (!load_items(prepare, context_.state.get_image()) || !status.ok()) {
    enter_stage(request, Request::Stage::kAwaitingResource);
    resource_waiters_.insert(request.priority);
    return locks_.release_locks(request);
  }
  if (!output_gate_.admit_request(request)) {
    enter_stage(request, Request::Stage::kAwaitingOutput);
    return locks_.release_locks(request);
  }

  const bool was_batched = request.is_batched;
  if (LockOwner* blocker = evaluator_.evaluate_request(request, has_turn)) {
    // The waiters behind it can now join its batch, or pass it.
    if (request.is_batched != was_batched) locks_.release_locks(request);
    return await_locks(request, *blocker);
  }
  const bool has_failed = !evaluator_.get_failed_positions().empty();
  if (!collect_dependencies(request, prepare.is_update && !has_failed)) {
    ++request.point_wait_count;
    ++context_.statistics.dependency_wait_count;
    enter_stage(request, Request::Stage::kAwaitingPoints);
    // Otherwise the whole queue of a contended range would follow, and lose its order.
    if (prepare.reservation_us != 0 || (has_turn && prepare.is_update)) {
      reserve_compares(request, kPointWaitReservation);
    }
    locks_.release_locks(request);
    links_.watch_points(request.vector, context_.node_id);
    return point_waiters_.add_waiter(request.vector.front(), request.get_id());
  }
  return has_failed ? reply_failure(request) : execute_request(request);
}

// Sets `request.vector` to the dependencies (S7), except a new record's own point. Returns false,
// with the points to wait for in that vector, if the request must not inherit them yet.
bool Executor::collect_dependencies(Request& request, bool has_new_record) {
  const DurabilityTable& durability = context_.get_durability();
  DependencyVector& vector = request.vector;
  vector.clear();
  durability.merge_vector(request.prepare.vector, vector);
  if (is_rule_enabled(SafetyRule::kDependencyInheritance)) {
    context_.state.get_speculative_commits().inherit_points(request.accesses, vector);
    if (!has_new_record) writer_.inherit_local_point(request.accesses, vector);
  }
  const bool exports_new_point = has_new_record && request.is_distributed();
  // The client of a durable read waits for these points before anything can depend on the result.
  const bool passes_on_points = !(request.is_observer && request.prepare.await_persistence);
  if ((vector.empty() && !exports_new_point) || !passes_on_points ||
      request.point_wait_count >= kMaxPointWaitCount) {
    return true;
  }
  if (vector.size() > kMaxInheritedPointCount && request.point_wait_count == 0) return false;

  const TimePoint origin_limit = context_.scheduler.get_time() -
                                 std::clamp(kInheritanceSyncCount * context_.log.get_sync_latency(),
                                            kMinInheritanceLimit, kSpeculationLimit);
  DependencyVector old_points;
  for (const Point& point : vector) {
    if (point.node_id != context_.node_id && point.origin_time < origin_limit) {
      old_points.push_back(point);
    }
  }
  // A vote on a stalled log would hand an old point to the other participants.
  if (exports_new_point && context_.log.get_oldest_unpersisted_time() < origin_limit) {
    durability.merge_point({context_.node_id, context_.get_persisted_lsn() + 1}, old_points);
  }
  if (old_points.empty()) return true;
  vector = std::move(old_points);
  return false;
}

void Executor::execute_request(Request& request) {
  const Prepare& prepare = request.prepare;
  read_parts_.clear();
  Bytes data_map;
  for (const PrepareItem& item : prepare.items) {
    if (item.kind != ItemKind::kRead) continue;
    Image& image = context_.state.get_image();
    const bool reads_map = is_data_map_read(item);
    if (reads_map && data_map.empty()) data_map = build_data_map(image, requests_);
    const ByteView data = reads_map ? ByteView(data_map).substr(0, item.length)
                                    : image.read(item.offset, item.length);
    // An update changes the image before it replies, and a vote keeps its reads.
    if (prepare.is_update || request.is_distributed()) {
      request.reads.append(data);
    } else {
      read_parts_.push_back(data);
    }
  }
  const ReplyCondition condition{.await_persistence = prepare.await_persistence,
                                 .await_confirmation = !prepare.is_update,
                                 .timing = get_reply_timing(request, context_.statistics)};
  if (!prepare.is_update) ++context_.statistics.read_only_count;
  if (request.is_distributed()) {
    if (prepare.is_update) writer_.log_vote(request);
    enter_stage(request, Request::Stage::kVoted);
    locks_.acquire_locks(request, context_.scheduler.get_time());
    auto vote = replies_.create_reply(request.get_id(), Verdict::kYes);
    fill_vote_reply(request, context_.node_id, true, *vote);
    replies_.send_reply(request.token, std::move(vote), condition);
    return observer_.handle_open_vote(request);
  }

  std::vector<VoteSummary> votes;
  if (!request.allocations.empty()) votes.push_back({context_.node_id, 0, request.allocations});
  if (!substitute_allocations(request, votes)) {
    return reply_abort(request, {StatusCode::kInvalidArgument, "malformed allocation reference"});
  }
  if (prepare.is_update) writer_.commit_request(request, votes);
  if (prepare.is_turn_request) reserve_compares(request, 1us * prepare.reservation_us);
  replies_.send_commit(request, std::move(votes), condition, read_parts_);
  finish_request(request);
}

void Executor::reply_failure(Request& request) {
  const Prepare& prepare = request.prepare;
  auto reply = replies_.create_reply(request.get_id(), Verdict::kFailed);
  reply->vector = request.vector;
  reply->failed_positions = evaluator_.get_failed_positions();
  for (const uint32_t position : reply->failed_positions) {
    const PrepareItem& item = prepare.items[position];
    conflicts_.count_conflict(item.offset, item.length, context_.scheduler.get_time());
    if (item.kind == ItemKind::kCompare) {
      reply->data.append(context_.state.get_image().read(item.offset, item.length));
    }
  }
  const bool reserves = prepare.reservation_us != 0 && !reply->data.empty();
  if (reserves) {
    reserve_compares(request, 1us * prepare.reservation_us, request.vector);
    links_.watch_points(request.vector, context_.node_id);
    reply->contention = Contention::kReserved;
  } else if (request.is_distributed() && locks_.is_reserved(request.accesses)) {
    reply->contention = Contention::kQueued;
  }
  // The other participants hold their locks until the client has this reply.
  const bool is_urgent = request.is_distributed();
  replies_.send_reply(request.token, std::move(reply),
                      {.await_persistence = prepare.await_persistence && !is_urgent,
                       .await_confirmation = true,
                       .timing = get_reply_timing(request, context_.statistics)});
  ++context_.statistics.failed_compare_count;
  finish_request(request);
}

bool Executor::has_reservation(const Request& request) const {
  return reservations_.has_reservation(get_session_key(request));
}

void Executor::reserve_compares(const Request& request, Duration duration,
                                const DependencyVector& vector) {
  AccessList accesses;
  for (const PrepareItem& item : request.prepare.items) {
    if (item.kind == ItemKind::kCompare) accesses.push_back(get_item_access(item));
  }
  reservations_.reserve_ranges(get_session_key(request), accesses, duration, vector);
}

void Executor::reply_abort(Request& request, const Status& refusal) {
  if (!refusal.ok()) ++context_.statistics.refusal_count;
  auto reply =
      replies_.create_reply(request.get_id(), refusal.ok() ? Verdict::kAborted : Verdict::kRefused);
  reply->refusal_code = refusal.code();
  reply->data = refusal.message();
  if (request.stage == Request::Stage::kAwaitingPoints) reply->vector = request.vector;
  replies_.send_reply(request.token, std::move(reply));
  finish_request(request);
}

void Executor::enter_stage(Request& request, Request::Stage stage) {
  requests_.retain_request(request);
  request.stage = stage;
  request.stage_time = context_.scheduler.get_time();
}

void Executor::await_locks(Request& request, LockOwner& blocker) {
  ++context_.statistics.lock_wait_count;
  conflicts_.count_lock_wait(request, blocker, context_.scheduler.get_time());
  enter_stage(request, Request::Stage::kAwaitingLocks);
  locks_.enqueue_waiter(request, blocker);
  if (blocker.state == LockOwner::State::kHolding && !blocker.is_reservation) {
    observer_.handle_blocked_waiter(static_cast<Request&>(blocker), get_queue_priority(request));
  }
}

// Precondition: `request` is in kAwaitingPoints, but not in point_waiters_.
void Executor::await_next_point(Request& request) {
  context_.get_durability().prune_vector(request.vector);
  if (request.vector.empty() || context_.get_durability().is_lost(request.vector)) {
    examine_request(request, reservations_.release_reservation(get_session_key(request)));
    run_ready_waiters();
  } else {
    point_waiters_.add_waiter(request.vector.front(), request.get_id());
  }
}

void Executor::finish_request(Request& request) {
  if (request.stage == Request::Stage::kVoted) {
    observer_.handle_closed_vote(request);
  } else if (request.stage == Request::Stage::kAwaitingPoints) {
    point_waiters_.remove_waiter(request.vector.front(), request.get_id());
  } else if (request.stage == Request::Stage::kAwaitingResource) {
    resource_waiters_.erase(request.priority);
  }
  locks_.release_locks(request);
  requests_.remove_request(request);
}

// One decision can unblock thousands of waiters, and heartbeats must not wait for them all.
void Executor::run_ready_waiters() {
  if (waiter_timer_.is_pending()) return;
  for (uint64_t count = 0; count < context_.settings.max_requests_per_pass; ++count) {
    LockOwner* waiter = locks_.pop_ready_waiter();
    if (waiter == nullptr) return;
    examine_request(static_cast<Request&>(*waiter));
  }
  waiter_timer_.start_after(kNextPassDelay, [this] { run_ready_waiters(); });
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
  finish_request(vote);
  run_ready_waiters();
  return true;
}

void Executor::cancel_request(Request& request, bool is_revocation) {
  if (request.stage != Request::Stage::kVoted) return reply_abort(request);
  if (request.prepare.is_update) writer_.abort_vote(request, is_revocation);
  finish_request(request);
}

void Executor::abort_request(Request& request, bool is_revocation) {
  cancel_request(request, is_revocation);
  run_ready_waiters();
}

void Executor::handle_stalled_vote(Request& vote) {
  locks_.mark_stalled(vote);
  run_ready_waiters();
}

std::vector<AttemptId> Executor::close_connection(ClientId client_id, Token token) {
  std::vector<AttemptId> vote_ids;
  for (const AttemptId& attempt_id : requests_.get_attempt_ids(client_id, token)) {
    Request& request = *requests_.find_request(attempt_id);
    if (request.stage == Request::Stage::kVoted &&
        (request.prepare.is_update || is_rule_enabled(SafetyRule::kReadLockResolution))) {
      vote_ids.push_back(attempt_id);
    } else {
      finish_request(request);
    }
  }
  output_gate_.remove_connection(token);
  reservations_.release_client_reservations(client_id);
  run_ready_waiters();
  return vote_ids;
}

void Executor::restore_votes() {
  for (const NodeState::OpenVote* open_vote : context_.state.list_open_votes()) {
    Request& request = requests_.start_request();
    restore_vote(*open_vote, context_.node_id, request);
    request.is_sealed = is_rule_enabled(SafetyRule::kRecoveredVoteSealing);
    if (!is_rule_enabled(SafetyRule::kRecoveredVoteLocks)) request.accesses.clear();
    enter_stage(request, Request::Stage::kVoted);
    locks_.acquire_locks(request, context_.scheduler.get_time());
  }
}

void Executor::handle_failure_entries() {
  const std::vector<AttemptId> attempt_ids = requests_.get_attempt_ids();
  for (const AttemptId& attempt_id : attempt_ids) {
    Request& request = *requests_.find_request(attempt_id);
    if (request.stage == Request::Stage::kVoted &&
        context_.get_durability().is_lost(request.vector)) {
      cancel_request(request, false);
    }
  }
  run_ready_waiters();
  for (const AttemptId& attempt_id : attempt_ids) {
    Request* request = requests_.find_request(attempt_id);
    if (request != nullptr && request->stage == Request::Stage::kAwaitingPoints) {
      point_waiters_.remove_waiter(request->vector.front(), attempt_id);
      await_next_point(*request);
    }
  }
}

void Executor::handle_persisted_lsn(NodeId node_id) {
  reservations_.handle_persisted_lsn(node_id);
  const Lsn persisted_lsn = context_.get_durability().get_persisted_lsn(node_id);
  while (const auto attempt_id = point_waiters_.pop_waiter(node_id, persisted_lsn)) {
    await_next_point(*requests_.find_request(*attempt_id));
  }
}

void Executor::handle_resource_progress() {
  output_gate_.resume_all_connections();
  if (resource_waiters_.empty()) return;
  for (const Priority& priority : std::exchange(resource_waiters_, {})) {
    examine_request(*requests_.find_request(priority.attempt_id));
    run_ready_waiters();
  }
}

}  // namespace minitx
