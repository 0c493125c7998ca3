// The file system's session, as coroutines that end with a definite outcome. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fs/cancellation.h"
#include "fs/layout.h"
#include "minitx/client.h"
#include "minitx/fs/task.h"

namespace minitx::fs {

using Deadline = std::chrono::steady_clock::time_point;

// A node that answers no read within this time counts as unavailable.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(250);

// The client repeats a minitransaction by itself until its timeout. A cancellable one gets this
// timeout, and Channel sends it again unless it is cancelled.
inline constexpr Duration kCancellableSendTimeout = std::chrono::seconds(1);

// A client's requests to one node share its queues. So that a heartbeat waits behind little, a
// channel has at most this much data in flight to a node, or one minitransaction.
inline constexpr uint64_t kMaxInFlightBytes = uint64_t{16} << 20;

// Yields a pointer that the awaiting task has inherited, or null, without suspending.
template <typename T, T* internal::PromiseBase::*kMember>
struct InheritedPointerAwaiter : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> awaiting) {
    pointer = awaiting.promise().*kMember;
    return false;
  }
  T* await_resume() const { return pointer; }

  T* pointer = nullptr;
};
using TraceAwaiter = InheritedPointerAwaiter<Trace, &internal::PromiseBase::trace>;
using CancellationAwaiter =
    InheritedPointerAwaiter<Cancellation, &internal::PromiseBase::cancellation>;

class Channel {
 public:
  // Sends one minitransaction when it is awaited, and yields its result with any status. The status
  // is kTimeout, and nothing is sent, if the deadline has passed or `cancellation` is cancelled.
  class [[nodiscard]] Exchange : public std::suspend_always {
   public:
    Exchange(Channel& channel, const Minitransaction& items, Deadline deadline, Acknowledgment ack,
             Cancellation* cancellation)
        : channel_(channel),
          items_(items),
          deadline_(deadline),
          ack_(ack),
          cancellation_(cancellation) {}

    template <typename Promise>
    bool await_suspend(std::coroutine_handle<Promise> awaiting) {
      return send_items(awaiting, awaiting.promise().trace);
    }
    TransactionResult await_resume() { return std::move(result_); }

   private:
    friend class Channel;

    // These two return false if `awaiting` continues at once.
    bool send_items(std::coroutine_handle<> awaiting, Trace* trace);
    bool execute_items();

    Channel& channel_;
    const Minitransaction& items_;
    Deadline deadline_;
    Acknowledgment ack_;
    Cancellation* cancellation_;
    std::coroutine_handle<> awaiting_;
    Trace* trace_ = nullptr;
    TransactionResult result_;
    // What it counts towards kMaxInFlightBytes, and of which node.
    uint64_t data_bytes_ = 0;
    NodeId node_id_ = 0;
    uint64_t initial_rollback_count_ = 0;
  };

  // `on_rollback` must drop all cached state. `options` must outlive the channel.
  Channel(Client& client, const FileSystemOptions& options, std::function<void()> on_rollback);
  // Stops resuming coroutines, so that the channel can be destroyed from another thread.
  void close();

  Deadline make_deadline() const { return std::chrono::steady_clock::now() + options_.timeout; }
  // Returns a result with an ok status. Resolves an unknown outcome, and resends a minitransaction
  // that certainly had no effect until `deadline`. `ack` overrides that of the options.
  //
  // The channel acknowledges rollback notices by itself, which ends the session's dependencies. So
  // `items` must compare each earlier result that they rely on, unless that result was durable.
  Task<TransactionResult> execute(const Minitransaction& items, Deadline deadline,
                                  std::optional<Acknowledgment> ack = std::nullopt);
  // The two steps of execute. The second is for a `result` of the first whose status is not ok.
  // `send_timeout` applies only with a `cancellation`. Nothing is sent after `send_deadline`, or
  // once check_rollback_count fails.
  Exchange send(const Minitransaction& items, Deadline deadline, std::optional<Acknowledgment> ack,
                Cancellation* cancellation = nullptr,
                Duration send_timeout = kCancellableSendTimeout) {
    if (cancellation != nullptr)
      deadline = std::min(deadline, std::chrono::steady_clock::now() + send_timeout);
    return {*this, items, deadline, ack.value_or(options_.ack), cancellation};
  }
  Task<TransactionResult> recover_result(
      TransactionResult result, const Minitransaction& items, Deadline deadline,
      std::optional<Acknowledgment> ack, Cancellation* cancellation = nullptr,
      Deadline send_deadline = Deadline::max(),
      std::optional<uint64_t> expected_rollback_count = std::nullopt);
  // The rollbacks of early acknowledgments so far.
  uint64_t get_rollback_count() const { return rollback_count_; }
  // Those of them that the application has learned of, from sync or its callback.
  uint64_t get_known_rollback_count() const {
    return options_.on_rollback ? rollback_count_ : reported_rollback_count_;
  }
  // Returns EIO unless get_rollback_count() is `expected_count`, or that is unset.
  std::optional<Error> check_rollback_count(std::optional<uint64_t> expected_count);
  // See MountInterface::limit_outcome_waits.
  void limit_outcome_waits(Duration timeout);
  Task<Bytes> read(Address address, size_t length, Deadline deadline);
  // Returns whether the node answers a read within `timeout`.
  Task<bool> probe_node(NodeId node_id, Duration timeout);
  Task<> sync();
  Task<> sleep_for(Duration delay);

  // Runs `task` without a waiter, unless one with the same `key` or too many others are running.
  void start_background_task(uint64_t key, Task<> task);

  Task<> wait_for_background_tasks();

  // Reloads the number of nodes and their sizes from the client.
  void refresh_membership();
  uint32_t get_node_count() const { return group_counts_.size(); }
  // Includes the groups that the file system does not own; see GroupTable.
  uint64_t get_group_count(NodeId node_id) const { return group_counts_[node_id]; }
  // Returns whether `address` is in a group of an existing node.
  bool contains(Address address);

  Client& get_client() { return client_; }

 private:
  struct SendWindow {
    bool has_room(uint64_t data_bytes) const {
      return in_flight_bytes == 0 || in_flight_bytes + data_bytes <= kMaxInFlightBytes;
    }

    uint64_t in_flight_bytes = 0;
    std::map<uint64_t, Exchange*> waiters;  // By serial number.
  };

  // The exchange ends with kAborted if it is still waiting at its deadline.
  void enqueue_exchange(Exchange& exchange);
  void send_waiting_exchanges(NodeId node_id);
  // Awaits the callback that `start` receives.
  template <typename Value, typename Start>
  auto await_callback(Start start);
  // Fails with EINPROGRESS if the outcome is still unknown `outcome_timeout` after `deadline`.
  Task<TransactionResult> wait_for_outcome(TransactionId transaction_id, Deadline deadline);
  // Does nothing if that wait has ended.
  void end_outcome_wait(TransactionId transaction_id, TransactionResult result);
  void handle_rollback();

  Client& client_;
  const FileSystemOptions& options_;
  std::function<void()> on_rollback_;
  std::vector<uint64_t> group_counts_;
  uint64_t rollback_count_ = 0;
  uint64_t reported_rollback_count_ = 0;
  Duration max_outcome_wait_ = Duration::max();
  absl::flat_hash_map<TransactionId, std::function<void(TransactionResult)>> outcome_waiters_;
  absl::flat_hash_map<NodeId, SendWindow> send_windows_;
  uint64_t last_serial_number_ = 0;
  // Shared with timers, which cannot be cancelled.
  std::shared_ptr<bool> is_closed_ = std::make_shared<bool>(false);
  absl::flat_hash_map<uint64_t, std::unique_ptr<Task<>>> background_tasks_;
  std::unique_ptr<Session> session_;
};

}  // namespace minitx::fs
