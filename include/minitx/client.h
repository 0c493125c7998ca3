// The C++ client. Every method is thread-safe.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "minitx/minitransaction.h"
#include "minitx/session_options.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// An ordered stream of minitransactions: each depends on every result that the session received
// before it was submitted. A session must not outlive its client.
//
// Callbacks run one at a time, never inside the call that registered them. They may call the
// asynchronous methods, but not the blocking ones.
class Session {
 public:
  // Minitransactions in flight run to completion without their callbacks. Calls of these methods
  // that are already blocked in other threads return kOutcomeUnknown.
  virtual ~Session() = default;

  virtual TransactionResult execute(const Minitransaction& transaction,
                                    const ExecuteOptions& options = {}) = 0;
  virtual TransactionId execute_async(const Minitransaction& transaction,
                                      const ExecuteOptions& options, ResultCallback callback) = 0;

  // Waits until every result received so far is durable. Errors: kTimeout, kRollback, kDataLoss.
  virtual Status wait_until_durable(Duration timeout) = 0;
  virtual void wait_until_durable_async(Duration timeout, StatusCallback callback) = 0;

  // Returns the durable result of a minitransaction that failed with kOutcomeUnknown.
  virtual TransactionResult get_outcome(TransactionId transaction_id, Duration timeout) = 0;
  virtual void get_outcome_async(TransactionId transaction_id, Duration timeout,
                                 ResultCallback callback) = 0;

  // While a notice is unacknowledged, the session fails new work with kRollback.
  virtual std::optional<RollbackNotice> get_rollback_notice() = 0;
  // Fails with kRollback if the notice has grown past `failure_epoch`.
  virtual Status acknowledge_rollback(FailureEpoch failure_epoch) = 0;
};

struct ClientOptions {
  Duration connect_timeout = std::chrono::seconds(10);
  // False: the client starts no thread, and makes progress only inside poll() and blocking calls.
  bool use_background_thread = true;
};

// The connections of one process to one cluster, shared by its sessions.
class Client {
 public:
  static StatusOr<std::unique_ptr<Client>> connect(const std::string& cluster_file,
                                                   const ClientOptions& options = {});
  virtual ~Client() = default;

  virtual std::unique_ptr<Session> create_session(SessionOptions options = {}) = 0;

  virtual uint32_t get_node_count() = 0;
  // Returns the size of the node's address space in bytes.
  virtual StatusOr<uint64_t> get_node_size(NodeId node_id) = 0;
  virtual FailureEpoch get_failure_epoch() = 0;

  // Runs `callback` after `delay`, under the rules of session callbacks.
  virtual void schedule_callback(Duration delay, std::function<void()> callback) = 0;
  // Waits up to `timeout` for events and runs their callbacks. Requires !use_background_thread.
  virtual void poll(Duration timeout) = 0;

  // Returns the id in cluster.toml, which each restore changes, or 0 if the client has no cluster.
  virtual uint64_t get_cluster_id() { return 0; }
  // Returns whether `minitx restore` has created this cluster. It is reliable after the first
  // result.
  virtual bool is_restored_cluster() { return false; }
};

}  // namespace minitx
