// Decides which replicas that are down are rebuilt now, and where. See docs/moves.md.
#pragma once

#include "manager/move_plan.h"
#include "manager/recovery_evidence.h"

namespace minitx {

struct RebuildPlan {
  std::vector<MoveReplica> requests;
  // Why a replica that is due cannot be rebuilt, or empty.
  std::string problem;
};

// Returns whether neither the leading manager nor the node's primary reaches the replica.
bool is_replica_lost(const NodeStatus& node, size_t replica_index);

// The replicas at `due_addresses` have been lost for rebuild_delay, and have no move. `failed_hosts` has the
// destination of each earlier attempt to rebuild them.
RebuildPlan plan_rebuilds(const ClusterStatus& status, const AddressSet& due_addresses,
                          std::span<const std::string> failed_hosts = {});

}  // namespace minitx
