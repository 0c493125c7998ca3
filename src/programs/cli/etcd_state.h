// Blocking access to etcd, for commands that run while no manager does.
#pragma once

#include <absl/functional/function_ref.h>

#include "config/cluster_config.h"
#include "manager/state_store.h"

namespace minitx::cli {

// Blocks until etcd answers or counts as unreachable.
StatusOr<StateValues> load_etcd_values(const ClusterConfig& config);

// Loads the separate state at `key_prefix`, and stores the changes that `make_changes` returns for
// it. Fails with kFailedPrecondition if another process has changed that state meanwhile.
Status update_etcd_values(
    const ClusterConfig& config, std::string_view key_prefix,
    absl::FunctionRef<StatusOr<StateValues>(const StateValues&)> make_changes);

}  // namespace minitx::cli
