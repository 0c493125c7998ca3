// The messages of ConnectionPurpose::kAdministration that concern moves. See docs/moves.md.
#pragma once

#include <string>

#include "control/replica_status.h"
#include "protocol/handshake.h"

namespace minitx {

// Starts a ReplicaMove, which the managers complete once a process runs as `new_replica`. Answered
// by ChangeReply. Refused if the node has another move or only one replica, or if a process has
// ever had the new address.
struct MoveReplica {
  static constexpr MessageType kType = 240;
  NodeId node_id = 0;
  std::string old_address;
  ReplicaConfig new_replica;
  MINITX_FIELDS(node_id, old_address, new_replica)
};

struct MoveStatus {
  ReplicaMove move;
  ReplicaStatus learner;
  MINITX_FIELDS(move, learner)
};

}  // namespace minitx
