// Whether a replica may be replaced. The leading manager enforces it; commands only predict it.
#pragma once

#include <span>

#include "control/replica_status.h"
#include "minitx/status.h"

namespace minitx {

// Returns how many of the other `replicas` of a node must approve the replacement of the one at
// `replica_index`: a majority, or all that are not declared destroyed. That is at least 1.
size_t get_replacement_quorum(std::span<const ReplicaStatus> replicas, size_t replica_index);

// A new replica starts empty, so a quorum of the other `replicas` must be current, whatever the
// state of the replaced one. The error is kUnavailable if the missing voters only have to
// reconnect, or to receive the end of the log.
Status check_replacement(NodeId node_id, std::span<const ReplicaStatus> replicas,
                         size_t replica_index);

// Returns whether one of a node's `replicas` knows the one at `replica_index` as excluded. Managers
// that are replaced without their knowledge keep relying on that exclusion, so the excluded replica
// must not count toward the approval of a move.
bool is_known_as_excluded(std::span<const ReplicaStatus> replicas, size_t replica_index);

}  // namespace minitx
