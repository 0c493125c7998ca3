#include "control/replacement_rule.h"

#include <algorithm>

#include "base/errors.h"
#include "control/quorum.h"

namespace minitx {
namespace {

// Without a primary, or with a stalled disk, a current voter may lack any number of records.
bool may_lack_records(const ReplicaStatus& replica) {
  return !replica.has_primary ||
         (replica.declines_promotion && replica.synced_lsn < replica.last_lsn);
}

// Every voter passes through these states in each election.
bool is_joining_primary(const ReplicaStatus& replica) {
  return is_voter(replica) && (replica.is_catching_up || may_lack_records(replica)) &&
         !replica.is_disk_full && replica.copy_total_bytes == 0;
}

}  // namespace

size_t get_replacement_quorum(std::span<const ReplicaStatus> replicas, size_t replica_index) {
  const size_t remaining_count = std::ranges::count_if(replicas, [&](const ReplicaStatus& other) {
    return &other != &replicas[replica_index] && !other.is_declared_destroyed;
  });
  // Each voter of two replicas has every replicated record, and so has a survivor that has resumed.
  return std::clamp<size_t>(remaining_count, 1, get_majority_count(replicas.size()));
}

bool is_known_as_excluded(std::span<const ReplicaStatus> replicas, size_t replica_index) {
  return std::ranges::any_of(replicas, [&](const ReplicaStatus& other) {
    return &other != &replicas[replica_index] &&
           other.known_exclusion.replica_index == replica_index;
  });
}

Status check_replacement(NodeId node_id, std::span<const ReplicaStatus> replicas,
                         size_t replica_index) {
  if (replicas.size() == 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the only replica of node {} moves with its directory; use `minitx release`",
                      node_id);
  }
  const ReplicaStatus& replaced = replicas[replica_index];
  const bool is_running = replaced.role != ReplicaRole::kDown;
  size_t current_count = 0;
  size_t joining_count = 0;
  for (const ReplicaStatus& other : replicas) {
    if (&other == &replaced) continue;
    const bool may_lag = may_lack_records(other) && is_running && replicas.size() > 2;
    if (has_usable_copy(other) && is_current(other) && !may_lag) {
      ++current_count;
    } else if (is_joining_primary(other) || other.may_reconnect) {
      ++joining_count;
    }
  }
  const size_t required_count = get_replacement_quorum(replicas, replica_index);
  if (current_count >= required_count) return {};
  const bool is_temporary = current_count + joining_count >= required_count;
  return make_error(is_temporary ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition,
                    "node {} needs the data of replica {}: other_current_count={} "
                    "required_count={}; first start or repair its replicas, and wait until `minitx "
                    "status` shows the others current. If disks are destroyed, first run `minitx "
                    "resume`",
                    node_id, replica_index, current_count, required_count);
}

}  // namespace minitx
