#include "manager/graceful_stop.h"

#include <algorithm>

#include "control/quorum.h"

namespace minitx {
namespace {

bool awaits_permission(const ReplicaStatus& replica) {
  return replica.is_stopping && replica.role != ReplicaRole::kDown;
}

bool is_unresponsive(const ReplicaStatus& replica) {
  return replica.role == ReplicaRole::kDown && replica.pid != 0;
}

// A replica that misses a poll, or whose copy delays its reports, still runs. So may one that has
// just disconnected.
size_t count_staying_replicas(const NodeStatus& node) {
  size_t attached_count = 0;
  size_t connected_count = 0;
  for (const ReplicaStatus& replica : node.replicas) {
    attached_count += replica.role != ReplicaRole::kDown || replica.is_stopping ||
                      is_unresponsive(replica) || replica.may_reconnect;
    if (replica.is_serving && replica.ballot == node.ballot) {
      connected_count = replica.connected_follower_count + 1;
    }
  }
  return std::max(attached_count, connected_count) -
         std::ranges::count_if(node.replicas, &ReplicaStatus::is_stopping);
}

}  // namespace

StopAction choose_stop_action(const NodeStatus& node, size_t replica_index, Lsn stop_lsn) {
  size_t ready_count = 0;
  bool has_successor = false;
  for (const ReplicaStatus& replica : node.replicas) {
    if (replica.role == ReplicaRole::kDown || replica.is_stopping) continue;
    if (!is_current(replica) || !replica.has_primary || replica.ballot != node.ballot ||
        replica.synced_lsn < stop_lsn) {
      continue;
    }
    ++ready_count;
    has_successor |= replica.is_serving;
  }
  const size_t majority_count = get_majority_count(node.replicas.size());
  if (count_staying_replicas(node) < majority_count ||
      (node.needs_operator && std::ranges::none_of(node.replicas, &ReplicaStatus::may_reconnect))) {
    return StopAction::kExit;
  }
  if (ready_count < majority_count) return StopAction::kWait;
  if (has_successor) return StopAction::kExit;
  return node.replicas[replica_index].is_serving ? StopAction::kHandOver : StopAction::kWait;
}

uint64_t get_catch_up_position(const NodeStatus& node) {
  if (std::ranges::none_of(node.replicas, awaits_permission)) return 0;
  uint64_t position = 0;
  for (const ReplicaStatus& replica : node.replicas) {
    if (replica.role != ReplicaRole::kRecovering && !replica.is_catching_up) continue;
    position += replica.copied_bytes + replica.synced_lsn;
  }
  return position;
}

bool needs_manager(const NodeStatus& node) {
  return std::ranges::any_of(node.replicas, awaits_permission) ||
         std::ranges::any_of(node.replicas, &ReplicaStatus::is_handing_over) ||
         (std::ranges::none_of(node.replicas, &ReplicaStatus::is_serving) &&
          (!node.needs_operator || std::ranges::any_of(node.replicas, is_unresponsive)));
}

}  // namespace minitx
