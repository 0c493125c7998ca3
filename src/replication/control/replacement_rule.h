// Whether a replica may be replaced. The leading manager enforces it; commands only predict it.
#pragma once

#include <span>

#include "control/replica_status.h"
#include "minitx/status.h"

namespace minitx {

// A new replica starts empty, so the other `replicas` of the node must keep a quorum of its data. A
// node's only replica moves with its files, and must be stopped. The error is kUnavailable if the
// missing voters only have to reconnect, or to receive the end of the log.
Status check_replacement(NodeId node_id, std::span<const ReplicaStatus> replicas,
                         size_t replica_index);

}  // namespace minitx
