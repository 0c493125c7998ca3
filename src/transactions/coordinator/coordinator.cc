#include "coordinator/coordinator.h"

#include <algorithm>

#include "base/durations.h"
#include "base/errors.h"
#include "base/sorted_keys.h"
#include "coordinator/loss_checks.h"
#include "coordinator/reservation_steps.h"
#include "protocol/restore_marker.h"

namespace minitx {
namespace {

using Stage = Transaction::Stage;

constexpr SessionId kNoSession = 0;
constexpr Duration kStallCheckInterval = 500ms;
// An update is revoked this long before its deadline, or an eighth of its timeout if that is less,
// so that the caller usually gets a definite outcome.
constexpr Duration kMaxRevocationLead = 100ms;
// A result that depends on more points is acknowledged only when durable.
constexpr size_t kMaxEarlyPointCount = 64;
// If no manager answers for this long, a minitransaction with an item outside the known nodes
// aborts.
constexpr Duration kMaxMembershipWait = 3s;

// Returns whether an item is outside `nodes`, and could be inside added or enlarged nodes.
bool needs_newer_membership(const Minitransaction& minitransaction,
                            std::span<const NodeConfig> nodes) {
  return std::ranges::any_of(minitransaction.get_items(), [&](const Minitransaction::Item& item) {
    if (item.node_id >= kMaxNodeCount || item.offset > kMaxNodeBytes ||
        item.length > kMaxNodeBytes - item.offset) {
      return false;
    }
    return item.node_id >= nodes.size() ||
           item.offset + item.length > nodes[item.node_id].size_bytes;
  });
}

bool has_large_data(const Minitransaction& minitransaction) {
  if (minitransaction.get_items().empty()) return false;
  const Minitransaction::Item& item = minitransaction.get_items().back();
  return item.data_position + item.length > kMaxPooledBufferBytes;
}

}  // namespace

Coordinator::Coordinator(const ClusterConfig& config, Scheduler& scheduler, Network& network)
    : scheduler_(scheduler),
      client_id_(scheduler.generate_random()),
      links_({.cluster_id = config.cluster_id,
              .purpose = ConnectionPurpose::kClient,
              .sender_id = client_id_},
             config.nodes, durability_, scheduler, network, *this),
      runner_(client_id_, durability_, links_, announcer_, scheduler,
              [this] { handle_outcomes(); }),
      callbacks_(scheduler,
                 [this](SessionId id) { return id == kNoSession || sessions_.contains(id); }),
      session_context_{durability_, scheduler, callbacks_, {}},
      subscription_(config, links_.get_membership(), durability_.get_failure_log(), scheduler,
                    network, *this),
      connect_timer_(scheduler) {}

void Coordinator::wait_until_connected(Duration timeout, StatusCallback callback) {
  connect_callback_ = std::move(callback);
  if (is_connected_) return finish_connecting({});
  connect_timer_.start_after(clamp_timeout(timeout), [this, timeout] {
    finish_connecting(make_error(
        StatusCode::kUnavailable, "no manager or node of the cluster answered: timeout_ms={}{}{}",
        timeout / 1ms, subscription_error_.ok() ? "" : ": ", subscription_error_.message()));
  });
}

std::vector<std::unique_ptr<Connection>> Coordinator::release_busy_connections() {
  std::vector<std::unique_ptr<Connection>> connections;
  for (NodeId node_id = 0; node_id < links_.get_link_count(); ++node_id) {
    NodeLink& link = links_.get_link(node_id);
    if (link.is_ready() &&
        (runner_.is_resolving(node_id) || link.get_connection().get_queued_bytes() > 0)) {
      connections.push_back(link.release_connection());
    }
  }
  return connections;
}

void Coordinator::finish_connecting(const Status& status) {
  is_connected_ = is_connected_ || status.ok();
  if (!connect_callback_) return;
  connect_timer_.cancel();
  callbacks_.post_call(kNoSession, std::exchange(connect_callback_, nullptr), status);
}

Status Coordinator::merge_membership(Membership&& membership) {
  if (std::ranges::any_of(membership.nodes,
                          [](const auto& node) { return node.replicas.empty(); })) {
    return make_error(StatusCode::kInvalidArgument,
                      "the membership has a node without replicas: version={}", membership.version);
  }
  for (NodeId node_id = membership.nodes.size(); node_id < get_nodes().size(); ++node_id) {
    if (durability_.get_failure_log().find_latest_entry(node_id) == nullptr) continue;
    // The servers can forget a term without a persisted data record, and lose nothing.
    if (get_lsn_index(links_.get_link(node_id).get_proven_lsn().persisted_lsn) != 0) {
      reverted_node_ids_.insert(node_id);
    }
  }
  // Reverted servers can lack a node that has served.
  const size_t min_node_count =
      has_server_membership_ ? get_nodes().size() : links_.get_link_count();
  if (membership.version >= links_.get_membership().version &&
      membership.nodes.size() >= min_node_count) {
    has_server_membership_ = true;
    if (membership.nodes.size() < get_nodes().size()) planned_nodes_ = get_nodes();
    // An item may combine a planned node with the enlarged space of another.
    std::copy_n(membership.nodes.begin(), std::min(membership.nodes.size(), planned_nodes_.size()),
                planned_nodes_.begin());
    links_.set_membership(std::move(membership));
  }
  return {};
}

void Coordinator::handle_server_answer(uint64_t confirmed_refresh_id) {
  finish_connecting({});
  std::vector<TransactionId> ready_ids;
  for (const auto& [transaction_id, waiter] : membership_waiters_) {
    if (waiter.refresh_id <= confirmed_refresh_id ||
        !needs_newer_membership(waiter.minitransaction, get_nodes())) {
      ready_ids.push_back(transaction_id);
    }
  }
  for (const TransactionId transaction_id : ready_ids) end_membership_wait(transaction_id);
  claim_data_losses();
}

void Coordinator::claim_data_losses() {
  for (const auto& [node_id, lsn] : durability_.get_data_losses()) {
    subscription_.send_claim({node_id, lsn});
    reverted_node_ids_.insert(node_id);
  }
  for (const NodeId node_id : reverted_node_ids_) {
    if (node_id >= get_nodes().size()) continue;
    subscription_.send_claim(links_.get_link(node_id).get_proven_lsn());
  }
}

ProofReply Coordinator::answer_proof_request(const ProofRequest& request) {
  claim_data_losses();
  ProofReply reply{request.poll_id};
  for (const NodeId node_id : request.node_ids) {
    const FailureEntry* entry = durability_.get_failure_log().find_latest_entry(node_id);
    if (entry == nullptr || node_id >= get_nodes().size()) continue;
    const DataLossClaim& proof = links_.get_link(node_id).get_proven_lsn();
    // The record that starts a ballot proves only the data records before it.
    const bool proves_data = get_lsn_index(proof.persisted_lsn) != 0 || entry->end_lsn != 0;
    if (proof.persisted_lsn != 0 && proves_data) reply.proofs.push_back(proof);
  }
  return reply;
}

void Coordinator::handle_subscription_failure(const Status& reason) {
  subscription_error_ = reason;
  if (!is_connected_ && is_permanent_failure(reason)) finish_connecting(reason);
}

void Coordinator::handle_link_up(NodeId node_id) {
  NodeLink& link = links_.get_link(node_id);
  if (link.is_ready() && unreported_node_ids_.erase(node_id) > 0) link.send(RollbackReport{});
  if (link.is_ready()) reverted_node_ids_.erase(node_id);
  runner_.handle_link_up(node_id);
  handle_outcomes();
}

void Coordinator::handle_link_down(NodeId node_id, bool was_ready) {
  runner_.handle_link_down(node_id, was_ready);
  handle_outcomes();
}

void Coordinator::handle_reply(NodeId node_id, Reply& reply) {
  if (reply.latest_start_time > Duration::zero())
    start_time_clock_.advance_to(reply.latest_start_time);
  runner_.handle_reply(node_id, reply);
  handle_outcomes();
}

void Coordinator::handle_blocking(NodeId /*node_id*/, const Blocking& message) {
  runner_.handle_blocking(message.sequence);
}

SessionId Coordinator::create_session(SessionOptions options, RollbackFilter rollback_filter) {
  const SessionId id = ++last_session_id_;
  sessions_.emplace(id, std::make_unique<SessionState>(
                            id, std::move(options), std::move(rollback_filter), session_context_));
  return id;
}

SessionState* Coordinator::find_session(SessionId session_id) const {
  const auto found = sessions_.find(session_id);
  return found == sessions_.end() ? nullptr : found->second.get();
}

void Coordinator::wait_until_durable(SessionId session_id, Duration timeout,
                                     StatusCallback callback) {
  sessions_.at(session_id)->wait_until_durable(clamp_timeout(timeout), std::move(callback));
}

void Coordinator::get_outcome(SessionId session_id, TransactionId transaction_id, Duration timeout,
                              ResultCallback callback) {
  sessions_.at(session_id)
      ->get_outcome(transaction_id, clamp_timeout(timeout), std::move(callback));
}

std::optional<RollbackNotice> Coordinator::get_rollback_notice(SessionId session_id) const {
  return sessions_.at(session_id)->get_rollback_notice();
}

Status Coordinator::acknowledge_rollback(SessionId session_id, FailureEpoch failure_epoch) {
  return sessions_.at(session_id)->acknowledge_rollback(failure_epoch);
}

Transaction& Coordinator::create_transaction(const Minitransaction& minitransaction) {
  std::unique_ptr<Transaction>& transaction = transactions_[++last_transaction_id_];
  const bool is_large = has_large_data(minitransaction);
  if (is_large) transaction = large_transaction_.take_object();
  if (transaction == nullptr) transaction = transaction_pool_.take_object(scheduler_);
  transaction->has_large_data = is_large;
  transaction->id = last_transaction_id_;
  transaction->is_expiring = false;
  transaction->is_overdue = false;
  transaction->stage = Stage::kIdle;
  transaction->attempt_count = 0;
  transaction->abort_count = 0;
  transaction->last_error = {};
  transaction->reservation = {};
  transaction->vector.clear();
  if (!stall_timer_.is_pending()) schedule_stall_check();
  return *transaction;
}

void Coordinator::recycle_transaction(std::unique_ptr<Transaction> transaction) {
  if (transaction->has_large_data) return large_transaction_.keep_object(std::move(transaction));
  const uint64_t total_bytes = transaction->plan.get_total_bytes();
  transaction_pool_.recycle_object(std::move(transaction), total_bytes);
}

// A transaction that outlasts a failover may be waiting for a failure entry that a silent manager
// never sent.
void Coordinator::schedule_stall_check() {
  stall_timer_.start_after(kStallCheckInterval, [this, last_id = last_transaction_id_] {
    if (has_unsettled_transaction(last_id)) subscription_.probe_manager();
    if (has_unsettled_transaction(last_transaction_id_)) schedule_stall_check();
  });
}

bool Coordinator::has_unsettled_transaction(TransactionId last_id) const {
  return std::any_of(transactions_.begin(), transactions_.end(),
                     [&](const auto& entry) { return entry.first <= last_id; }) ||
         std::any_of(sessions_.begin(), sessions_.end(), [&](const auto& entry) {
           return entry.second->is_awaiting_durability(last_id);
         });
}

TransactionId Coordinator::execute(SessionId session_id, const Minitransaction& minitransaction,
                                   const ExecuteOptions& options, ResultCallback callback) {
  SessionState& session = *sessions_.at(session_id);
  Transaction& transaction = create_transaction(minitransaction);
  const TransactionId id = transaction.id;
  transaction.session_id = session_id;
  transaction.ack = options.ack;
  transaction.callback = std::move(callback);
  transaction.notice_epoch = session.get_last_notice().failure_epoch;

  Status status = session.check_new_work();
  if (status.ok() && options.timeout <= Duration::zero()) {
    status = make_error(StatusCode::kInvalidArgument, "timeout must be positive: timeout_ns={}",
                        options.timeout.count());
  }
  if (!status.ok()) {
    transaction.result = {.status = std::move(status)};
    finish_transaction(transaction);
    return id;
  }
  transaction.session_vector = session.get_vector();
  const TimePoint deadline = scheduler_.get_time() + clamp_timeout(options.timeout);
  if (needs_newer_membership(minitransaction, get_nodes())) {
    await_membership(transaction, minitransaction, deadline);
  } else {
    start_transaction(transaction, minitransaction, deadline);
  }
  return id;
}

void Coordinator::await_membership(Transaction& transaction, const Minitransaction& minitransaction,
                                   TimePoint deadline) {
  const uint64_t refresh_id = subscription_.refresh_membership();
  // No confirmation makes the item of a planned node invalid, since that node may be about to join.
  const bool is_planned = !needs_newer_membership(minitransaction, planned_nodes_);
  membership_waiters_.emplace(
      transaction.id,
      MembershipWaiter{minitransaction, deadline, is_planned ? UINT64_MAX : refresh_id});
  transaction.deadline_timer.start_at(
      is_planned ? deadline : std::min(deadline, scheduler_.get_time() + kMaxMembershipWait),
      [this, id = transaction.id] { abort_membership_wait(id); });
}

void Coordinator::abort_membership_wait(TransactionId transaction_id) {
  const Minitransaction& minitransaction = membership_waiters_.at(transaction_id).minitransaction;
  // A node's reply may have brought the membership.
  if (!needs_newer_membership(minitransaction, get_nodes()))
    return end_membership_wait(transaction_id);
  Transaction& transaction = *transactions_.at(transaction_id);
  const Status error = transaction.plan.assign_transaction(minitransaction, get_nodes());
  transaction.result = {
      .status = make_error(
          StatusCode::kAborted,
          "no manager has confirmed the known nodes, or a planned node has not joined: {}",
          error.message())};
  membership_waiters_.erase(transaction_id);
  finish_transaction(transaction);
}

void Coordinator::end_membership_wait(TransactionId transaction_id) {
  const MembershipWaiter waiter = std::move(membership_waiters_.extract(transaction_id).mapped());
  start_transaction(*transactions_.at(transaction_id), waiter.minitransaction, waiter.deadline);
}

void Coordinator::start_transaction(Transaction& transaction,
                                    const Minitransaction& minitransaction, TimePoint deadline) {
  if (Status status = transaction.plan.assign_transaction(minitransaction, get_nodes());
      !status.ok()) {
    transaction.result = {.status = std::move(status)};
    return finish_transaction(transaction);
  }
  // Such an update waits for most of its syncs anyway. If it were acknowledged before the rest, a
  // conflicting successor would make every participant watch every other.
  if (transaction.plan.is_update() && transaction.plan.get_shares().size() > kMaxEarlyPointCount) {
    transaction.ack = Acknowledgment::kDurable;
  }
  start_deadline_timer(transaction, deadline);
  transaction.start_time = start_time_clock_.generate_start_time();
  // The session may have closed during a wait for the membership.
  if (SessionState* session = find_session(transaction.session_id)) {
    retry_tracker_.classify_transaction(transaction, session->get_failed_compare_hash(),
                                        scheduler_.get_time());
  }
  runner_.start_attempt(transaction);
  handle_outcomes();
}

void Coordinator::start_deadline_timer(Transaction& transaction, TimePoint deadline) {
  const Duration timeout = std::max(deadline - scheduler_.get_time(), Duration::zero());
  const Duration lead =
      transaction.plan.is_update() ? std::min(timeout / 8, kMaxRevocationLead) : Duration::zero();
  transaction.expiry_time = deadline - lead;
  transaction.deadline = deadline;
  // A third capture would make the task allocate.
  transaction.deadline_timer.start_at(transaction.expiry_time, [this, &transaction] {
    transaction.deadline_timer.start_at(transaction.deadline,
                                        [this, &transaction] { handle_deadline(transaction); });
    runner_.expire_transaction(transaction);
    handle_outcomes();
  });
}

// The transaction is in resolution, or waits for durability.
void Coordinator::handle_deadline(Transaction& transaction) {
  if (transaction.stage == Stage::kAwaitingDurability &&
      !(transaction.plan.is_update() && transaction.result.committed)) {
    durability_waiters_.remove_waiter(transaction.vector.front(), transaction.id);
    transaction.result = {
        .status = make_error(StatusCode::kAborted,
                             "nothing was changed, and the bytes read were not durable within the "
                             "timeout: transaction_id={} awaited_node_id={}",
                             transaction.id, transaction.vector.front().node_id)};
    return finish_transaction(transaction);
  }
  transaction.is_overdue = true;
  if (SessionState* session = find_session(transaction.session_id)) {
    session->add_unknown_outcome(transaction.id);
    TransactionResult result = make_unknown_result(transaction.id);
    result.attempt_count = transaction.attempt_count;
    callbacks_.post_result(transaction.session_id, std::exchange(transaction.callback, nullptr),
                           std::move(result));
  }
}

void Coordinator::handle_outcomes() {
  while (Transaction* transaction = runner_.pop_finished_transaction())
    handle_outcome(*transaction);
}

void Coordinator::handle_outcome(Transaction& transaction) {
  if (!transaction.result.status.ok()) return finish_transaction(transaction);
  durability_.merge_vector(transaction.session_vector, transaction.vector);
  if (!may_be_lost(transaction.vector, durability_)) {
    durability_.prune_vector(transaction.vector);
    links_.watch_points(transaction.vector);
    if (may_acknowledge_early(transaction)) return finish_transaction(transaction);
  }
  await_durability(transaction);
}

bool Coordinator::may_acknowledge_early(const Transaction& transaction) const {
  const bool is_early_allowed =
      transaction.ack == Acknowledgment::kEarly ||
      (!transaction.result.failed_compares.empty() && holds_reservation(transaction) &&
       !is_rule_enabled(SafetyRule::kDurableFailures));
  if (!is_early_allowed || transaction.is_overdue ||
      transaction.vector.size() > kMaxEarlyPointCount) {
    return false;
  }
  // Not the cached time: the process may have been paused since the reply arrived.
  return get_oldest_origin_time(transaction.vector) >=
             scheduler_.read_clock() - kSpeculationLimit ||
         !is_rule_enabled(SafetyRule::kSpeculationLimit);
}

// Precondition: the transaction is not in durability_waiters_.
void Coordinator::await_durability(Transaction& transaction) {
  if (may_be_lost(transaction.vector, durability_)) return runner_.handle_lost_result(transaction);
  durability_.prune_vector(transaction.vector);
  if (transaction.vector.empty()) return finish_transaction(transaction);
  transaction.stage = Stage::kAwaitingDurability;
  durability_waiters_.add_waiter(transaction.vector.front(), transaction.id);
}

void Coordinator::finish_transaction(Transaction& transaction) {
  TransactionResult& result = transaction.result;
  result.transaction_id = transaction.id;
  result.attempt_count = transaction.attempt_count;
  result.durable = result.status.ok() && transaction.vector.empty();
  if (SessionState* session = find_session(transaction.session_id)) {
    deliver_result(transaction, *session);
  }
  transaction.deadline_timer.cancel();
  transaction.callback = nullptr;
  const auto found = transactions_.find(transaction.id);
  recycle_transaction(std::move(found->second));
  transactions_.erase(found);
}

void Coordinator::deliver_result(Transaction& transaction, SessionState& session) {
  TransactionResult& result = transaction.result;
  if (result.status.code() == StatusCode::kRollback) {
    // The RollbackFilter may have postponed the notice, or removed all of its ids.
    const bool has_notice = session.get_rollback_notice() ||
                            session.get_last_notice().failure_epoch != transaction.notice_epoch;
    if (transaction.is_overdue || !has_notice) {
      result.status = {StatusCode::kAborted, result.status.message()};
    }
  }
  if (transaction.is_overdue) return session.set_outcome(std::move(result));
  if (result.status.ok()) {
    if (!result.durable) session.add_early_result(transaction);
    retry_tracker_.record_result(transaction, session.get_failed_compare_hash(),
                                 scheduler_.get_time());
  } else if (result.status.code() == StatusCode::kOutcomeUnknown) {
    session.add_unknown_outcome(transaction.id);
    session.set_outcome(result);
  }
  callbacks_.post_result(transaction.session_id, std::move(transaction.callback),
                         std::move(result));
}

void Coordinator::handle_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (durability_.get_failure_log().is_ambiguous(node_id, lsn) ||
      !durability_.advance_persisted_lsn(node_id, lsn)) {
    return;
  }
  announcer_.handle_persisted_lsn(node_id, lsn);
  runner_.handle_persisted_lsn(node_id);
  while (const auto session_id = session_context_.point_waiters.pop_waiter(node_id, lsn)) {
    sessions_.at(*session_id)->handle_persisted_point();
  }
  while (const auto key = session_context_.withheld_waiters.pop_waiter(node_id, lsn)) {
    sessions_.at(key->first)->handle_withheld_point(key->second);
  }
  while (const auto transaction_id = durability_waiters_.pop_waiter(node_id, lsn)) {
    await_durability(*transactions_.at(*transaction_id));
  }
  handle_outcomes();
}

Status Coordinator::merge_failure_entries(const FailureEntries& message) {
  const auto entries =
      durability_.get_failure_log().find_missing_entries(message.start_epoch, message.entries);
  if (!entries.ok() || entries->empty()) return entries.status();
  // Every server sends the entry first, so no connection gets any further.
  if (is_repeated_restore(durability_.get_failure_log().get_entries_after(message.start_epoch),
                          message.entries)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the cluster was restored from a backup after this client's "
                      "failure_epoch={}; connect again",
                      get_failure_epoch());
  }
  for (const FailureEntry& entry : *entries) {
    const FailureEntry* latest = durability_.get_failure_log().find_latest_entry(entry.node_id);
    if (latest != nullptr && entry.ballot < latest->ballot)
      reverted_node_ids_.insert(entry.node_id);
  }
  durability_.append_failure_entries(*entries);
  for (const SessionId session_id : get_sorted_keys(sessions_)) {
    sessions_.at(session_id)->handle_failure_entries(unreported_node_ids_);
  }
  // First, so that no retry goes to a replaced primary.
  links_.follow_failure_entries(*entries);
  announcer_.handle_failure_entries();
  for (const NodeId node_id : absl::btree_set<NodeId>(unreported_node_ids_))
    links_.get_link(node_id).probe_primary();
  claim_data_losses();
  for (const TransactionId transaction_id : get_sorted_keys(transactions_)) {
    Transaction& transaction = *transactions_.at(transaction_id);
    if (transaction.stage == Stage::kAwaitingDurability) {
      durability_waiters_.remove_waiter(transaction.vector.front(), transaction_id);
      await_durability(transaction);
    } else {
      runner_.check_for_loss(transaction);
    }
  }
  handle_outcomes();
  return {};
}

}  // namespace minitx
