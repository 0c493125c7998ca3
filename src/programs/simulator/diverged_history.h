// The fault in which a replica returns with a history that the cluster has abandoned.
#pragma once

#include "simulator/clients.h"
#include "simulator/cluster.h"

namespace minitx::simulator {

// Starts the whole cluster twice from the same disks, and then restarts one replica of `node_id` on
// its disk from the first start. If the node stops, the second history's disks return. Otherwise
// the other checkers judge what it serves. Runs the world. Precondition: no fault is active.
void diverge_history(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                     NodeId node_id);

}  // namespace minitx::simulator
