// Keeps replicas within the limit of `ulimit -v`.
#pragma once

#include <span>

#include "config/cluster_process.h"
#include "minitx/status.h"
#include "replica/replica_options.h"

namespace minitx {

// Checks those of `processes` that have an address of this machine, against the limits of this
// process, which the replicas that it starts inherit.
Status check_local_address_space(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes);

// If this process has a limit on its address space, lowers the limits of a replica's buffers and
// the size of new threads' stacks, so that they fit the reserve of MemoryImage::check_mappable.
// Call it after configure_heap, and before the first thread starts.
void apply_address_space_limit(Settings& settings, ReplicaOptions& options);

}  // namespace minitx
