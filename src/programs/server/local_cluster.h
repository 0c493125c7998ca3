// The steps of `minitx format`, `minitx up` and `minitx down`, for the processes of this machine.
#pragma once

#include <span>
#include <string>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Like format_replicas, but also skips the nodes that a running manager knows to have had a
// primary: an empty directory of such a node is a lost disk, which must not count as intact.
StatusOr<size_t> format_new_replicas(const ClusterConfig& config,
                                     std::span<const ClusterProcess> processes);

// Starts those of `processes` that are not running, and returns their number. Waits until each
// process answers and, if the rest of its node and a manager are running, until its node serves.
// Reports progress on stderr. After a failure, the other processes keep running.
StatusOr<size_t> start_local_processes(const std::string& cluster_file, const ClusterConfig& config,
                                       std::span<const ClusterProcess> processes, Duration timeout);

// Stops `processes` in the order that lets primaries hand over. See stop_processes.
StatusOr<size_t> stop_local_processes(const ClusterConfig& config,
                                      std::span<const ClusterProcess> processes, int signal_number,
                                      Duration timeout);

}  // namespace minitx
