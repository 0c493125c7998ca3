// The names by which an operator selects servers: hosts, zones and addresses.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

// Returns the sorted addresses of the replicas and managers that `names` select. A manager is in
// the zone of the replicas on its host, if they agree. Fails with kInvalidArgument if a name
// selects no server.
StatusOr<std::vector<std::string>> resolve_server_names(const ClusterConfig& config,
                                                        std::span<const std::string> names);

}  // namespace minitx
