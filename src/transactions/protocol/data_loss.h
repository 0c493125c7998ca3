// Detection of lost durable updates (S14).
//
// A failure entry keeps every persisted record of its node, unless the new primary started on an
// old disk. A process that has seen a persisted LSN above an entry's end_lsn has proof of that.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

// Subscriber to manager: the client has seen `persisted_lsn`, and a failure entry contradicts what
// it has seen. Not answered. The manager stops the node if a valid proof names a lost record or an
// unknown term, or if a replica confirms a loss.
struct DataLossClaim {
  static constexpr MessageType kType = 15;
  NodeId node_id = 0;
  Lsn persisted_lsn = 0;
  uint64_t persistence_proof = 0;
  uint64_t term_id = 0;  // The term of the primary that sent the proof.
  MINITX_FIELDS(node_id, persisted_lsn, persistence_proof, term_id)
};

// Returns whether a stored or implied loss acceptance covers `lsn`, which voids that evidence.
bool is_loss_accepted(const FailureLog& failure_log, NodeId node_id, Lsn lsn);

// Returns whether two primaries of `node_id` have served in one ballot, and no loss acceptance
// covers that. The node can keep the records of only one.
bool has_unaccepted_reuse(const FailureLog& failure_log, NodeId node_id);

// Returns whether `failure_log` has lost the record at `persisted_lsn`, or may have in a reused
// ballot, and no loss acceptance covers that. A record that starts a ballot holds no data, and is
// never reported.
bool is_data_loss(const FailureLog& failure_log, NodeId node_id, Lsn persisted_lsn);

}  // namespace minitx
