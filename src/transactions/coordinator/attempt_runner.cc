#include "coordinator/attempt_runner.h"

#include <algorithm>

#include "base/errors.h"
#include "base/sorted_keys.h"
#include "coordinator/attempt_timing.h"
#include "coordinator/loss_checks.h"
#include "coordinator/prepares.h"
#include "coordinator/reservation_steps.h"

namespace minitx {
namespace {

using Stage = Transaction::Stage;

// Replies also wait for locks and syncs, which say nothing about the node's liveness.
constexpr Duration kMaxResponseTimeSample = 25ms;
// Depending on how it arrives, a request can exceed max_buffer_bytes by the read that completes it.
constexpr size_t kMaxExcessBytes = size_t{256} << 10;

Status make_malformed_reply_error(const Transaction& transaction, StatusCode code) {
  return make_error(code, "a reply does not match the items: transaction_id={}", transaction.id);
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
      gate_(durability, links, scheduler, on_wakeup),
      resolver_(links, tracker_, scheduler, [this](Transaction& transaction) {
        start_resolution(transaction);
        on_wakeup_();
      }) {}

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
    if (Status status = check_request_sizes(transaction, 0); !status.ok())
      transaction.last_error = std::move(status);
    return fail_transaction(
        transaction,
        make_error(StatusCode::kAborted, "not committed within the timeout: transaction_id={}: {}",
                   transaction.id, transaction.last_error.message()));
  }
  if (Status status = check_request_sizes(transaction, kMaxExcessBytes); !status.ok()) {
    return fail_transaction(transaction, std::move(status));
  }
  if (gate_.admit_transaction(transaction)) send_prepares(transaction);
}

// A primary would close the connection during each attempt. One with many connections allows more
// than its limit, so the first attempt is always sent.
Status AttemptRunner::check_request_sizes(const Transaction& transaction, size_t excess_bytes) {
  if (transaction.attempt_count == 0 || transaction.plan.get_total_bytes() < kLargeMessageBytes)
    return {};
  for (const TransactionPlan::Share& share : transaction.plan.get_shares()) {
    const uint64_t max_bytes = links_.get_link(share.node_id).get_max_request_bytes();
    if (max_bytes == 0) continue;
    transaction.plan.fill_prepare(share, prepare_);
    if (const size_t request_bytes = get_encoded_size(prepare_);
        request_bytes > max_bytes + excess_bytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "the request exceeds the buffers of its node: node_id={} request_bytes={} "
                        "max_buffer_bytes={}",
                        share.node_id, request_bytes, max_bytes);
    }
  }
  return {};
}

void AttemptRunner::send_prepares(Transaction& transaction) {
  const std::span<const TransactionPlan::Share> shares = transaction.plan.get_shares();
  transaction.stage = Stage::kVoting;
  // A step without items only waits in a queue.
  if (!transaction.deferred_plan || transaction.plan.get_total_bytes() > 0)
    ++transaction.attempt_count;
  transaction.sequence = tracker_.generate_sequence();
  transaction.send_time = scheduler_.get_time();
  transaction.tally.reset({client_id_, transaction.sequence}, shares.size());
  transaction.share_states.assign(shares.size(), {});
  transaction.read_data.assign(shares.size(), {});
  transaction.skipped_reads = 0;
  transaction.participants.clear();
  for (const TransactionPlan::Share& share : shares) {
    transaction.participants.push_back({share.node_id, links_.get_link(share.node_id).get_token()});
  }
  durability_.prune_vector(transaction.session_vector);
  attempts_.emplace(transaction.sequence, &transaction);

  fill_shared_fields(transaction, prepare_);
  prepare_.checked_voter_set_id = start_ballot_check(transaction);
  for (const TransactionPlan::Share& share : shares) {
    tracker_.add_prepare(share.node_id, prepare_);
    transaction.plan.fill_prepare(share, prepare_);
    links_.get_link(share.node_id).send(prepare_);
    links_.expect_reply(share.node_id);
  }
  if (shares.empty()) conclude_if_decided(transaction);
}

uint64_t AttemptRunner::start_ballot_check(const Transaction& transaction) {
  if (prepare_.is_update || transaction.participants.size() != 1 ||
      prepare_.reservation_step != ReservationStep::kNone) {
    return 0;
  }
  const NodeId node_id = transaction.participants.front().node_id;
  BallotChecker* checker = find_ballot_checker(node_id);
  if (checker == nullptr) return 0;
  return checker->start_check(transaction.sequence, links_.get_link(node_id).get_connection());
}

void AttemptRunner::handle_voter_set(NodeId node_id, const VoterSet& voters) {
  if (node_id >= ballot_checkers_.size()) ballot_checkers_.resize(node_id + 1);
  std::unique_ptr<BallotChecker>& checker = ballot_checkers_[node_id];
  if (checker == nullptr) {
    checker = std::make_unique<BallotChecker>(node_id, scheduler_,
                                              static_cast<BallotChecker::Observer&>(*this));
  }
  checker->set_voters(voters);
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

void AttemptRunner::handle_reply(NodeId node_id, Reply& reply) {
  BallotChecker* checker = find_ballot_checker(node_id);
  if (checker != nullptr && checker->hold_reply(reply)) return;
  apply_reply(node_id, reply);
}

void AttemptRunner::apply_reply(NodeId node_id, Reply& reply) {
  const auto found = attempts_.find(reply.attempt_id.sequence);
  if (found == attempts_.end()) return;
  Transaction& transaction = *found->second;
  const std::optional<size_t> index = find_participant(transaction.participants, node_id);
  if (!index) return;
  tracker_.record_reply(node_id, transaction.sequence);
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
      return run_deferred_prepares(transaction, *index, links_, scheduler_.get_time());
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
  transaction.skipped_reads = reply.skipped_reads;
  if (transaction.stage == Stage::kVoting || reply.verdict != Verdict::kYes) {
    transaction.tally.add_reply(participant_index, reply, durability_, [this](NodeId node_id) {
      return links_.get_link(node_id).get_proven_watermark();
    });
  }
  if (transaction.abort_count > 0)
    run_deferred_prepares(transaction, participant_index, links_, scheduler_.get_time());
  conclude_if_decided(transaction);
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
  if (!transaction.plan.is_update() && has_failed_participant(transaction, durability_)) {
    abort_attempt(transaction);
    return retry_transaction(transaction, {StatusCode::kAborted, "a participant failed"});
  }

  gate_.get_window().record_commit(transaction);
  close_attempt(transaction, &decision);
  if (transaction.plan.is_update()) announcer_.add_commit(decision);
  transaction.result = {};
  transaction.vector = decision.vector;
  if (!transaction.plan.fill_success({transaction.read_data.data(), transaction.read_data.size()},
                                     transaction.skipped_reads, decision.votes,
                                     transaction.result)) {
    return fail_transaction(transaction,
                            make_malformed_reply_error(transaction, StatusCode::kOutcomeUnknown));
  }
  finish_transaction(transaction);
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
  if (!may_be_lost(vector, durability_) && !may_be_lost(transaction.session_vector, durability_)) {
    return;
  }
  if (transaction.plan.is_update() && !requires_undo(vector, durability_) &&
      !requires_undo(transaction.session_vector, durability_)) {
    close_attempt(transaction, nullptr);
    return fail_transaction(transaction, make_divergence_error(transaction.id));
  }
  abort_attempt(transaction);
  retry_transaction(transaction, {StatusCode::kAborted, "a crash lost the attempt"});
}

void AttemptRunner::handle_lost_result(Transaction& transaction) {
  if (transaction.plan.is_update() && transaction.result.committed &&
      !requires_undo(transaction.vector, durability_)) {
    return fail_transaction(transaction, make_divergence_error(transaction.id));
  }
  retry_transaction(transaction, {StatusCode::kAborted, "a crash lost the attempt"});
}

void AttemptRunner::close_attempt(Transaction& transaction, Decision* decision,
                                  size_t skipped_index) {
  attempts_.erase(transaction.sequence);
  gate_.get_window().release_attempt(transaction);
  transaction.stage_timer.cancel();
  tracker_.close_attempt(transaction, decision, skipped_index);
  transaction.stage = Stage::kIdle;
}

void AttemptRunner::abort_attempt(Transaction& transaction, size_t skipped_index) {
  Decision decision{.attempt_id = transaction.get_attempt_id()};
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
    resolver_.probe_missing_participants(transaction);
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

void AttemptRunner::revoke_open_attempts() {
  for (const uint64_t sequence : get_sorted_keys(attempts_)) {
    Transaction& transaction = *attempts_.at(sequence);
    if (transaction.stage != Stage::kVoting || transaction.participants.size() < 2) continue;
    transaction.is_expiring = true;
    start_resolution(transaction);
  }
}

// Precondition: the transaction is in Stage::kVoting.
void AttemptRunner::start_resolution(Transaction& transaction) {
  if (!transaction.plan.is_update()) {
    abort_attempt(transaction);
    return start_attempt(transaction);
  }
  gate_.get_window().release_attempt(transaction);
  resolver_.revoke_attempt(transaction);
}

void AttemptRunner::handle_blocking(uint64_t sequence) {
  const auto found = attempts_.find(sequence);
  if (found != attempts_.end()) resolver_.handle_blocking(*found->second);
}

void AttemptRunner::handle_new_connection(NodeId node_id) {
  for (const uint64_t sequence : tracker_.get_resolving_sequences(node_id)) {
    const Transaction& transaction = *attempts_.at(sequence);
    resolver_.send_revocation(transaction, *find_participant(transaction.participants, node_id));
  }
}

void AttemptRunner::handle_link_up(NodeId node_id) {
  tracker_.handle_link_up(node_id);
  for (const auto& [id, transaction] : gate_.take_link_waiters(node_id)) {
    start_attempt(*transaction);
  }
}

void AttemptRunner::handle_link_down(NodeId node_id, bool was_ready) {
  NodeLink& link = links_.get_link(node_id);
  if (was_ready) {
    if (BallotChecker* checker = find_ballot_checker(node_id)) checker->set_voters({});
    for (const uint64_t sequence : tracker_.get_voting_sequences(node_id).list_sequences()) {
      Transaction& transaction = *attempts_.at(sequence);
      // A vote that has arrived stays valid; its participant resolves the attempt itself.
      if (transaction.tally.has_vote(*find_participant(transaction.participants, node_id)))
        continue;
      transaction.last_error = link.get_last_error();
      start_resolution(transaction);
    }
  }
  if (!tracker_.get_resolving_sequences(node_id).empty()) link.probe_primary();
  if (!is_permanent_failure(link.get_last_error())) return;
  const bool is_loss = link.get_last_error().code() == StatusCode::kDataLoss;
  const StatusCode code = is_loss ? StatusCode::kDataLoss : StatusCode::kAborted;
  for (const auto& [id, transaction] : gate_.take_link_waiters(node_id)) {
    fail_transaction(*transaction, {code, link.get_last_error().message()});
  }
}

}  // namespace minitx
