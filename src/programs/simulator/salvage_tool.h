// Runs the production salvage on copies of all disks, as if every server were killed now.
#pragma once

#include "salvage/plan.h"
#include "simulator/cluster.h"

namespace minitx::simulator {

struct SalvageRequest {
  // The tool itself adds the nodes without a copy.
  SalvageChoices choices;
  bool must_be_lossless = false;
  // The summaries of emptied managers confirm the membership, and have no other evidence.
  bool confirms_membership = false;
  // See check_salvaged_state.
  WorldTime copy_time{0};
};

// Returns the first violation. The cluster and its world do not change.
Status check_salvage(SimulationState& state, SimulatedCluster& cluster, SalvageRequest request);

}  // namespace minitx::simulator
