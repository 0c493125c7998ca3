#include "manager/rebuild_rule.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/address.h"

namespace minitx {
namespace {

constexpr size_t kMaxLostHostPercentage = 20;

// Hosts that fail together usually return together, and their replicas would fill the other hosts.
std::string describe_correlated_failure(const ClusterStatus& status) {
  struct HostState {
    std::string_view zone;
    bool is_lost = true;
  };
  std::map<std::string, HostState> hosts;
  for (const NodeStatus& node : status.nodes) {
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      HostState& host = hosts[get_address_host(node.config.replicas[index].address)];
      host.zone = node.config.replicas[index].zone;
      host.is_lost &= node.replicas[index].role == ReplicaRole::kDown;
    }
  }
  for (const HostOffer& offer : status.hosts) hosts[offer.host] = {offer.zone, false};
  std::map<std::string_view, size_t> host_counts;
  std::map<std::string_view, size_t> lost_counts;
  size_t lost_count = 0;
  for (const auto& [name, host] : hosts) {
    ++host_counts[host.zone];
    lost_counts[host.zone] += host.is_lost;
    lost_count += host.is_lost;
  }
  if (lost_count > 1 && 100 * lost_count > kMaxLostHostPercentage * hosts.size()) {
    return fmt::format("more than {}% of the hosts are down: down_count={} host_count={}",
                       kMaxLostHostPercentage, lost_count, hosts.size());
  }
  for (const auto& [zone, count] : lost_counts) {
    if (count < 2 || count < host_counts[zone]) continue;
    return fmt::format("a whole zone is down: zone={} host_count={}", zone, count);
  }
  return "";
}

}  // namespace

bool is_replica_lost(const NodeStatus& node, size_t replica_index) {
  const auto reaches_all_followers = [&](const ReplicaStatus& replica) {
    return replica.is_serving && replica.connected_follower_count + 1 == node.replicas.size();
  };
  return node.replicas.size() > 1 && node.replicas[replica_index].role == ReplicaRole::kDown &&
         std::ranges::none_of(node.replicas, reaches_all_followers);
}

RebuildPlan plan_rebuilds(const ClusterStatus& status, const AddressSet& due_addresses,
                          std::span<const std::string> failed_hosts) {
  RebuildPlan rebuilds{.problem = describe_correlated_failure(status)};
  if (!rebuilds.problem.empty()) return rebuilds;
  MovePlan plan(status);
  for (const std::string& host : failed_hosts) plan.avoid_host(host);
  for (NodeId node_id = 0; node_id < status.nodes.size(); ++node_id) {
    const NodeStatus& node = status.nodes[node_id];
    for (size_t index = 0; index < node.replicas.size() && node.is_available; ++index) {
      const std::string& address = node.config.replicas[index].address;
      if (!due_addresses.contains(address) || plan.evacuate_replica(node_id, index)) continue;
      rebuilds.problem = fmt::format("{}: node_id={} address={}", kNoDestinationReason, node_id, address);
    }
  }
  rebuilds.requests = select_startable_moves(plan.get_moves(), status);
  for (MoveReplica& request : rebuilds.requests) request.is_rebuild = true;
  return rebuilds;
}

}  // namespace minitx
