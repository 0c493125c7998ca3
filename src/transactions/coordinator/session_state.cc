#include "coordinator/session_state.h"

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "coordinator/loss_checks.h"
#include "coordinator/transaction.h"

namespace minitx {
namespace {

constexpr Duration kDurabilityDeadline = 2 * kSpeculationLimit;
// get_outcome forgets the oldest of more transactions than this.
constexpr size_t kMaxLateOutcomeCount = 65536;
constexpr const char* kPostponedNoticeMessage =
    "a rollback notice follows when the session's running callback returns";

}  // namespace

TransactionResult make_unknown_result(TransactionId transaction_id) {
  return {
      .status = make_error(StatusCode::kOutcomeUnknown,
                           "the timeout expired before the outcome was known: transaction_id={}",
                           transaction_id),
      .transaction_id = transaction_id};
}

void abort_lost_result(TransactionResult& result) {
  result = {
      .status = make_error(
          StatusCode::kAborted,
          "a crash undid the minitransaction before its result was delivered: transaction_id={}",
          result.transaction_id),
      .transaction_id = result.transaction_id,
      .attempt_count = result.attempt_count};
}

SessionState::SessionState(SessionId id, SessionOptions options, RollbackFilter rollback_filter,
                           Context& context)
    : id_(id),
      options_(std::move(options)),
      rollback_filter_(std::move(rollback_filter)),
      context_(context),
      overdue_timer_(context.scheduler) {}

SessionState::~SessionState() {
  stop_awaiting_point();
  for (const EarlyResult& result : early_results_) stop_awaiting_withheld_point(result);
}

const DependencyVector& SessionState::get_vector() {
  context_.durability.prune_vector(vector_);
  if (!is_rule_enabled(SafetyRule::kSessionDependencies)) vector_.clear();
  return vector_;
}

void SessionState::add_early_result(const Transaction& transaction) {
  early_results_.push_back(
      {transaction.id, transaction.vector, context_.scheduler.get_time(), ++last_serial_, {}});
  serials_.emplace(transaction.id, last_serial_);
  for (const TransactionPlan::Share& share : transaction.plan.get_shares()) {
    early_results_.back().participant_ids.push_back(share.node_id);
  }
  context_.durability.merge_vector(transaction.vector, vector_);
  if (!awaited_point_) handle_persisted_point();
  if (options_.on_durability_overdue && !overdue_timer_.is_pending()) report_overdue_results();
}

SessionState::EarlyResult* SessionState::find_early_result(TransactionId transaction_id) {
  const auto serial = serials_.find(transaction_id);
  if (serial == serials_.end()) return nullptr;
  return &*std::ranges::lower_bound(early_results_, serial->second, {}, &EarlyResult::serial);
}

bool SessionState::is_result_too_old(TransactionId transaction_id) {
  EarlyResult* result = find_early_result(transaction_id);
  if (result == nullptr) return false;
  context_.durability.prune_vector(result->vector);
  return !result->vector.empty() && get_oldest_origin_time(result->vector) <
                                        context_.scheduler.read_clock() - kSpeculationLimit;
}

void SessionState::withhold_result(TransactionResult&& result, Duration timeout,
                                   ResultCallback callback) {
  EarlyResult& early_result = *find_early_result(result.transaction_id);
  early_result.withheld =
      std::make_unique<WithheldResult>(std::move(result), std::move(callback), context_.scheduler);
  early_result.withheld->timer.start_after(timeout, [this, withheld = early_result.withheld.get()] {
    const TransactionId transaction_id = withheld->result.transaction_id;
    add_unknown_outcome(transaction_id);
    context_.callbacks.post_result(id_, std::exchange(withheld->callback, nullptr),
                                   make_unknown_result(transaction_id));
  });
  await_withheld_point(early_result);
}

void SessionState::handle_withheld_point(TransactionId transaction_id) {
  await_withheld_point(*find_early_result(transaction_id));
}

void SessionState::await_withheld_point(EarlyResult& result) {
  stop_awaiting_withheld_point(result);
  context_.durability.prune_vector(result.vector);
  if (result.vector.empty()) {
    result.withheld->result.durable = true;
    return deliver_withheld_result(result);
  }
  result.withheld->awaited_point = result.vector.front();
  context_.withheld_waiters.add_waiter(result.vector.front(), {id_, result.transaction_id});
}

void SessionState::deliver_withheld_result(EarlyResult& result) {
  stop_awaiting_withheld_point(result);
  const std::unique_ptr<WithheldResult> withheld = std::move(result.withheld);
  if (!withheld->callback) return set_outcome(std::move(withheld->result));
  context_.callbacks.post_result(id_, std::move(withheld->callback), std::move(withheld->result));
}

void SessionState::stop_awaiting_withheld_point(const EarlyResult& result) {
  if (result.withheld == nullptr) return;
  context_.withheld_waiters.remove_waiter(result.withheld->awaited_point,
                                          {id_, result.transaction_id});
}

void SessionState::stop_awaiting_point() {
  if (awaited_point_) context_.point_waiters.remove_waiter(*awaited_point_, id_);
  awaited_point_.reset();
}

void SessionState::handle_persisted_point() {
  stop_awaiting_point();
  for (; !early_results_.empty(); early_results_.pop_front()) {
    EarlyResult& result = early_results_.front();
    DependencyVector& vector = result.vector;
    context_.durability.prune_vector(vector);
    if (vector.empty()) {
      serials_.erase(result.transaction_id);
      if (result.withheld != nullptr) await_withheld_point(result);
      continue;
    }
    awaited_point_ = vector.front();
    context_.point_waiters.add_waiter(vector.front(), id_);
    break;
  }
  if (!unpublished_ids_.empty()) return;
  while (
      !durability_waiters_.empty() &&
      (early_results_.empty() || durability_waiters_.front().key < early_results_.front().serial)) {
    context_.callbacks.post_call(id_, std::move(durability_waiters_.front().callback), Status());
    durability_waiters_.pop_front();
  }
}

void SessionState::remove_ambiguous_points(EarlyResult& result) {
  const FailureLog& failure_log = context_.durability.get_failure_log();
  DependencyVector remaining_points;
  const Point* participant_point = nullptr;
  for (const Point& point : result.vector) {
    if (failure_log.requires_undo(point.node_id, point.lsn)) return;
    if (!may_be_lost({point}, context_.durability)) {
      remaining_points.push_back(point);
    } else if (std::ranges::count(result.participant_ids, point.node_id) != 0) {
      participant_point = &point;
    }
  }
  if (participant_point != nullptr) {
    partial_loss_ = make_error(StatusCode::kDataLoss,
                               "data loss: a node with diverged data directories may lack an early "
                               "result that no other node undoes: transaction_id={} node_id={}",
                               result.transaction_id, participant_point->node_id);
    next_execution_error_ = partial_loss_;
    if (result.withheld != nullptr) {
      TransactionResult& withheld = result.withheld->result;
      withheld = {.status = make_divergence_error(result.transaction_id),
                  .transaction_id = result.transaction_id,
                  .attempt_count = withheld.attempt_count};
      add_unknown_outcome(result.transaction_id);
      set_outcome(withheld);
      deliver_withheld_result(result);
    }
  }
  result.vector = std::move(remaining_points);
}

void SessionState::handle_failure_entries(absl::btree_set<NodeId>& lost_node_ids) {
  const DurabilityTable& durability = context_.durability;
  vector_.clear();
  for (EarlyResult& result : early_results_) remove_ambiguous_points(result);
  if (!partial_loss_.ok() && !durability_waiters_.empty())
    fail_durability_waiters(std::exchange(partial_loss_, {}));
  std::erase_if(early_results_, [&](EarlyResult& result) {
    if (durability.is_lost(result.vector)) {
      serials_.erase(result.transaction_id);
      if (result.withheld != nullptr) {
        abort_lost_result(result.withheld->result);
        deliver_withheld_result(result);
        return true;
      }
      unpublished_ids_.push_back(result.transaction_id);
      for (const Point& point : result.vector) {
        if (durability.get_failure_log().is_lost(point.node_id, point.lsn)) {
          lost_node_ids.insert(point.node_id);
        }
      }
      return true;
    }
    if (result.withheld != nullptr) await_withheld_point(result);
    durability.merge_vector(result.vector, vector_);
    return false;
  });
  publish_rollback();
}

void SessionState::publish_rollback() {
  const bool is_postponed =
      !unpublished_ids_.empty() && rollback_filter_ && !rollback_filter_(unpublished_ids_);
  if (!is_postponed && !unpublished_ids_.empty())
    raise_rollback(std::exchange(unpublished_ids_, {}));
  handle_persisted_point();
}

void SessionState::raise_rollback(const std::vector<TransactionId>& lost_ids) {
  if (!notice_) notice_.emplace();
  notice_->failure_epoch = context_.durability.get_failure_log().get_epoch();
  notice_->transaction_ids.insert(notice_->transaction_ids.end(), lost_ids.begin(), lost_ids.end());
  if (options_.on_rollback) {
    // An earlier callback may acknowledge the notice, and this one may close the session.
    context_.callbacks.post_result(
        id_,
        [this, callback = options_.on_rollback](const TransactionResult&) {
          if (notice_) callback(RollbackNotice(*notice_));
        },
        {});
  }
  fail_durability_waiters(check_rollback());
}

void SessionState::fail_durability_waiters(const Status& error) {
  for (Waiter<StatusCallback>& waiter : durability_waiters_) {
    context_.callbacks.post_call(id_, std::move(waiter.callback), error);
  }
  durability_waiters_.clear();
}

void SessionState::report_overdue_results() {
  auto result = std::partition_point(
      early_results_.begin(), early_results_.end(),
      [this](const EarlyResult& other) { return other.serial <= last_overdue_serial_; });
  for (; result != early_results_.end(); ++result) {
    const TimePoint deadline = result->ack_time + kDurabilityDeadline;
    if (deadline > context_.scheduler.get_time()) {
      return overdue_timer_.start_at(deadline, [this] { report_overdue_results(); });
    }
    last_overdue_serial_ = result->serial;
    DependencyVector vector = result->vector;
    context_.durability.prune_vector(vector);
    if (!vector.empty() && result->withheld == nullptr) {
      context_.callbacks.post_call(id_, options_.on_durability_overdue, result->transaction_id);
    }
  }
}

void SessionState::wait_until_durable(Duration timeout, StatusCallback callback) {
  if (!notice_ && !partial_loss_.ok()) {
    return context_.callbacks.post_call(id_, std::move(callback), std::exchange(partial_loss_, {}));
  }
  if (notice_ || (early_results_.empty() && unpublished_ids_.empty())) {
    return context_.callbacks.post_call(id_, std::move(callback), check_rollback());
  }
  const auto waiter = durability_waiters_.emplace(durability_waiters_.end(), last_serial_,
                                                  std::move(callback), context_.scheduler);
  waiter->timer.start_after(timeout, [this, waiter, timeout] {
    context_.callbacks.post_call(
        id_, std::move(waiter->callback),
        make_error(StatusCode::kTimeout, "not durable yet: timeout_ms={}{}", timeout / 1ms,
                   awaited_point_ ? fmt::format(" awaited_node_id={}", awaited_point_->node_id)
                                  : fmt::format(": {}", kPostponedNoticeMessage)));
    durability_waiters_.erase(waiter);
  });
}

Status SessionState::check_rollback() const {
  if (!notice_) return {};
  return make_error(StatusCode::kRollback,
                    "the session has an unacknowledged rollback notice: failure_epoch={} "
                    "transaction_count={}",
                    notice_->failure_epoch, notice_->transaction_ids.size());
}

Status SessionState::check_new_work() {
  if (!notice_ && !next_execution_error_.ok()) return std::exchange(next_execution_error_, {});
  if (notice_ || unpublished_ids_.empty()) return check_rollback();
  return {StatusCode::kAborted, kPostponedNoticeMessage};
}

Status SessionState::acknowledge_rollback(FailureEpoch failure_epoch) {
  const FailureEpoch current_epoch = context_.durability.get_failure_log().get_epoch();
  if (failure_epoch > current_epoch) {
    return make_error(StatusCode::kInvalidArgument,
                      "no such failure epoch: failure_epoch={} current_failure_epoch={}",
                      failure_epoch, current_epoch);
  }
  if (notice_ && failure_epoch >= notice_->failure_epoch) {
    acknowledged_notice_ = *std::exchange(notice_, std::nullopt);
  }
  return check_rollback();
}

void SessionState::add_unknown_outcome(TransactionId transaction_id) {
  late_outcomes_.emplace(transaction_id, std::nullopt);
  if (late_outcomes_.size() > kMaxLateOutcomeCount) late_outcomes_.erase(late_outcomes_.begin());
}

void SessionState::set_outcome(TransactionResult result) {
  const auto [first, last] = outcome_waiters_.equal_range(result.transaction_id);
  for (auto waiter = first; waiter != last; ++waiter) {
    context_.callbacks.post_result(id_, std::move(waiter->second.callback),
                                   TransactionResult(result));
  }
  outcome_waiters_.erase(first, last);
  const auto found = late_outcomes_.find(result.transaction_id);
  if (found != late_outcomes_.end()) found->second = std::move(result);
}

void SessionState::get_outcome(TransactionId transaction_id, Duration timeout,
                               ResultCallback callback) {
  const auto found = late_outcomes_.find(transaction_id);
  if (found == late_outcomes_.end()) {
    return context_.callbacks.post_result(
        id_, std::move(callback),
        {.status = make_error(StatusCode::kInvalidArgument,
                              "transaction_id={} is not among the last {} minitransactions of this "
                              "session whose outcome was unknown",
                              transaction_id, kMaxLateOutcomeCount),
         .transaction_id = transaction_id});
  }
  if (found->second) {
    return context_.callbacks.post_result(id_, std::move(callback),
                                          TransactionResult(*found->second));
  }
  const auto waiter = outcome_waiters_.emplace(
      std::piecewise_construct, std::tuple(transaction_id),
      std::forward_as_tuple(transaction_id, std::move(callback), context_.scheduler));
  waiter->second.timer.start_after(timeout, [this, waiter] {
    context_.callbacks.post_result(id_, std::move(waiter->second.callback),
                                   make_unknown_result(waiter->first));
    outcome_waiters_.erase(waiter);
  });
}

}  // namespace minitx
