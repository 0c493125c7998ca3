// The leading manager's record of the witnesses: which replicas are connected, which polls they
// have answered, and which servers an operator has declared destroyed. witness_rule.h evaluates it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "manager/client_poller.h"
#include "manager/consensus.h"
#include "manager/recovery_evidence.h"
#include "manager/state_keeper.h"

namespace minitx {

// Precondition of all methods with a `node_id`: it was passed to add_node.
class WitnessRegistry {
 public:
  // Asks the attached replicas for the persisted LSNs of the node and of list_polled_nodes, and
  // runs the task after their answers or a timeout. Returns the id of that poll; ids increase.
  using PollFunction = absl::AnyInvocable<uint64_t(NodeId, Task)>;

  // The references must outlive the registry.
  WitnessRegistry(const ManagerOptions& options, Scheduler& scheduler, const StateKeeper& keeper,
                  PollFunction poll_replicas);

  // `consensus` is null with etcd. It and `config` must outlive the registry.
  void set_managers(Consensus* consensus, const ClusterConfig& config);
  // Precondition: `node_id` is the number of earlier calls, and is in the stored membership.
  // `is_inherited`: this leader did not add the node, so it may have served without a failure
  // entry.
  void add_node(NodeId node_id, bool is_inherited);
  // Call after a change of the stored membership or failure log.
  void update_nodes();

  std::span<const WitnessNode> get_nodes() const { return nodes_; }
  // Returns the addresses of the managers that may have stored more than this leader.
  std::vector<std::string> list_unmerged_managers() const;
  bool uses_etcd() const { return consensus_ == nullptr; }
  // Returns RecoveryEvidence::unknown_address.
  std::string_view find_unknown_address(NodeId node_id) const;
  // Returns whether the managers would have a leader after one more failure. On etcd they do not
  // see each other, so `answering_manager_count` must come from a replica's Report.
  bool can_lose_manager(size_t answering_manager_count) const;

  // Ends the waiver of the replica's node, and every waiver that names the replica, unless this is
  // the first connection of a replacement.
  void record_connection(NodeId node_id, size_t replica_index);
  void record_testimony(NodeId node_id, size_t replica_index, Testimony testimony);
  void record_answer(NodeId node_id, size_t replica_index, uint64_t poll_id);
  void confirm_state(NodeId node_id) { nodes_[node_id].is_state_confirmed = true; }

  // Asks the connected replicas for the node's persisted LSN once.
  void request_poll(NodeId node_id);
  // Asks every replica that is or becomes connected, until stop_polling. Runs `on_progress` after
  // new answers, and after the end of each poll.
  void poll_persisted_lsns(NodeId node_id, std::function<void()> on_progress);
  // Also discards the poll of the clients.
  void stop_polling(NodeId node_id);
  std::vector<NodeId> list_polled_nodes() const;
  // Returns the id of the poll that poll_persisted_lsns has requested, or 0 after stop_polling.
  uint64_t get_first_poll_id(NodeId node_id) const;
  bool has_poll_ended(uint64_t poll_id) const;

  ClientPoller& get_client_poller() { return client_poller_; }

  // A waiver lists the servers that the elections of one node count as destroyed. It is not stored.
  void grant_waiver(NodeId node_id, AddressSet destroyed_addresses);
  void end_waiver(NodeId node_id) { waivers_.erase(node_id); }
  AddressSet get_waiver(NodeId node_id) const;

 private:
  struct Inquiry {
    uint64_t first_poll_id = 0;
    std::function<void()> on_progress;
  };

  void update_node(NodeId node_id, const NodeConfig& config);
  uint64_t start_poll(NodeId node_id);
  void schedule_progress_report();
  void report_progress();

  const StateKeeper& keeper_;
  Consensus* consensus_ = nullptr;
  std::span<const NodeConfig> file_nodes_;
  PollFunction poll_replicas_;
  // The nodes of the stored membership, and then the nodes that only cluster.toml lists.
  std::vector<WitnessNode> nodes_;
  // The argument of add_node, by node id.
  std::vector<bool> is_inherited_;
  std::map<NodeId, Inquiry> inquiries_;
  // The ids of the requested polls that have not ended, in ascending order.
  std::deque<uint64_t> open_poll_ids_;
  // A replica has connected or caught up since the last poll was requested.
  bool has_new_testimony_ = false;
  std::map<NodeId, AddressSet> waivers_;
  // The addresses of the replacements that have not connected yet.
  AddressSet replacement_addresses_;
  Timer progress_timer_;
  ClientPoller client_poller_;
};

}  // namespace minitx
