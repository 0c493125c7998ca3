#include "protocol/witness_groups.h"

#include <algorithm>
#include <map>

#include "config/address.h"

namespace minitx {

std::vector<WitnessGroup> list_witness_groups(const Membership& membership) {
  size_t replica_count = 0;
  for (const NodeConfig& node : membership.nodes) replica_count += node.replicas.size();
  std::map<std::string, std::vector<SelectedReplica>> hosts;
  for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
    for (const ReplicaConfig& replica : membership.nodes[node_id].replicas) {
      const StatusOr<HostAndPort> parts = split_address(replica.address);
      const bool shares_group = replica_count > kMaxUngroupedReplicaCount && parts.ok();
      hosts[shares_group ? parts->host : replica.address].push_back({node_id, replica.address});
    }
  }
  std::vector<WitnessGroup> groups(std::min(hosts.size(), kMaxWitnessGroupCount));
  size_t index = 0;
  for (auto& [name, replicas] : hosts) {
    groups[index++ % groups.size()].hosts.push_back(std::move(replicas));
  }
  return groups;
}

size_t count_witness_attempts(const Membership& membership) {
  const std::vector<WitnessGroup> groups = list_witness_groups(membership);
  return groups.empty() ? 1 : groups.front().hosts.size();
}

}  // namespace minitx
