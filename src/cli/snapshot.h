// Consistent, read-only states of a cluster, as clients without a background thread. The functions
// block, and print their progress.
#pragma once

#include "config/cluster_config.h"
#include "minitx/client.h"

namespace minitx::cli {

// Fails if this process lacks the credential that take_snapshot needs.
Status check_snapshot_credential(const ClusterConfig& config);
// Copies the running cluster into `temporary_directory`, as a backup does.
StatusOr<std::unique_ptr<Client>> take_snapshot(const ClusterConfig& config,
                                                const std::string& temporary_directory);
StatusOr<std::unique_ptr<Client>> open_backup_snapshot(const std::string& backup_directory,
                                                       const std::string& temporary_directory);

}  // namespace minitx::cli
