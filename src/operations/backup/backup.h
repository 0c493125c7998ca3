// Runs a BackupJob on the real network and disk.
#pragma once

#include <functional>

#include "backup/backup_job.h"

namespace minitx {

struct BackupOptions {
  // Must be empty or missing.
  std::string output_directory;
  CopyOptions copy;
  // Called about once a second.
  std::function<void(const BackupProgress&)> report_progress = [](const BackupProgress&) {};
};

// Copies every node, and returns the catalog without saving it. Blocks.
StatusOr<Catalog> copy_cluster(const ClusterConfig& config, const BackupOptions& options);

}  // namespace minitx
