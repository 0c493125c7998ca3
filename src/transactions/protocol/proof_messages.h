// The poll in which clients, and servers without a leading manager, testify before a node restarts
// from its disks (S14). The leader asks its subscribers, its kWitness connections and the replicas,
// and each replica asks its own kWitness connections.
#pragma once

#include "env/scheduler.h"
#include "protocol/data_loss.h"

namespace minitx {

struct ProofRequest {
  static constexpr MessageType kType = 10;
  uint64_t poll_id = 0;
  std::vector<NodeId> node_ids;
  MINITX_FIELDS(poll_id, node_ids)
};

struct ProofReply {
  static constexpr MessageType kType = 11;
  // A replica forwards replies with poll_id 0, and sends the request's id after the last of them.
  uint64_t poll_id = 0;
  // The latest proven LSN of each requested node that the client has used.
  std::vector<DataLossClaim> proofs;
  // Of the witness. An entry that the managers lack may be the end of an exclusion.
  FailureLogSummary failure_log;
  MINITX_FIELDS(poll_id, proofs, failure_log)
};

// The server returns it, so that an idle client notices a connection on which no poll would arrive.
struct WitnessHeartbeat {
  static constexpr MessageType kType = 14;
  // Only in the answer: the server is the leading manager, or is registered with it.
  bool reaches_leader = false;
  MINITX_FIELDS(reaches_leader)
};

// Replica to leader, at each heartbeat and each end of a kWitness connection.
struct RelayState {
  static constexpr MessageType kType = 31;
  bool has_witnesses = false;
  // The connection has ended without a Disconnect, so its process may be seeking another server.
  bool has_lost_witness = false;
  MINITX_FIELDS(has_witnesses, has_lost_witness)
};

// Below kMaxWitnessAttemptTime, for which a restart waits before its poll.
inline constexpr Duration kWitnessHeartbeatInterval = 2s;

}  // namespace minitx
