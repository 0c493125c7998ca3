// The implementation of minitx::Session.
#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "client/shared_client.h"

namespace minitx {

// Prints `status` unless it is ok. The methods without a status fail only if the caller breaks the
// contract of minitx/client.h.
void log_ignored_call(const Status& status);

// The result of a request, for which a thread can wait. The result of wait_until_durable has only a
// status.
struct Future : std::enable_shared_from_this<Future> {
  bool is_done = false;
  // A wait has seen `is_done`. Until then, a rollback can still change `result`.
  bool is_received = false;
  TransactionResult result;
  RollbackNotice notice;  // If the status is kRollback.
  // Set while the result is early and the session is open.
  class ClientSession* early_session = nullptr;
  Duration timeout{};
};

class ClientSession final : public Session {
 public:
  struct ExecuteRequest {
    const Minitransaction& transaction;
    Acknowledgment ack;
  };
  struct DurabilityRequest {};
  struct OutcomeRequest {
    TransactionId transaction_id;
  };
  struct WithholdRequest {
    TransactionResult& result;
  };
  struct Request {
    std::variant<ExecuteRequest, DurabilityRequest, OutcomeRequest, WithholdRequest> operation;
    Duration timeout;
  };
  struct StartedFuture {
    std::shared_ptr<Future> future;
    bool is_done;
  };

  ClientSession(std::shared_ptr<SharedClient> client, SessionOptions options);
  ~ClientSession() override { close(); }

  // Ends the pending futures with kOutcomeUnknown and drops the callbacks. Idempotent.
  void close();
  // The part of close that uses the coordinator. Requires the mutex.
  void detach();

  // Starts `request` and waits for it for up to `wait_time`.
  StartedFuture start_future(const Request& request, Duration wait_time);
  // Returns future.is_done. Another thread may write `future` until it is known to be done.
  bool wait_for_future(Future& future, Duration wait_time);
  TransactionResult run_request(const Request& request);
  // Returns the transaction id of an ExecuteRequest. After an error, `callback` is never called.
  StatusOr<TransactionId> start_with_callback(const Request& request, ResultCallback callback);

  TransactionResult execute(const Minitransaction& transaction,
                            const ExecuteOptions& options) override;
  TransactionId execute_async(const Minitransaction& transaction, const ExecuteOptions& options,
                              ResultCallback callback) override;
  Status wait_until_durable(Duration timeout) override;
  void wait_until_durable_async(Duration timeout, StatusCallback callback) override;
  TransactionResult get_outcome(TransactionId transaction_id, Duration timeout) override;
  void get_outcome_async(TransactionId transaction_id, Duration timeout,
                         ResultCallback callback) override;
  std::optional<RollbackNotice> get_rollback_notice() override;
  Status acknowledge_rollback(FailureEpoch failure_epoch) override;

 private:
  // Has a future or a callback. The coordinator never owns the application's callbacks, so their
  // destructors never run under the mutex.
  struct PendingRequest {
    std::shared_ptr<Future> future;
    ResultCallback callback;
    TransactionId transaction_id = 0;  // The id of an ExecuteRequest.
    bool is_lost = false;              // A crash has undone the result in the coordinator's queue.
    Duration timeout{};
  };

  StatusOr<LoopDriver::Lock> lock_if_open();
  TransactionId submit_request(const Request& request, PendingRequest&& pending);
  void complete_request(size_t request_index, TransactionResult&& result);
  // If the early `result` has become too old to be delivered, takes it and the future or the
  // callback of `pending`, and returns true. The request then waits for its outcome, with a new
  // timeout.
  bool withhold_old_result(TransactionResult& result, PendingRequest& pending);
  // Waits for up to `wait_time` at a time, and returns future.is_done. Does not use the session
  // unless it is open, because another thread may destroy it during the wait.
  static bool receive_future(SharedClient& client, LoopDriver::Lock& lock, Future& future,
                             Duration wait_time);
  // The session's RollbackFilter.
  bool withdraw_lost_results(std::vector<TransactionId>& lost_ids);
  TransactionId start_or_log(const Request& request, ResultCallback callback);

  const std::shared_ptr<SharedClient> client_;
  // Shared with queued callbacks, one of which may destroy the session.
  const std::shared_ptr<const SessionOptions> options_;
  std::optional<SessionId> session_id_;  // Empty once closed.
  // The elements at `free_request_indexes_` are empty.
  std::vector<PendingRequest> pending_requests_;
  std::vector<size_t> free_request_indexes_;
  // Includes each future that has an early result and is not received yet.
  std::vector<std::weak_ptr<Future>> early_futures_;
  size_t pruned_future_count_ = 0;  // The size of early_futures_ after its last pruning.
};

}  // namespace minitx
