#include "control/former_addresses.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "config/address.h"

namespace minitx {
namespace {

using ReplacementKey = std::pair<NodeId, uint32_t>;

ReplacementKey get_key(const Replacement& replacement) {
  return {replacement.node_id, replacement.replica_index};
}

bool has_replica(const std::vector<NodeConfig>& nodes, const std::string& address) {
  return std::ranges::any_of(nodes, [&](const NodeConfig& node) {
    return std::ranges::count(node.replicas, address, &ReplicaConfig::address) != 0;
  });
}

}  // namespace

Replacement get_replacement(const Membership& membership, NodeId node_id, uint32_t replica_index) {
  const ReplacementKey key(node_id, replica_index);
  const auto found = std::ranges::lower_bound(membership.replacements, key, {}, get_key);
  const bool has_moved = found != membership.replacements.end() && get_key(*found) == key;
  return has_moved ? *found : Replacement{node_id, replica_index};
}

void merge_replacement(const Replacement& replacement, Membership& membership) {
  if (replacement.former_addresses.empty()) return;
  std::vector<Replacement>& replacements = membership.replacements;
  auto merged = std::ranges::lower_bound(replacements, get_key(replacement), {}, get_key);
  if (merged == replacements.end() || get_key(*merged) != get_key(replacement)) {
    merged = replacements.insert(merged, {replacement.node_id, replacement.replica_index});
  }
  merged->version = std::max(merged->version, replacement.version);
  std::vector<std::string>& addresses = merged->former_addresses;
  std::ranges::copy(replacement.former_addresses, std::back_inserter(addresses));
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
}

void move_replica(NodeId node_id, uint32_t replica_index, ReplicaConfig destination,
                  Membership& membership) {
  const ReplicaConfig source =
      std::exchange(membership.nodes[node_id].replicas[replica_index], std::move(destination));
  merge_replacement({node_id, replica_index, membership.version + 1, {source.address}}, membership);
}

void restore_replica(NodeId node_id, uint32_t replica_index, const Membership& source,
                     Membership& membership) {
  membership.nodes[node_id].replicas[replica_index] = source.nodes[node_id].replicas[replica_index];
  std::erase_if(membership.replacements, [&](const Replacement& replacement) {
    return get_key(replacement) == ReplacementKey(node_id, replica_index);
  });
  merge_replacement(get_replacement(source, node_id, replica_index), membership);
}

std::optional<uint32_t> find_former_replica(const Membership& membership, NodeId node_id,
                                            const std::string& address) {
  if (node_id >= membership.nodes.size()) return std::nullopt;
  for (uint32_t index = 0; index < membership.nodes[node_id].replicas.size(); ++index) {
    const Replacement moves = get_replacement(membership, node_id, index);
    if (std::ranges::count(moves.former_addresses, address) != 0) return index;
  }
  return std::nullopt;
}

std::string get_replica_host(const std::string& address) {
  return split_address(address).ok() ? get_address_host(address) : address;
}

bool has_used_hosts(NodeId node_id, const NodeConfig& node, const Membership& membership,
                    std::span<const std::string> hosts) {
  if (hosts.empty()) return false;
  const auto is_on_hosts = [&](const std::string& address) {
    return std::ranges::count(hosts, get_replica_host(address)) != 0;
  };
  const auto has_former_address = [&](const Replacement& replacement) {
    return replacement.node_id == node_id &&
           std::ranges::any_of(replacement.former_addresses, is_on_hosts);
  };
  return std::ranges::any_of(node.replicas, is_on_hosts, &ReplicaConfig::address) ||
         std::ranges::any_of(membership.replacements, has_former_address);
}

std::span<const std::string> get_former_managers(const Membership& membership) {
  const std::vector<Replacement>& replacements = membership.replacements;
  if (replacements.empty() || replacements.back().node_id != kManagerNodeId) return {};
  return replacements.back().former_addresses;
}

bool is_former_manager(const Membership& membership, const std::string& address) {
  return std::ranges::count(get_former_managers(membership), address) != 0;
}

void cancel_plan(Membership& membership) {
  Replacement canceled{kCanceledNodeId};
  for (const NodeConfig& node : std::exchange(membership.planned_nodes, {})) {
    for (const ReplicaConfig& replica : node.replicas) {
      canceled.former_addresses.push_back(replica.address);
    }
  }
  merge_replacement(canceled, membership);
}

bool is_canceled_address(const Membership& membership, const std::string& address) {
  const auto canceled =
      std::ranges::find(membership.replacements, kCanceledNodeId, &Replacement::node_id);
  return canceled != membership.replacements.end() &&
         std::ranges::binary_search(canceled->former_addresses, address);
}

size_t count_uncanceled_nodes(std::span<const NodeConfig> file_nodes,
                              const Membership& membership) {
  const auto is_canceled = [&](const NodeConfig& node) {
    return !node.replicas.empty() && is_canceled_address(membership, node.replicas.front().address);
  };
  return std::ranges::find_if(file_nodes, is_canceled) - file_nodes.begin();
}

Status check_unused_address(const std::string& address, const Membership& membership) {
  if (has_replica(membership.nodes, address) || has_replica(membership.planned_nodes, address)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the address is already in use by a replica: address={}", address);
  }
  if (std::ranges::count(membership.managers, address) != 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a new process has the address of a manager; install a cluster.toml that "
                      "lists the current managers: address={}",
                      address);
  }
  for (const Replacement& replacement : membership.replacements) {
    if (std::ranges::count(replacement.former_addresses, address) == 0) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the address of a {} process cannot be used again: address={}",
                      replacement.node_id == kCanceledNodeId ? "canceled" : "replaced", address);
  }
  return {};
}

}  // namespace minitx
