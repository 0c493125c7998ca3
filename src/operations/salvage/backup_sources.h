// Presents a backup as the sources of a salvage: a stopped cluster with one replica per node.
#pragma once

#include "salvage/plan.h"

namespace minitx {

struct SalvageSources {
  ClusterConfig config;
  // The servers whose directories are on this machine.
  std::vector<ClusterProcess> processes;
  SalvageChoices choices;
  std::optional<std::string> backup_time;
};

// Checks each node against the catalog, and blocks meanwhile. A damaged or missing node is no
// error.
StatusOr<SalvageSources> load_backup_sources(const std::string& backup_directory);

}  // namespace minitx
