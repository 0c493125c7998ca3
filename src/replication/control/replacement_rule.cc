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

Status check_replacement(NodeId node_id, std::span<const ReplicaStatus> replicas,
                         size_t replica_index) {
  const ReplicaStatus& replaced = replicas[replica_index];
  const bool is_running = replaced.role != ReplicaRole::kDown;
  if (replicas.size() == 1) {
    // A paused replica is connected, and so has a pid.
    if (!is_running && replaced.pid == 0) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the only replica of node {} is running; stop it and copy its directory",
                      node_id);
  }
  if (replaced.role == ReplicaRole::kRecovering && !replaced.is_intact && !replaced.is_truncating) {
    return {};
  }

  size_t copy_count = 0;
  size_t current_count = 0;
  size_t joining_count = 0;
  for (const ReplicaStatus& other : replicas) {
    if (&other == &replaced) continue;
    copy_count += has_usable_copy(other);
    const bool may_lag = may_lack_records(other) && is_running && replicas.size() > 2;
    if (has_usable_copy(other) && is_current(other) && !may_lag) {
      ++current_count;
    } else if (is_joining_primary(other) || other.may_reconnect) {
      ++joining_count;
    }
  }
  const size_t majority_count = get_majority_count(replicas.size());
  // Each voter of two replicas has every replicated record.
  const size_t required_count = std::min(majority_count, replicas.size() - 1);
  if (current_count >= required_count || (!is_running && copy_count >= majority_count)) return {};
  const bool is_temporary = current_count + joining_count >= required_count;
  return make_error(is_temporary ? StatusCode::kUnavailable : StatusCode::kFailedPrecondition,
                    "node {} needs the data of replica {}: other_intact_count={} "
                    "other_current_count={} required_count={}; first start or repair its other "
                    "replicas, and wait until `minitx status` shows them current",
                    node_id, replica_index, copy_count, current_count, required_count);
}

}  // namespace minitx
