// Selects some of a cluster's processes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// A process matches if it satisfies every field that is set.
struct ProcessFilter {
  std::optional<std::string> host;
  std::optional<NodeId> node_id;
  std::optional<size_t> replica_index;
  std::optional<size_t> manager_index;
};

// These functions fail, naming the filter, if no process matches.
StatusOr<std::vector<ClusterProcess>> select_processes(const ClusterConfig& config,
                                                       const ProcessFilter& filter);
// Keeps only the processes whose address belongs to this machine.
StatusOr<std::vector<ClusterProcess>> select_local_processes(const ClusterConfig& config,
                                                             const ProcessFilter& filter);

std::vector<ClusterProcess> keep_local_processes(std::vector<ClusterProcess> processes);

}  // namespace minitx
