// Refuses nodes that this machine's replicas could not map, before a command creates them.
#pragma once

#include <span>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Checks those of `processes` that have an address of this machine, against the limits of this
// process, which the replicas that it starts inherit.
Status check_local_address_space(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes);

}  // namespace minitx
