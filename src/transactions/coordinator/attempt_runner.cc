#include "coordinator/attempt_runner.h"

#include <algorithm>

#include "base/errors.h"
#include "coordinator/attempt_timing.h"
#include "coordinator/reservation_steps.h"
#include "protocol/data_loss.h"

namespace minitx {
namespace {

// Per node. Later attempts are unlikely to have reached a node that has not answered this many.
constexpr size_t kMaxRepeatedAbortCount = 4096;
using Stage = Transaction::Stage;

constexpr Duration kSilenceCheckInterval = 5ms;
constexpr Duration kMaxSilenceCheckInterval = 100ms;
// The arrival timeout, which doubles up to 2 s, outgrows any shorter transfer.
constexpr Duration kMinSlowArrivalTime = 500ms;
// Replies also wait for locks and syncs, which say nothing about the node's liveness.
constexpr Duration kMaxResponseTimeSample = 25ms;

// Outcomes of this total size are confirmed at once, and not only with a later prepare.
constexpr uint64_t kEagerConfirmationBytes = 16384;
// Outcomes of this total size are confirmed after a delay, so that idle clients occupy hardly any
// of a node's retained bytes.
constexpr uint64_t kDelayedConfirmationBytes = 1024;
constexpr Duration kConfirmationDelay = 250ms;
// What an outcome counts besides its reads and allocations.
constexpr uint64_t kOutcomeOverheadBytes = 32;

Status make_malformed_reply_error(const Transaction& transaction, StatusCode code) {
  return make_error(code, "a reply does not match the items: transaction_id={}", transaction.id);
}

// Precondition: `transaction.send_time` is the current time.
uint32_t get_remaining_microseconds(const Transaction& transaction) {
  const int64_t count = (transaction.expiry_time - transaction.send_time) / 1us;
  return count > UINT32_MAX ? 0 : std::max<int64_t>(count, 1);
}

std::optional<NodeAddress> get_reservation_queue(const Reply& reply) {
  if (reply.reservation_queues.empty()) return std::nullopt;
  return reply.reservation_queues.front();
}

Status make_contention_error(const Transaction& transaction) {
  const NodeAddress& queue = transaction.reservation.queue;
  return make_error(StatusCode::kTimeout, "waiting for a contended range: node_id={} offset={}",
                    queue.node_id, queue.offset);
}

Status make_divergence_error(const Transaction& transaction) {
  return make_error(StatusCode::kOutcomeUnknown,
                    "the minitransaction depends on a node that has served from two diverged sets "
                    "of data directories, and may stay committed on some nodes: transaction_id={}",
                    transaction.id);
}

// No node undoes the dependents of a lost point that is ambiguous.
bool requires_undo(const DependencyVector& vector, const DurabilityTable& durability) {
  return std::ranges::any_of(vector, [&](const Point& point) {
    return durability.get_failure_log().requires_undo(point.node_id, point.lsn);
  });
}

// A failure entry precedes the Welcome of its primary, so no prepare reaches an old disk that this
// client can expose (S14).
Status check_data_loss(const Transaction& transaction, const DurabilityTable& durability) {
  for (const auto& [node_id, lsn] : durability.get_data_losses()) {
    const auto shares = transaction.plan.get_shares();
    if (std::ranges::find(shares, node_id, &TransactionPlan::Share::node_id) != shares.end()) {
      if (has_unaccepted_reuse(durability.get_failure_log(), node_id)) {
        return make_error(StatusCode::kDataLoss,
                          "data loss: node {} has served from two diverged sets of data "
                          "directories; tell the operator, and connect again: reused_ballot={}",
                          node_id, durability.get_failure_log().get_reused_ballot(node_id));
      }
      return make_error(StatusCode::kDataLoss,
                        "data loss: node {} restarted on an old data directory, without durable "
                        "updates that this client has seen; the operator must return its current "
                        "disks, or run `minitx salvage`: persisted_lsn={:#x}",
                        node_id, lsn);
    }
  }
  return {};
}

}  // namespace

AttemptRunner::AttemptRunner(ClientId client_id, const DurabilityTable& durability,
                             NodeLinks& links, DurabilityAnnouncer& announcer, Scheduler& scheduler,
                             const std::function<void()>& on_wakeup)
    : client_id_(client_id),
      durability_(durability),
      links_(links),
      announcer_(announcer),
      scheduler_(scheduler),
      on_wakeup_(on_wakeup),
      gate_(durability, links, scheduler, on_wakeup) {}

void AttemptRunner::enable_ballot_checks(ClusterId cluster_id, Network& network) {
  cluster_id_ = cluster_id;
  ballot_check_network_ = &network;
}

Transaction* AttemptRunner::pop_finished_transaction() {
  while (finished_transactions_.empty()) {
    Transaction* transaction = gate_.pop_ready_transaction();
    if (transaction == nullptr) return nullptr;
    start_attempt(*transaction);
  }
  Transaction* transaction = finished_transactions_.front();
  finished_transactions_.pop_front();
  return transaction;
}

void AttemptRunner::start_attempt(Transaction& transaction) {
  transaction.stage = Stage::kIdle;
  if (Status status = check_data_loss(transaction, durability_); !status.ok()) {
    return fail_transaction(transaction, std::move(status));
  }
  if (durability_.is_lost(transaction.session_vector)) {
    return fail_transaction(
        transaction, make_error(StatusCode::kRollback,
                                "the session was rolled back: transaction_id={} failure_epoch={}",
                                transaction.id, durability_.get_failure_log().get_epoch()));
  }
  if (transaction.is_expiring) {
    return fail_transaction(
        transaction,
        make_error(StatusCode::kAborted, "not committed within the timeout: transaction_id={}: {}",
                   transaction.id, transaction.last_error.message()));
  }
  if (gate_.admit_transaction(transaction)) send_prepares(transaction);
}

AttemptRunner::NodeTraffic& AttemptRunner::get_traffic(NodeId node_id) {
  // A dependency can name a node that the membership lacks.
  if (node_id >= traffic_.size()) {
    traffic_.resize(std::max<size_t>(node_id + 1, links_.get_nodes().size()));
  }
  return traffic_[node_id];
}

void AttemptRunner::send_prepares(Transaction& transaction) {
  const std::span<const TransactionPlan::Share> shares = transaction.plan.get_shares();
  transaction.stage = Stage::kVoting;
  // A step without items only waits in a queue.
  if (!transaction.deferred_plan || transaction.plan.get_total_bytes() > 0)
    ++transaction.attempt_count;
  transaction.sequence = next_sequence_++;
  transaction.send_time = scheduler_.get_time();
  transaction.tally.reset({client_id_, transaction.sequence}, shares.size());
  transaction.share_states.assign(shares.size(), {});
  transaction.read_data.assign(shares.size(), {});
  transaction.participants.clear();
  for (const TransactionPlan::Share& share : shares) {
    transaction.participants.push_back({share.node_id, links_.get_link(share.node_id).get_token()});
  }
  durability_.prune_vector(transaction.session_vector);
  attempts_.emplace(transaction.sequence, &transaction);

  prepare_.sequence = transaction.sequence;
  prepare_.start_time = transaction.start_time;
  prepare_.is_update = transaction.plan.is_update();
  // Read locks and contended locks are not worth holding across a sync: the client can wait for it
  // afterwards.
  const ReservationStep step = transaction.reservation.step;
  prepare_.await_persistence =
      transaction.ack == Acknowledgment::kDurable && !transaction.deferred_plan &&
      ((prepare_.is_update && step == ReservationStep::kNone) || shares.size() == 1);
  prepare_.arrival_timeout_us = get_arrival_timeout(transaction) / 1us;
  prepare_.may_defer = should_defer_prepares(transaction);
  prepare_.reservation_step = step;
  const TransactionPlan& own_plan =
      transaction.deferred_plan ? *transaction.deferred_plan : transaction.plan;
  prepare_.has_read_only_retry =
      is_queued_step(step) && !modifies_compared_range(own_plan.get_transaction());
  prepare_.reserves_only_queue_range =
      is_queued_step(step) && !prepare_.has_read_only_retry &&
      transaction.reservation.validated_address == transaction.reservation.queue;
  prepare_.has_read_only_retry |= prepare_.reserves_only_queue_range;
  prepare_.reservation_queue = transaction.reservation.queue;
  prepare_.timeout_us = get_remaining_microseconds(transaction);
  prepare_.participants = transaction.participants;
  prepare_.vector = transaction.session_vector;
  if (ballot_check_network_ != nullptr) start_ballot_check(transaction);
  for (const TransactionPlan::Share& share : shares) {
    get_traffic(share.node_id).voting_sequences.append_sequence(transaction.sequence);
    fill_confirmation(share.node_id, prepare_.confirmation);
    transaction.plan.fill_prepare(share, prepare_);
    NodeLink& link = links_.get_link(share.node_id);
    link.send(prepare_);
    link.expect_reply();
  }
  if (shares.empty()) conclude_if_decided(transaction);
}

void AttemptRunner::start_ballot_check(const Transaction& transaction) {
  prepare_.checked_incarnations.clear();
  if (prepare_.is_update || transaction.participants.size() != 1 ||
      prepare_.reservation_step != ReservationStep::kNone) {
    return;
  }
  const auto [node_id, token] = transaction.participants.front();
  const NodeConfig& node = links_.get_nodes()[node_id];
  const FailureEntry& entry = *durability_.get_failure_log().find_latest_entry(node_id);
  if (node.replicas.size() == 1 || entry.ballot != get_lsn_ballot(token)) return;
  std::unique_ptr<BallotChecker>& checker = get_traffic(node_id).ballot_checker;
  if (!checker) {
    checker =
        std::make_unique<BallotChecker>(cluster_id_, node_id, scheduler_, *ballot_check_network_,
                                        static_cast<BallotChecker::Observer&>(*this));
  }
  checker->start_check(transaction.sequence, node, entry, prepare_.checked_incarnations);
}

void AttemptRunner::handle_confirmed_reply(NodeId node_id, Reply& reply) {
  apply_reply(node_id, reply);
  on_wakeup_();
}

// The checker is suspended, so the primary confirms the next attempt.
void AttemptRunner::handle_unconfirmed_read(uint64_t sequence) {
  const auto found = attempts_.find(sequence);
  if (found == attempts_.end()) return;
  Transaction& transaction = *found->second;
  abort_attempt(transaction);
  retry_transaction(transaction,
                    {StatusCode::kAborted, "no follower confirmed the primary's ballot"});
  on_wakeup_();
}

// An attempt in resolution can stay open for as long as a node is down, so it is listed by itself
// and does not hold back `end_sequence`.
void AttemptRunner::fill_confirmation(NodeId node_id, Confirmation& confirmation) {
  const NodeTraffic& traffic = get_traffic(node_id);
  confirmation.end_sequence =
      traffic.voting_sequences.is_empty() ? next_sequence_ : traffic.voting_sequences.get_lowest();
  confirmation.open_sequences.assign(traffic.resolving_sequences.begin(),
                                     traffic.resolving_sequences.end());
}

// The threshold grows with the list of open attempts, which keeps the cost per outcome constant.
void AttemptRunner::confirm_if_due(NodeId node_id) {
  const NodeTraffic& traffic = get_traffic(node_id);
  const size_t open_count =
      traffic.voting_sequences.get_size() + traffic.resolving_sequences.size();
  if (traffic.unconfirmed_bytes >= kEagerConfirmationBytes + open_count * sizeof(uint64_t)) {
    return send_confirmation(node_id);
  }
  if (traffic.unconfirmed_bytes < kDelayedConfirmationBytes || confirmation_timer_.is_pending())
    return;
  confirmation_timer_.start_after(kConfirmationDelay, [this] {
    for (NodeId other_node_id = 0; other_node_id < traffic_.size(); ++other_node_id) {
      if (traffic_[other_node_id].unconfirmed_bytes >= kDelayedConfirmationBytes) {
        send_confirmation(other_node_id);
      }
    }
  });
}

// Unlike fill_confirmation, this lists the voting attempts too, since one can wait for a lock until
// its timeout.
void AttemptRunner::send_confirmation(NodeId node_id) {
  NodeTraffic& traffic = get_traffic(node_id);
  NodeLink& link = links_.get_link(node_id);
  if (!link.is_ready()) return;
  Confirmation confirmation{
      traffic.unconfirmed_end_sequence,
      traffic.voting_sequences.list_sequences(traffic.unconfirmed_end_sequence)};
  std::vector<uint64_t>& open_sequences = confirmation.open_sequences;
  open_sequences.insert(open_sequences.end(), traffic.resolving_sequences.begin(),
                        traffic.resolving_sequences.end());
  std::ranges::sort(open_sequences);
  link.send(confirmation);
  traffic.unconfirmed_bytes = 0;
}

void AttemptRunner::handle_reply(NodeId node_id, Reply& reply) {
  BallotChecker* checker =
      ballot_check_network_ == nullptr ? nullptr : get_traffic(node_id).ballot_checker.get();
  if (checker == nullptr || !checker->hold_reply(reply)) apply_reply(node_id, reply);
}

void AttemptRunner::apply_reply(NodeId node_id, Reply& reply) {
  const auto found = attempts_.find(reply.attempt_id.sequence);
  if (found == attempts_.end()) return;
  Transaction& transaction = *found->second;
  const std::optional<size_t> index = find_participant(transaction.participants, node_id);
  if (!index) return;
  if (NodeTraffic& traffic = get_traffic(node_id);
      transaction.sequence >= traffic.abort_end_sequence) {
    traffic.aborted_sequences.clear();
  }
  if (transaction.stage == Stage::kVoting) {
    links_.get_link(node_id).record_response_time(
        std::min(scheduler_.get_time() - transaction.send_time, kMaxResponseTimeSample));
  }
  switch (reply.verdict) {
    case Verdict::kYes:
    case Verdict::kSealed:
    case Verdict::kCommitted:
      return handle_vote(transaction, *index, reply);
    case Verdict::kFailed:
      abort_attempt(transaction, *index);
      return handle_failure(transaction, *index, reply);
    case Verdict::kRefused:
      abort_attempt(transaction, *index);
      return handle_refusal(transaction, reply);
    case Verdict::kAborted:
      // The node took this client for silent. That is no conflict, and needs no backoff.
      if (is_queued_step(transaction.reservation.step)) transaction.abort_count = 0;
      gate_.get_window().record_abort(transaction);
      abort_attempt(transaction, *index);
      return handle_abort(transaction, node_id, reply);
    case Verdict::kReserved:
      abort_attempt(transaction, *index);
      return handle_reserved_range(transaction, node_id, reply);
    case Verdict::kWaiting:
      // The node lacks a quorum, and the attempt blocks a request on another node.
      if (transaction.stage == Stage::kVoting) start_resolution(transaction);
      return;
    case Verdict::kReceived:
      transaction.share_states[*index].is_deferred = true;
      return run_deferred_prepares(transaction, *index);
    case Verdict::kUnknown:
      transaction.share_states[*index].has_expired = true;
      return conclude_if_decided(transaction);
    default:
      return;
  }
}

void AttemptRunner::handle_vote(Transaction& transaction, size_t participant_index, Reply& reply) {
  transaction.share_states[participant_index].has_read_data = true;
  transaction.read_data[participant_index].swap(reply.data);
  if (transaction.stage == Stage::kVoting || reply.verdict != Verdict::kYes) {
    transaction.tally.add_reply(participant_index, reply, durability_, [this](NodeId node_id) {
      return links_.get_link(node_id).get_proven_watermark();
    });
  }
  if (transaction.abort_count > 0) run_deferred_prepares(transaction, participant_index);
  conclude_if_decided(transaction);
}

// In Stage::kVoting, the link of each participant without a vote is ready.
void AttemptRunner::run_deferred_prepares(Transaction& transaction, size_t sender_index) {
  if (transaction.stage != Stage::kVoting) return;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.share_states[index].is_deferred && !transaction.tally.has_vote(index)) return;
  }
  // The slowest participant votes first, since its RunPrepare may queue behind other prepares.
  // On fast links, that would only make contending updates lock in different orders.
  const bool runs_only_sender =
      transaction.share_states[sender_index].is_deferred &&
      scheduler_.get_time() - transaction.send_time >= kMinSlowArrivalTime;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (runs_only_sender && index != sender_index) continue;
    if (!std::exchange(transaction.share_states[index].is_deferred, false) ||
        transaction.tally.has_vote(index)) {
      continue;
    }
    NodeLink& link = links_.get_link(transaction.participants[index].node_id);
    link.send(RunPrepare{transaction.sequence});
    link.expect_reply();
  }
}

void AttemptRunner::conclude_if_decided(Transaction& transaction) {
  Decision& decision = transaction.tally.get_decision();
  if (durability_.is_lost(decision.vector)) return check_for_loss(transaction);

  bool has_result = transaction.tally.is_complete();
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    const Transaction::ShareState& state = transaction.share_states[index];
    const bool needs_data =
        !state.has_read_data && transaction.plan.get_shares()[index].read_bytes > 0;
    if (transaction.tally.has_vote(index) && !needs_data) continue;
    if (!state.has_expired) return;
    has_result = false;
  }
  if (!has_result) {
    close_attempt(transaction, nullptr);
    return fail_transaction(
        transaction,
        make_error(StatusCode::kOutcomeUnknown,
                   "the outcome was dropped, because the client was disconnected for longer than "
                   "client_expiry: transaction_id={}",
                   transaction.id));
  }
  if (!transaction.plan.is_update() && has_failed_participant(transaction)) {
    abort_attempt(transaction);
    return retry_transaction(transaction, {StatusCode::kAborted, "a participant failed"});
  }

  gate_.get_window().record_commit(transaction);
  close_attempt(transaction, &decision);
  if (transaction.plan.is_update()) announcer_.add_commit(decision);
  transaction.result = {};
  transaction.vector = decision.vector;
  if (!transaction.plan.fill_success({transaction.read_data.data(), transaction.read_data.size()},
                                     decision.votes, transaction.result)) {
    return fail_transaction(transaction,
                            make_malformed_reply_error(transaction, StatusCode::kOutcomeUnknown));
  }
  finish_transaction(transaction);
}

// A new primary does not have the read locks of the old one (S6).
bool AttemptRunner::has_failed_participant(const Transaction& transaction) const {
  if (transaction.participants.size() == 1 || !is_rule_enabled(SafetyRule::kReadFailoverCheck)) {
    return false;
  }
  return std::any_of(transaction.participants.begin(), transaction.participants.end(),
                     [this](const ParticipantToken& participant) {
                       const FailureEntry* entry =
                           durability_.get_failure_log().find_latest_entry(participant.node_id);
                       return entry->ballot > get_lsn_ballot(participant.token);
                     });
}

void AttemptRunner::handle_failure(Transaction& transaction, size_t participant_index,
                                   const Reply& reply) {
  transaction.result = {};
  transaction.vector = reply.vector;
  transaction.reservation.recent_queue = get_reservation_queue(reply);
  if (!transaction.plan.fill_failure(transaction.plan.get_shares()[participant_index], reply,
                                     transaction.result)) {
    return fail_transaction(transaction,
                            make_malformed_reply_error(transaction, StatusCode::kAborted));
  }
  finish_transaction(transaction);
}

void AttemptRunner::handle_reserved_range(Transaction& transaction, NodeId node_id,
                                          const Reply& reply) {
  const std::optional<uint64_t> offset = decode<uint64_t>(reply.data);
  if (!offset || !transaction.plan.is_update()) {
    return fail_transaction(transaction,
                            make_malformed_reply_error(transaction, StatusCode::kAborted));
  }
  transaction.reservation.recent_queue = get_reservation_queue(reply);
  transaction.reservation.validated_address.reset();
  request_reservation(transaction, choose_queue(transaction, {node_id, *offset}));
  retry_transaction(transaction, make_contention_error(transaction));
}

void AttemptRunner::handle_abort(Transaction& transaction, NodeId node_id, const Reply& reply) {
  if (transaction.is_expiring) return start_attempt(transaction);
  if (reply.vector.empty()) {
    return retry_transaction(transaction,
                             make_error(StatusCode::kAborted, "aborted by node_id={}", node_id),
                             draw_abort_backoff(transaction, scheduler_));
  }
  transaction.last_error =
      make_error(StatusCode::kTimeout, "a dependency is not persisted: awaited_node_id={}",
                 reply.vector.front().node_id);
  transaction.vector = reply.vector;
  links_.watch_points(transaction.vector);
  gate_.await_points(transaction);
}

void AttemptRunner::handle_refusal(Transaction& transaction, const Reply& reply) {
  // The client has validated the items, so a node that rejects one has yet to learn of its
  // enlargement.
  if (reply.refusal_code == StatusCode::kUnavailable ||
      reply.refusal_code == StatusCode::kInvalidArgument) {
    return retry_transaction(transaction, {reply.refusal_code, reply.data},
                             draw_refusal_backoff(transaction, scheduler_));
  }
  fail_transaction(transaction, {StatusCode::kAborted, reply.data});
}

void AttemptRunner::check_for_loss(Transaction& transaction) {
  // This client's proof stops the node, so the link may never open.
  if (transaction.stage == Stage::kAwaitingLink &&
      !check_data_loss(transaction, durability_).ok()) {
    gate_.cancel_wait(transaction);
    return start_attempt(transaction);
  }
  if (transaction.stage == Stage::kAwaitingPoints) {
    gate_.cancel_wait(transaction);
    return gate_.await_points(transaction);
  }
  const bool has_attempt =
      transaction.stage == Stage::kVoting || transaction.stage == Stage::kResolving;
  if (!has_attempt) return;
  const DependencyVector& vector = transaction.tally.get_decision().vector;
  if (!durability_.is_lost(vector) && !durability_.is_lost(transaction.session_vector)) return;
  if (transaction.plan.is_update() && !requires_undo(vector, durability_) &&
      !requires_undo(transaction.session_vector, durability_)) {
    close_attempt(transaction, nullptr);
    return fail_transaction(transaction, make_divergence_error(transaction));
  }
  abort_attempt(transaction);
  retry_transaction(transaction, {StatusCode::kAborted, "a crash lost the attempt"});
}

void AttemptRunner::handle_lost_result(Transaction& transaction) {
  if (transaction.plan.is_update() && transaction.result.committed &&
      !requires_undo(transaction.vector, durability_)) {
    return fail_transaction(transaction, make_divergence_error(transaction));
  }
  retry_transaction(transaction, {StatusCode::kAborted, "a crash lost the attempt"});
}

void AttemptRunner::close_attempt(Transaction& transaction, Decision* decision,
                                  size_t skipped_index) {
  attempts_.erase(transaction.sequence);
  gate_.get_window().release_attempt(transaction);
  transaction.stage_timer.cancel();
  const bool is_resolving = std::exchange(transaction.stage, Stage::kIdle) == Stage::kResolving;
  // With one participant, only a prepare that is still queued needs to hear of an abort.
  const bool is_announced =
      decision != nullptr && (transaction.participants.size() > 1 || !decision->is_commit);
  uint64_t outcome_bytes = kOutcomeOverheadBytes;
  for (const VoteSummary& vote : transaction.tally.get_decision().votes) {
    outcome_bytes += vote.allocations.size() * sizeof(uint64_t);
  }
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    const TransactionPlan::Share& share = transaction.plan.get_shares()[index];
    NodeTraffic& traffic = get_traffic(share.node_id);
    if (is_resolving) {
      traffic.resolving_sequences.erase(transaction.sequence);
    } else {
      traffic.voting_sequences.erase_sequence(transaction.sequence);
    }
    NodeLink& link = links_.get_link(share.node_id);
    if (index == skipped_index) continue;
    if (is_announced && link.is_ready()) link.send_with_watermarks(*decision);
    if (!transaction.plan.is_update()) continue;
    if (is_resolving && is_announced && !decision->is_commit &&
        transaction.participants.size() > 1 &&
        traffic.aborted_sequences.size() < kMaxRepeatedAbortCount) {
      traffic.aborted_sequences.push_back(transaction.sequence);
      traffic.abort_end_sequence = next_sequence_;
    }
    traffic.unconfirmed_bytes += outcome_bytes + share.read_bytes;
    traffic.unconfirmed_end_sequence =
        std::max(traffic.unconfirmed_end_sequence, transaction.sequence + 1);
    confirm_if_due(share.node_id);
  }
}

void AttemptRunner::abort_attempt(Transaction& transaction, size_t skipped_index) {
  Decision decision{.attempt_id = {client_id_, transaction.sequence}};
  close_attempt(transaction, &decision, skipped_index);
}

void AttemptRunner::retry_transaction(Transaction& transaction, Status reason, Duration backoff) {
  transaction.last_error = std::move(reason);
  if (backoff == Duration::zero() || transaction.is_expiring) return start_attempt(transaction);
  gate_.await_backoff(transaction, backoff);
}

void AttemptRunner::fail_transaction(Transaction& transaction, Status status) {
  transaction.stage = Stage::kIdle;
  transaction.result = {.status = std::move(status)};
  finish_transaction(transaction);
}

void AttemptRunner::finish_transaction(Transaction& transaction) {
  if (advance_reservation(transaction)) return start_attempt(transaction);
  finished_transactions_.push_back(&transaction);
}

void AttemptRunner::expire_transaction(Transaction& transaction) {
  transaction.is_expiring = true;
  if (transaction.stage == Stage::kVoting) {
    probe_missing_participants(transaction);
    size_t missing_index = transaction.participants.size() - 1;
    while (missing_index > 0 && transaction.tally.has_vote(missing_index)) --missing_index;
    transaction.last_error = make_error(StatusCode::kTimeout, "no reply from node_id={}",
                                        transaction.participants[missing_index].node_id);
    if (is_queued_step(transaction.reservation.step)) {
      transaction.last_error = make_contention_error(transaction);
    }
    return start_resolution(transaction);
  }
  if (gate_.cancel_wait(transaction)) start_attempt(transaction);
}

// Precondition: the transaction is in Stage::kVoting.
void AttemptRunner::start_resolution(Transaction& transaction) {
  if (!transaction.plan.is_update()) {
    abort_attempt(transaction);
    return start_attempt(transaction);
  }
  transaction.stage = Stage::kResolving;
  gate_.get_window().release_attempt(transaction);
  transaction.stage_timer.cancel();
  transaction.tally.reset({client_id_, transaction.sequence}, transaction.participants.size());
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    NodeTraffic& traffic = get_traffic(transaction.participants[index].node_id);
    traffic.voting_sequences.erase_sequence(transaction.sequence);
    traffic.resolving_sequences.insert(transaction.sequence);
    send_revocation(transaction, index);
  }
}

void AttemptRunner::send_revocation(const Transaction& transaction, size_t participant_index) {
  const ParticipantToken& participant = transaction.participants[participant_index];
  NodeLink& link = links_.get_link(participant.node_id);
  if (link.accepts_queries()) {
    link.send(Query{{client_id_, transaction.sequence}, participant.token, QueryMode::kRevoke, {}});
  }
  link.probe_primary();
}

void AttemptRunner::handle_blocking(uint64_t sequence) {
  const auto found = attempts_.find(sequence);
  if (found == attempts_.end()) return;
  Transaction& transaction = *found->second;
  if (transaction.stage != Stage::kVoting || transaction.stage_timer.is_pending()) return;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (transaction.ack == Acknowledgment::kDurable && !transaction.tally.has_vote(index)) {
      links_.get_link(transaction.participants[index].node_id).send(ExpediteVote{sequence});
    }
  }
  schedule_silence_check(transaction, kSilenceCheckInterval);
}

void AttemptRunner::schedule_silence_check(Transaction& transaction, Duration delay) {
  transaction.stage_timer.start_after(delay, [this, &transaction] {
    check_silent_participants(transaction);
    on_wakeup_();
  });
}

void AttemptRunner::check_silent_participants(Transaction& transaction) {
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.tally.has_vote(index) &&
        links_.get_link(transaction.participants[index].node_id)
            .is_unresponsive(kMinParticipantSilence)) {
      return start_resolution(transaction);
    }
  }
  probe_missing_participants(transaction);
  const Duration age = scheduler_.get_time() - transaction.send_time;
  schedule_silence_check(transaction,
                         std::clamp(age / 4, kSilenceCheckInterval, kMaxSilenceCheckInterval));
}

void AttemptRunner::probe_missing_participants(const Transaction& transaction) {
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.tally.has_vote(index)) {
      links_.get_link(transaction.participants[index].node_id).probe_primary();
    }
  }
}

void AttemptRunner::handle_new_connection(NodeId node_id) {
  for (const uint64_t sequence : get_traffic(node_id).resolving_sequences) {
    const Transaction& transaction = *attempts_.at(sequence);
    send_revocation(transaction, *find_participant(transaction.participants, node_id));
  }
}

void AttemptRunner::handle_link_up(NodeId node_id) {
  // A vote that stays open can commit in a salvage that lacks the revocation.
  NodeTraffic& traffic = get_traffic(node_id);
  for (const uint64_t sequence : traffic.aborted_sequences) {
    links_.get_link(node_id).send(Decision{.attempt_id = {client_id_, sequence}});
  }
  traffic.abort_end_sequence = next_sequence_;
  confirm_if_due(node_id);
  for (const auto& [id, transaction] : gate_.take_link_waiters(node_id)) {
    start_attempt(*transaction);
  }
}

void AttemptRunner::handle_link_down(NodeId node_id, bool was_ready) {
  NodeTraffic& traffic = get_traffic(node_id);
  NodeLink& link = links_.get_link(node_id);
  if (was_ready) {
    for (const uint64_t sequence : traffic.voting_sequences.list_sequences()) {
      Transaction& transaction = *attempts_.at(sequence);
      // A vote that has arrived stays valid; its participant resolves the attempt itself.
      if (transaction.tally.has_vote(*find_participant(transaction.participants, node_id)))
        continue;
      transaction.last_error = link.get_last_error();
      start_resolution(transaction);
    }
  }
  if (!traffic.resolving_sequences.empty()) link.probe_primary();
  if (!is_permanent_failure(link.get_last_error())) return;
  const bool is_loss = link.get_last_error().code() == StatusCode::kDataLoss;
  const StatusCode code = is_loss ? StatusCode::kDataLoss : StatusCode::kAborted;
  for (const auto& [id, transaction] : gate_.take_link_waiters(node_id)) {
    fail_transaction(*transaction, {code, link.get_last_error().message()});
  }
}

}  // namespace minitx
