// What a client remembers about one session.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "coordinator/callback_queue.h"
#include "env/scheduler.h"
#include "protocol/point_waiters.h"

namespace minitx {

struct Transaction;

// For an owner that passes results to the application later than the coordinator's callback. Gets
// the ids of lost early results. Removes those that the application has not received, which the
// owner must then report as aborted. Returns false if the application is still receiving another;
// the owner must then call publish_rollback afterwards.
using RollbackFilter = std::function<bool(std::vector<TransactionId>& lost_ids)>;

// Tracks the results that were acknowledged before they were durable, until they become durable or
// enter a rollback notice, and the outcomes that were unknown at their timeout.
class SessionState {
 public:
  struct Context {
    const DurabilityTable& durability;
    Scheduler& scheduler;
    CallbackQueue& callbacks;
    // The owner calls handle_persisted_point for each session that it pops.
    PointWaiters<SessionId> point_waiters;
    // The owner calls handle_withheld_point for each result that it pops.
    PointWaiters<std::pair<SessionId, TransactionId>> withheld_waiters;
  };

  SessionState(SessionId id, SessionOptions options, RollbackFilter rollback_filter,
               Context& context);
  SessionState(const SessionState&) = delete;
  SessionState& operator=(const SessionState&) = delete;
  ~SessionState();

  // Returns the unpersisted points of everything that the session has been shown (S8).
  const DependencyVector& get_vector();
  // For the CompareRetryTracker.
  uint64_t& get_failed_compare_hash() { return failed_compare_hash_; }

  // Precondition: its vector is pruned, not empty, not lost, and watched.
  void add_early_result(const Transaction& transaction);
  // See Coordinator.
  bool is_result_too_old(TransactionId transaction_id);
  void withhold_result(TransactionResult&& result, Duration timeout, ResultCallback callback);
  void handle_withheld_point(TransactionId transaction_id);
  // Returns whether the oldest result that is not durable yet has at most the id `last_id`.
  bool is_awaiting_durability(TransactionId last_id) const {
    return !early_results_.empty() && early_results_.front().transaction_id <= last_id;
  }
  void handle_persisted_point();
  // Adds the nodes whose failure undid an early result to `lost_node_ids`.
  void handle_failure_entries(absl::btree_set<NodeId>& lost_node_ids);
  // Moves the lost results into the notice, unless the RollbackFilter postpones that.
  void publish_rollback();
  void wait_until_durable(Duration timeout, StatusCallback callback);

  const std::optional<RollbackNotice>& get_rollback_notice() const { return notice_; }
  // Returns the latest notice, acknowledged or not. Its epoch is 0 if there was none.
  const RollbackNotice& get_last_notice() const {
    return notice_ ? *notice_ : acknowledged_notice_;
  }
  // Fails with kRollback while a notice is unacknowledged, and with kAborted while one is
  // postponed. Fails once with kDataLoss after an early result was neither undone nor kept.
  Status check_new_work();
  Status acknowledge_rollback(FailureEpoch failure_epoch);

  void add_unknown_outcome(TransactionId transaction_id);
  void set_outcome(TransactionResult result);
  void get_outcome(TransactionId transaction_id, Duration timeout, ResultCallback callback);

 private:
  struct WithheldResult {
    WithheldResult(TransactionResult&& result, ResultCallback callback, Scheduler& scheduler)
        : result(std::move(result)), callback(std::move(callback)), timer(scheduler) {}
    TransactionResult result;
    ResultCallback callback;  // Null after the timeout.
    Timer timer;
    Point awaited_point;
  };
  struct EarlyResult {
    TransactionId transaction_id;
    DependencyVector vector;
    TimePoint ack_time;
    uint64_t serial;
    absl::InlinedVector<NodeId, 4> participant_ids;
    std::unique_ptr<WithheldResult> withheld;  // Null if the application may have it.
  };
  // Waits for the early results up to the serial `key`, or for the outcome of the transaction
  // `key`.
  template <typename Callback>
  struct Waiter {
    Waiter(uint64_t waited_key, Callback waiting_callback, Scheduler& scheduler)
        : key(waited_key), callback(std::move(waiting_callback)), timer(scheduler) {}
    uint64_t key;
    Callback callback;
    Timer timer;
  };

  // Removes the lost points of a result that stays in effect on some node, and
  // that therefore belongs in no notice.
  void remove_ambiguous_points(EarlyResult& result);
  EarlyResult* find_early_result(TransactionId transaction_id);
  // Precondition of these two: result.withheld is set.
  void await_withheld_point(EarlyResult& result);
  void deliver_withheld_result(EarlyResult& result);
  void stop_awaiting_withheld_point(const EarlyResult& result);
  void fail_durability_waiters(const Status& error);
  Status check_rollback() const;
  void stop_awaiting_point();
  void raise_rollback(const std::vector<TransactionId>& lost_ids);
  void report_overdue_results();

  const SessionId id_;
  const SessionOptions options_;
  const RollbackFilter rollback_filter_;
  Context& context_;
  uint64_t failed_compare_hash_ = 0;

  std::deque<EarlyResult> early_results_;
  absl::flat_hash_map<TransactionId, uint64_t> serials_;  // Of early_results_.
  uint64_t last_serial_ = 0;
  DependencyVector vector_;
  // A point of the oldest early result.
  std::optional<Point> awaited_point_;
  std::list<Waiter<StatusCallback>> durability_waiters_;
  uint64_t last_overdue_serial_ = 0;
  Timer overdue_timer_;
  // Lost results whose notice is postponed.
  std::vector<TransactionId> unpublished_ids_;
  std::optional<RollbackNotice> notice_;
  RollbackNotice acknowledged_notice_;
  // For the next wait_until_durable, if only some participants have kept an early result.
  Status partial_loss_;
  Status next_execution_error_;  // The same, for check_new_work.

  absl::btree_map<TransactionId, std::optional<TransactionResult>> late_outcomes_;
  std::multimap<TransactionId, Waiter<ResultCallback>> outcome_waiters_;
};

// Returns the result of a transaction whose outcome is not known yet.
TransactionResult make_unknown_result(TransactionId transaction_id);
// Replaces an early result that a crash has undone, and that the application has not received.
void abort_lost_result(TransactionResult& result);

}  // namespace minitx
