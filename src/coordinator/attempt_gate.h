// Where a transaction waits, without locks, until its next attempt may start.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "coordinator/attempt_window.h"
#include "protocol/node_links.h"

namespace minitx {

class AttemptGate {
 public:
  using Waiters = absl::btree_map<TransactionId, Transaction*>;

  // `on_ready` gets a transaction whose wait has ended. It may destroy that one but no other.
  AttemptGate(const DurabilityTable& durability, NodeLinks& links, Scheduler& scheduler,
              const std::function<void(Transaction&)>& on_ready)
      : durability_(durability), links_(links), on_ready_(on_ready), window_(scheduler, on_ready) {}

  // Returns whether the prepares must be sent now. Otherwise the transaction waits for a node or
  // for room in the window.
  bool admit_transaction(Transaction& transaction);
  // Waits until the points in `transaction.vector` are persisted, or one is lost.
  void await_points(Transaction& transaction);
  void await_backoff(Transaction& transaction, Duration backoff);
  // Ends any wait without `on_ready`, and names its cause in `transaction.last_error`. Returns
  // whether there was one.
  bool cancel_wait(Transaction& transaction);

  void handle_persisted_lsn(NodeId node_id);
  // Ends the waits for a link to `node_id` without `on_ready`.
  Waiters take_link_waiters(NodeId node_id) { return std::exchange(link_waiters_[node_id], {}); }
  AttemptWindow& get_window() { return window_; }

 private:
  bool await_links(Transaction& transaction);

  const DurabilityTable& durability_;
  NodeLinks& links_;
  const std::function<void(Transaction&)> on_ready_;
  AttemptWindow window_;
  absl::flat_hash_map<NodeId, Waiters> link_waiters_;
  absl::flat_hash_map<NodeId, Waiters> point_waiters_;
};

}  // namespace minitx
