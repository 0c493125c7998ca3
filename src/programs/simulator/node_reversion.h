// The fault in which every replica of a node returns with an old disk, and its checker.
#pragma once

#include "simulator/clients.h"
#include "simulator/cluster.h"

namespace minitx::simulator {

// Lets only the managers' store or only another node learn of new persisted records of `node_id`,
// and restarts the node on disks that lack them. Reports a violation unless the node waits for an
// operator. Then restores the current disks, so that the other checkers expect no loss.
// Runs the world. Precondition: no fault is active.
void revert_node_disks(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                       NodeId node_id);

}  // namespace minitx::simulator
