#include "bench/slot.h"

#include <algorithm>

#include "minitx/retry.h"

namespace minitx::bench {
namespace {

constexpr Duration kAbortDelay = std::chrono::milliseconds(5);

}  // namespace

Status clear_nodes(Client& client, const BenchOptions& options, uint32_t node_count,
                   uint64_t size_bytes) {
  MINITX_RETURN_IF_ERROR(check_footprint(client, options, node_count, size_bytes));
  if (options.first_client_index != 0) return {};
  const std::unique_ptr<Session> session = client.create_session();
  const Bytes zeros(size_bytes, '\0');
  Status status;
  uint32_t pending_count = node_count;
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    session->execute_async(Minitransaction().write(node_id, 0, zeros), {},
                           [&](const TransactionResult& result) {
                             if (status.ok()) status = result.status;
                             --pending_count;
                           });
  }
  while (pending_count > 0) client.poll(std::chrono::seconds(1));
  return status;
}

StatusOr<std::vector<Bytes>> read_nodes(Client& client, uint32_t node_count, uint64_t offset,
                                        uint64_t length) {
  const auto add_reads = [&](Minitransaction& transaction, const auto&) {
    for (NodeId node_id = 0; node_id < node_count; ++node_id) {
      transaction.read(node_id, offset, length);
    }
    return Status();
  };
  TransactionResult result = execute_with_retry(*client.create_session(), add_reads);
  if (!result.status.ok()) return result.status;
  return std::move(result.reads);
}

Slot::Slot(ClientContext& context, uint32_t slot_index)
    : context_(context), slot_index_(slot_index) {
  replace_session();
}

void Slot::start_operation() {
  deadline_ = Clock::now() + context_.get_options().execute_options.timeout;
  attempt_count_ = 0;
  transaction_.clear();
  begin_operation();
}

Status Slot::wait_until_durable() {
  while (true) {
    Status status = session_->wait_until_durable(context_.get_options().execute_options.timeout);
    if (status.code() != StatusCode::kRollback) return status;
    acknowledge_rollback();
  }
}

void Slot::execute() {
  // As in execute_with_retry.
  ExecuteOptions options = context_.get_options().execute_options;
  if (attempt_count_ > 0)
    options.timeout = std::max<Duration>(deadline_ - Clock::now(), options.timeout / 8);
  session_->execute_async(transaction_, options, [this](const TransactionResult& result) {
    attempt_count_ += result.attempt_count;
    handle_reply(result, false);
  });
}

void Slot::handle_reply(const TransactionResult& result, bool is_outcome_query) {
  const StatusCode code = result.status.code();
  if (code == StatusCode::kOk) return handle_result(result);
  if (code == StatusCode::kOutcomeUnknown && !is_outcome_query) {
    return session_->get_outcome_async(
        result.transaction_id, context_.get_options().execute_options.timeout,
        [this](const TransactionResult& outcome) { handle_reply(outcome, true); });
  }
  if (code == StatusCode::kRollback) acknowledge_rollback();
  if (code == StatusCode::kRollback && !has_timed_out()) return execute();
  if (code == StatusCode::kAborted && !has_timed_out()) {
    return context_.get_client().schedule_callback(kAbortDelay, [this] { execute(); });
  }
  handle_error(result.status);
  finish_operation(result.status);
}

void Slot::acknowledge_rollback() {
  // A notice that grows in between is seen, whole, in the next iteration.
  while (const std::optional<RollbackNotice> notice = session_->get_rollback_notice()) {
    if (session_->acknowledge_rollback(notice->failure_epoch).ok()) handle_rollback(*notice);
  }
}

void Slot::finish_operation(Status status) {
  OperationResult result{kind_index_, std::move(status), attempt_count_};
  for (const Minitransaction::Item& item : transaction_.get_items()) {
    if (std::count(result.node_ids.begin(), result.node_ids.end(), item.node_id) == 0) {
      result.node_ids.push_back(item.node_id);
    }
  }
  context_.finish_operation(slot_index_, result);
}

void Slot::replace_session() { session_ = context_.get_client().create_session(); }

uint32_t Slot::get_global_index() const {
  return context_.get_client_index() * context_.get_options().depth + slot_index_;
}

void SlotWorker::start_operation(uint32_t slot_index) {
  if (slot_index >= slots_.size()) slots_.resize(slot_index + 1);
  if (slots_[slot_index] == nullptr) slots_[slot_index] = create_slot_(slot_index);
  slots_[slot_index]->start_operation();
}

Status SlotWorker::finish() {
  for (const std::unique_ptr<Slot>& slot : slots_) {
    if (slot != nullptr) MINITX_RETURN_IF_ERROR(slot->wait_until_durable());
  }
  return {};
}

void OutcomeTracker::begin_run(Client& client, const BenchOptions& options) {
  is_only_host_ = options.client_count == options.total_client_count;
  is_early_ = options.execute_options.ack == Acknowledgment::kEarly;
  initial_failure_epoch_ = client.get_failure_epoch();
}

void OutcomeTracker::record_error(const Status& status) {
  if (status.code() == StatusCode::kOutcomeUnknown) has_unknown_outcome_[0] = true;
}

bool OutcomeTracker::has_every_outcome(uint32_t killed_client_count) const {
  return is_only_host_ && has_local_outcomes(killed_client_count);
}

bool OutcomeTracker::has_local_outcomes(uint32_t killed_client_count) const {
  return killed_client_count == 0 && !has_unknown_outcome_[0];
}

bool OutcomeTracker::is_rollback_possible(Client& client) const {
  return is_early_ && client.get_failure_epoch() != initial_failure_epoch_;
}

}  // namespace minitx::bench
