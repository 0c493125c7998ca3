#include "manager/membership_changes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/errors.h"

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

}  // namespace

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
    replica = request.new_replica;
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
