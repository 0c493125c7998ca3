// Tracks a client's open attempts per node, and tells each node which outcomes it may drop (S5).
#pragma once

#include "coordinator/sequence_set.h"
#include "coordinator/transaction.h"
#include "protocol/node_links.h"

namespace minitx {

class ConfirmationTracker {
 public:
  ConfirmationTracker(ClientId client_id, NodeLinks& links, Scheduler& scheduler)
      : client_id_(client_id), links_(links), confirmation_timer_(scheduler) {}

  uint64_t generate_sequence() { return next_sequence_++; }
  // Opens the attempt of `prepare` on the node, and sets `prepare.confirmation`.
  void add_prepare(NodeId node_id, Prepare& prepare);
  void record_reply(NodeId node_id, uint64_t sequence);
  // The attempt has left Stage::kVoting for Stage::kResolving.
  void record_resolution(NodeId node_id, uint64_t sequence);
  // Sends `decision`, if any, to the participants other than `skipped_index`, and forgets the
  // attempt.
  void close_attempt(const Transaction& transaction, Decision* decision, size_t skipped_index);
  // Repeats the messages that the node's last connection may have lost.
  void handle_link_up(NodeId node_id);

  const SequenceSet& get_voting_sequences(NodeId node_id) {
    return get_traffic(node_id).voting_sequences;
  }
  const absl::btree_set<uint64_t>& get_resolving_sequences(NodeId node_id) {
    return get_traffic(node_id).resolving_sequences;
  }

 private:
  struct NodeTraffic {
    SequenceSet voting_sequences;
    absl::btree_set<uint64_t> resolving_sequences;
    // The estimated size of the outcomes since the last Confirmation message, and the sequence
    // after their highest.
    uint64_t unconfirmed_bytes = 0;
    uint64_t unconfirmed_end_sequence = 0;
    // Revoked attempts whose abort may not have arrived, oldest first. A reply to a prepare from
    // `abort_end_sequence` on proves that they have.
    std::vector<uint64_t> aborted_sequences;
    uint64_t abort_end_sequence = 0;
  };

  // A call for a node of the membership keeps the earlier results valid, until that changes.
  NodeTraffic& get_traffic(NodeId node_id);
  void confirm_if_due(NodeId node_id);
  void send_confirmation(NodeId node_id);

  const ClientId client_id_;
  NodeLinks& links_;
  uint64_t next_sequence_ = 1;
  Timer confirmation_timer_;
  std::vector<NodeTraffic> traffic_;  // By node id.
};

}  // namespace minitx
