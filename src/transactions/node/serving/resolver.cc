#include "node/serving/resolver.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "node/serving/forced_vote_migration.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kMinRoundTripTime = 200us;
constexpr Duration kMaxRoundTripTime = 5ms;
constexpr Duration kMaxDecisionTime = 200ms;
constexpr int kDecisionWeightDivisor = 16;
constexpr Duration kMaxRoundInterval = 50ms;
// For a vote that has blocked no request. Thousands of them may await one overloaded participant.
constexpr Duration kMaxSweepRoundInterval = 1s;
// The sweep resolves votes that are older than its interval plus this many decision times. Under
// overload it would otherwise resolve nearly every vote, and add to the load.
constexpr Duration kSweepInterval = 100ms;
constexpr int kSweepDecisionTimeCount = 16;
constexpr Duration kMaxArrivalTimeout = 2s;
// With a longer arrival timeout, a younger waiter polls earlier, but forces no abort until then.
constexpr Duration kMaxFirstPollDelay = 4ms;
// A holder makes no progress once it has kept its locks for this long, plus kStallRoundTripCount
// round trips.
constexpr Duration kMinStallTime = 20ms;
constexpr int kStallRoundTripCount = 16;
// Up to this many participants all resolve an orphan at once.
constexpr size_t kMaxConcurrentResolverCount = 8;

Duration get_arrival_timeout(const Request& request) {
  return std::min<Duration>(1us * request.prepare.arrival_timeout_us, kMaxArrivalTimeout);
}

// Returns when all the prepares of the attempt should have arrived at their participants.
TimePoint get_arrival_deadline(const Request& vote) {
  return vote.stage_time + get_arrival_timeout(vote);
}

}  // namespace

Resolver::Resolver(PrimaryContext& context, NodeLinks& links, const InboundConnections& connections,
                   ReplyQueue& replies, StateWriter& writer, Executor& executor)
    : context_(context),
      links_(links),
      connections_(connections),
      replies_(replies),
      writer_(writer),
      executor_(executor),
      decision_time_(kMinRoundTripTime, kDecisionWeightDivisor),
      sweep_timer_(context.scheduler) {}

Duration Resolver::get_round_trip_time() const {
  return std::min(decision_time_.get_value(), kMaxRoundTripTime);
}

Resolver::Resolution& Resolver::get_resolution(Request& vote) {
  std::unique_ptr<Resolution>& resolution = resolutions_[vote.get_id()];
  if (!resolution) resolution = std::make_unique<Resolution>(vote, context_.scheduler);
  return *resolution;
}

bool Resolver::add_to_tally(Resolution& resolution, size_t participant_index, const Reply& reply) {
  return resolution.tally.add_reply(
      participant_index, reply, context_.get_durability(),
      [this](NodeId node_id) { return context_.prove_watermark(node_id); });
}

void Resolver::resolve_orphan(const AttemptId& attempt_id) {
  Request& vote = *executor_.get_requests().find_request(attempt_id);
  if (!vote.prepare.is_update && !is_rule_enabled(SafetyRule::kReadLockResolution)) {
    return abort_request(vote);
  }
  Resolution& resolution = get_resolution(vote);
  if (resolution.mode == QueryMode::kPoll) start_sealing(resolution);
}

// Each resolver queries every participant, so all at once would need a quadratic number of messages
// and connections. The first participant starts, and the number of resolvers doubles at intervals.
void Resolver::handle_coordinator_close(const AttemptId& attempt_id) {
  Request& vote = *executor_.get_requests().find_request(attempt_id);
  const ParticipantList& participants = vote.prepare.participants;
  const size_t index = *find_participant(participants, context_.node_id);
  if (index == 0 || participants.size() <= kMaxConcurrentResolverCount) {
    return resolve_orphan(attempt_id);
  }
  Resolution& resolution = get_resolution(vote);
  if (resolution.mode == QueryMode::kSeal) return;
  resolution.is_backup = true;
  if (resolution.waiter_priority != kNoWaiterPriority) return start_sealing(resolution);
  resolution.mode = QueryMode::kSeal;
  resolution.is_started = false;
  resolution.round_count = 0;
  const auto round_trip_count = static_cast<int>(std::bit_width(index) * participants.size());
  schedule_round(resolution,
                 context_.scheduler.get_time() + round_trip_count * get_round_trip_time());
}

void Resolver::handle_vote_event(const VoteEvent& event) {
  if (event.waiter_priority) {
    handle_blocked_waiter(*event.vote, *event.waiter_priority);
  } else if (event.vote != nullptr) {
    schedule_sweep();
  }
}

void Resolver::schedule_sweep() {
  if (!sweep_timer_.is_pending())
    sweep_timer_.start_after(kSweepInterval, [this] { sweep_votes(); });
}

void Resolver::handle_blocked_waiter(Request& vote, const Priority& waiter_priority) {
  Resolution& resolution = get_resolution(vote);
  if (vote.prepare.await_persistence) notify_client(resolution);
  if (waiter_priority >= resolution.waiter_priority) return;
  resolution.waiter_priority = waiter_priority;
  // Every deadlock has a waiter that is older than its holder.
  const TimePoint deadline =
      waiter_priority < vote.priority
          ? vote.stage_time + get_round_trip_time()
          : std::max(vote.stage_time + 2 * get_round_trip_time(),
                     std::min(get_arrival_deadline(vote), vote.stage_time + kMaxFirstPollDelay));
  if (!resolution.timer.is_pending() || deadline < resolution.timer.get_deadline()) {
    schedule_round(resolution, deadline);
  }
}

bool Resolver::apply_decision(Request& vote, const Decision& decision) {
  const AttemptId attempt_id = vote.get_id();
  const Lsn vote_lsn = vote.vote_lsn;
  if (!executor_.apply_decision(vote, decision)) return false;
  remove_resolution(attempt_id, vote_lsn);
  return true;
}

void Resolver::abort_request(Request& request, bool is_revocation) {
  remove_resolution(request.get_id(), request.vote_lsn);
  executor_.abort_request(request, is_revocation);
}

void Resolver::remove_resolution(const AttemptId& attempt_id, Lsn vote_lsn) {
  if (resolutions_.erase(attempt_id) > 0) replication_waiters_.erase(vote_lsn);
}

void Resolver::abort_lost_votes() {
  for (const AttemptId& attempt_id : executor_.get_requests().get_attempt_ids()) {
    Request& request = *executor_.get_requests().find_request(attempt_id);
    if (request.stage == Request::Stage::kVoted &&
        context_.get_durability().is_lost(request.vector)) {
      abort_request(request);
    }
  }
  for (const auto& [attempt_id, resolution] : resolutions_) {
    if (predates_forced_recovery(resolution->vote, context_.state.get_failure_log())) {
      start_sealing(*resolution);
    }
  }
}

void Resolver::handle_log_progress() {
  while (!replication_waiters_.empty() &&
         replication_waiters_.begin()->first <= context_.log.get_replicated_lsn()) {
    Resolution& resolution = *resolutions_.at(replication_waiters_.begin()->second);
    replication_waiters_.erase(replication_waiters_.begin());
    if (!resolution.is_started) run_round(resolution);
  }
}

void Resolver::sweep_votes() {
  const TimePoint now = context_.scheduler.get_time();
  for (Request* vote : executor_.get_requests().list_requests(Request::Stage::kVoted)) {
    Request& request = *vote;
    if (resolutions_.contains(request.get_id())) continue;
    schedule_sweep();
    if (now >= get_arrival_deadline(request) + kSweepInterval +
                   kSweepDecisionTimeCount * decision_time_.get_value()) {
      // One resolver is enough, and all at once would send a quadratic number of queries.
      const size_t index = *find_participant(request.prepare.participants, context_.node_id);
      schedule_round(get_resolution(request),
                     now + static_cast<int>(index) * get_round_trip_time());
    }
  }
}

void Resolver::notify_client(Resolution& resolution) {
  if (std::exchange(resolution.is_client_notified, true)) return;
  const Request& vote = resolution.vote;
  replies_.expedite_vote(vote.get_id(), find_point_lsn(vote.vector, context_.node_id));
  if (InboundConnection* connection = find_connection(connections_, vote.token)) {
    connection->get_channel().send(Blocking{vote.get_id().sequence});
  }
}

void Resolver::schedule_round(Resolution& resolution, TimePoint deadline) {
  resolution.timer.start_at(deadline, [this, &resolution] {
    run_round(resolution);
    check_for_stall(resolution.vote);
  });
}

// Uses the decision time without the limit of get_round_trip_time, since overload is no stall.
void Resolver::check_for_stall(Request& vote) {
  if (!vote.is_stalled && has_stalled(vote.hold_time, decision_time_.get_value())) {
    executor_.handle_stalled_vote(vote);
  }
}

bool Resolver::has_stalled(TimePoint progress_time, Duration round_trip_time) const {
  return context_.scheduler.get_time() - progress_time >=
         kMinStallTime + kStallRoundTripCount * round_trip_time;
}

void Resolver::start_sealing(Resolution& resolution) {
  resolution.mode = QueryMode::kSeal;
  resolution.is_started = false;
  resolution.round_count = 0;
  run_round(resolution);
}

void Resolver::run_round(Resolution& resolution) {
  Request& vote = resolution.vote;
  const ParticipantList& participants = vote.prepare.participants;
  const bool is_from_sweep =
      resolution.mode == QueryMode::kPoll && resolution.waiter_priority == kNoWaiterPriority;
  const Duration interval =
      double_duration(2 * get_round_trip_time(), resolution.round_count++,
                      is_from_sweep ? kMaxSweepRoundInterval : kMaxRoundInterval);
  const TimePoint next_time = context_.scheduler.get_time() + interval;
  schedule_round(resolution, awaits_arrival(resolution)
                                 ? std::min(next_time, get_arrival_deadline(vote))
                                 : next_time);
  if (!vote.blocked_owners.empty()) notify_client(resolution);

  const bool is_repeat = resolution.is_started;
  if (!resolution.is_started) {
    // The local vote counts only once it is replicated (S12).
    if (vote.vote_lsn > context_.log.get_replicated_lsn()) {
      replication_waiters_.emplace(vote.vote_lsn, vote.get_id());
      context_.log.request_replication(vote.vote_lsn);
      return;
    }
    resolution.is_started = true;
    if (!resolution.start_time) resolution.start_time = context_.scheduler.get_time();
    if (resolution.mode == QueryMode::kSeal && is_rule_enabled(SafetyRule::kVoteSealing)) {
      vote.is_sealed = true;
    }
    resolution.tally.reset(vote.get_id(), participants.size());
    Reply local_vote{.verdict = Verdict::kYes};
    fill_vote_reply(vote, context_.node_id, false, local_vote);
    add_to_tally(resolution, *find_participant(participants, context_.node_id), local_vote);
  }
  for (size_t index = 0; index < participants.size(); ++index) {
    if (resolution.tally.has_vote(index)) continue;
    NodeLink& link = links_.get_link(participants[index].node_id);
    const bool is_silent = link.get_silence() > Duration::zero();
    if (link.accepts_queries() && !(is_repeat && is_silent)) send_query(resolution, index);
    if (!link.is_ready() && !is_urgent(resolution)) {
      link.open_if_closed();
    } else if (!link.is_ready() || is_repeat) {
      link.probe_primary();
    }
  }
}

// On a slow cluster the sweep reaches every vote, and its handshakes would slow it further.
bool Resolver::is_urgent(const Resolution& resolution) {
  return (resolution.mode == QueryMode::kSeal && !resolution.is_backup) ||
         !resolution.vote.blocked_owners.empty();
}

bool Resolver::awaits_arrival(const Resolution& resolution) const {
  return resolution.mode == QueryMode::kPoll &&
         resolution.waiter_priority > resolution.vote.priority &&
         context_.scheduler.get_time() < get_arrival_deadline(resolution.vote);
}

void Resolver::send_query(const Resolution& resolution, size_t participant_index) {
  const ParticipantToken& participant = resolution.vote.prepare.participants[participant_index];
  links_.get_link(participant.node_id)
      .send(Query{resolution.vote.get_id(), participant.token, resolution.mode,
                  resolution.waiter_priority, awaits_arrival(resolution)});
}

void Resolver::handle_new_link(NodeId node_id) {
  for (const auto& [attempt_id, resolution] : resolutions_) {
    const auto index = find_participant(resolution->vote.prepare.participants, node_id);
    if (index && resolution->is_started && !resolution->tally.has_vote(*index)) {
      send_query(*resolution, *index);
    }
  }
}

void Resolver::probe_for_sealing() {
  for (const auto& [attempt_id, resolution] : resolutions_) {
    if (resolution->mode != QueryMode::kSeal || !resolution->is_started || !is_urgent(*resolution))
      continue;
    const ParticipantList& participants = resolution->vote.prepare.participants;
    for (size_t index = 0; index < participants.size(); ++index) {
      NodeLink& link = links_.get_link(participants[index].node_id);
      if (!resolution->tally.has_vote(index) && !link.is_ready()) link.probe_primary();
    }
  }
}

void Resolver::handle_reply(NodeId node_id, const Reply& reply) {
  const auto found = resolutions_.find(reply.attempt_id);
  if (found == resolutions_.end() || !found->second->is_started) return;
  Resolution& resolution = *found->second;
  const auto index = find_participant(resolution.vote.prepare.participants, node_id);
  if (reply.verdict == Verdict::kAborted ||
      (reply.verdict == Verdict::kUnknown && !resolution.vote.prepare.is_update)) {
    return finish_resolution(resolution, Decision{.attempt_id = reply.attempt_id});
  }
  const bool is_polling = resolution.mode == QueryMode::kPoll;
  const bool is_final = reply.verdict == Verdict::kCommitted;
  const FailureLog& failure_log = context_.state.get_failure_log();
  const bool is_forced = !is_final && predates_forced_recovery(resolution.vote, failure_log);
  const bool counts = is_forced ? is_current_unknown_verdict(reply, failure_log)
                                : is_final || reply.verdict == Verdict::kSealed ||
                                      (reply.verdict == Verdict::kYes && is_polling);
  if (!index || !counts || !add_to_tally(resolution, *index, reply) ||
      !resolution.tally.is_complete()) {
    return;
  }
  if (is_forced &&
      !may_commit_forced_vote(resolution.vote, resolution.tally.get_decision(), failure_log)) {
    return finish_resolution(resolution, Decision{.attempt_id = reply.attempt_id});
  }
  if (is_polling && !is_final && resolution.vote.prepare.is_update) {
    return start_sealing(resolution);
  }
  finish_resolution(resolution, Decision(resolution.tally.get_decision()));
}

// Destroys `resolution`. A participant that misses the decision resolves the attempt itself.
void Resolver::finish_resolution(Resolution& resolution, const Decision& decision) {
  for (const ParticipantToken& participant : resolution.vote.prepare.participants) {
    if (participant.node_id == context_.node_id) continue;
    NodeLink& link = links_.get_link(participant.node_id);
    if (link.is_ready()) link.send(decision);
  }
  ++context_.statistics.resolution_count;
  const TimePoint now = context_.scheduler.get_time();
  context_.statistics.resolution_latency.add_sample(now - resolution.start_time.value_or(now));
  abort_waiters_of_silent_client(resolution.vote.token);
  resolution.vote.is_resolved = true;
  if (!apply_decision(resolution.vote, decision)) {
    // The prepares refer to allocations that no vote has. Every participant that holds such a
    // reference aborts; only a client that bypasses the library can send one.
    abort_request(resolution.vote);
  }
}

// Call this when the participants have resolved an attempt of the connection. Each further prepare
// of a silent client would take its locks and need a resolution too. A running client repeats them.
void Resolver::abort_waiters_of_silent_client(Token token) {
  InboundConnection* connection = find_connection(connections_, token);
  if (connection == nullptr) return;
  const TimePoint now = context_.scheduler.get_time();
  if (connection->resolution_time < connection->last_message_time)
    connection->resolution_time = now;
  if (!has_stalled(connection->resolution_time, decision_time_.get_value())) return;
  connection->resolution_time = now;
  for (Request* request :
       executor_.get_requests().list_client_requests(connection->get_client_id())) {
    if (request->stage == Request::Stage::kAwaitingLocks && request->is_distributed()) {
      executor_.reply_abort(*request);
    }
  }
}

bool Resolver::handle_decision(InboundConnection& connection, Decision& decision) {
  if (connection.is_client() && decision.attempt_id.client_id != connection.get_client_id()) {
    return false;
  }
  Request* request = executor_.get_requests().find_request(decision.attempt_id);
  if (request == nullptr) return true;
  if (request->stage != Request::Stage::kVoted) {
    abort_request(*request);
    return true;
  }
  if (decision.is_commit && predates_forced_recovery(*request, context_.state.get_failure_log())) {
    resolve_orphan(decision.attempt_id);
    return true;
  }
  if (connection.is_client()) {
    Admission& admission = executor_.get_admission();
    if (!admission.add_unproven_votes(*request, decision) ||
        !admission.check_client_points(decision.vector)) {
      resolve_orphan(decision.attempt_id);
      return true;
    }
    const Duration sample = std::min(context_.scheduler.get_time() - request->stage_time,
                                     4 * decision_time_.get_value());
    decision_time_.add_sample(std::clamp(sample, kMinRoundTripTime, kMaxDecisionTime));
  } else {
    abort_waiters_of_silent_client(request->token);
    request->is_resolved = true;
  }
  return apply_decision(*request, decision);
}

bool Resolver::handle_query(InboundConnection& connection, const Query& query) {
  // Only a primary of at least the token's ballot knows that there is no vote (S1).
  if (get_lsn_ballot(query.token) > context_.log.get_ballot() || query.mode > QueryMode::kRevoke ||
      connection.is_client() != (query.mode == QueryMode::kRevoke) ||
      (connection.is_client() && query.attempt_id.client_id != connection.get_client_id())) {
    return false;
  }
  if (Request* request = executor_.get_requests().find_request(query.attempt_id)) {
    const bool has_voted = request->stage == Request::Stage::kVoted;
    if (has_voted && (query.mode != QueryMode::kRevoke || request->is_sealed)) {
      answer_for_vote(connection.get_token(), *request, query.mode);
      // The vote cannot leave this node, and only the client can release the other nodes' locks.
      if (query.mode == QueryMode::kPoll && query.waiter_priority != kNoWaiterPriority &&
          request->vote_lsn > context_.log.get_replicated_lsn() && !context_.log.has_quorum()) {
        replies_.send_reply(request->token,
                            replies_.create_reply(query.attempt_id, Verdict::kWaiting));
      }
      return true;
    }
    if (!has_voted && may_keep_waiting(*request, query)) {
      // Its locks on another node block a request, so it leaves the RequestScheduler's queue.
      if (request->stage == Request::Stage::kQueued && query.waiter_priority != kNoWaiterPriority) {
        executor_.resume_request(*request);
      }
      replies_.send_reply(connection.get_token(),
                          replies_.create_reply(query.attempt_id, Verdict::kWaiting));
      return true;
    }
    ++(has_voted ? context_.statistics.revocation_count : context_.statistics.forced_abort_count);
    abort_request(*request, has_voted);
  }
  answer_for_outcome(connection, query);
  return true;
}

// While the attempt blocks nobody, its prepare may take any time on a connection that delivers
// input.
bool Resolver::may_await_prepare(const Query& query) const {
  const InboundConnection* connection = find_connection(connections_, query.token);
  if (query.mode != QueryMode::kPoll || connection == nullptr ||
      !connection->may_admit_sequence(query.attempt_id.sequence)) {
    return false;
  }
  return query.is_before_arrival_deadline ||
         (query.waiter_priority == kNoWaiterPriority && connection->is_receiving_large_message() &&
          context_.scheduler.get_time() - connection->last_message_time < kMaxArrivalTimeout);
}

bool Resolver::may_keep_waiting(const Request& request, const Query& query) const {
  // The arrival timeout doubles with each abort, so it outgrows every holder that makes progress,
  // but not one that is in doubt.
  const LockOwner* holder = find_root_holder(request);
  if (query.is_before_arrival_deadline &&
      (holder == nullptr || !holder->is_stalled ||
       context_.scheduler.get_time() - holder->hold_time < get_arrival_timeout(request))) {
    return true;
  }
  if (query.mode != QueryMode::kPoll || request.priority > query.waiter_priority) return false;
  if (request.stage == Request::Stage::kQueued) return true;
  // The client can wait for the points instead, without the locks that block the waiter. This
  // starves no attempt: a younger waiter polls only after the arrival timeout, which doubles.
  if (request.stage == Request::Stage::kAwaitingPoints &&
      request.prepare.reservation_step != ReservationStep::kUse) {
    return false;
  }
  // Its queue has no holder, and continues in the next pass.
  if (holder == nullptr && request.stage == Request::Stage::kAwaitingLocks) return true;
  const TimePoint progress_time = holder != nullptr ? holder->hold_time : request.stage_time;
  return !has_stalled(progress_time, get_round_trip_time());
}

void Resolver::answer_for_vote(Token token, Request& vote, QueryMode mode) {
  if (mode == QueryMode::kSeal && is_rule_enabled(SafetyRule::kVoteSealing)) vote.is_sealed = true;
  const Verdict verdict =
      vote.is_sealed || mode == QueryMode::kSeal ? Verdict::kSealed : Verdict::kYes;
  auto reply = replies_.create_reply(vote.get_id(), verdict);
  fill_vote_reply(vote, context_.node_id, mode == QueryMode::kRevoke, *reply);
  if (predates_forced_recovery(vote, context_.state.get_failure_log())) {
    vote.is_sealed = true;
    set_unknown_verdict(context_.node_id, context_.state.get_failure_log(), *reply);
  }
  replies_.send_reply(token, std::move(reply),
                      {.await_submission = mode == QueryMode::kRevoke && !vote.is_durable()});
}

// The attempt has no request here: it has finished, or its prepare has not arrived.
void Resolver::answer_for_outcome(InboundConnection& connection, const Query& query) {
  const OutcomeTable& outcomes = context_.state.get_outcomes();
  const FailureLog& failure_log = context_.state.get_failure_log();
  const AttemptId& attempt_id = query.attempt_id;
  auto reply = replies_.create_reply(attempt_id, Verdict::kAborted);
  ReplyCondition condition{.await_submission = connection.is_client()};
  if (auto outcome = connection.is_client() ? outcomes.find_client_outcome(attempt_id)
                                            : outcomes.find_peer_outcome(attempt_id)) {
    reply->verdict = Verdict::kCommitted;
    reply->votes = std::move(outcome->votes);
    reply->data = outcome->reads;
    // The votes no longer imply the commit, so it must not be lost once another node has followed
    // it.
    if (predates_forced_recovery(reply->votes, failure_log)) {
      condition.persisted_lsn = outcome->commit_lsn;
    }
    if (has_logged_votes(*reply)) {
      // The commit no longer lists its persisted points.
      if (is_rule_enabled(SafetyRule::kSharedPoints)) {
        writer_.merge_unpersisted_watermarks(reply->watermarks);
      }
      for (const VoteSummary& vote : reply->votes) {
        merge_watermark(context_.prove_watermark(vote.node_id), reply->watermarks);
      }
    }
    if (const auto* commit =
            context_.state.get_speculative_commits().find_commit(outcome->commit_lsn)) {
      reply->vector = commit->remote_points;
      if (connection.is_client()) writer_.age_unsubmitted_points(reply->vector, {});
    }
    context_.get_durability().merge_point(context_.make_local_point(outcome->local_lsn),
                                          reply->vector);
  } else if (connection.is_client() &&
             outcomes.may_have_expired(attempt_id.client_id, query.token)) {
    reply->verdict = Verdict::kUnknown;
  } else if (predates_forced_recovery(context_.node_id, query.token, failure_log)) {
    set_unknown_verdict(context_.node_id, failure_log, *reply);
  } else if (may_await_prepare(query)) {
    reply->verdict = Verdict::kWaiting;
  } else {
    InboundConnection* prepare_connection = find_connection(connections_, query.token);
    if (prepare_connection != nullptr && prepare_connection->is_client() &&
        prepare_connection->get_client_id() == attempt_id.client_id &&
        is_rule_enabled(SafetyRule::kForcedAbortFence)) {
      prepare_connection->forbid_sequence(attempt_id.sequence);
    }
    if (is_rule_enabled(SafetyRule::kPersistedRevocation)) {
      condition.persisted_lsn = writer_.find_revocation_lsn(attempt_id);
    }
  }
  replies_.send_reply(connection.get_token(), std::move(reply), condition);
}

}  // namespace minitx
