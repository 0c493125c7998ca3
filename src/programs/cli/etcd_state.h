// Reads the managers' state from etcd, for commands that run while no manager does.
#pragma once

#include "config/cluster_config.h"
#include "manager/state_store.h"

namespace minitx::cli {

// Blocks until etcd answers or counts as unreachable.
StatusOr<StateValues> load_etcd_values(const ClusterConfig& config);

}  // namespace minitx::cli
