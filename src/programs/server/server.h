// The server processes: a Replica or a Manager on the Linux runtime.
#pragma once

#include <span>

#include "config/cluster_config.h"
#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Runs `process` on the calling thread until a fatal error, or until SIGTERM or SIGINT has stopped
// it gracefully. A second signal stops it at once, unless it is repairing its files.
Status run_server(const ClusterConfig& config, const ClusterProcess& process);

// Prepares the data directories of the replicas among `processes` for their nodes' first start.
// Skips those that already hold a replica, and returns the number of the others.
StatusOr<size_t> format_replicas(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes);

}  // namespace minitx
