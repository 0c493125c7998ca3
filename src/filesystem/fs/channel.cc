#include "fs/channel.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/durations.h"
#include "fs/errors.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxBackgroundTaskCount = 64;
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(50);

void record_participants(const Minitransaction& items, Trace& trace) {
  trace.node_ids.clear();
  for (const Minitransaction::Item& item : items.get_items()) {
    if (std::count(trace.node_ids.begin(), trace.node_ids.end(), item.node_id) == 0) {
      trace.node_ids.push_back(item.node_id);
    }
  }
}

// Returns the node that gets the most data, and the data of all nodes. That is 0 for metadata
// alone.
std::pair<NodeId, uint64_t> measure_data(const Minitransaction& items) {
  constexpr uint64_t kMinDataBytes = 2048;
  uint64_t data_bytes = 0;
  for (const Minitransaction::Item& item : items.get_items())
    data_bytes += items.get_data(item).size();
  if (data_bytes < kMinDataBytes) return {};
  absl::flat_hash_map<NodeId, uint64_t> bytes_by_node;
  for (const Minitransaction::Item& item : items.get_items())
    bytes_by_node[item.node_id] += items.get_data(item).size();
  const auto get_order = [](const auto& entry) { return std::pair(entry.second, entry.first); };
  return {std::ranges::max_element(bytes_by_node, {}, get_order)->first, data_bytes};
}

bool is_cancelled(const Cancellation* cancellation) {
  return cancellation != nullptr && cancellation->is_cancelled();
}

void record_result(Cancellation* cancellation, const TransactionResult& result) {
  if (cancellation == nullptr) return;
  if (result.status.code() == StatusCode::kOutcomeUnknown)
    return cancellation->record_unknown_outcome();
  cancellation->record_outcome(result.committed);
}

}  // namespace

bool Channel::Exchange::send_items(std::coroutine_handle<> awaiting, Trace* trace) {
  awaiting_ = awaiting;
  trace_ = trace;
  // The short timeout of a cancellable minitransaction already bounds its backlog.
  if (cancellation_ == nullptr) std::tie(node_id_, data_bytes_) = measure_data(items_);
  if (data_bytes_ == 0 || std::chrono::steady_clock::now() >= deadline_) return execute_items();
  const SendWindow& window = channel_.send_windows_[node_id_];
  if (window.waiters.empty() && window.has_room(data_bytes_)) return execute_items();
  channel_.enqueue_exchange(*this);
  return true;
}

bool Channel::Exchange::execute_items() {
  const ExecuteOptions options = {ack_, deadline_ - std::chrono::steady_clock::now()};
  if (options.timeout <= Duration::zero() || is_cancelled(cancellation_)) {
    result_.status = {StatusCode::kTimeout, {}};
    return false;
  }
  if (cancellation_ != nullptr) cancellation_->record_send();
  if (trace_ != nullptr) record_participants(items_, *trace_);
  if (data_bytes_ > 0) channel_.send_windows_[node_id_].in_flight_bytes += data_bytes_;
  channel_.session_->execute_async(
      items_, options, [this, is_closed = channel_.is_closed_.get()](TransactionResult&& result) {
        if (*is_closed) return;
        if (trace_ != nullptr) trace_->exchange_count += result.attempt_count;
        record_result(cancellation_, result);
        result_ = std::move(result);
        if (data_bytes_ > 0) {
          channel_.send_windows_[node_id_].in_flight_bytes -= data_bytes_;
          channel_.send_waiting_exchanges(node_id_);
        }
        awaiting_.resume();
      });
  return true;
}

void Channel::enqueue_exchange(Exchange& exchange) {
  const NodeId node_id = exchange.node_id_;
  const uint64_t serial_number = ++last_serial_number_;
  exchange.initial_rollback_count_ = rollback_count_;
  exchange.result_.status = {StatusCode::kAborted, "earlier updates of its node are in flight"};
  send_windows_[node_id].waiters[serial_number] = &exchange;
  const Duration delay = exchange.deadline_ - std::chrono::steady_clock::now();
  client_.schedule_callback(std::max(delay, Duration::zero()), [=, this, is_closed = is_closed_] {
    if (*is_closed) return;
    const auto waiter = send_windows_[node_id].waiters.extract(serial_number);
    if (!waiter) return;
    send_waiting_exchanges(node_id);
    waiter.mapped()->awaiting_.resume();
  });
}

void Channel::send_waiting_exchanges(NodeId node_id) {
  SendWindow& window = send_windows_[node_id];
  while (!window.waiters.empty() && window.has_room(window.waiters.begin()->second->data_bytes_)) {
    Exchange& exchange = *window.waiters.extract(window.waiters.begin()).mapped();
    // After a rollback, the sender must repeat its check_rollback_count.
    if (exchange.initial_rollback_count_ == rollback_count_ && exchange.execute_items()) continue;
    client_.schedule_callback(Duration::zero(), [&exchange, is_closed = is_closed_] {
      if (!*is_closed) exchange.awaiting_.resume();
    });
  }
}

template <typename Value, typename Start>
auto Channel::await_callback(Start start) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) {
      awaiting = handle;
      start([this, is_closed = is_closed](Value delivered) {
        if (*is_closed) return;
        value = std::move(delivered);
        awaiting.resume();
      });
    }
    Value await_resume() { return std::move(value); }

    Start start;
    const bool* is_closed;
    Value value;
    std::coroutine_handle<> awaiting;
  };
  return Awaiter{{}, start, is_closed_.get(), {}, {}};
}

Channel::Channel(Client& client, const FileSystemOptions& options,
                 std::function<void()> on_rollback)
    : client_(client), options_(options), on_rollback_(std::move(on_rollback)) {
  refresh_membership();
  session_ = client.create_session({.on_rollback = [this](const RollbackNotice&) {
    if (!*is_closed_) handle_rollback();
  }});
}

void Channel::close() {
  *is_closed_ = true;
  background_tasks_.clear();
}

Task<TransactionResult> Channel::execute(const Minitransaction& items, Deadline deadline,
                                         std::optional<Acknowledgment> ack) {
  Exchange exchange = send(items, deadline, ack);
  TransactionResult result = co_await exchange;
  if (!result.status.ok()) result = co_await recover_result(result, items, deadline, ack);
  co_return result;
}

Task<TransactionResult> Channel::wait_for_outcome(TransactionId transaction_id, Deadline deadline) {
  const Duration timeout = clamp_timeout(options_.outcome_timeout) +
                           std::max(deadline - std::chrono::steady_clock::now(), Duration::zero());
  auto outcome = await_callback<TransactionResult>([&](auto callback) {
    outcome_waiters_[transaction_id] = callback;
    session_->get_outcome_async(transaction_id, std::min(timeout, max_outcome_wait_),
                                [this, transaction_id](TransactionResult result) {
                                  end_outcome_wait(transaction_id, std::move(result));
                                });
  });
  TransactionResult result = co_await outcome;
  if (result.status.code() != StatusCode::kAborted &&
      result.status.code() != StatusCode::kRollback && !result.status.ok()) {
    co_return make_errno(EINPROGRESS, "outcome unknown: {}", result.status.message());
  }
  co_return result;
}

void Channel::end_outcome_wait(TransactionId transaction_id, TransactionResult result) {
  if (auto waiter = outcome_waiters_.extract(transaction_id)) waiter.mapped()(std::move(result));
}

void Channel::limit_outcome_waits(Duration timeout) {
  max_outcome_wait_ = timeout;
  for (const auto& waiter : outcome_waiters_) {
    client_.schedule_callback(
        timeout, [this, transaction_id = waiter.first, is_closed = is_closed_] {
          if (*is_closed) return;
          end_outcome_wait(transaction_id,
                           {.status = {StatusCode::kOutcomeUnknown, "the client is stopping"}});
        });
  }
}

Task<TransactionResult> Channel::recover_result(TransactionResult result,
                                                const Minitransaction& items, Deadline deadline,
                                                std::optional<Acknowledgment> ack,
                                                Cancellation* cancellation, Deadline send_deadline,
                                                std::optional<uint64_t> expected_rollback_count) {
  std::string reason = "compare items kept failing";
  Duration send_timeout = kCancellableSendTimeout;
  for (Duration delay = kMinRetryDelay;; delay = std::min(delay * 2, kMaxRetryDelay)) {
    if (result.status.code() == StatusCode::kTimeout) {
      if (is_cancelled(cancellation)) co_return make_errno(EINTR, "the update is cancelled");
      co_return make_errno(ETIMEDOUT, "operation timed out: timeout_ms={}: {}",
                           options_.timeout / std::chrono::milliseconds(1), reason);
    }
    if (result.status.code() == StatusCode::kOutcomeUnknown) {
      result = co_await wait_for_outcome(result.transaction_id, deadline);
      record_result(cancellation, result);
      // On a slow link, the end of `send_timeout` could otherwise revoke every attempt.
      send_timeout = std::min(2 * send_timeout, options_.timeout);
    }
    if (result.status.ok()) co_return result;
    reason = result.status.message();
    if (result.status.code() == StatusCode::kRollback) {
      handle_rollback();
    } else if (result.status.code() == StatusCode::kAborted) {
      co_await sleep_for(delay);
    } else {
      co_return make_errno(EIO, "minitransaction refused: {}", reason);
    }
    if (auto error = check_rollback_count(expected_rollback_count)) co_return *error;
    Exchange exchange =
        send(items, std::min(deadline, send_deadline), ack, cancellation, send_timeout);
    result = co_await exchange;
  }
}

std::optional<Error> Channel::check_rollback_count(std::optional<uint64_t> expected_count) {
  if (expected_count.value_or(rollback_count_) == rollback_count_) return std::nullopt;
  return make_errno(EIO,
                    "the update is refused, because a crash rolled back earlier ones; call sync, "
                    "and repeat those: failure_epoch={}",
                    client_.get_failure_epoch());
}

Task<Bytes> Channel::read(Address address, size_t length, Deadline deadline) {
  Trace* trace = co_await TraceAwaiter();
  if (trace != nullptr) ++trace->cache_miss_count;
  Minitransaction items;
  items.read(get_node_id(address), get_offset(address), length);
  TransactionResult result = co_await execute(items, deadline);
  co_return std::move(result.reads[0]);
}

Task<bool> Channel::probe_node(NodeId node_id, Duration timeout) {
  const Deadline deadline = std::chrono::steady_clock::now() + timeout;
  const Address group = get_group_address(node_id, 0);
  const Address address = contains(group) ? group : make_address(node_id, 0);
  const Result<Bytes> result = co_await read(address, 1, deadline).capture();
  co_return result.ok();
}

Task<> Channel::sync() {
  // Each call that is running reports the rollback, not only the first to finish.
  const uint64_t reported_count = reported_rollback_count_;
  auto durability = await_callback<Status>(
      [&](auto callback) { session_->wait_until_durable_async(options_.timeout, callback); });
  const Status status = co_await durability;
  if (status.code() == StatusCode::kRollback) {
    handle_rollback();
  } else if (status.code() == StatusCode::kDataLoss) {
    on_rollback_();
    ++rollback_count_;
  } else if (!status.ok()) {
    co_return make_errno(ETIMEDOUT, "updates are not durable yet: {}", status.message());
  }
  if (rollback_count_ != reported_count) {
    reported_rollback_count_ = rollback_count_;
    co_return make_errno(EIO, "a crash rolled back early acknowledgments: failure_epoch={}",
                         client_.get_failure_epoch());
  }
  co_return kDone;
}

Task<> Channel::sleep_for(Duration delay) {
  auto timer = await_callback<Done>([&](auto callback) {
    client_.schedule_callback(delay, [callback, is_closed = is_closed_] {
      if (!*is_closed) callback(kDone);
    });
  });
  co_return co_await timer;
}

void Channel::handle_rollback() {
  while (const std::optional<RollbackNotice> notice = session_->get_rollback_notice()) {
    if (!session_->acknowledge_rollback(notice->failure_epoch).ok()) continue;
    on_rollback_();
    if (options_.ack == Acknowledgment::kEarly) ++rollback_count_;
    if (options_.on_rollback) options_.on_rollback(*notice);
  }
}

void Channel::start_background_task(uint64_t key, Task<> task) {
  absl::erase_if(background_tasks_, [](const auto& entry) { return entry.second->is_finished(); });
  if (background_tasks_.size() >= kMaxBackgroundTaskCount) return;
  const auto inserted = background_tasks_.emplace(key, std::make_unique<Task<>>(std::move(task)));
  if (inserted.second) inserted.first->second->start();
}

Task<> Channel::wait_for_background_tasks() {
  const auto is_running = [](const auto& entry) { return !entry.second->is_finished(); };
  while (std::any_of(background_tasks_.begin(), background_tasks_.end(), is_running)) {
    co_await sleep_for(kMinRetryDelay);
  }
  co_return kDone;
}

void Channel::refresh_membership() {
  group_counts_.resize(client_.get_node_count());
  for (NodeId node_id = 0; node_id < group_counts_.size(); ++node_id) {
    const StatusOr<uint64_t> size = client_.get_node_size(node_id);
    group_counts_[node_id] = size.ok() && *size >= kGroupBytes ? *size / kGroupBytes - 1 : 0;
  }
}

bool Channel::contains(Address address) {
  const auto is_known = [&] {
    const NodeId node_id = get_node_id(address);
    return node_id < get_node_count() &&
           get_offset(address) / kGroupBytes - 1 < get_group_count(node_id);
  };
  if (is_known()) return true;
  refresh_membership();
  return is_known();
}

}  // namespace minitx::fs
