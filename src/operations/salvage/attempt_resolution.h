// The part of plan_salvage that spans nodes: which commits are undone, and which votes commit.
#pragma once

#include "salvage/source_choice.h"

namespace minitx {

// Sets plan.attempts, and the undone commits and committed votes of plan.nodes, whose problems must
// be final. `logs` is indexed by node id.
void resolve_attempts(const MergedEvidence& evidence, std::span<const SurvivingLog> logs,
                      const SalvageChoices& choices, SalvagePlan& plan);

}  // namespace minitx
