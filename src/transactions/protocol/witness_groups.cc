#include "protocol/witness_groups.h"

#include <algorithm>
#include <map>

#include "config/address.h"

namespace minitx {
namespace {

using ReplicasByHost = std::map<std::string, std::vector<SelectedReplica>>;

size_t count_groups(size_t replica_count, size_t group_size) {
  return (replica_count + group_size - 1) / group_size;
}

// Precondition: `hosts` has at most kMaxWitnessGroupCount elements.
size_t find_min_group_size(const ReplicasByHost& hosts) {
  for (size_t group_size = 1;; ++group_size) {
    size_t group_count = 0;
    for (const auto& [name, replicas] : hosts) {
      group_count += count_groups(replicas.size(), group_size);
    }
    if (group_count <= kMaxWitnessGroupCount) return group_size;
  }
}

}  // namespace

std::vector<WitnessGroup> list_witness_groups(const Membership& membership) {
  ReplicasByHost hosts;
  size_t replica_count = 0;
  for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
    for (const ReplicaConfig& replica : membership.nodes[node_id].replicas) {
      const StatusOr<HostAndPort> parts = split_address(replica.address);
      hosts[parts.ok() ? parts->host : replica.address].push_back({node_id, replica.address});
      ++replica_count;
    }
  }
  const bool shares_groups = hosts.size() > kMaxWitnessGroupCount;
  const size_t group_size = shares_groups ? count_groups(replica_count, kMaxWitnessGroupCount)
                                          : find_min_group_size(hosts);
  std::vector<WitnessGroup> groups;
  for (auto& [name, replicas] : hosts) {
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (groups.empty() || groups.back().replicas.size() == group_size ||
          (index == 0 && !shares_groups)) {
        groups.emplace_back();
      }
      WitnessGroup& group = groups.back();
      if (index == 0 || group.replicas.empty()) ++group.host_count;
      group.replicas.push_back(std::move(replicas[index]));
    }
  }
  return groups;
}

size_t count_witness_attempts(const Membership& membership) {
  size_t attempt_count = 1;
  for (const WitnessGroup& group : list_witness_groups(membership)) {
    attempt_count = std::max(attempt_count, group.replicas.size());
  }
  return attempt_count;
}

}  // namespace minitx
