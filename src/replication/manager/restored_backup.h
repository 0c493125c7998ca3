// Admits only the replicas of one backup to a restored cluster.
//
// The first restored replica that registers determines that backup. A marker in the failure log
// records it, so every replica keeps a copy. A `backup_id` of 0 means that no restore was involved.
#pragma once

#include "manager/state_keeper.h"

namespace minitx {

// Fails if the cluster has started from another backup. The code is kInvalidArgument, with which
// the replica exits.
Status check_restored_backup(ClusterId cluster_id, uint64_t backup_id, const StateKeeper& keeper);
// Does nothing if a backup is recorded already.
void record_restored_backup(ClusterId cluster_id, uint64_t backup_id, StateKeeper& keeper,
                            Scheduler& scheduler);

}  // namespace minitx
