// Limits the multi-node attempts that a client has open while they abort each other.
#pragma once

#include <absl/container/btree_map.h>

#include <limits>

#include "base/smoothed_duration.h"
#include "coordinator/transaction.h"

namespace minitx {

// Beyond some concurrency, each further attempt that holds locks lowers the throughput. The limit
// is infinite until a transaction is aborted twice. Such an abort lowers it by one, each commit
// raises it by a fraction, and it doubles whenever no attempt finishes, since they may all await a
// failed node. The transactions above the limit wait without locks, oldest first.
class AttemptWindow {
 public:
  // `on_wakeup` is called from a timer, when pop_waiter may have a transaction.
  AttemptWindow(Scheduler& scheduler, Task on_wakeup)
      : scheduler_(scheduler), on_wakeup_(std::move(on_wakeup)), stall_timer_(scheduler) {}

  // Returns whether `transaction` must send an attempt now. Otherwise it waits for pop_waiter.
  bool admit_transaction(Transaction& transaction);
  // Returns a waiting transaction that admit_transaction now accepts, or nullptr.
  Transaction* pop_waiter();
  void remove_waiter(const Transaction& transaction) { waiters_.erase(transaction.id); }

  // Call these two, if they apply, before release_attempt.
  void record_commit(const Transaction& transaction);
  // Also raises Transaction::abort_count.
  void record_abort(Transaction& transaction);
  // The attempt no longer collects votes. May be called repeatedly.
  void release_attempt(Transaction& transaction);

 private:
  bool has_room() const { return static_cast<double>(open_count_) + 1 <= limit_; }
  void start_stall_timer();

  Scheduler& scheduler_;
  Task on_wakeup_;
  double limit_ = std::numeric_limits<double>::infinity();
  size_t open_count_ = 0;
  TimePoint decrease_time_;
  SmoothedDuration commit_time_;  // From the prepares to the last vote.
  absl::btree_map<TransactionId, Transaction*> waiters_;
  Timer stall_timer_;
};

}  // namespace minitx
