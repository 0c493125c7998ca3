#include "manager/membership_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "control/former_addresses.h"
#include "control/manager_list.h"
#include "control/replica_moves.h"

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
  if (const size_t count = membership.nodes.size() + membership.planned_nodes.size();
      count > kMaxNodeCount) {
    return make_error(StatusCode::kInvalidArgument, "too many nodes: node_count={} limit={}", count,
                      kMaxNodeCount);
  }
  absl::flat_hash_set<std::string_view> addresses;
  for (const std::vector<NodeConfig>* nodes : {&membership.nodes, &membership.planned_nodes}) {
    for (const NodeConfig& node : *nodes) MINITX_RETURN_IF_ERROR(check_node(node, addresses));
  }
  return membership.managers.empty() ? Status() : check_manager_addresses(membership.managers);
}

// Of two copies of a replica's configuration, the later one has the higher rank.
auto get_rank(const Replacement& moves, const ReplicaConfig& rival, uint64_t membership_version) {
  return std::tuple(std::ranges::count(moves.former_addresses, rival.address) != 0, moves.version,
                    membership_version);
}

bool have_same_members(Membership first, const Membership& second) {
  first.version = second.version;
  return encode(first) == encode(second);
}

void merge_managers(const Membership& own, const Membership& other, Membership& merged) {
  set_manager_list(merge_manager_lists(get_manager_list(own), get_manager_list(other)), merged);
  merged.has_pending_managers = merged.managers.size() > 1 &&
                                get_active_managers(own).addresses.size() <= 1 &&
                                get_active_managers(other).addresses.size() <= 1;
}

// No planned node has served, so a plan that conflicts with the merged nodes can be dropped.
void merge_planned_nodes(const Membership& later, Membership& merged) {
  const size_t added_count =
      std::min(merged.nodes.size() - later.nodes.size(), later.planned_nodes.size());
  merged.planned_nodes.assign(later.planned_nodes.begin() + added_count, later.planned_nodes.end());
  merged.planned_nodes.resize(count_uncanceled_nodes(merged.planned_nodes, merged));
  if (!check_membership(merged).ok()) merged.planned_nodes.clear();
}

bool is_repeated(const AddNodes& request, const Membership& membership) {
  for (size_t index = 0; index < request.nodes.size(); ++index) {
    const NodeConfig* node =
        find_present_or_planned_node(membership, request.first_node_id + index);
    if (node == nullptr || encode(*node) != encode(request.nodes[index])) return false;
  }
  return !request.nodes.empty();
}

}  // namespace

StatusOr<Membership> merge_memberships(const Membership& own, const Membership& other) {
  MINITX_RETURN_IF_ERROR(check_membership(other));
  Membership merged = own;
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
      const Replacement moves = get_replacement(own, node_id, index);
      const Replacement other_moves = get_replacement(other, node_id, index);
      if (get_rank(other_moves, node.replicas[index], other.version) >
          get_rank(moves, other_node.replicas[index], own.version)) {
        node.replicas[index] = other_node.replicas[index];
      }
      merge_replacement(other_moves, merged);
    }
  }
  merge_managers(own, other, merged);
  merge_moves(other, merged);
  merge_replacement(get_replacement(other, kCanceledNodeId, 0), merged);
  merge_planned_nodes(other.version > own.version ? other : own, merged);
  MINITX_RETURN_IF_ERROR(check_membership(merged));
  const auto get_min_version = [&](const Membership& source) {
    return source.version + (have_same_members(source, merged) ? 0 : 1);
  };
  merged.version = std::max(get_min_version(own), get_min_version(other));
  return merged;
}

const NodeConfig* find_present_or_planned_node(const Membership& membership, size_t node_id) {
  if (node_id < membership.nodes.size()) return &membership.nodes[node_id];
  const size_t index = node_id - membership.nodes.size();
  return index < membership.planned_nodes.size() ? &membership.planned_nodes[index] : nullptr;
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
    MINITX_RETURN_IF_ERROR(check_unused_address(request.new_replica.address, membership));
    move_replica(request.node_id, &replica - replicas.data(), request.new_replica, membership);
    // This supersedes a move of the same replica.
    if (find_move(membership, request.node_id) == nullptr) end_move(request.node_id, membership);
    return check_membership(membership);
  }
  const bool is_repeated = std::any_of(replicas.begin(), replicas.end(), [&](const auto& replica) {
    return encode(replica) == encode(request.new_replica);
  });
  if (is_repeated) return {};
  return make_error(StatusCode::kInvalidArgument, "no such replica: node_id={} address={}",
                    request.node_id, request.old_address);
}

Status change_membership(const MoveReplica& request, Membership& membership) {
  const ReplicaMove* move = find_move(membership, request.node_id);
  if (move != nullptr && move->destination.address == request.new_replica.address) return {};
  // The result of the move must be valid.
  Membership result = membership;
  MINITX_RETURN_IF_ERROR(change_membership(
      ReplaceReplica{request.node_id, request.old_address, request.new_replica}, result));
  const std::vector<ReplicaConfig>& replicas = membership.nodes[request.node_id].replicas;
  if (encode(replicas) == encode(result.nodes[request.node_id].replicas)) return {};
  if (replicas.size() == 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the only replica of node {} moves with its directory; use `minitx release`",
                      request.node_id);
  }
  if (move != nullptr) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "another move of the node is in progress: node_id={} source={} destination={}",
        request.node_id, move->source.address, move->destination.address);
  }
  const auto source = std::ranges::find(replicas, request.old_address, &ReplicaConfig::address);
  add_move({.node_id = request.node_id,
            .replica_index = static_cast<uint32_t>(source - replicas.begin()),
            .source = *source,
            .destination = request.new_replica},
           membership);
  return {};
}

Status change_membership(const AddNodes& request, Membership& membership) {
  if (is_repeated(request, membership)) return {};
  if (request.first_node_id != membership.nodes.size()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "new nodes must follow the existing ones: first_node_id={} node_count={}",
                      request.first_node_id, membership.nodes.size());
  }
  if (!request.nodes.empty() && !membership.planned_nodes.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "other nodes are planned; start their replicas, or run `minitx add-nodes "
                      "--cancel`: first_node_id={} planned_node_count={}",
                      request.first_node_id, membership.planned_nodes.size());
  }
  for (const NodeConfig& node : request.nodes) {
    for (const ReplicaConfig& replica : node.replicas) {
      MINITX_RETURN_IF_ERROR(check_unused_address(replica.address, membership));
    }
  }
  if (request.nodes.empty()) cancel_plan(membership);
  membership.planned_nodes = request.nodes;
  return check_membership(membership);
}

Status change_membership(const AddManagers& request, Membership& membership) {
  MINITX_RETURN_IF_ERROR(check_manager_addresses(request.addresses));
  if (request.addresses == membership.managers) return {};
  if (membership.managers != std::vector{request.addresses.front()}) {
    return make_error(StatusCode::kFailedPrecondition,
                      "managers can be added only to the only manager: requested_managers={} "
                      "managers={}",
                      absl::StrJoin(request.addresses, ","),
                      absl::StrJoin(membership.managers, ","));
  }
  for (const std::string& address : std::span(request.addresses).subspan(1)) {
    MINITX_RETURN_IF_ERROR(check_unused_address(address, membership));
  }
  membership.managers = request.addresses;
  membership.has_pending_managers = true;
  return {};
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
