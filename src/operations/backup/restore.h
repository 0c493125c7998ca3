// Creates the data directories of a new cluster from a backup. These functions block.
#pragma once

#include <span>

#include "backup/parallel_jobs.h"
#include "backup/restore_plan.h"
#include "config/cluster_process.h"

namespace minitx {

// Checks that `config` is another cluster with the backup's nodes, and that the data directories
// of `processes` are empty or missing.
Status check_restore_target(const Catalog& catalog, const ClusterConfig& config,
                            std::span<const ClusterProcess> processes);

// Durably fills the directory of each of `replicas`. An interrupted one lacks the metadata of
// `cluster_id`, so its replica treats it as lost. The free space is checked first, and the extents
// during the copy. Each copy must match `catalog`. After an error, the directories are empty again.
Status restore_replicas(const std::string& backup_directory, const Catalog& catalog,
                        const RestorePlan& plan, ClusterId cluster_id,
                        std::span<const ClusterProcess> replicas,
                        const ProgressCallbacks& progress);

// The restore of release 0.3.0 or earlier stored no backup id. Before the first start of such a
// `replica`, stores a checksum of its failure log as that id. All nodes of a backup have the same
// failure log, and that of each later backup has a further marker.
Status add_missing_backup_id(const ClusterConfig& config, const ClusterProcess& replica);

}  // namespace minitx
