// Limits the requests for a reservation that a client has in one queue of a node.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "coordinator/transaction.h"
#include "protocol/reservation_queue.h"

namespace minitx {

// A node grants one reservation of a range at a time, so one request per client keeps its queue
// busy. The client's other requests wait here, in the same order. Those that time out then cost the
// node nothing, however many are offered. See journal/reservations.md.
class ReservationWindow {
 public:
  // `on_wakeup` is called from a timer, when pop_waiter may have a transaction.
  ReservationWindow(Scheduler& scheduler, Task on_wakeup)
      : scheduler_(scheduler), on_wakeup_(std::move(on_wakeup)) {}

  // Returns whether `transaction` must send an attempt now. Otherwise it waits for pop_waiter.
  bool admit_transaction(Transaction& transaction);
  // Returns a waiting transaction that admit_transaction now accepts, or nullptr.
  Transaction* pop_waiter();
  void remove_waiter(const Transaction& transaction);
  // The attempt has left the node's queue. May be called repeatedly.
  void release_attempt(Transaction& transaction, bool is_committed);

 private:
  struct Window {
    size_t limit = 1;
    size_t open_count = 0;
    // Not in `open_count`: it may wait long in the node, and must not delay a recent request.
    bool has_open_backlog = false;
    ReservationQueue waiters;
  };

  Scheduler& scheduler_;
  Task on_wakeup_;
  // By the address of the node's queue. Each has an open attempt or is in `ready_addresses_`.
  absl::btree_map<NodeAddress, Window> windows_;
  absl::btree_set<NodeAddress> ready_addresses_;
  absl::flat_hash_map<TransactionId, Transaction*> waiters_;
};

}  // namespace minitx
