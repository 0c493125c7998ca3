#include "client/client_session.h"

#include <cstdio>

#include "base/errors.h"

namespace minitx {
namespace {

// In the child of a fork, ends `future` with an error. Returns whether it did.
bool fail_if_inherited(SharedClient& client, Future& future) {
  if (!client.is_inherited()) return false;
  future.is_done = true;
  future.result = {client.lock().status()};
  return true;
}

}  // namespace

void log_ignored_call(const Status& status) {
  // Not spdlog, whose logger is a static object that the caller may outlive.
  if (!status.ok()) std::fprintf(stderr, "minitx ignored a call: %s\n", status.message().c_str());
}

ClientSession::ClientSession(std::shared_ptr<SharedClient> client, SessionOptions options)
    : client_(std::move(client)), options_(std::make_shared<SessionOptions>(std::move(options))) {
  const auto lock = client_->lock();
  if (!lock.ok()) return;
  SessionOptions forwarders;
  if (options_->on_rollback) {
    forwarders.on_rollback = [this](const RollbackNotice& notice) {
      client_->get_driver().queue_callback(
          this, [options = options_, notice] { options->on_rollback(notice); });
    };
  }
  if (options_->on_durability_overdue) {
    forwarders.on_durability_overdue = [this](TransactionId id) {
      client_->get_driver().queue_callback(
          this, [options = options_, id] { options->on_durability_overdue(id); });
    };
  }
  session_id_ = client_->get_coordinator().create_session(
      std::move(forwarders), std::bind_front(&ClientSession::withdraw_lost_results, this));
  client_->register_session(*this);
}

void ClientSession::close() {
  if (client_->is_inherited()) return;
  // Declared before the lock, so destroyed after it.
  std::vector<LoopDriver::QueuedCallback> queued_callbacks;
  decltype(pending_requests_) pending_requests;
  LoopDriver::Lock lock = client_->get_driver().lock();
  if (session_id_) {
    detach();
    client_->unregister_session(*this);
    client_->get_driver().flush();
  }
  pending_requests.swap(pending_requests_);
  queued_callbacks = client_->get_driver().cancel_callbacks(lock, this);
}

void ClientSession::detach() {
  client_->get_coordinator().close_session(*std::exchange(session_id_, std::nullopt));
  for (const std::weak_ptr<Future>& reference : early_futures_) {
    if (const std::shared_ptr<Future> future = reference.lock()) future->early_session = nullptr;
  }
  for (const PendingRequest& pending : pending_requests_) {
    if (pending.future == nullptr) continue;
    pending.future->result.status = {StatusCode::kOutcomeUnknown,
                                     "the session was closed while the request was in flight"};
    client_->get_driver().set_flag(pending.future->is_done);
  }
}

StatusOr<LoopDriver::Lock> ClientSession::lock_if_open() {
  auto lock = client_->lock();
  if (lock.ok() && !session_id_) {
    return Status(StatusCode::kFailedPrecondition, "the session is closed");
  }
  return lock;
}

TransactionId ClientSession::submit_request(const Request& request, PendingRequest&& pending) {
  if (free_request_indexes_.empty()) {
    free_request_indexes_.push_back(pending_requests_.size());
    pending_requests_.emplace_back();
  }
  const size_t index = free_request_indexes_.back();
  free_request_indexes_.pop_back();
  pending_requests_[index] = std::move(pending);
  pending_requests_[index].timeout = request.timeout;
  auto complete = [this, index](TransactionResult&& result) {
    complete_request(index, std::move(result));
  };
  Coordinator& coordinator = client_->get_coordinator();
  const Duration timeout = clamp_timeout(request.timeout);
  if (const auto* execute = std::get_if<ExecuteRequest>(&request.operation)) {
    return pending_requests_[index].transaction_id = coordinator.execute(
               *session_id_, execute->transaction, {execute->ack, timeout}, complete);
  }
  if (const auto* outcome = std::get_if<OutcomeRequest>(&request.operation)) {
    coordinator.get_outcome(*session_id_, outcome->transaction_id, timeout, complete);
    return outcome->transaction_id;
  }
  if (const auto* withhold = std::get_if<WithholdRequest>(&request.operation)) {
    const TransactionId transaction_id = withhold->result.transaction_id;
    coordinator.withhold_result(*session_id_,
                                std::exchange(withhold->result, {.transaction_id = transaction_id}),
                                timeout, complete);
    return transaction_id;
  }
  coordinator.wait_until_durable(*session_id_, timeout,
                                 [complete](Status status) { complete({std::move(status)}); });
  return 0;
}

void ClientSession::complete_request(size_t request_index, TransactionResult&& result) {
  PendingRequest pending = std::exchange(pending_requests_[request_index], {});
  free_request_indexes_.push_back(request_index);
  if (pending.is_lost) abort_lost_result(result);
  const bool is_early = result.status.ok() && !result.durable;
  if (pending.future != nullptr) {
    if (is_early) {
      if (early_futures_.size() >= 2 * pruned_future_count_) {
        std::erase_if(early_futures_, [](const std::weak_ptr<Future>& reference) {
          const std::shared_ptr<Future> future = reference.lock();
          return future == nullptr || future->is_received;
        });
        pruned_future_count_ = early_futures_.size();
      }
      early_futures_.push_back(pending.future);
      pending.future->early_session = this;
      pending.future->timeout = pending.timeout;
    }
    if (result.status.code() == StatusCode::kRollback) {
      pending.future->notice = client_->get_coordinator().get_last_notice(*session_id_);
    }
    pending.future->result = std::move(result);
    client_->get_driver().set_flag(pending.future->is_done);
  } else if (pending.callback) {
    LoopDriver::CallbackInterceptor interceptor;
    if (is_early) {
      interceptor = [this, timeout = pending.timeout](LoopDriver::QueuedCallback& queued) {
        PendingRequest request{.callback = std::move(queued.callback), .timeout = timeout};
        if (withhold_old_result(queued.result, request)) return true;
        queued.callback = std::move(request.callback);
        return false;
      };
    }
    client_->get_driver().queue_result(this, std::move(pending.callback), std::move(result),
                                       std::move(interceptor));
  }
}

bool ClientSession::withhold_old_result(TransactionResult& result, PendingRequest& pending) {
  if (!session_id_ || !result.status.ok() ||
      !client_->get_coordinator().is_result_too_old(*session_id_, result.transaction_id)) {
    return false;
  }
  submit_request({WithholdRequest{result}, pending.timeout}, std::move(pending));
  return true;
}

bool ClientSession::receive_future(SharedClient& client, LoopDriver::Lock& lock, Future& future,
                                   Duration wait_time) {
  LoopDriver& driver = client.get_driver();
  while (true) {
    if (!future.is_done && !driver.is_in_callback()) {
      driver.wait_for_flag(lock, future.is_done, wait_time);
    }
    if (fail_if_inherited(client, future)) break;
    ClientSession* session = std::exchange(future.early_session, nullptr);
    if (session == nullptr) break;
    PendingRequest request{.future = future.shared_from_this(), .timeout = future.timeout};
    if (!session->withhold_old_result(future.result, request)) break;
    future.is_done = false;
  }
  return future.is_received = future.is_done;
}

bool ClientSession::withdraw_lost_results(std::vector<TransactionId>& lost_ids) {
  absl::flat_hash_set<TransactionId> received_ids(lost_ids.begin(), lost_ids.end());
  const auto withdraw_result = [&](TransactionResult& result) {
    if (result.status.ok() && received_ids.erase(result.transaction_id) > 0)
      abort_lost_result(result);
  };
  for (PendingRequest& pending : pending_requests_) {
    if (received_ids.erase(pending.transaction_id) > 0) pending.is_lost = true;
  }
  for (const std::weak_ptr<Future>& reference : early_futures_) {
    const std::shared_ptr<Future> future = reference.lock();
    if (future != nullptr && future->is_done && !future->is_received)
      withdraw_result(future->result);
  }
  LoopDriver& driver = client_->get_driver();
  driver.visit_queued_results(this, withdraw_result);
  std::erase_if(lost_ids, [&](TransactionId id) { return !received_ids.contains(id); });
  if (!received_ids.contains(driver.get_running_transaction_id())) return true;
  driver.set_callback_epilogue(
      [this] { client_->get_coordinator().publish_rollback(*session_id_); });
  return false;
}

ClientSession::StartedFuture ClientSession::start_future(const Request& request,
                                                         Duration wait_time) {
  auto future = std::make_shared<Future>();
  // Another thread may destroy the session and its client during the wait.
  const std::shared_ptr<SharedClient> client = client_;
  client->read_pending_input();
  auto lock = lock_if_open();
  LoopDriver& driver = client->get_driver();
  if (!lock.ok() || driver.is_in_callback()) {
    future->result.status = !lock.ok() ? lock.status()
                                       : Status(StatusCode::kFailedPrecondition,
                                                "a callback must not make a blocking call");
    future->is_done = true;
    return {future, true};
  }
  future->result.transaction_id = submit_request(request, {.future = future});
  return {future, receive_future(*client, *lock, *future, wait_time)};
}

bool ClientSession::wait_for_future(Future& future, Duration wait_time) {
  if (fail_if_inherited(*client_, future)) return true;
  const std::shared_ptr<SharedClient> client = client_;
  LoopDriver::Lock lock = client->get_driver().lock();
  return receive_future(*client, lock, future, clamp_timeout(wait_time));
}

TransactionResult ClientSession::run_request(const Request& request) {
  return std::move(start_future(request, Duration::max()).future->result);
}

StatusOr<TransactionId> ClientSession::start_with_callback(const Request& request,
                                                           ResultCallback callback) {
  client_->read_pending_input();
  const auto lock = lock_if_open();
  if (!lock.ok()) return lock.status();
  const TransactionId transaction_id = submit_request(request, {.callback = std::move(callback)});
  client_->get_driver().flush();
  return transaction_id;
}

TransactionId ClientSession::start_or_log(const Request& request, ResultCallback callback) {
  const StatusOr<TransactionId> transaction_id = start_with_callback(request, std::move(callback));
  if (transaction_id.ok()) return *transaction_id;
  log_ignored_call(transaction_id.status());
  return 0;
}

TransactionResult ClientSession::execute(const Minitransaction& transaction,
                                         const ExecuteOptions& options) {
  return run_request({ExecuteRequest{transaction, options.ack}, options.timeout});
}

TransactionId ClientSession::execute_async(const Minitransaction& transaction,
                                           const ExecuteOptions& options, ResultCallback callback) {
  return start_or_log({ExecuteRequest{transaction, options.ack}, options.timeout},
                      std::move(callback));
}

Status ClientSession::wait_until_durable(Duration timeout) {
  return run_request({DurabilityRequest{}, timeout}).status;
}

void ClientSession::wait_until_durable_async(Duration timeout, StatusCallback callback) {
  start_or_log({DurabilityRequest{}, timeout},
               [callback = std::move(callback)](TransactionResult result) {
                 if (callback) callback(std::move(result.status));
               });
}

TransactionResult ClientSession::get_outcome(TransactionId transaction_id, Duration timeout) {
  return run_request({OutcomeRequest{transaction_id}, timeout});
}

void ClientSession::get_outcome_async(TransactionId transaction_id, Duration timeout,
                                      ResultCallback callback) {
  start_or_log({OutcomeRequest{transaction_id}, timeout}, std::move(callback));
}

std::optional<RollbackNotice> ClientSession::get_rollback_notice() {
  const auto lock = lock_if_open();
  if (!lock.ok()) return std::nullopt;
  return client_->get_coordinator().get_rollback_notice(*session_id_);
}

Status ClientSession::acknowledge_rollback(FailureEpoch failure_epoch) {
  const auto lock = lock_if_open();
  if (!lock.ok()) return lock.status();
  Status status = client_->get_coordinator().acknowledge_rollback(*session_id_, failure_epoch);
  client_->get_driver().flush();
  return status;
}

}  // namespace minitx
