// Participants whose logs persist on command, and a client that sends single messages, so that a
// test can script one race step by step.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "coordinator/transaction_plan.h"
#include "node/participant.h"
#include "simulated_env/process.h"
#include "unit/node/vector_image.h"

namespace minitx {

inline constexpr uint64_t kScriptedNodeBytes = 4096;

// The log of a node with one replica.
class ManualLog final : public ReplicatedLog {
 public:
  explicit ManualLog(Scheduler& scheduler) : scheduler_(scheduler) {}

  Ballot get_ballot() const override { return get_lsn_ballot(last_lsn_); }
  Lsn append_record(size_t size, Urgency urgency, absl::FunctionRef<void(char*)> fill) override;
  void expedite_records() override {}
  void announce_request(size_t message_bytes) override { announced_bytes_ = message_bytes; }
  bool has_unsent_announcement() const override { return has_unsent_announcement_; }
  Lsn get_last_lsn() const override { return last_lsn_; }
  Lsn get_replicated_lsn() const override { return replicated_lsn_.value_or(last_lsn_); }
  Lsn get_persisted_lsn() const override { return persisted_lsn_; }
  TimePoint get_oldest_unpersisted_time() const override {
    return oldest_unpersisted_time_.value_or(scheduler_.get_time());
  }
  // Long enough that no script meets the inheritance limit by accident.
  Duration get_sync_latency() const override { return kMaxEarlySyncLatency; }
  uint64_t get_backlog_limit() const override { return backlog_limit_; }
  bool has_quorum() const override { return true; }
  ReadTicket register_read() override { return 1; }
  bool is_read_confirmed(ReadTicket /*ticket*/) override { return true; }
  Status get_write_status() const override { return write_status_; }

  void set_write_status(Status status) { write_status_ = std::move(status); }
  void set_backlog_limit(uint64_t byte_count) { backlog_limit_ = byte_count; }
  // Later records are not replicated until the next persist_records.
  void pause_replication() { replicated_lsn_ = last_lsn_; }
  void set_unsent_announcement(bool is_unsent) { has_unsent_announcement_ = is_unsent; }
  void persist_records();
  // Drops the unpersisted records, and returns the LSN of the last one left.
  Lsn start_next_ballot();
  size_t get_announced_bytes() const { return announced_bytes_; }
  const std::map<Lsn, Bytes>& get_records() const { return records_; }

 private:
  Scheduler& scheduler_;
  std::map<Lsn, Bytes> records_;
  Status write_status_;
  uint64_t backlog_limit_ = UINT64_MAX;
  size_t announced_bytes_ = 0;
  bool has_unsent_announcement_ = false;
  Lsn last_lsn_ = 0;
  Lsn persisted_lsn_ = 0;
  std::optional<Lsn> replicated_lsn_;
  std::optional<TimePoint> oldest_unpersisted_time_;
};

class ScriptedCluster {
 public:
  explicit ScriptedCluster(NodeId node_count, uint64_t node_bytes = kScriptedNodeBytes,
                           const Settings& settings = {});

  void run_for(Duration duration) { world_.run_for(duration); }
  // Runs long enough for two round trips.
  void deliver_messages() { run_for(100us); }
  void pause_replication(NodeId node_id) { nodes_[node_id]->log.pause_replication(); }
  void persist_log(NodeId node_id);
  // While blocked, the messages between the two nodes are held in both directions.
  void set_link_blocked(NodeId first_node_id, NodeId second_node_id, bool is_blocked);
  // Restarts the node from its persisted records, and announces that to every node.
  void crash_node(NodeId node_id);
  // Likewise, after the marker of a forced recovery by release 0.4.0.
  void force_recovery(NodeId node_id, AcceptanceScope scope = AcceptanceScope::kRevocations);

  Bytes read_image(NodeId node_id, uint64_t offset, uint64_t length);
  const ManualLog& get_log(NodeId node_id) const { return nodes_[node_id]->log; }
  SimulatedProcess& get_process(NodeId node_id) { return nodes_[node_id]->process; }
  ManualLog& get_log(NodeId node_id) { return nodes_[node_id]->log; }
  const VectorImage& get_image(NodeId node_id) const { return *nodes_[node_id]->image; }
  const NodeState& get_state(NodeId node_id) const { return *nodes_[node_id]->state; }
  ParticipantStatistics get_statistics(NodeId node_id) const;
  ContentionReport get_contention_report(NodeId node_id) const {
    return nodes_[node_id]->participant->get_contention_report();
  }

 private:
  friend class ScriptedClient;
  struct Node {
    Node(SimulatedWorld& world, const std::string& address)
        : process(world, address), log(process) {}
    SimulatedProcess process;
    ManualLog log;
    std::unique_ptr<VectorImage> image;
    std::unique_ptr<NodeState> state;
    std::unique_ptr<Participant> participant;
    std::unique_ptr<Listener> listener;
  };
  class Greeter;

  SimulatedWorld world_{1};
  ClusterConfig config_;
  FailureLog failure_log_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::shared_ptr<Greeter>> greeters_;
};

// Each method delivers its message, and returns the reply that has arrived by then, if any.
class ScriptedClient final : private LinkObserver {
 public:
  struct Attempt {
    TransactionPlan plan;
    Prepare prepare;
  };

  ScriptedClient(ScriptedCluster& cluster, ClientId client_id);

  TimePoint get_time() { return process_.read_clock(); }

  // Attempts are older in the order of these calls.
  Attempt create_attempt(const Minitransaction& transaction);
  // Only queues the message, so that it arrives together with the next.
  void send_prepare(Attempt& attempt, NodeId node_id);
  std::optional<Verdict> deliver_prepare(Attempt& attempt, NodeId node_id);
  std::optional<Verdict> deliver_revocation(const Attempt& attempt, NodeId node_id);
  // Both require a yes vote from every participant. The first only queues the message.
  void send_commit(const Attempt& attempt, NodeId node_id);
  void deliver_commit(const Attempt& attempt, NodeId node_id);
  void deliver_durable_notice(const Attempt& attempt, NodeId node_id);
  std::optional<Verdict> get_verdict(const Attempt& attempt, NodeId node_id) const;
  const Reply& get_reply(const Attempt& attempt, NodeId node_id) const;
  // Runs every step of `transaction`, and returns the last verdict.
  std::optional<Verdict> execute_transaction(const Minitransaction& transaction);
  template <typename Message>
  void deliver_message(NodeId node_id, const Message& message) {
    connect_node(node_id);
    links_.get_link(node_id).send(message);
    cluster_.deliver_messages();
  }

 private:
  Status merge_failure_entries(const FailureEntries& message) override;
  void handle_persisted_lsn(NodeId /*node_id*/, Lsn /*lsn*/) override {}
  void handle_reply(NodeId node_id, Reply& reply) override;
  void handle_new_connection(NodeId /*node_id*/) override {}
  void handle_link_up(NodeId /*node_id*/) override {}
  void handle_link_down(NodeId /*node_id*/, bool /*was_ready*/) override {}

  void connect_node(NodeId node_id);

  ScriptedCluster& cluster_;
  const ClientId client_id_;
  SimulatedProcess process_;
  DurabilityTable durability_;
  NodeLinks links_;
  uint64_t last_sequence_ = 0;
  std::map<std::pair<uint64_t, NodeId>, Reply> replies_;
};

}  // namespace minitx
