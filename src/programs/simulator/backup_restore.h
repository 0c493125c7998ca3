// Restores a backup with the production verification, plan and ReplicaInitializer.
#pragma once

#include "simulator/backup_tool.h"

namespace minitx::simulator {

// Restores `backup` into a new cluster like that of `original`, in a world of its own and without
// faults, and returns the result of a final read.
StatusOr<TransactionResult> read_restored_cluster(SimulationState& original, const Backup& backup);

}  // namespace minitx::simulator
