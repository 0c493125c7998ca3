// Keeps the owner of cluster.toml from directing the writes of root.
#pragma once

#include <span>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// If root uses the file of another user, fails unless that user owns the directory in which each of
// `processes` gets its data directory, lock file and log. The functions of config/paths.h then
// repeat that check whenever they open such a directory.
Status check_directory_ownership(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes);

}  // namespace minitx
