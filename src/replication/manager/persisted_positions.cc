#include "manager/persisted_positions.h"

#include <algorithm>

namespace minitx {
namespace {

// Bounds the list while a replica receives no answers.
constexpr ptrdiff_t kMaxPositionCountPerId = 4;

bool has_replica(const NodeConfig& node, ReplicaId replica_id) {
  return std::ranges::any_of(node.replicas, [&](const ReplicaConfig& replica) {
    return compute_replica_id(replica.address) == replica_id;
  });
}

}  // namespace

void add_persisted_position(const PersistedPosition& position,
                            std::vector<PersistedPosition>& positions) {
  const bool is_known = std::ranges::any_of(positions, [&](const PersistedPosition& known) {
    return known == position || (known.position == position.position && position.replica_id == 0);
  });
  if (!is_known && std::ranges::count(positions, position.replica_id,
                                      &PersistedPosition::replica_id) < kMaxPositionCountPerId) {
    positions.push_back(position);
  }
}

void merge_reported_position(const Report& report, const NodeConfig& node,
                             std::vector<PersistedPosition>& positions) {
  const PersistedPosition& reported = report.persisted_position;
  if (reported.position.digest == 0) return;
  std::erase_if(positions, [&](const PersistedPosition& known) {
    // Only the replica that has pinned a position can still check it after its next checkpoint.
    return known.position.lsn < reported.position.lsn &&
           (known.replica_id == reported.replica_id || !has_replica(node, known.replica_id)) &&
           std::ranges::count(report.checked_positions, known.position) != 0;
  });
  add_persisted_position(reported, positions);
}

}  // namespace minitx
