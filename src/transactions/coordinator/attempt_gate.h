// Where a transaction waits, without locks, until its next attempt may start.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "coordinator/attempt_window.h"
#include "protocol/node_links.h"

namespace minitx {

class AttemptGate {
 public:
  using Waiters = absl::btree_map<TransactionId, Transaction*>;

  // `on_wakeup` is called from a timer, when pop_ready_transaction may have a transaction.
  AttemptGate(const DurabilityTable& durability, NodeLinks& links, Scheduler& scheduler,
              const std::function<void()>& on_wakeup)
      : durability_(durability),
        links_(links),
        on_wakeup_(on_wakeup),
        window_(scheduler, on_wakeup) {}

  // Returns whether the prepares must be sent now. Otherwise the transaction waits for a node or
  // for room in the window.
  bool admit_transaction(Transaction& transaction);
  // Waits until the points in `transaction.vector` are persisted, or one is lost.
  void await_points(Transaction& transaction);
  void await_backoff(Transaction& transaction, Duration backoff);
  // Ends any wait, and names its cause in `transaction.last_error`. Returns whether there was one.
  bool cancel_wait(Transaction& transaction);

  // Returns a transaction whose wait has ended, or nullptr.
  Transaction* pop_ready_transaction();

  void handle_persisted_lsn(NodeId node_id);
  // Ends the waits for a link to `node_id`.
  Waiters take_link_waiters(NodeId node_id) { return std::exchange(link_waiters_[node_id], {}); }
  AttemptWindow& get_window() { return window_; }

 private:
  bool await_links(Transaction& transaction);
  void end_wait(Transaction& transaction);

  const DurabilityTable& durability_;
  NodeLinks& links_;
  const std::function<void()> on_wakeup_;
  AttemptWindow window_;
  absl::flat_hash_map<NodeId, Waiters> link_waiters_;
  absl::flat_hash_map<NodeId, Waiters> point_waiters_;
  std::deque<Transaction*> ready_transactions_;
};

}  // namespace minitx
