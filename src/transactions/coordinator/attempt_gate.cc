#include "coordinator/attempt_gate.h"

#include "base/errors.h"
#include "coordinator/attempt_timing.h"

namespace minitx {

using Stage = Transaction::Stage;

bool AttemptGate::admit_transaction(Transaction& transaction) {
  if (await_links(transaction)) return false;
  if (window_.admit_transaction(transaction)) return true;
  transaction.stage = Stage::kAwaitingWindow;
  return false;
}

// No prepare is sent until every participant has issued a token (S1), is responsive and has taken
// the earlier prepares, so the transaction waits for a failed or slow node without holding locks.
bool AttemptGate::await_links(Transaction& transaction) {
  for (const TransactionPlan::Share& share : transaction.plan.get_shares()) {
    NodeLink& link = links_.get_link(share.node_id);
    if (!link.is_ready() || link.is_unresponsive(kMinParticipantSilence)) {
      link.probe_primary();
    } else if (link.check_send_capacity(transaction.plan.get_total_bytes() - share.read_bytes)) {
      continue;
    }
    transaction.stage = Stage::kAwaitingLink;
    transaction.awaited_node_id = share.node_id;
  }
  if (transaction.stage != Stage::kAwaitingLink) return false;
  link_waiters_[transaction.awaited_node_id].emplace(transaction.id, &transaction);
  return true;
}

// An attempt that waited for these points at one participant would again hold its locks on the
// others meanwhile, and delay requests that do not depend on the points.
void AttemptGate::await_points(Transaction& transaction) {
  durability_.prune_vector(transaction.vector);
  if (transaction.vector.empty() || durability_.is_lost(transaction.vector)) {
    return end_wait(transaction);
  }
  transaction.stage = Stage::kAwaitingPoints;
  transaction.awaited_node_id = transaction.vector.front().node_id;
  point_waiters_[transaction.awaited_node_id].emplace(transaction.id, &transaction);
}

void AttemptGate::await_backoff(Transaction& transaction, Duration backoff) {
  transaction.stage = Stage::kBackoff;
  transaction.stage_timer.start_after(backoff, [this, &transaction] {
    end_wait(transaction);
    on_wakeup_();
  });
}

void AttemptGate::end_wait(Transaction& transaction) {
  transaction.stage = Stage::kIdle;
  ready_transactions_.push_back(&transaction);
}

Transaction* AttemptGate::pop_ready_transaction() {
  if (ready_transactions_.empty()) return window_.pop_waiter();
  Transaction* transaction = ready_transactions_.front();
  ready_transactions_.pop_front();
  return transaction;
}

bool AttemptGate::cancel_wait(Transaction& transaction) {
  const NodeId node_id = transaction.awaited_node_id;
  switch (transaction.stage) {
    case Stage::kAwaitingLink:
      link_waiters_[node_id].erase(transaction.id);
      transaction.last_error = links_.get_link(node_id).get_last_error();
      if (transaction.last_error.ok()) {
        transaction.last_error =
            make_error(StatusCode::kUnavailable, "no answer from node_id={}", node_id);
      }
      return true;
    case Stage::kAwaitingWindow:
      window_.remove_waiter(transaction);
      transaction.last_error = {StatusCode::kUnavailable,
                                "queued behind other minitransactions because of lock contention"};
      return true;
    case Stage::kAwaitingPoints:
      point_waiters_[node_id].erase(transaction.id);
      return true;
    case Stage::kBackoff:
      transaction.stage_timer.cancel();
      return true;
    default:
      return false;
  }
}

void AttemptGate::handle_persisted_lsn(NodeId node_id) {
  auto entry = point_waiters_.extract(node_id);
  if (entry.empty()) return;
  for (const auto& [id, transaction] : entry.mapped()) await_points(*transaction);
}

}  // namespace minitx
