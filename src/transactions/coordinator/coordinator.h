// The protocol logic of a client: sessions, timeouts and acknowledgments over an AttemptRunner.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/object_pool.h"
#include "coordinator/attempt_runner.h"
#include "coordinator/compare_retry_tracker.h"
#include "coordinator/manager_subscription.h"
#include "coordinator/session_state.h"
#include "coordinator/start_time_clock.h"
#include "env/spare_object.h"

namespace minitx {

// The methods mirror those of minitx::Session. Callbacks never run inside the call that registered
// them, and may call any method but the destructor. Precondition: each `session_id` is open.
class Coordinator final : private LinkObserver, private ManagerSubscription::Observer {
 public:
  Coordinator(const ClusterConfig& config, Scheduler& scheduler, Network& network);

  void set_cluster_file_loader(ClusterFileLoader loader) {
    subscription_.set_cluster_file_loader(std::move(loader));
  }
  // Succeeds once a manager or a replica of the cluster has answered. One call at a time.
  void wait_until_connected(Duration timeout, StatusCallback callback);
  // Lets the nodes drop this client's locks and outcomes. Call it once, before destruction.
  void announce_disconnect() {
    runner_.revoke_open_attempts();
    links_.broadcast_message(Disconnect{});
    subscription_.announce_disconnect();
  }
  // Returns the connections whose revocations or backlog the node may not have read yet. A node
  // closes its connection at the Disconnect. Only the destructor may follow.
  std::vector<std::unique_ptr<Connection>> release_busy_connections();

  SessionId create_session(SessionOptions options, RollbackFilter rollback_filter = nullptr);
  // Drops the session's callbacks. Its transactions run to completion.
  void close_session(SessionId session_id) { sessions_.erase(session_id); }

  TransactionId execute(SessionId session_id, const Minitransaction& minitransaction,
                        const ExecuteOptions& options, ResultCallback callback);
  void wait_until_durable(SessionId session_id, Duration timeout, StatusCallback callback);
  void get_outcome(SessionId session_id, TransactionId transaction_id, Duration timeout,
                   ResultCallback callback);
  // Call just before the application receives an early result. If that is too old by now (S11),
  // pass it to withhold_result, whose `callback` gets it once it is durable or undone.
  bool is_result_too_old(SessionId session_id, TransactionId transaction_id) {
    return sessions_.at(session_id)->is_result_too_old(transaction_id);
  }
  void withhold_result(SessionId session_id, TransactionResult&& result, Duration timeout,
                       ResultCallback callback) {
    sessions_.at(session_id)->withhold_result(std::move(result), timeout, std::move(callback));
  }
  std::optional<RollbackNotice> get_rollback_notice(SessionId session_id) const;
  const RollbackNotice& get_last_notice(SessionId session_id) const {
    return sessions_.at(session_id)->get_last_notice();
  }
  Status acknowledge_rollback(SessionId session_id, FailureEpoch failure_epoch);
  // See RollbackFilter.
  void publish_rollback(SessionId session_id) { sessions_.at(session_id)->publish_rollback(); }

  const std::vector<NodeConfig>& get_nodes() const { return links_.get_nodes(); }
  const FailureLog& get_failure_log() const { return durability_.get_failure_log(); }
  FailureEpoch get_failure_epoch() const { return get_failure_log().get_epoch(); }
  // Counts the unfinished transactions, those past their timeout included.
  size_t get_transaction_count() const { return transactions_.size(); }

 private:
  Status merge_failure_entries(const FailureEntries& message) override;
  void handle_persisted_lsn(NodeId node_id, Lsn lsn) override;
  void handle_reply(NodeId node_id, Reply& reply) override;
  void handle_voter_set(NodeId node_id, const VoterSet& voters) override {
    runner_.handle_voter_set(node_id, voters);
  }
  void handle_blocking(NodeId node_id, const Blocking& message) override;
  void handle_new_connection(NodeId node_id) override { runner_.handle_new_connection(node_id); }
  bool awaits_reply(NodeId node_id) override { return runner_.awaits_reply(node_id); }
  void handle_suspected_primary() override { subscription_.announce_wait(); }
  void handle_link_up(NodeId node_id) override;
  void handle_link_down(NodeId node_id, bool was_ready) override;
  Status merge_membership(Membership&& membership) override;
  void handle_server_answer(uint64_t confirmed_refresh_id) override;
  void handle_subscription_failure(const Status& reason) override;
  ProofReply answer_proof_request(const ProofRequest& request) override;
  void claim_data_losses() override;
  void finish_connecting(const Status& status);

  SessionState* find_session(SessionId session_id) const;
  Transaction& create_transaction(const Minitransaction& minitransaction);
  void recycle_transaction(std::unique_ptr<Transaction> transaction);
  void schedule_stall_check();
  // Returns whether a transaction up to `last_id` is running, or acknowledged and not yet durable.
  bool has_unsettled_transaction(TransactionId last_id) const;
  // Validates and sends `minitransaction`.
  void start_transaction(Transaction& transaction, const Minitransaction& minitransaction,
                         TimePoint deadline);
  void await_membership(Transaction& transaction, const Minitransaction& minitransaction,
                        TimePoint deadline);
  void end_membership_wait(TransactionId transaction_id);
  void abort_membership_wait(TransactionId transaction_id);
  void start_deadline_timer(Transaction& transaction, TimePoint deadline);
  void handle_deadline(Transaction& transaction);
  // Ends each event that has called the runner.
  void handle_outcomes();
  void handle_outcome(Transaction& transaction);
  bool may_acknowledge_early(const Transaction& transaction) const;
  void await_durability(Transaction& transaction);
  void finish_transaction(Transaction& transaction);
  void deliver_result(Transaction& transaction, SessionState& session);

  Scheduler& scheduler_;
  const ClientId client_id_;
  DurabilityTable durability_;
  NodeLinks links_;
  DurabilityAnnouncer announcer_{durability_, links_};
  AttemptRunner runner_;
  CallbackQueue callbacks_;
  SessionState::Context session_context_;
  absl::flat_hash_map<SessionId, std::unique_ptr<SessionState>> sessions_;
  SessionId last_session_id_ = 0;
  // The nodes that are due a RollbackReport.
  absl::btree_set<NodeId> unreported_node_ids_;
  // Nodes with a data loss or a decreased ballot, and those that a server's membership lacks. The
  // manager gets their persistence proofs.
  absl::btree_set<NodeId> reverted_node_ids_;

  absl::flat_hash_map<TransactionId, std::unique_ptr<Transaction>> transactions_;
  ObjectPool<Transaction> transaction_pool_;
  SpareObject<std::unique_ptr<Transaction>> large_transaction_{scheduler_};
  TransactionId last_transaction_id_ = 0;
  StartTimeClock start_time_clock_{scheduler_};
  PointWaiters<TransactionId> durability_waiters_;
  CompareRetryTracker retry_tracker_;

  ManagerSubscription subscription_;
  struct MembershipWaiter {
    Minitransaction minitransaction;
    TimePoint deadline;
    uint64_t refresh_id;
  };
  // The transactions with an item outside the known nodes, until a membership has that item or a
  // manager confirms the known one.
  absl::btree_map<TransactionId, MembershipWaiter> membership_waiters_;
  // Until then the nodes are those of the cluster file, which can list planned ones.
  bool has_server_membership_ = false;
  // The known nodes, followed by the further ones of that file. Empty if it had none.
  std::vector<NodeConfig> planned_nodes_;
  bool is_connected_ = false;
  Status subscription_error_;
  StatusCallback connect_callback_;
  Timer connect_timer_;
  Timer stall_timer_{scheduler_};
};

}  // namespace minitx
