// The process `minitx agent`: offers its host to the managers, and runs the replicas that they
// rebuild there, each as its own process. See docs/operations.md.
#pragma once

#include <string>

#include "server/rebuilt_replicas.h"

namespace minitx {

// Runs until SIGTERM or SIGINT, and then stops the rebuilt replicas gracefully. After a SIGKILL
// they keep running.
Status run_agent(const std::string& cluster_file, const ClusterConfig& config,
                 const AgentHost& host);

}  // namespace minitx
