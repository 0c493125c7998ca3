// The leading manager's evidence against old disks (S14): the highest persisted LSN of each node
// that it or any replica has seen. A log that ends below that LSN lacks durable updates.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/consensus.h"
#include "manager/state_keeper.h"
#include "protocol/data_loss.h"

namespace minitx {

// Precondition of all methods but verify_claim: `node_id` was passed to add_node.
class OldDiskDetector {
 public:
  // Asks the attached replicas for the node's persisted LSN, passes their answers to
  // raise_persisted_lsn, and then runs the task.
  using PollFunction = absl::AnyInvocable<void(NodeId, Task)>;

  // The references must outlive the detector.
  OldDiskDetector(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                  PollFunction poll_replicas);

  // `consensus` is null with etcd, and otherwise must outlive the detector.
  void set_consensus(const Consensus* consensus) { consensus_ = consensus; }
  // Precondition: `node_id` is the number of earlier calls, and is in the stored membership.
  void add_node(NodeId node_id);

  // `lsn` comes from a server. It reaches the state store within persisted_lsn_store_interval.
  void raise_persisted_lsn(NodeId node_id, Lsn lsn);
  // `lsn` is a vote in another node's durable commit, and so rests on a client's Decision. It
  // counts as a persisted LSN only against the restart that consult_peers checks; if it is already
  // lost, it is a claim.
  void raise_durable_vote_lsn(NodeId node_id, Lsn lsn);
  Lsn get_persisted_lsn(NodeId node_id) const { return nodes_[node_id].persisted_lsn; }
  // These skip the delay of persisted_lsn_store_interval.
  void store_persisted_lsn(NodeId node_id);
  void store_persisted_lsns();
  // Returns whether a failure entry has lost a persisted record, without an operator's acceptance.
  bool has_confirmed_loss(NodeId node_id) const;
  // Returns why a log whose last data record is `end_lsn` must not serve.
  std::optional<std::string> find_missing_updates(NodeId node_id, Lsn end_lsn) const;

  // Call when the node's answering replicas change. `is_present`: they have its replicated records.
  void record_presence(NodeId node_id, bool is_present);
  // Describes an absent node or manager that may know more of `node_id`. A node counts whenever it
  // left, since it may be running without a manager.
  std::optional<std::string> find_absent_witness(NodeId node_id) const;
  // Polls the other nodes, and then runs `on_done`. With `awaits_witnesses`, it waits without a
  // timeout for a poll that all of them answer. May drop the task of an earlier call for the node.
  // Precondition: the node has a failure entry.
  void consult_peers(NodeId node_id, bool awaits_witnesses, Task on_done);

  // Polls the replicas, once per node and ballot. Returns false if the node id is invalid.
  bool verify_claim(const DataLossClaim& claim);
  // Returns the LSN of a client's claim that no operator has accepted, or 0.
  Lsn get_claimed_lsn(NodeId node_id) const;

 private:
  struct NodeEvidence {
    // Never starts a ballot. A lost LSN stays until its loss is accepted.
    Lsn persisted_lsn = 0;
    Lsn claimed_lsn = 0;
    // The ballot of the latest failure entry at the last consult_peers.
    Ballot consulted_ballot = 0;
    uint64_t consultation_id = 0;
    bool is_present = false;
  };
  struct Consultation {
    uint64_t id = 0;
    bool awaits_witnesses = false;
    // The first poll is not delayed, since a present replica may already expose the disks.
    bool has_polled = false;
    Task on_done;
  };

  const FailureLog& get_failure_log() const { return keeper_.get_state().failure_log; }
  void schedule_consultations();
  void start_due_consultations();
  void poll_peers(NodeId node_id, Consultation consultation);

  const ManagerOptions& options_;
  StateKeeper& keeper_;
  const Consensus* consensus_ = nullptr;
  PollFunction poll_replicas_;
  std::vector<NodeEvidence> nodes_;
  // How often a present node has become absent.
  uint64_t departure_count_ = 0;
  // Those that wait for an absent witness.
  std::map<NodeId, Consultation> consultations_;
  Timer consultation_timer_;
  // Pending while a persisted LSN is not stored.
  Timer store_timer_;
};

}  // namespace minitx
