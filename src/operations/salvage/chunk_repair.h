// The part of plan_salvage that takes the damaged chunks of a checkpoint from other replicas.
#pragma once

#include "salvage/source_choice.h"

namespace minitx {

// Sets log.repairs and log.damaged_ranges. `other_logs` are the node's other logs of its history.
void plan_chunk_repairs(std::span<const SurvivingLog* const> other_logs, SurvivingLog& log);

}  // namespace minitx
