// The leading manager's evidence against old disks (S14): the highest persisted LSN of each node
// that it or any replica has seen, and each replica's watermark. A log that ends below the former
// lacks durable updates, and a log that ends below its watermark has been reverted.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "manager/state_keeper.h"
#include "manager/witness_registry.h"
#include "protocol/data_loss.h"
#include "protocol/persistence_proof.h"

namespace minitx {

// A persisted LSN with at least this index is the stored proof that its ballot was reverted. No log
// has such a record, so every election and every later failure entry lacks it.
inline constexpr uint64_t kRevertedBallotIndex = kMaxLsnIndex - 1;

// Precondition of each `node_id` parameter: it was passed to add_node.
class OldDiskDetector {
 public:
  // The references must outlive the detector.
  OldDiskDetector(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                  WitnessRegistry& witnesses);

  // Stores the key of `config`. The proofs under the earlier stored keys stay valid.
  void enable_proofs(const ClusterConfig& config);
  // Precondition: `node_id` is the number of earlier calls, and is in the stored membership.
  void add_node(NodeId node_id);

  // The next five values come from a server, and reach the state store together within
  // persisted_lsn_store_interval.
  void raise_persisted_lsn(NodeId node_id, Lsn lsn);
  void raise_watermark(NodeId node_id, size_t replica_index, Lsn lsn);
  void record_reported_position(NodeId node_id, size_t replica_index, const Report& report);
  void add_position(NodeId node_id, const PersistedPosition& position);
  // The primary of `ballot` has stopped serving, and its last persisted LSN has been raised.
  void record_finished_ballot(NodeId node_id, Ballot ballot);
  // These functions skip the delay of persisted_lsn_store_interval.
  void store_persisted_lsn(NodeId node_id);
  void store_persisted_lsns();

  // `lsn` is a vote in another node's durable commit, and so rests on a client's Decision. It
  // counts as a persisted LSN only against the restart of record_restart; if it is already lost, it
  // is a claim.
  void raise_durable_vote_lsn(NodeId node_id, Lsn lsn);
  // The witnesses are about to be polled for a restart after the primary of `entry_ballot`.
  void record_restart(NodeId node_id, Ballot entry_ballot) {
    nodes_[node_id].restarted_ballot = entry_ballot;
  }
  // The node's log lacks records of `ballot` whose LSNs it may have used again. Stops the node.
  void record_reverted_ballot(NodeId node_id, Ballot ballot);

  // Returns the highest persisted record that no failure entry has lost, or 0.
  Lsn get_persisted_lsn(NodeId node_id) const;
  Lsn get_watermark(NodeId node_id, size_t replica_index) const;
  const std::vector<PersistedPosition>& get_persisted_positions(NodeId node_id) const {
    return nodes_[node_id].persisted_positions;
  }
  Ballot get_finished_ballot(NodeId node_id) const { return nodes_[node_id].finished_ballot; }
  // Returns whether a failure entry has lost a persisted record, or a ballot was used twice.
  bool has_confirmed_loss(NodeId node_id) const;
  // Describes the proof that the node has served without a durable update.
  std::optional<std::string> describe_data_loss(NodeId node_id) const;

  // Counts the valid ones of reply.proofs as persisted LSNs, and stores them at once. Discards the
  // exclusions if the witness has failure entries that the managers lack.
  void record_proof_reply(const ProofReply& reply);
  // Polls the replicas, once per node and ballot. Returns false if the node id is unknown and the
  // proof is invalid.
  bool verify_claim(const DataLossClaim& claim);
  // Returns the LSN of a client's claim that no server has confirmed, or 0.
  Lsn get_claimed_lsn(NodeId node_id) const;
  // Returns the highest node id that the membership lacks, and of which a client has proven a
  // persisted record.
  std::optional<NodeId> find_missing_node() const;

 private:
  struct NodeEvidence {
    // Starts a ballot only if a client has proven one that had no failure entry here. A lost LSN
    // stays, unless a forced recovery of 0.4.0 has accepted it.
    Lsn persisted_lsn = 0;
    std::vector<Lsn> watermark_lsns;
    std::vector<PersistedPosition> persisted_positions;
    Ballot finished_ballot = 0;
    Lsn claimed_lsn = 0;
    // The argument of the last record_restart.
    Ballot restarted_ballot = 0;
  };

  const FailureLog& get_failure_log() const { return keeper_.get_state().failure_log; }
  Ballot get_entry_ballot(NodeId node_id) const;
  // Like raise_persisted_lsn, but also takes the start of a ballot above get_entry_ballot.
  void raise_proven_lsn(NodeId node_id, Lsn lsn);
  bool has_valid_proof(const DataLossClaim& claim);
  void schedule_store();
  // Returns whether the node's history lacks the term that `claim` names.
  bool has_unknown_term(const DataLossClaim& claim) const;

  const ManagerOptions& options_;
  StateKeeper& keeper_;
  WitnessRegistry& witnesses_;
  std::vector<NodeEvidence> nodes_;
  std::vector<PersistenceProver> provers_;
  // A lower bound of the number of nodes, from the clients' proofs.
  size_t proven_node_count_ = 0;
  // Pending while some evidence is not stored.
  Timer store_timer_;
};

}  // namespace minitx
