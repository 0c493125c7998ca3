#include "manager/membership_changes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/errors.h"
#include "control/former_managers.h"

namespace minitx {
namespace {

// Keeps a stored chunk of nodes below kMaxStateChangeBytes.
constexpr size_t kMaxReplicaConfigBytes = 2048;

Status check_node(const NodeConfig& node, absl::flat_hash_set<std::string_view>& addresses) {
  if (node.size_bytes == 0 || node.size_bytes > kMaxNodeBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "node size out of range: size_bytes={} min_bytes=1 max_bytes={}",
                      node.size_bytes, kMaxNodeBytes);
  }
  if (node.replicas.empty() || node.replicas.size() > kMaxReplicaCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "replica count out of range: replica_count={} min_count=1 max_count={}",
                      node.replicas.size(), kMaxReplicaCount);
  }
  for (const ReplicaConfig& replica : node.replicas) {
    if (get_encoded_size(replica) > kMaxReplicaConfigBytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "replica address, directory and zone are too long: size_bytes={} limit={}",
                        get_encoded_size(replica), kMaxReplicaConfigBytes);
    }
    if (replica.address.empty() || !addresses.insert(replica.address).second) {
      return make_error(StatusCode::kInvalidArgument,
                        "replica address is empty or already in use: address={}", replica.address);
    }
  }
  return {};
}

Status check_membership(const Membership& membership) {
  if (membership.nodes.size() > kMaxNodeCount) {
    return make_error(StatusCode::kInvalidArgument, "too many nodes: node_count={} limit={}",
                      membership.nodes.size(), kMaxNodeCount);
  }
  absl::flat_hash_set<std::string_view> addresses;
  for (const NodeConfig& node : membership.nodes) {
    MINITX_RETURN_IF_ERROR(check_node(node, addresses));
  }
  return {};
}

// A process that still runs at a former address would count as the new replica, with an old log.
Status check_new_address(const std::string& address, const Membership& membership) {
  for (const Replacement& replacement : membership.replacements) {
    if (std::ranges::count(replacement.former_addresses, address) == 0) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the address of a replaced process cannot be used again: address={}",
                      address);
  }
  return {};
}

// By node id and replica index.
using Replacements = std::map<std::pair<NodeId, uint32_t>, Replacement>;

Replacements get_replacements(const Membership& membership) {
  Replacements replacements;
  for (const Replacement& replacement : membership.replacements) {
    replacements[{replacement.node_id, replacement.replica_index}] = replacement;
  }
  return replacements;
}

void set_replacements(const Replacements& replacements, Membership& membership) {
  membership.replacements.clear();
  for (auto [key, replacement] : replacements) {
    if (replacement.former_addresses.empty()) continue;
    std::tie(replacement.node_id, replacement.replica_index) = key;
    std::vector<std::string>& addresses = replacement.former_addresses;
    std::ranges::sort(addresses);
    addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
    membership.replacements.push_back(std::move(replacement));
  }
}

// Of two copies of a replica's configuration, the later one has the higher rank.
auto get_rank(const Replacement& moves, const ReplicaConfig& rival, uint64_t membership_version) {
  return std::tuple(std::ranges::count(moves.former_addresses, rival.address) != 0, moves.version,
                    membership_version);
}

bool have_same_nodes(const Membership& first, const Membership& second) {
  return encode(first.nodes, first.replacements) == encode(second.nodes, second.replacements);
}

}  // namespace

StatusOr<Membership> merge_memberships(const Membership& own, const Membership& other) {
  MINITX_RETURN_IF_ERROR(check_membership(other));
  Membership merged = own;
  Replacements replacements = get_replacements(own);
  Replacements other_replacements = get_replacements(other);
  for (NodeId node_id = 0; node_id < other.nodes.size(); ++node_id) {
    const NodeConfig& other_node = other.nodes[node_id];
    if (node_id == merged.nodes.size()) merged.nodes.push_back(other_node);
    NodeConfig& node = merged.nodes[node_id];
    if (node.replicas.size() != other_node.replicas.size()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the replica count of a node cannot change: node_id={} replica_count={} "
                        "expected_count={}",
                        node_id, other_node.replicas.size(), node.replicas.size());
    }
    node.size_bytes = std::max(node.size_bytes, other_node.size_bytes);
    for (uint32_t index = 0; index < node.replicas.size(); ++index) {
      Replacement& moves = replacements[{node_id, index}];
      const Replacement& other_moves = other_replacements[{node_id, index}];
      if (get_rank(other_moves, node.replicas[index], other.version) >
          get_rank(moves, other_node.replicas[index], own.version)) {
        node.replicas[index] = other_node.replicas[index];
      }
      moves.version = std::max(moves.version, other_moves.version);
      std::ranges::copy(other_moves.former_addresses, std::back_inserter(moves.former_addresses));
    }
  }
  set_replacements(replacements, merged);
  add_former_managers(get_former_managers(other), merged);
  MINITX_RETURN_IF_ERROR(check_membership(merged));
  const auto get_min_version = [&](const Membership& source) {
    return source.version + (have_same_nodes(source, merged) ? 0 : 1);
  };
  merged.version = std::max(get_min_version(own), get_min_version(other));
  return merged;
}

Status check_node_id(NodeId node_id, const Membership& membership) {
  if (node_id < membership.nodes.size()) return {};
  return make_error(StatusCode::kInvalidArgument, "no such node: node_id={} node_count={}", node_id,
                    membership.nodes.size());
}

Status change_membership(const ReplaceReplica& request, Membership& membership) {
  MINITX_RETURN_IF_ERROR(check_node_id(request.node_id, membership));
  std::vector<ReplicaConfig>& replicas = membership.nodes[request.node_id].replicas;
  for (ReplicaConfig& replica : replicas) {
    if (replica.address != request.old_address) continue;
    if (encode(replica) == encode(request.new_replica)) return {};
    replica = request.new_replica;
    Replacements replacements = get_replacements(membership);
    Replacement& moves = replacements[{request.node_id, &replica - replicas.data()}];
    moves.version = membership.version + 1;
    moves.former_addresses.push_back(request.old_address);
    set_replacements(replacements, membership);
    MINITX_RETURN_IF_ERROR(check_new_address(replica.address, membership));
    return check_membership(membership);
  }
  const bool is_repeated = std::any_of(replicas.begin(), replicas.end(), [&](const auto& replica) {
    return encode(replica) == encode(request.new_replica);
  });
  if (is_repeated) return {};
  return make_error(StatusCode::kInvalidArgument, "no such replica: node_id={} address={}",
                    request.node_id, request.old_address);
}

Status change_membership(const AddNodes& request, Membership& membership) {
  std::vector<NodeConfig>& nodes = membership.nodes;
  if (request.first_node_id == nodes.size()) {
    for (const NodeConfig& node : request.nodes) {
      for (const ReplicaConfig& replica : node.replicas) {
        MINITX_RETURN_IF_ERROR(check_new_address(replica.address, membership));
      }
    }
    nodes.insert(nodes.end(), request.nodes.begin(), request.nodes.end());
    return check_membership(membership);
  }
  const bool is_repeated =
      request.first_node_id + request.nodes.size() == nodes.size() &&
      encode(std::span(nodes).last(request.nodes.size())) == encode(request.nodes);
  if (is_repeated) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "new nodes must follow the existing ones: first_node_id={} node_count={}",
                    request.first_node_id, nodes.size());
}

Status change_membership(const EnlargeNode& request, Membership& membership) {
  MINITX_RETURN_IF_ERROR(check_node_id(request.node_id, membership));
  NodeConfig& node = membership.nodes[request.node_id];
  if (request.size_bytes < node.size_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "a node cannot shrink: node_id={} size_bytes={} current_bytes={}",
                      request.node_id, request.size_bytes, node.size_bytes);
  }
  node.size_bytes = request.size_bytes;
  return check_membership(membership);
}

}  // namespace minitx
