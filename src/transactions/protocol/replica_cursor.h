// The order in which a process tries the replicas of a cluster when any of them will do.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

struct SelectedReplica {
  NodeId node_id = 0;
  std::string address;
};

// Consecutive values of `cursor` select every replica. Precondition: `membership` has a node.
inline SelectedReplica select_replica(const Membership& membership, uint64_t cursor) {
  const size_t node_count = membership.nodes.size();
  const auto node_id = static_cast<NodeId>(cursor % node_count);
  const std::vector<ReplicaConfig>& replicas = membership.nodes[node_id].replicas;
  // Replicas with the same index often share a host, so the index changes with the node too.
  return {node_id, replicas[(cursor / node_count + node_id) % replicas.size()].address};
}

}  // namespace minitx
