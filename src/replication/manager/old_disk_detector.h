// The leading manager's evidence against old disks (S14): the highest persisted LSN of each node
// that it or any replica has seen. A log that ends below that LSN lacks durable updates.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/consensus.h"
#include "manager/missing_records.h"
#include "manager/state_keeper.h"
#include "protocol/data_loss.h"
#include "protocol/persistence_proof.h"

namespace minitx {

// The absent servers for which a consultation waits without a timeout.
enum class WitnessSet : uint8_t { kNone, kNodes, kNodesAndManagers };

// The index of the LSN that stands for each kind of evidence. No log reaches either.
enum class RevertEvidence : uint64_t {
  kAbandonedTerm = kMaxLsnIndex - 1,
  kRevertedMemory = kMaxLsnIndex
};

// Precondition of all methods but verify_claim: `node_id` was passed to add_node.
class OldDiskDetector {
 public:
  // Asks the attached replicas for the persisted LSNs of the node and of list_consulted_nodes, and
  // runs the task after their answers or a timeout. Returns the id of that poll; ids increase.
  using PollFunction = absl::AnyInvocable<uint64_t(NodeId, Task)>;

  // The references must outlive the detector.
  OldDiskDetector(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                  PollFunction poll_replicas);

  // `consensus` is null with etcd, and otherwise must outlive the detector.
  void set_witnesses(Consensus* consensus, const ClusterConfig& config) {
    consensus_ = consensus;
    file_node_count_ = config.nodes.size();
    prover_.emplace(config);
  }
  // Precondition: `node_id` is the number of earlier calls, and is in the stored membership.
  // `is_inherited`: this leader did not add the node, so it may have served without a failure
  // entry.
  void add_node(NodeId node_id, bool is_inherited);

  // `lsn` comes from a server. It reaches the state store within persisted_lsn_store_interval.
  // `term_id` is as in WitnessedLsn.
  void raise_persisted_lsn(NodeId node_id, Lsn lsn, uint64_t term_id);
  // `lsn` is a vote in another node's durable commit, and so rests on a client's Decision. It
  // counts as a persisted LSN only against the restart that consult_peers checks; if it is already
  // lost, it is a claim.
  void raise_durable_vote_lsn(NodeId node_id, Lsn lsn, uint64_t term_id);
  // The node's log lacks records of `ballot` whose LSNs it may have used again. Stops the node
  // until an operator accepts the loss.
  void record_reverted_ballot(NodeId node_id, Ballot ballot, RevertEvidence evidence);
  const WitnessedLsnMap& get_witnessed_lsns(NodeId node_id) const {
    return nodes_[node_id].witnessed_lsns;
  }
  Lsn get_persisted_lsn(NodeId node_id) const { return nodes_[node_id].persisted_lsn; }
  // These skip the delay of persisted_lsn_store_interval.
  void store_persisted_lsn(NodeId node_id);
  void store_persisted_lsns();
  // Returns whether a failure entry has lost a persisted record, without an operator's acceptance.
  bool has_confirmed_loss(NodeId node_id) const;
  // Returns why a log whose last data record is `end_lsn` must not serve.
  std::optional<std::string> find_missing_updates(NodeId node_id, Lsn end_lsn) const;

  // Call when the node's attached replicas change. `is_present`: they have its replicated records.
  void record_presence(NodeId node_id, bool is_present) { nodes_[node_id].is_present = is_present; }
  // Replicas with the node's replicated records have answered that poll or a later one.
  void record_answer(NodeId node_id, uint64_t poll_id);
  // Describes a node or manager that the node's running consultation still needs, once its first
  // poll has ended. A node counts whenever it left, since it may be running without a manager.
  std::optional<std::string> find_absent_witness(NodeId node_id) const;
  // Describes a node or manager that may know more than the leader's state.
  std::optional<std::string> find_unmerged_witness() const;
  // Returns a node other than `node_id` that may have served, and is not present.
  std::optional<NodeId> find_absent_node(NodeId node_id) const;
  std::vector<NodeId> list_consulted_nodes() const;
  // Polls the other nodes, and then runs `on_done`. Drops the task of an earlier call for the node.
  // Precondition: the node has a failure entry.
  void consult_peers(NodeId node_id, WitnessSet witnesses, Task on_done);

  // Polls the replicas, once per node and ballot. Returns false if the node id is invalid.
  bool verify_claim(const DataLossClaim& claim);
  // Returns the LSN of a client's claim that no operator has accepted, or 0.
  Lsn get_claimed_lsn(NodeId node_id) const;

 private:
  struct NodeEvidence {
    // Never starts a ballot. A lost LSN stays until its loss is accepted.
    Lsn persisted_lsn = 0;
    // All evidence, also what persisted_lsn omits once it stops the node. It is not stored.
    WitnessedLsnMap witnessed_lsns;
    Lsn claimed_lsn = 0;
    // The ballot of the latest failure entry at the last consult_peers.
    Ballot consulted_ballot = 0;
    uint64_t answered_poll_id = 0;
    bool is_inherited = false;
    bool is_present = false;
  };
  struct Consultation {
    uint64_t first_poll_id = 0;
    WitnessSet witnesses = WitnessSet::kNone;
    Task on_done;
  };

  const FailureLog& get_failure_log() const { return keeper_.get_state().failure_log; }
  void record_witnessed_lsn(NodeId node_id, Lsn lsn, uint64_t term_id);
  // Returns whether the node's history lacks the term that `claim` names.
  bool has_unknown_term(const DataLossClaim& claim) const;
  bool may_have_served(NodeId node_id) const;
  bool awaits_answer(NodeId node_id, const Consultation& consultation, NodeId witness_id) const;
  uint64_t request_poll(NodeId node_id);
  void advance_consultations();

  const ManagerOptions& options_;
  StateKeeper& keeper_;
  Consensus* consensus_ = nullptr;
  PollFunction poll_replicas_;
  std::vector<NodeEvidence> nodes_;
  size_t file_node_count_ = 0;
  std::optional<PersistenceProver> prover_;
  // The ids of the requested polls that have not ended, in ascending order.
  std::deque<uint64_t> open_poll_ids_;
  std::map<NodeId, Consultation> consultations_;
  Timer consultation_timer_;
  // Pending while a persisted LSN is not stored.
  Timer store_timer_;
};

}  // namespace minitx
