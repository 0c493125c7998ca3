// The fault in which several disks are absent, destroyed, empty or reverted at once, with the
// operator who ends it and the checkers of the restart rule.
#pragma once

#include "simulator/clients.h"
#include "simulator/cluster.h"

namespace minitx::simulator {

// Most of the faulty disks belong to `node_id`. Reports a violation if a node serves without a
// persisted record, or waits although the restart rule or `resume` must let it serve, or if a
// salvage differs from its report. A node that rightly waits gets its disks back, so that the other
// checkers expect no loss. Runs the world. Precondition: no fault is active, and the membership has
// never changed.
void lose_disks(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                NodeId node_id);

}  // namespace minitx::simulator
